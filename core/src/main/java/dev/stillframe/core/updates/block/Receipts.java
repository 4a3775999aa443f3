package dev.stillframe.core.updates.block;

import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.WritableRows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** What one block does to the receipts: it gathers its own into bundles, and now and then merges small ones, and forgets those that have expired. */
final class Receipts {
    private static final long SWEEP_MICROS = 1_000_000;
    private static final int PAGE_ROWS = 16;
    private static final long PAGE_BYTES = 256 << 10;
    private static final int MOST_PAGES = 256;

    /** A row of its own costs a bundle about 200 bytes, and merging costs each of its keys 14. */
    private static final int MOST_KEYS_TO_MERGE = 10;

    private static final int LEAST_MERGED_ROWS = 3;

    /** A retry passes over the receipts before its own. */
    private static final int MOST_MERGED_KEYS = 256;

    /** More than a group makes between two sweeps at the shortest usual interval. */
    static final int MERGED_HEIGHTS = 256;

    /** A shelf's receipts of this block. */
    private static final class Gathered {
        final SequencedMap<ReceiptId, Receipt> receipts = new LinkedHashMap<>();
        long expires;
    }

    private final WritableRows state;
    private final long height;
    private final long runningMicros;
    private final Map<ReceiptTable, Gathered> gathered = new LinkedHashMap<>();

    private String lastKey = "";
    private @Nullable ReceiptId lastId;
    private int bundles;
    private long keyBytes;

    Receipts(WritableRows state, long height, long runningMicros, long keyBytes) {
        this.state = state;
        this.height = height;
        this.runningMicros = runningMicros;
        this.keyBytes = keyBytes;
    }

    /** What the idempotency keys take, without those that are still being gathered. */
    long keyBytes() {
        return keyBytes;
    }

    void count(long moreKeyBytes) {
        keyBytes += moreKeyBytes;
    }

    /** A key is hashed once for its search and its receipt. */
    ReceiptId idOf(Identity identity) {
        if (!(identity instanceof Identity.Key key)) {
            return ReceiptId.of(identity);
        }
        if (lastId == null || !key.key().equals(lastKey)) {
            lastKey = key.key();
            lastId = ReceiptId.of(lastKey);
        }
        return lastId;
    }

    void add(String shard, Identity identity, Receipt receipt) {
        Gathered own = gathered.computeIfAbsent(ReceiptTable.of(shard, identity), _ -> new Gathered());
        own.receipts.put(idOf(identity), receipt);
        if (identity instanceof Identity.Attempt attempt) {
            own.expires = Math.max(own.expires, attempt.expires());
        }
    }

    @Nullable
    Receipt findGathered(ReceiptTable shelf, ReceiptId id) {
        Gathered own = gathered.get(shelf);
        return own == null ? null : own.receipts.get(id);
    }

    /** Stores a bundle of idempotency keys that comes from another group. They last their whole time again. */
    void adopt(String shard, byte[] bundle) {
        inherit(shard, ReceiptBatch.withTime(bundle, runningMicros));
    }

    void inherit(String shard, byte[] bundle) {
        store(new ReceiptTable(shard, true), bundle);
    }

    void replace(byte[] key, byte[] bundle) {
        disown(key);
        state.put(key, bundle);
        keyBytes += ReceiptBatch.heapBytes(key, bundle);
    }

    void disown(byte[] key) {
        byte[] bundle = state.get(key);
        if (bundle != null) {
            state.delete(key);
            keyBytes -= ReceiptBatch.heapBytes(key, bundle);
        }
    }

    void storeGathered() {
        gathered.forEach((shelf, own) -> store(
                shelf, ReceiptBatch.of(own.receipts, shelf.keyed(), shelf.keyed() ? runningMicros : own.expires)));
    }

    /** Forgets what has expired and merges what is new, if a sweep has fallen due since the last block. */
    void sweep(long lastRunningMicros, long attemptsBefore, long keyLifeMicros) {
        long period = Math.clamp(keyLifeMicros / 4, 1, SWEEP_MICROS);
        if (lastRunningMicros / period != runningMicros / period) {
            boolean settled = !areRowsBeingCopied();
            for (ReceiptTable shelf : ReceiptTable.all(state)) {
                forget(shelf, shelf.keyed() ? runningMicros - keyLifeMicros : attemptsBefore);
                if (shelf.keyed() && settled) {
                    merge(shelf, lastRunningMicros - period);
                }
            }
        }
    }

    /** A move or a resharding follows the rows that are stored, and so would copy merged keys twice. */
    private boolean areRowsBeingCopied() {
        byte[] moves = PlatformRow.MOVES.key().toBytes();
        return state.firstKey(moves, StateKeys.after(moves)) != null
                || state.get(PlatformRow.RESHARD.key().toBytes()) != null;
    }

    /**
     * Replaces the small bundles since a time with one row. That is stored like any new one, so the index finds it, and it has
     * the latest of their times, so no key goes early.
     */
    private void merge(ReceiptTable shelf, long since) {
        List<Entry> rows = new ArrayList<>();
        SequencedMap<ReceiptId, Receipt> all = new LinkedHashMap<>();
        for (Entry row : shelf.from(state, Math.max(0, height - MERGED_HEIGHTS), MERGED_HEIGHTS, PAGE_BYTES)) {
            byte[] bundle = row.value();
            if (ReceiptBatch.timeOf(bundle) >= since
                    && ReceiptBatch.isMergeable(bundle)
                    && ReceiptBatch.countOf(bundle) <= MOST_KEYS_TO_MERGE
                    && bundle.length <= PAGE_BYTES / MERGED_HEIGHTS) {
                SequencedMap<ReceiptId, Receipt> own = ReceiptBatch.byId(bundle);
                if (!rows.isEmpty() && !mayFollow(all, own)) {
                    storeMerged(shelf, rows, all);
                    rows.clear();
                    all.clear();
                }
                rows.add(row);
                all.putAll(own);
            }
        }
        storeMerged(shelf, rows, all);
    }

    /** Bundles that have come with their shard may be of another group, or copies of each other. */
    private static boolean mayFollow(SequencedMap<ReceiptId, Receipt> earlier, SequencedMap<ReceiptId, Receipt> later) {
        Receipt last = earlier.lastEntry().getValue();
        Receipt next = later.firstEntry().getValue();
        return earlier.size() + later.size() <= MOST_MERGED_KEYS
                && next.group() == last.group()
                && next.height() > last.height()
                && next.stamp() > last.stamp()
                && Collections.disjoint(earlier.keySet(), later.keySet());
    }

    private void storeMerged(ReceiptTable shelf, List<Entry> rows, SequencedMap<ReceiptId, Receipt> all) {
        if (rows.size() >= LEAST_MERGED_ROWS) {
            long time = 0;
            for (Entry row : rows) {
                time = Math.max(time, ReceiptBatch.timeOf(row.value()));
                state.delete(row.key());
                keyBytes -= ReceiptBatch.heapBytes(row.key(), row.value());
            }
            store(shelf, ReceiptBatch.of(all, true, time));
        }
    }

    private void store(ReceiptTable shelf, byte[] bundle) {
        byte[] key = shelf.key(height, bundles++);
        state.put(key, bundle);
        keyBytes += shelf.keyed() ? ReceiptBatch.heapBytes(key, bundle) : 0;
    }

    private void forget(ReceiptTable shelf, long before) {
        long from = 0;
        for (int page = 0; page < MOST_PAGES; page++) {
            List<Entry> rows = shelf.from(state, from, page == 0 ? 1 : PAGE_ROWS, PAGE_BYTES);
            if (rows.isEmpty()) {
                return;
            }
            for (Entry row : rows) {
                if (ReceiptBatch.timeOf(row.value()) >= before) {
                    return;
                }
                state.delete(row.key());
                keyBytes -= shelf.keyed() ? ReceiptBatch.heapBytes(row.key(), row.value()) : 0;
                from = ReceiptTable.heightOf(row.key());
            }
        }
    }
}
