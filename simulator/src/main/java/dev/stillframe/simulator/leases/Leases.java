package dev.stillframe.simulator.leases;

import dev.stillframe.api.Application;

@Application(name = "leases", services = Lease.class)
public final class Leases {
    private Leases() {}
}
