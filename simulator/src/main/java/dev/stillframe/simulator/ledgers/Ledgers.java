package dev.stillframe.simulator.ledgers;

import dev.stillframe.api.Application;

@Application(name = "ledgers", services = Slots.class)
public final class Ledgers {
    private Ledgers() {}
}
