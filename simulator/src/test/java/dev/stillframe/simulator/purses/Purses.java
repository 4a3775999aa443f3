package dev.stillframe.simulator.purses;

import dev.stillframe.api.Application;

@Application(name = "purses", services = Purse.class)
public final class Purses {
    private Purses() {}
}
