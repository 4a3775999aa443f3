package dev.stillframe.core.across.message;

import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.across.outside.OutsideCall;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.Version1;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A message for later. It is two rows of its sender's shard: one in the order of time, and one by which to cancel it.
 * When its time comes, one block deletes both and posts the letter, so it is sent once whoever leads.
 *
 * <p>An {@link OutsideCall} is a timer that never falls due, with a third row in its {@link CallQueue}.
 *
 * @param channel its addressee is the shard that had the argument's key when this was set
 * @param toGroup where that shard lay then
 * @param ownerHash that of the shard key of the update that set it, which it follows through a resharding
 * @param old whether it was set under cluster version 2, which recorded no owner
 * @param loose whether the version that set it may have put its id in a row of another shard key than the owner's
 * @param keyHash that of its argument's shard key, if it is for a sharded service and was set under cluster version 5 or later
 */
public record Timer(
        Channel channel,
        long id,
        long dueMicros,
        int toGroup,
        Letter letter,
        OptionalLong ownerHash,
        boolean old,
        boolean loose,
        OptionalLong keyHash) {
    /** What follows the letter in a row with no {@link #keyHash}, at most. */
    private static final int OWNER_BYTES = Long.BYTES + 1;

    private static final long MOST_SECONDS = Long.MAX_VALUE / 2_000_000;

    /** Times before this have negative numbers, so their keys lie after all others of their shard. */
    private static final Place EPOCH = new Place(0, 0);

    private static final Place BEFORE_EPOCH = new Place(-1, Long.MAX_VALUE);

    /** The time of every outside call. No timer can be set for it. */
    private static final long NEVER_MICROS = Long.MAX_VALUE - 1;

    private static final int PAGE_ROWS = 100;
    private static final int PAGE_BYTES = 32 << 10;

    /** A point in the order in which timers are sent. No two timers of a cluster share one. */
    public record Place(long dueMicros, long id) implements Comparable<Place> {
        public static final Place FIRST = new Place(Long.MIN_VALUE, 0);
        public static final Place END = new Place(Long.MAX_VALUE, 0);

        public static Place ofCall(long id) {
            return new Place(NEVER_MICROS, id);
        }

        public Place next() {
            return new Place(dueMicros, id + 1);
        }

        public boolean isBefore(Place other) {
            return compareTo(other) < 0;
        }

        public Place orEarlier(Place other) {
            return isBefore(other) ? this : other;
        }

        @Override
        public int compareTo(Place other) {
            return dueMicros != other.dueMicros ? Long.compare(dueMicros, other.dueMicros) : Long.compare(id, other.id);
        }
    }

    /**
     * With no owner, a split could part it from the rows that its callback needs, so it counts as loose.
     *
     * @param callback has an example of a reply, by which a deployment can tell whether its callback could read one
     */
    public static Timer ofCall(
            String shard, int group, long id, Letter callback, OptionalLong ownerHash, OutsideCall call) {
        return new Timer(
                new Channel(shard, shard),
                id,
                NEVER_MICROS,
                group,
                callback.holding(call.toBytes()),
                ownerHash,
                false,
                ownerHash.isEmpty(),
                OptionalLong.empty());
    }

    public boolean isCall() {
        return dueMicros == NEVER_MICROS;
    }

    /** It must be one. */
    public OutsideCall call() {
        return OutsideCall.read(letter.context());
    }

    /** Stores another state of this outside call. */
    public void change(WritableRows state, OutsideCall next) {
        state.delete(queueKey());
        with(letter.holding(next.toBytes())).store(state);
    }

    /** Deletes a timer or an outside call that is stored. */
    public void remove(WritableRows state) {
        state.delete(idKey(channel.from(), id));
        state.delete(key(channel.from(), place()));
        if (isCall()) {
            state.delete(queueKey());
        }
    }

    private byte[] queueKey() {
        OutsideCall call = call();
        return new CallQueue(channel.from(), call.queue()).key(call.nextMicros(), id);
    }

    public Place place() {
        return new Place(dueMicros, id);
    }

    /** A time on the cluster's clock, rounded up. One that is over 146,000 years from 1970 is clamped, as cluster version 1 did any before 1970. */
    public static long microsOf(Instant when) {
        long seconds = Math.clamp(when.getEpochSecond(), Version1.isReplaying() ? 0 : -MOST_SECONDS, MOST_SECONDS);
        boolean keepsFraction = seconds == when.getEpochSecond() || Version1.isReplaying();
        return seconds * 1_000_000 + (keepsFraction ? Math.ceilDiv(when.getNano(), 1000) : 0);
    }

    /** The shards that have timers in this state. */
    public static List<String> shards(Rows state) {
        return StateKeys.firstNames(state, PlatformRow.TIMERS);
    }

    /** The shards whose timers are this group's to change. */
    public static List<String> activeShards(Rows state) {
        return shards(state).stream()
                .filter(shard -> !Move.isPaused(state, shard))
                .toList();
    }

    /** When the first timer of the {@link #activeShards} is due, or never. */
    public static long firstDueMicros(Rows state) {
        long first = Long.MAX_VALUE;
        for (String shard : activeShards(state)) {
            first = Math.min(first, firstPlace(state, shard, Place.FIRST).dueMicros());
        }
        return first;
    }

    /** Every timer of a shard, a page at a time. */
    public static Stream<Timer> all(Rows state, String shard) {
        return between(state, shard, Place.FIRST, Place.END);
    }

    /** A shard's timers from one place and before another, a page at a time. */
    public static Stream<Timer> between(Rows state, String shard, Place from, Place until) {
        return Stream.iterate(
                        page(state, shard, from, until, PAGE_ROWS),
                        timers -> !timers.isEmpty(),
                        timers -> page(state, shard, timers.getLast().place().next(), until, PAGE_ROWS))
                .flatMap(List::stream);
    }

    /** The first timers of several shards from a place on, in order. They are about a mebibyte at most. */
    public static List<Timer> first(Rows state, List<String> shards, Place from, int most) {
        record Head(String shard, Place place) {}
        var heads = new PriorityQueue<Head>(Comparator.comparing(Head::place));
        shards.forEach(shard -> heads.add(new Head(shard, firstPlace(state, shard, from))));
        List<Timer> first = new ArrayList<>();
        for (long bytes = 0;
                !heads.isEmpty()
                        && heads.element().place().isBefore(Place.END)
                        && first.size() < most
                        && bytes < 1 << 20; ) {
            Head head = heads.remove();
            first.add(at(state, head.shard(), head.place()));
            bytes += first.getLast().letter().bytes();
            heads.add(new Head(
                    head.shard(), firstPlace(state, head.shard(), head.place().next())));
        }
        return first;
    }

    /** The highest id among a shard's timers, or 0. One that is set later has a higher one. */
    public static long newestId(Rows state, String shard) {
        List<Place> newest = byId(state, shard, 0, 1, true);
        return newest.isEmpty() ? 0 : newest.getFirst().id();
    }

    /** The places of the first timers that a shard has set since the one with an id. */
    public static List<Place> setSince(Rows state, String shard, long id, int most) {
        return byId(state, shard, id + 1, most, false);
    }

    /** The timers that a shard has set since the one with an id, in that order, a page at a time. The old ones come first. */
    public static Stream<Timer> allSetSince(Rows state, String shard, long id) {
        return Stream.iterate(
                        setSince(state, shard, id, PAGE_ROWS),
                        places -> !places.isEmpty(),
                        places -> setSince(state, shard, places.getLast().id(), PAGE_ROWS))
                .flatMap(List::stream)
                .map(place -> at(state, shard, place));
    }

    public Timer with(Letter other) {
        return new Timer(channel, id, dueMicros, toGroup, other, ownerHash, old, loose, keyHash);
    }

    public Timer on(Channel other) {
        return new Timer(other, id, dueMicros, toGroup, letter, ownerHash, old, loose, keyHash);
    }

    /** A shard that has left, or is yet to arrive, has none here, since a move copies and deletes a timer's rows in different blocks. */
    public static @Nullable Timer find(Rows state, String shard, long id) {
        byte[] due = state.get(idKey(shard, id));
        return due == null || Move.isPartial(state, shard)
                ? null
                : at(state, shard, new Place(new Decoder(due).varint(), id));
    }

    /** There must be one. */
    public static Timer at(Rows state, String shard, Place place) {
        return page(state, shard, place, place.next(), 1).getFirst();
    }

    /** Returns whether the shard had a timer with this id that was still waiting. An outside call cannot be cancelled. */
    public static boolean cancel(WritableRows state, String shard, long id) {
        byte[] due = state.get(idKey(shard, id));
        if (due == null || new Decoder(due).varint() == NEVER_MICROS) {
            return false;
        }
        state.delete(idKey(shard, id));
        state.delete(key(shard, new Place(new Decoder(due).varint(), id)));
        return true;
    }

    public void store(WritableRows state) {
        Encoder row = new Encoder().string(channel.to()).varint(toGroup);
        letter.write(row);
        if (!old) {
            keyHash.ifPresent(hash -> row.bool(true).i64(hash));
            ownerHash.ifPresent(row::i64);
            row.bool(loose);
        }
        state.put(key(channel.from(), place()), row.toBytes());
        state.put(idKey(channel.from(), id), new Encoder().varint(dueMicros).toBytes());
        if (isCall()) {
            state.put(queueKey(), new byte[] {0});
        }
    }

    /** That of a shard's first timer from a place on, or the end. It loads no letter, since all shards' may not fit in memory. */
    private static Place firstPlace(Rows state, String shard, Place from) {
        boolean early = from.isBefore(EPOCH);
        byte[] key = state.firstKey(key(shard, from), key(shard, early ? BEFORE_EPOCH : Place.END));
        if (key == null) {
            return early ? firstPlace(state, shard, EPOCH) : Place.END;
        }
        Decoder in = new Decoder(key, key.length - 2 * Long.BYTES, 2 * Long.BYTES);
        return new Place(in.i64(), in.i64());
    }

    private static List<Timer> page(Rows state, String shard, Place from, Place until, int limit) {
        if (!from.isBefore(until)) {
            return List.of();
        }
        if (from.isBefore(EPOCH) && !until.isBefore(EPOCH)) {
            List<Timer> early = page(state, shard, from, BEFORE_EPOCH, limit);
            return early.isEmpty() ? page(state, shard, EPOCH, until, limit) : early;
        }
        return state.scan(key(shard, from), key(shard, until), limit, PAGE_BYTES, false).stream()
                .map(Timer::read)
                .toList();
    }

    private static List<Place> byId(Rows state, String shard, long fromId, int limit, boolean backward) {
        return state.scan(idKey(shard, fromId), idKey(shard, Long.MAX_VALUE), limit, Long.MAX_VALUE, backward).stream()
                .map(row -> new Place(
                        new Decoder(row.value()).varint(),
                        new Decoder(row.key(), row.key().length - Long.BYTES, Long.BYTES).i64()))
                .toList();
    }

    public static Timer read(Entry row) {
        Decoder key = new Decoder(row.key());
        Decoder in = new Decoder(row.value());
        key.skip(PlatformRow.TIMERS.key().size());
        Channel channel = new Channel(key.string(), in.string());
        long dueMicros = key.i64();
        int toGroup = in.below(Integer.MAX_VALUE);
        Letter letter = Letter.read(in);
        boolean old = in.remaining() == 0;
        OptionalLong keyHash =
                in.remaining() > OWNER_BYTES && in.bool() ? OptionalLong.of(in.i64()) : OptionalLong.empty();
        OptionalLong ownerHash = in.remaining() >= Long.BYTES ? OptionalLong.of(in.i64()) : OptionalLong.empty();
        return new Timer(
                channel,
                key.i64(),
                dueMicros,
                toGroup,
                letter,
                ownerHash,
                old,
                in.remaining() > 0 && in.bool(),
                keyHash);
    }

    private static byte[] key(String shard, Place place) {
        return PlatformRow.TIMERS
                .key()
                .string(shard)
                .i64(place.dueMicros())
                .i64(place.id())
                .toBytes();
    }

    private static byte[] idKey(String shard, long id) {
        return PlatformRow.TIMER_IDS.key().string(shard).i64(id).toBytes();
    }
}
