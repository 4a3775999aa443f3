package dev.stillframe.core.across.rejoin;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.frame.NamedSeal;
import dev.stillframe.core.runtime.frame.Testimony;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A group's rows of all the names of its history, newest first. Each leader renames the history in its first block, by shifting
 * random bits into the name. So two histories that have parted have different names, whatever the clocks said, and a name still
 * shows the two before it.
 */
public final class TimelineHistory {
    private static final byte[] KEY = PlatformRow.LINEAGE.key().toBytes();

    /** A full row is put aside, under the stamp of its oldest name. None is forgotten, since a witness may be away for any time. */
    private static final int ROW_NAMES = Testimony.MOST_NAMES;

    private static final int DRAWN_BITS = 21;
    private static final long DRAWN = (1L << DRAWN_BITS) - 1;

    /** @param afterStamp of the last block under the name before */
    private record Renaming(long name, long afterStamp) {}

    private TimelineHistory() {}

    /** Takes what the leader drew for its term, and the stamp of the block before the one that is being made. */
    public static void note(WritableRows state, long run, long lastStamp) {
        long before = nameOf(state);
        if (!isGivenBy(run, before)) {
            var renaming = new Renaming(((before << DRAWN_BITS) | bitsOf(run)) & Long.MAX_VALUE, lastStamp);
            List<Renaming> earlier = newest(state);
            if (earlier.size() >= ROW_NAMES) {
                state.put(keyOfFull(earlier.getLast().afterStamp()), toBytes(earlier));
                earlier = List.of();
            }
            state.put(
                    KEY,
                    toBytes(Stream.concat(Stream.of(renaming), earlier.stream()).toList()));
        }
    }

    public static long nameOf(Rows state) {
        byte[] row = state.get(KEY);
        if (row == null) {
            return NamedSeal.UNNAMED;
        }
        Decoder in = new Decoder(row);
        var _ = in.count();
        return in.i64();
    }

    /** The last names of a state's history, newest first, each with its last stamp. {@code stamp} is the state's. */
    public static List<NamedSeal> lastNames(Rows state, long stamp) {
        List<NamedSeal> names = new ArrayList<>();
        long until = stamp;
        for (Renaming each : before(state, stamp)) {
            names.add(new NamedSeal(each.name(), until));
            until = each.afterStamp();
        }
        return names;
    }

    public static boolean isGivenBy(long run, long name) {
        return (name & DRAWN) == bitsOf(run);
    }

    /** Whether a state's history had another name at a seal's stamp, which the state must have reached. */
    static boolean lacks(Rows state, NamedSeal seal) {
        return seal.isNamed()
                && before(state, seal.stamp()).stream().limit(1).anyMatch(each -> each.name() != seal.name());
    }

    /** The stamp after which a lost seal's history parted from a state's. It is 0 if the seal's name no longer shows that. */
    static long sharedUntil(Rows state, NamedSeal lost) {
        long until = lost.stamp() - 1;
        for (Renaming each : before(state, lost.stamp())) {
            if (descendsFrom(lost.name(), each.name())) {
                return until;
            }
            until = Math.min(until, each.afterStamp());
        }
        return 0;
    }

    private static boolean descendsFrom(long name, long earlier) {
        for (int shift = 0; shift + DRAWN_BITS < Long.SIZE; shift += DRAWN_BITS) {
            if (name >>> shift == (earlier & (Long.MAX_VALUE >>> shift))) {
                return true;
            }
        }
        return false;
    }

    private static long bitsOf(long run) {
        return Math.max(1, run & DRAWN);
    }

    /** The last names that began before a stamp, newest first. */
    private static List<Renaming> before(Rows state, long stamp) {
        Stream<Renaming> older = state.scan(keyOfFull(0), keyOfFull(stamp), 2, Long.MAX_VALUE, true).stream()
                .flatMap(row -> read(row.value()).stream());
        return Stream.concat(newest(state).stream(), older)
                .filter(each -> each.afterStamp() < stamp)
                .limit(ROW_NAMES)
                .toList();
    }

    private static List<Renaming> newest(Rows state) {
        byte[] row = state.get(KEY);
        return row == null ? List.of(new Renaming(NamedSeal.UNNAMED, 0)) : read(row);
    }

    private static byte[] keyOfFull(long oldestStamp) {
        return new Encoder().raw(KEY, 0, KEY.length).i64(oldestStamp).toBytes();
    }

    private static List<Renaming> read(byte[] row) {
        return new Decoder(row).list(in -> new Renaming(in.i64(), in.i64()));
    }

    private static byte[] toBytes(List<Renaming> names) {
        return new Encoder()
                .list(names, (each, out) -> out.i64(each.name()).i64(each.afterStamp()))
                .toBytes();
    }
}
