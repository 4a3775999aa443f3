package dev.stillframe.core.chain;

import dev.stillframe.core.catalog.Catalog;

/** One group in one frame: its height, and the code that it runs. */
public record GroupState(long height, Catalog catalog) {}
