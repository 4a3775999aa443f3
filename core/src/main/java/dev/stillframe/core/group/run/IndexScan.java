package dev.stillframe.core.group.run;

import dev.stillframe.api.Context;
import dev.stillframe.api.IndexPage;
import dev.stillframe.api.IndexRange;
import dev.stillframe.api.Row;
import dev.stillframe.core.app.IndexEntry;
import dev.stillframe.core.app.IndexReads;
import dev.stillframe.core.app.IndexType;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.sandbox.Meter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * One scan of an index. It asks every shard for a little more than its share of the entries, merges them, asks again where those run out,
 * and then gets only the rows of the page. Within one shard key of a local index, it asks only that key's shard.
 */
final class IndexScan {
    /** The most of one answer, which is then far below the default limit on a value. */
    private static final int MOST_ENTRIES = 256;

    /** How many rows of its own shard it seeks at once. */
    private static final int ROWS_SOUGHT = 256;

    private static final int STEPS_PER_ENTRY = 20;
    private static final byte[] NONE = {};

    /** One shard's entries that have yet to be merged. */
    private final class Part implements Comparable<Part> {
        final Shard shard;
        byte[] from = low;
        byte @Nullable [] to = high;
        Decoder answer = new Decoder(NONE);
        IndexEntry head = new IndexEntry(NONE, 0);

        /** How many more the answer has, if the shard had as many as were asked for. */
        int expected;

        Part(Shard shard) {
            this.shard = shard;
        }

        /** Leaves out all that comes before an entry, and the entry itself unless it is to be kept. */
        void skipTo(byte[] keys, boolean keep) {
            byte[] bound = keep == backward ? Arrays.copyOf(keys, keys.length + 1) : keys;
            if (backward && (to == null || Arrays.compareUnsigned(bound, to) < 0)) {
                to = bound;
            } else if (!backward && Arrays.compareUnsigned(bound, from) > 0) {
                from = bound;
            }
        }

        byte[] question(long entries) {
            expected = (int) Math.min(entries, MOST_ENTRIES);
            return IndexReads.askEntries(from, to, expected, backward, calls.mayHaveLostEntries());
        }

        /** Returns whether there is a {@link #head}. */
        boolean begin(@Nullable Object result) {
            if (result == null) {
                throw calls.refuseAsUnfilled();
            }
            answer = new Decoder((byte[]) result);
            return advance(0);
        }

        /** The same, of the next. If it must ask again, it asks for so many. */
        boolean advance(long wanted) {
            if (answer.remaining() > 0) {
                int split = answer.below(Integer.MAX_VALUE);
                head = new IndexEntry(answer.bytes(), split);
                expected--;
                return true;
            }
            if (expected > 0) {
                return false;
            }
            skipTo(head.keys(), false);
            return begin(calls.each(index.entriesRead(), List.of(shard), _ -> question(wanted))
                    .getFirst());
        }

        @Override
        public int compareTo(Part other) {
            int order = Arrays.compareUnsigned(head.keys(), other.head.keys());
            order = order != 0 ? order : shard.index() - other.shard.index();
            return backward ? -order : order;
        }
    }

    private final Run run;
    private final IndexCalls calls;
    private final IndexType index;
    private final boolean backward;
    private final byte[] low;
    private final byte @Nullable [] high;
    private final List<Shard> shards;
    private final CursorText cursors;
    private final List<Part> parts = new ArrayList<>();

    IndexScan(Run run, IndexRange<?, ?> range) {
        IndexType type = run.shard.service().index(range.index());
        if (type == null) {
            throw new IllegalArgumentException(
                    "index " + range.index() + " is not in a static final field of " + run.shard.service());
        }
        this.run = run;
        this.calls = new IndexCalls(run, type);
        this.index = type;
        this.backward = range.isBackward();
        this.low = switch (range.keys()) {
            case IndexRange.At at -> type.key().toBytes(at.key());
            case IndexRange.Between between ->
                between.from() == null ? NONE : type.key().toBytes(between.from());
            case IndexRange.Prefix prefix -> {
                var out = new Encoder();
                type.key().writePrefix(prefix.components().toArray(), out);
                yield out.toBytes();
            }
        };
        if (range.keys() instanceof IndexRange.Between between) {
            this.high = between.to() == null ? null : type.key().toBytes(between.to());
        } else {
            this.high = IndexReads.after(low);
        }
        run.proceed();
        if (Math.max(low.length, high == null ? 0 : high.length) > IndexType.MOST_ENTRY_BYTES) {
            throw new IllegalArgumentException(
                    "a key of " + type + " is longer than " + IndexType.MOST_ENTRY_BYTES + " bytes");
        }
        OptionalInt only = type.onlyShardOf(range.keys(), low, high, run.shard.index(), run.shard.count());
        run.proceed();
        this.shards = only.isPresent() ? List.of(calls.shards().get(only.getAsInt())) : calls.shards();
        for (Shard shard : shards) {
            parts.add(new Part(shard));
        }
        this.cursors = new CursorText(calls, type, range, low, shards.getFirst());
        String cursor = range.cursor();
        if (cursor != null) {
            skipPast(cursor);
        }
    }

    IndexPage<Object, Object> page(int limit) {
        if (limit < 1) {
            throw new IllegalArgumentException("the limit of a scan of an index must be 1 or more");
        }
        // One entry beyond the page tells whether another page follows.
        long wanted = limit + 1L;
        long share = Math.min(wanted, shareOf(wanted));
        List<@Nullable Object> answers = calls.each(
                index.entriesRead(), shards, place -> parts.get(place).question(share));
        PriorityQueue<Part> merge = new PriorityQueue<>(parts.size());
        for (int place = 0; place < parts.size(); place++) {
            if (parts.get(place).begin(answers.get(place))) {
                merge.add(parts.get(place));
            }
        }
        List<Shard> holders = new ArrayList<>();
        List<Object> keys = new ArrayList<>();
        List<IndexEntry> entries = new ArrayList<>();
        byte[] last = NONE;
        while (keys.size() < limit && !merge.isEmpty()) {
            Part first = merge.remove();
            last = first.head.keys();
            Meter.charge(STEPS_PER_ENTRY, last.length);
            holders.add(first.shard);
            entries.add(first.head);
            keys.add(index.table().key().read(first.head.rowKey()));
            if (first.advance(wanted - keys.size())) {
                merge.add(first);
            }
        }
        List<@Nullable Object> values =
                calls.readsItself(shards) ? ownValues(entries, keys) : calls.each(index.rowRead(), holders, keys::get);
        return new IndexPage<>(rowsOf(keys, values), merge.isEmpty() ? null : cursorOf(holders.getLast(), last));
    }

    /** Three standard deviations above the mean, for rows that are spread at random. */
    private long shareOf(long wanted) {
        long mean = Math.ceilDiv(wanted, parts.size());
        return mean + 3 * (long) StrictMath.sqrt((double) mean);
    }

    private List<@Nullable Object> ownValues(List<IndexEntry> entries, List<Object> keys) {
        long prefix = run.shard.prefixOf(index.table());
        List<@Nullable Object> values = new ArrayList<>(keys.size());
        for (Object key : keys) {
            int done = values.size();
            if (done % ROWS_SOUGHT == 0) {
                run.seek(
                        Math.min(ROWS_SOUGHT, keys.size() - done),
                        place -> entries.get(done + place).rowUnder(prefix));
            }
            values.add(index.rowRead().entry().invoke((Context) run, key, null));
        }
        return values;
    }

    private List<Row<Object, Object>> rowsOf(List<Object> keys, List<@Nullable Object> values) {
        List<Row<Object, Object>> rows = new ArrayList<>(keys.size());
        for (Object value : values) {
            if (value == null) {
                // An atomic update gets here while it waits for the row, and that run counts for nothing.
                throw calls.refuse(Code.SERVICE_ERROR, "the index " + index + " has an entry without a row");
            }
            rows.add(new Row<>(keys.get(rows.size()), value));
        }
        return Collections.unmodifiableList(rows);
    }

    /** Only where each shard keeps the table for itself can two have the same entry. Elsewhere a cursor outlasts a resharding. */
    private String cursorOf(Shard holder, byte[] keys) {
        return cursors.write(new CursorText.Place(index.table().owner() == null ? holder.index() : 0, keys));
    }

    /** A cursor can only narrow the range. */
    private void skipPast(String cursor) {
        CursorText.Place last = cursors.read(cursor);
        for (Part part : parts) {
            boolean later = backward ? part.shard.index() < last.shard() : part.shard.index() > last.shard();
            part.skipTo(last.keys(), later && index.table().owner() == null);
        }
    }
}
