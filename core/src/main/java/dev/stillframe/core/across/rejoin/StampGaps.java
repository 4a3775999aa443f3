package dev.stillframe.core.across.rejoin;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.frame.FormerSeals;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** A group's row of the last times in which it made no block, so that it can tell a seal from one of them for a lost block's. */
public final class StampGaps {
    private static final byte[] KEY = PlatformRow.STAMP_GAPS.key().toBytes();
    private static final int MOST = 16;

    private record Gap(long lastStamp, long nextStamp) {}

    private StampGaps() {}

    /** Takes the stamps of the last block and of the one that is being made. */
    public static void note(WritableRows state, long lastStamp, long stamp) {
        if (stamp - lastStamp > FormerSeals.SILENCE_MICROS) {
            List<Gap> gaps = Stream.concat(Stream.of(new Gap(lastStamp, stamp)), of(state))
                    .limit(MOST)
                    .toList();
            state.put(
                    KEY,
                    new Encoder()
                            .list(gaps, (gap, out) -> out.i64(gap.lastStamp()).i64(gap.nextStamp()))
                            .toBytes());
        }
    }

    /** The stamp of the last block before the gap that a seal lies in, if it lies in one. */
    static OptionalLong startAround(Rows state, long seal) {
        return of(state)
                .filter(gap -> gap.lastStamp() < seal && seal < gap.nextStamp())
                .mapToLong(Gap::lastStamp)
                .findAny();
    }

    private static Stream<Gap> of(Rows state) {
        byte[] row = state.get(KEY);
        return row == null ? Stream.empty() : new Decoder(row).list(in -> new Gap(in.i64(), in.i64())).stream();
    }
}
