package dev.stillframe.core.group.ledger;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;

/**
 * The rules under which a block was made. A block keeps those of the last, unless one of its items changes them.
 *
 * @param version the cluster version whose form the state has. It is 1 for those before 3, and in a new group's empty state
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
