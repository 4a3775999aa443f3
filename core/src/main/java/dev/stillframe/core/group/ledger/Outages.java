package dev.stillframe.core.group.ledger;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.frame.Testimony.Outage;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A group's row of the times in which it was down, newest first, each from a block to the start of the node that made the next. If its
 * disks are old copies, all that it has forgotten lies in such a time. At any other frame, it ran, or a group whose shard it took.
 */
public final class Outages {
    static final int MOST = 1024;

    private static final byte[] KEY = PlatformRow.OUTAGES.key().toBytes();

    private Outages() {}

    public static List<Outage> of(Rows state) {
        byte[] row = state.get(KEY);
        return row == null ? List.of() : new Decoder(row).list(Outage::read);
    }

    public static void note(WritableRows state, Outage outage) {
        store(state, Stream.concat(Stream.of(outage), of(state).stream()).toList());
    }

    /** The source of a shard may have been the only group that ran, and may be removed. So this group speaks for it up to a stamp. */
    public static void inherit(WritableRows state, List<Outage> ofSource, long stamp) {
        List<Outage> theirs = Stream.concat(Stream.of(new Outage(stamp, Long.MAX_VALUE)), ofSource.stream())
                .toList();
        store(
                state,
                of(state).stream()
                        .flatMap(own -> theirs.stream().map(own::sharedWith))
                        .filter(Outage::isLong)
                        .toList());
    }

    /** Where the row is full, its oldest outage stands for all earlier times too, since the group no longer knows when it ran then. */
    private static void store(WritableRows state, List<Outage> outages) {
        List<Outage> kept = new ArrayList<>(outages.subList(0, Math.min(outages.size(), MOST)));
        if (outages.size() > MOST) {
            kept.add(new Outage(0, kept.removeLast().before()));
        }
        state.put(KEY, new Encoder().list(kept, Outage::write).toBytes());
    }
}
