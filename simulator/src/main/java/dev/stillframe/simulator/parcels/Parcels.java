package dev.stillframe.simulator.parcels;

import dev.stillframe.api.Application;

/** The application with which the simulator checks messages' names. */
@Application(name = "parcels", services = Depot.class)
public final class Parcels {
    private Parcels() {}
}
