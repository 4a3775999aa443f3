package dev.stillframe.core.reads.feed;

import dev.stillframe.core.base.cluster.Topology;
import java.util.Arrays;
import java.util.List;

/**
 * Chooses one group's relays by the bytes of its blocks. A light group shares one relay with eleven others, so that
 * their blocks travel together. For a heavy one the readers form circles, each small enough for one of them to serve.
 * Bytes are counted by the blocks' stamps, so all readers come to the same plan with no message. One that differs, as
 * when it is new, is refused by the relay that it expects, and hears a replica meanwhile.
 */
final class RelayPlan {
    /** What a relay is meant to send of one group. An {@link Outlet} allows four times this, for a load that is rising. */
    static final long BYTES_PER_SECOND = 2_000_000;

    private static final int GROUPS_PER_RELAY = 12;
    private static final long SECOND_MICROS = 1_000_000;

    /** The plan follows the heaviest of so many seconds, so that it seldom changes back and forth. */
    private static final int KEPT_SECONDS = 8;

    private final int group;
    private final long[] bytesBySecond = new long[KEPT_SECONDS];
    private long second;
    private long bytes;
    private long peakBytes;

    RelayPlan(int group) {
        this.group = group;
    }

    /** Hears of the group's next block. */
    void add(long stamp, long blockBytes) {
        long of = Math.floorDiv(stamp, SECOND_MICROS);
        if (of != second) {
            for (long past = of - KEPT_SECONDS; past < of; past++) {
                if (past >= second || of < second) {
                    bytesBySecond[Math.floorMod(past, KEPT_SECONDS)] = past == second ? bytes : 0;
                }
            }
            peakBytes = Arrays.stream(bytesBySecond).max().orElseThrow();
            second = of;
            bytes = 0;
        }
        bytes += blockBytes;
    }

    /** The relay of a reader's circle, which may be that reader, or {@link Topology#NO_NODE} if there is nothing to pass on. */
    int relayOf(Topology topology, int reader) {
        List<Integer> readers = topology.readers();
        int circle = circleSize(readers.size());
        int place = readers.indexOf(reader);
        if (circle < 2 || topology.groupCount() < 2 || place < 0) {
            return Topology.NO_NODE;
        }
        int first = circle == readers.size() ? group / GROUPS_PER_RELAY : group;
        return readers.get(
                Math.floorMod(place - Math.floorMod(place - first, readers.size()) % circle, readers.size()));
    }

    private int circleSize(int readers) {
        long most = 1 + BYTES_PER_SECOND / Math.max(1, peakBytes);
        return most >= readers ? readers : (int) Long.highestOneBit(most);
    }
}
