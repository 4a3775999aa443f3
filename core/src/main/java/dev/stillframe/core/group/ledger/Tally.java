package dev.stillframe.core.group.ledger;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;

/**
 * The replicated numbers that change with nearly every block, kept beside the tree so that an empty block leaves the
 * tree alone.
 *
 * @param wallMicros the leader's wall clock, from which a cluster that was wholly down tells for how long
 * @param runningMicros time for which the group has run, which a jump of the cluster clock cannot hurry
 * @param keyBytes the size of the idempotency keys and their replies
 * @param ids how many ids the group has handed out
 */
public record Tally(long wallMicros, long runningMicros, long keyBytes, long ids) {
    static final Tally ZERO = new Tally(0, 0, 0, 0);

    static Tally read(Decoder in) {
        return new Tally(in.i64(), in.varint(), in.varint(), in.varint());
    }

    void write(Encoder out) {
        out.i64(wallMicros).varint(runningMicros).varint(keyBytes).varint(ids);
    }
}
