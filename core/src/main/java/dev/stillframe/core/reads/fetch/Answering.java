package dev.stillframe.core.reads.fetch;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.RowBatch;
import dev.stillframe.core.group.state.Snapshot;
import java.util.List;

/** Writes the answer to a {@link Fetch}. Each method returns how many of its rows and ranges that holds. */
final class Answering {
    static final int TOO_HEAVY = -1;

    static final int FULL_ANSWER_BYTES = 2 << 20;

    /** Enough for the lengths of a key and a value. */
    private static final int LENGTHS_BYTES = 6;

    // What the scans of a light fetch may return together.
    private static final int LIGHT_ROWS = 512;
    private static final int LIGHT_BYTES = 128 << 10;

    /** A scan steps over about this many rows in the time that it takes to seek one. */
    private static final int STEPS_PER_SEEK = 4;

    private Answering() {}

    /** The most that {@link #tryLight} can cost, in rows that are sought. */
    static int lightRows(Fetch fetch) {
        long stepped =
                fetch.scans().stream().mapToLong(scan -> scan.range().limit()).sum();
        return fetch.keys().size() + fetch.scans().size() + (int) Math.min(stepped, LIGHT_ROWS) / STEPS_PER_SEEK;
    }

    /** Gives up, with {@link #TOO_HEAVY}, once its scans prove long. The fetch's rows are in a batch from {@code first} on. */
    static int tryLight(Fetch fetch, long height, Snapshot state, RowBatch rows, int first, Encoder out) {
        int served = writeRows(fetch, height, rows, first, out);
        int rowsLeft = LIGHT_ROWS;
        long fullAt = (long) out.size() + LIGHT_BYTES;
        for (Fetch.Scan scan : fetch.scans()) {
            if (out.size() >= FULL_ANSWER_BYTES) {
                break;
            }
            Range range = scan.range();
            Range tried = new Range(range.from(), range.to(), Math.min(range.limit(), rowsLeft + 1), range.backward());
            List<Entry> found = tried.scan(state, Math.min(scan.maxBytes(), LIGHT_BYTES));
            rowsLeft -= found.size();
            if (rowsLeft < 0 || out.size() + Range.bytesOf(found) > fullAt) {
                return TOO_HEAVY;
            }
            writeScan(found, out);
            served++;
        }
        return served;
    }

    /** The same, for a fetch by itself. */
    static int tryLight(Fetch fetch, long height, Snapshot state, Encoder out) {
        return tryLight(fetch, height, state, batchOf(fetch, state), 0, out);
    }

    /** For any thread. Gives up, with {@link #TOO_HEAVY}, at a scan that returns over {@code mostBytes} and may return more. */
    static int heavy(Fetch fetch, long height, Snapshot state, long mostBytes, Encoder out) {
        int served = writeRows(fetch, height, batchOf(fetch, state), 0, out);
        for (Fetch.Scan scan : fetch.scans()) {
            if (out.size() < FULL_ANSWER_BYTES) {
                List<Entry> found = scan.range().scan(state, Math.min(scan.maxBytes(), mostBytes));
                long bytes = Range.bytesOf(found);
                if (bytes > mostBytes && mostBytes < scan.maxBytes()) {
                    return TOO_HEAVY;
                }
                out.reserve(Math.toIntExact(bytes + LENGTHS_BYTES * (found.size() + 1L)));
                writeScan(found, out);
                served++;
            }
        }
        return served;
    }

    private static RowBatch batchOf(Fetch fetch, Snapshot state) {
        RowBatch rows = new RowBatch();
        fetch.keys().forEach(key -> rows.add(state, key));
        return rows;
    }

    private static int writeRows(Fetch fetch, long height, RowBatch rows, int first, Encoder out) {
        out.truncate(0).i64(fetch.id()).varint(height);
        int served = 0;
        while (served < fetch.keys().size() && out.size() < FULL_ANSWER_BYTES) {
            rows.copyValue(first + served++, out);
        }
        return served;
    }

    private static void writeScan(List<Entry> found, Encoder out) {
        out.list(found, (row, to) -> to.bytes(row.key()).bytes(row.value()));
    }
}
