package dev.stillframe.core.group.state;

/** One row of a scan. Its arrays are copies, and belong to the caller. */
public record Entry(byte[] key, byte[] value) {}
