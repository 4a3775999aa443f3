package dev.stillframe.core.reads.prefetch;

/** One of the rows, ranges or kept results that a call and its callees read: the first, second or later one of a table. */
record Slot(Sought sought, int ordinal, boolean scans) {}
