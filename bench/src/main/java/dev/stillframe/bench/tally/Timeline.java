package dev.stillframe.bench.tally;

import dev.stillframe.bench.load.Ledger;
import dev.stillframe.bench.load.Recording;
import dev.stillframe.bench.load.Reply;
import dev.stillframe.bench.market.Call;
import dev.stillframe.bench.market.Layout;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Where each request went and how it ended, in about seven bytes, by the second in which it was due. A generator need
 * not know who was struck, so the cost of each fault is worked out from this once the hosts' records are at hand.
 */
public record Timeline(Map<Integer, byte[]> seconds) {
    public static final Timeline NONE = new Timeline(Map.of());

    private static final Ending[] ENDINGS = Ending.values();
    private static final int TICK_MICROS = 10;

    /** How a request ended. */
    public enum Ending {
        ANSWERED,
        FAILED,
        /** Its node took no connection, so a client can send it elsewhere with no doubt that it runs once. */
        UNSENT
    }

    /**
     * One request.
     *
     * @param updatedGroup that of an update's shard, or {@link #PAGE}
     * @param dueMs from the end of the warm-up
     */
    public record Mark(int node, int updatedGroup, long dueMs, long latencyMicros, Ending ending) {
        public static final int PAGE = -1;

        public boolean isPage() {
            return updatedGroup == PAGE;
        }

        public double endMs() {
            return (double) dueMs + (double) latencyMicros / 1000;
        }
    }

    /** {@code nodes} has the number of each of the target's servers. */
    public static Timeline of(Recording recording, List<Integer> nodes, Layout layout) {
        return of(Stream.concat(Ledger.visits(recording.reads()), Ledger.visits(recording.updates()))
                .filter(visit -> visit.dueMicros() >= 0 && !(visit.call() instanceof Call.Runaway))
                .map(visit -> new Mark(
                        nodes.get(visit.server()),
                        visit.call() instanceof Call.Update update
                                ? layout.groupOf(update.service(), update.shardKey())
                                : Mark.PAGE,
                        visit.dueMicros() / 1000,
                        visit.latencyMicros(),
                        visit.reply() instanceof Reply.Answer
                                ? Ending.ANSWERED
                                : visit.reply().equals(Reply.Failure.UNSENT) ? Ending.UNSENT : Ending.FAILED)));
    }

    public static Timeline of(Stream<Mark> marks) {
        Map<Integer, Encoder> open = new TreeMap<>();
        marks.forEachOrdered(mark -> open.computeIfAbsent((int) (mark.dueMs() / 1000), _ -> new Encoder())
                .varint(mark.node())
                .varint(mark.updatedGroup() + 1L)
                .varint(mark.dueMs() % 1000 * ENDINGS.length + mark.ending().ordinal())
                .varint(mark.latencyMicros() / TICK_MICROS));
        Map<Integer, byte[]> seconds = new TreeMap<>();
        open.forEach((second, out) -> seconds.put(second, out.toBytes()));
        return new Timeline(seconds);
    }

    /** The requests that were due in one second. */
    public List<Mark> second(int second) {
        List<Mark> marks = new ArrayList<>();
        for (Decoder in = new Decoder(seconds.getOrDefault(second, new byte[0])); in.remaining() > 0; ) {
            int node = (int) in.varint();
            int group = (int) in.varint() - 1;
            int dueAndEnding = (int) in.varint();
            long dueMs = second * 1000L + dueAndEnding / ENDINGS.length;
            marks.add(new Mark(node, group, dueMs, in.varint() * TICK_MICROS, ENDINGS[dueAndEnding % ENDINGS.length]));
        }
        return marks;
    }

    /** With another generator's requests. */
    public Timeline plus(Timeline other) {
        Map<Integer, byte[]> both = new TreeMap<>(seconds);
        other.seconds.forEach((second, theirs) ->
                both.merge(second, theirs, (a, b) -> new Encoder().raw(a).raw(b).toBytes()));
        return new Timeline(both);
    }
}
