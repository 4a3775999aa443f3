package dev.stillframe.core.app;

import dev.stillframe.api.Context;
import dev.stillframe.api.Pending;
import dev.stillframe.api.ReadMethod;
import dev.stillframe.api.Rejected;
import dev.stillframe.api.Row;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.Document;
import dev.stillframe.core.codec.JsonParts;
import dev.stillframe.core.sandbox.Meter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One page of a {@link RowQuery} by the table's own key. It merges the rows of the shards that may have any, and asks again where those run out. */
public final class RowScan {
    /** The first look at a shard takes no more, since each row may be as large as a value. */
    private static final int FIRST_ROWS = 8;

    private static final int GROWTH = 4;
    private static final byte[] NONE = {};

    /** The context of any read, as these use it. */
    public interface Scanner {
        /** Rows of its own shard, between the bytes of keys. {@code from} ends where a key or one of its fields does. */
        List<? extends Row<?, ?>> rowsBetween(
                TableType table, byte[] from, byte @Nullable [] to, int limit, boolean backward);

        /** How many shards its service has. */
        int shardCount();

        /** Whether a row of any shard has this entry's key in a unique index. */
        boolean isTaken(IndexType index, IndexEntry entry);
    }

    /** The keys that a shard has yet to give. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Rest(byte[] from, boolean skipsFrom, byte @Nullable [] to, boolean backward) {
        static Rest read(Decoder in) {
            return new Rest(in.bytes(), in.bool(), in.optionalBytes(), in.bool());
        }

        Encoder write() {
            return new Encoder().bytes(from).bool(skipsFrom).optionalBytes(to).bool(backward);
        }

        /** Less all that comes before a key, and the key itself unless it is to be kept. */
        Rest past(byte[] key, boolean keep) {
            if (backward) {
                return new Rest(from, skipsFrom, least(to, keep ? Arrays.copyOf(key, key.length + 1) : key), true);
            }
            return Arrays.compareUnsigned(key, from) < 0 ? this : new Rest(key, !keep, to, false);
        }

        boolean isEmpty() {
            return to != null && Arrays.compareUnsigned(from, to) >= 0;
        }
    }

    /** One shard's rows that have yet to be merged. */
    private final class Part implements Comparable<Part> {
        final int shard;
        Rest rest;
        int asked;
        Iterator<byte[]> answer = Collections.emptyIterator();
        boolean more;
        byte[] key = NONE;
        byte[] row = NONE;

        Part(int shard, Rest rest) {
            this.shard = shard;
            this.rest = rest;
        }

        Pending<Document> ask(int rows, int bytes) {
            asked = rows;
            Pending<Document> call = cx.askShard(
                    shard, read, rest.write().varint(rows).varint(bytes).toBytes());
            Meter.current().proceed();
            return call;
        }

        /** Returns whether there is a {@link #row}. */
        boolean begin(Pending<Document> call) {
            Document given = call.get();
            Meter.current().proceed();
            answer = JsonParts.elementsOf(given.json()).iterator();
            more = answer.next()[0] == 't';
            return advance(1);
        }

        /** The same, of the next. The page has room for so many. */
        boolean advance(int wanted) {
            if (!answer.hasNext()) {
                return more && begin(ask(Math.min(wanted, GROWTH * asked), RowQuery.PAGE_BYTES / GROWTH));
            }
            key = Base64.getDecoder().decode(JsonParts.textOf(answer.next()));
            row = answer.next();
            rest = rest.past(key, false);
            return true;
        }

        @Override
        public int compareTo(Part other) {
            int order = Arrays.compareUnsigned(key, other.key);
            order = order != 0 ? order : shard - other.shard;
            return query.backward ? -order : order;
        }
    }

    private final RowQuery query;
    private final Context cx;
    private final ReadMethod<byte[], Document> read;

    RowScan(RowQuery query, Context cx, ReadMethod<byte[], Document> read) {
        this.query = query;
        this.cx = cx;
        this.read = read;
    }

    Document page() {
        List<Part> parts = parts();
        // One row beyond the page tells whether another page follows.
        int wanted = query.limit + 1;
        int share = Math.min(wanted, 2 * Math.ceilDiv(wanted, parts.size()));
        List<Pending<Document>> calls = parts.stream()
                .map(part -> part.ask(share, RowQuery.PAGE_BYTES / parts.size()))
                .toList();
        PriorityQueue<Part> merge = new PriorityQueue<>();
        for (int place = 0; place < parts.size(); place++) {
            if (parts.get(place).begin(calls.get(place))) {
                merge.add(parts.get(place));
            }
        }
        List<byte[]> rows = new ArrayList<>();
        var last = new Encoder();
        for (long bytes = 0; rows.size() < query.limit && bytes <= RowQuery.PAGE_BYTES && !merge.isEmpty(); ) {
            Part first = merge.remove();
            rows.add(first.row);
            bytes += first.row.length;
            last.truncate(0).varint(first.shard).bytes(first.key);
            if (first.advance(wanted - rows.size())) {
                merge.add(first);
            }
        }
        return RowQuery.pageOf(
                rows,
                merge.isEmpty() ? null : Base64.getUrlEncoder().withoutPadding().encodeToString(last.toBytes()));
    }

    private List<Part> parts() {
        byte[] prefix = query.prefix == null ? NONE : query.prefix.bytes();
        byte[] start = query.start == null ? NONE : query.start.bytes();
        var all = new Rest(
                Arrays.compareUnsigned(prefix, start) > 0 ? prefix : start,
                false,
                least(IndexReads.after(prefix), query.end == null ? null : query.end.bytes()),
                query.backward);
        List<Part> parts = shards().mapToObj(shard -> new Part(shard, all)).toList();
        if (query.after != null) {
            skipPast(query.after, parts);
        }
        return parts;
    }

    private IntStream shards() {
        ServiceType service = query.table.service();
        int count = ((Scanner) cx).shardCount();
        OptionalLong hash = query.shardHash();
        if (query.shard != null) {
            return IntStream.of(RowQuery.requireShard(query.shard, service, cx));
        }
        return hash.isPresent() ? IntStream.of(service.shardOf(hash.getAsLong(), count)) : IntStream.range(0, count);
    }

    /** Only where each shard keeps the table for itself can two have the same key. Elsewhere a cursor outlasts a resharding. */
    private void skipPast(String cursor, List<Part> parts) {
        int shard;
        byte[] key;
        try {
            var in = new Decoder(Base64.getUrlDecoder().decode(cursor));
            shard = in.below(Integer.MAX_VALUE);
            key = in.bytes();
            if (in.remaining() > 0
                    || !Arrays.equals(
                            key, query.table.key().toBytes(query.table.key().read(new Decoder(key))))) {
                throw new IllegalArgumentException("it holds no key");
            }
        } catch (RuntimeException _) {
            throw new Rejected("bad_cursor", "this cursor is not one that a page of " + query.table + " has given");
        }
        for (Part part : parts) {
            boolean later = query.backward ? part.shard < shard : part.shard > shard;
            part.rest = part.rest.past(key, later && query.table.isKeptByEachShard());
        }
    }

    /** In one shard: an array of whether it may have more, and then of each row's key as bytes and its JSON. */
    static Document partIn(Context cx, TableType table, byte[] ask) {
        var in = new Decoder(ask);
        Rest rest = Rest.read(in);
        long rowsLeft = in.varint();
        long bytesLeft = in.varint();
        List<byte[]> answer = new ArrayList<>();
        boolean more = !rest.isEmpty();
        long largest = 1;
        for (long step = Math.min(rowsLeft, FIRST_ROWS); more && rowsLeft > 0 && bytesLeft > 0; ) {
            int limit = (int) step + (rest.skipsFrom ? 1 : 0);
            List<? extends Row<?, ?>> found =
                    ((Scanner) cx).rowsBetween(table, rest.from, rest.to, limit, rest.backward);
            Meter.current().proceed();
            more = found.size() == limit;
            for (Row<?, ?> row : found) {
                byte[] key = table.key().toBytes(row.key());
                if (bytesLeft <= 0) {
                    more = true;
                } else if (!rest.skipsFrom || !Arrays.equals(key, rest.from)) {
                    answer.add(JsonParts.quoted(Base64.getEncoder().encodeToString(key)));
                    answer.add(RowQuery.jsonOf(table, cx.shard(), row));
                    rest = rest.past(key, false);
                    rowsLeft--;
                    bytesLeft -= answer.getLast().length;
                    largest = Math.max(largest, answer.getLast().length);
                }
            }
            more &= !rest.isEmpty();
            step = Math.min(rowsLeft, Math.min(GROWTH * step, bytesLeft / largest + 1));
        }
        answer.addFirst(String.valueOf(more).getBytes(StandardCharsets.UTF_8));
        return new Document.Text(JsonParts.arrayOf(answer));
    }

    private static byte @Nullable [] least(byte @Nullable [] one, byte @Nullable [] other) {
        return one == null || (other != null && Arrays.compareUnsigned(other, one) < 0) ? other : one;
    }
}
