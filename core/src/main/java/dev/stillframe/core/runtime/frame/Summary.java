package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Bulletin} says of all the groups for which it has no row: each has sealed {@code floor} at least, and has given an attestation
 * that says all that {@code common} does. Like a row, it stays true whoever passes it on.
 *
 * <p>It holds only for ripe attestations, since the others tell a group's next leader more than a summary could. So a group that has a new leader
 * keeps its row for a while.
 *
 * @param epoch says which groups there are
 */
record Summary(long epoch, long floor, Attestation common) {
    /** If many groups are only this far behind the middle one, their round is under way, and they are no exceptions. */
    private static final long SLACK_MICROS = 45_000;

    private static final int FEW = 4;

    /** Of most groups, or null if they have too little in common. */
    static @Nullable Summary of(
            Topology topology, long era, IntToLongFunction reached, IntFunction<Attestation> attestations) {
        List<Integer> groups = topology.groupNumbers();
        long floor = mostHaveReached(groups, reached::applyAsLong);
        long high = mostHaveReached(groups, group -> attestations.apply(group).high());
        long low = 0;
        long until = Long.MAX_VALUE;
        for (int group : groups) {
            Attestation its = attestations.apply(group);
            if (its.era() == era && its.high() >= high && its.low() < high - Pledge.RIPE_MICROS) {
                low = Math.max(low, its.low());
                until = Math.min(until, its.until());
            }
        }
        return era == Era.ALONE || until == Long.MAX_VALUE
                ? null
                : new Summary(
                        topology.epoch(),
                        Math.max(floor, high),
                        new Attestation(era, low, high, topology.groupBound(), until, null));
    }

    private static long mostHaveReached(List<Integer> groups, ToLongFunction<Integer> stampOf) {
        long[] stamps = groups.stream().mapToLong(stampOf).sorted().toArray();
        long middle = stamps[stamps.length / 2];
        int first = 0;
        while (stamps[first] < middle - SLACK_MICROS) {
            first++;
        }
        return stamps[Math.min(first + FEW, stamps.length / 2)] == middle ? middle : stamps[first];
    }

    static Summary read(Decoder in, long era) {
        long epoch = in.varint();
        long floor = in.i64();
        return new Summary(epoch, floor, Attestation.read(in, floor, era));
    }

    void write(Encoder out, long era) {
        out.varint(epoch).i64(floor);
        common.write(out, floor, era);
    }

    boolean holdsFor(long reached, Attestation its) {
        return reached >= floor
                && its.era() == common.era()
                && its.low() <= common.low()
                && its.high() >= common.high()
                && its.groups() == common.groups()
                && its.until() >= common.until();
    }

    /**
     * How far a group that it holds for has come in the spell of an attestation, or null if it may have begun another. A group's next
     * spell begins no lower than the last has reached.
     */
    @Nullable
    Attestation extend(Attestation known) {
        if (known.high() >= common.high()) {
            return known;
        }
        return known.era() == common.era() && known.high() > common.low()
                ? new Attestation(
                        known.era(),
                        known.low(),
                        common.high(),
                        common.groups(),
                        Math.max(known.pledged(), common.until()),
                        null)
                : null;
    }
}
