package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.call.Heights;
import java.util.List;

/**
 * What a group says of the order of its updates and the other groups'. Its leader drafts it, and a majority confirms
 * afterwards that this was still the leader. So it covers every reply that the group had given by then, and it stays
 * true for ever, whoever passes it on.
 *
 * <p>For each other group it gives the seal that had been <em>heard</em>, and the <em>doubt</em>: a stamp at or after
 * every update that was acknowledged without that group's seal. Any frame from the doubt up to the seal is safe. An
 * update of the other group in that frame was sent before this word, so whatever this group had acknowledged before that
 * is either within the doubt, or was sealed by the other group first and has the lower stamp.
 *
 * @param sealed the group's own seal. It and {@code number} order a group's words
 * @param groups the group numbers that its leader knew of are below this
 * @param heard the seal of every group that has no exception
 * @param doubt the doubt about every group
 */
record OrderReport(long sealed, long number, int groups, long heard, long doubt, List<Lag> exceptions) {
    static final OrderReport NONE = new OrderReport(0, 0, 0, 0, 0, List.of());

    /** A group with an earlier seal than the rest, or a later doubt. */
    record Lag(int group, long heard, long doubt) {}

    /**
     * Gives {@code known} unless what it reads is newer. Stamps travel as their distance below a later one, which is mostly
     * one byte.
     */
    static OrderReport read(Decoder in, long later, OrderReport known) {
        long sealed = later - in.varint();
        long number = in.varint();
        if (!known.isBefore(sealed, number)) {
            skipVarints(in, 3);
            skipVarints(in, 3L * in.count());
            return known;
        }
        return new OrderReport(
                sealed,
                number,
                in.below(Topology.MOST_GROUPS + 1),
                sealed - in.varint(),
                sealed - in.varint(),
                in.list(lag -> new Lag(lag.below(Topology.MOST_GROUPS), sealed - lag.varint(), sealed - lag.varint())));
    }

    private static void skipVarints(Decoder in, long count) {
        for (long left = count; left > 0; left--) {
            var _ = in.varint();
        }
    }

    void write(Encoder out, long later) {
        out.varint(later - sealed)
                .varint(number)
                .varint(groups)
                .varint(sealed - heard)
                .varint(sealed - doubt)
                .list(
                        exceptions,
                        (lag, to) -> to.varint(lag.group())
                                .varint(sealed - lag.heard())
                                .varint(sealed - lag.doubt()));
    }

    boolean isAfter(OrderReport other) {
        return other.isBefore(sealed, number);
    }

    private boolean isBefore(long otherSealed, long otherNumber) {
        return sealed != otherSealed ? sealed < otherSealed : number < otherNumber;
    }

    long heardOf(int group) {
        for (int i = 0; i < exceptions.size(); i++) {
            Lag lag = exceptions.get(i);
            if (lag.group() == group) {
                return lag.heard();
            }
        }
        return group < groups ? heard : 0;
    }

    long doubtOf(int group) {
        for (int i = 0; i < exceptions.size(); i++) {
            Lag lag = exceptions.get(i);
            if (lag.group() == group) {
                return Math.max(doubt, lag.doubt());
            }
        }
        return doubt;
    }

    /** The latest frame that is safe with all of these groups. */
    long heardOf(Heights touched) {
        long least = touched.next(groups) < 0 ? heard : 0;
        for (int i = 0; i < exceptions.size(); i++) {
            Lag lag = exceptions.get(i);
            least = touched.has(lag.group()) ? Math.min(least, lag.heard()) : least;
        }
        return least;
    }

    /** The earliest frame that is safe with all of these groups. */
    long doubtOf(Heights touched) {
        long most = doubt;
        for (int i = 0; i < exceptions.size(); i++) {
            Lag lag = exceptions.get(i);
            most = touched.has(lag.group()) ? Math.max(most, lag.doubt()) : most;
        }
        return most;
    }

    /** The earliest seal that it had heard, leaving out those below {@code bar}, or its own if that leaves none. */
    long leastHeard(long bar) {
        long least = heard < bar ? sealed : heard;
        for (int i = 0; i < exceptions.size(); i++) {
            long seal = exceptions.get(i).heard();
            least = seal < bar ? least : Math.min(least, seal);
        }
        return least;
    }

    long mostDoubt() {
        long most = doubt;
        for (int i = 0; i < exceptions.size(); i++) {
            most = Math.max(most, exceptions.get(i).doubt());
        }
        return most;
    }
}
