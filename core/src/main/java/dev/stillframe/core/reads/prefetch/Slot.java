package dev.stillframe.core.reads.prefetch;

import dev.stillframe.core.app.TableType;

/** One of the rows or ranges that a call and its callees read: the first, second or later one of a table. */
record Slot(TableType table, int ordinal, boolean scans) {}
