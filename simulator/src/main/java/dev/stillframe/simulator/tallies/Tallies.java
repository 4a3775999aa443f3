package dev.stillframe.simulator.tallies;

import dev.stillframe.api.Application;

@Application(name = "tallies", services = Tally.class)
public final class Tallies {
    private Tallies() {}
}
