package dev.stillframe.core.reads.chain;

import dev.stillframe.core.group.catalog.Catalog;

/** One group in one frame: its height, and the code that it runs. */
public record GroupState(long height, Catalog catalog) {}
