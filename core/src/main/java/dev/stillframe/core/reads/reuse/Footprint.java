package dev.stillframe.core.reads.reuse;

/**
 * All that a whole read depends on, apart from its caller and its groups' code.
 *
 * @param stops as {@link Freshness#stops} was when it ran
 */
@SuppressWarnings("ArrayRecordComponent")
public record Footprint(long[] marks, int stops) {}
