package dev.stillframe.core.group.ledger;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;

/**
 * The rules under which a block was made. A block keeps those of the last, unless a command of the cluster changes them.
 *
 * @param version the behaviour and formats that every node of the cluster is known to have. It is 1 under cluster
 *     version 2, and the cluster version from then on
 * @param epoch counts the changes of placement that this group has taken part in
 */
public record Regime(long version, long epoch) {
    /** Also that of every header of format 1. */
    public static final Regime FIRST = new Regime(1, 0);

    public static Regime read(Decoder in) {
        return new Regime(in.varint(), in.varint());
    }

    public Encoder write(Encoder out) {
        return out.varint(version).varint(epoch);
    }
}
