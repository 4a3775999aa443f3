package dev.stillframe.simulator.library;

import dev.stillframe.api.Application;

@Application(name = "library", services = Books.class)
public final class Library {
    private Library() {}
}
