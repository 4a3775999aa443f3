package dev.stillframe.core.updates.block;

import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.WritableRows;
import java.security.MessageDigest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** What one block does to the receipts: it gathers its own into bundles, and now and then forgets the bundles that have expired. */
final class Receipts {
    private static final long SWEEP_MICROS = 1_000_000;
    private static final int PAGE_ROWS = 16;
    private static final long PAGE_BYTES = 256 << 10;
    private static final int MOST_PAGES = 256;

    /** A shelf's receipts of this block. */
    private static final class Gathered {
        final SequencedMap<ReceiptId, Receipt> receipts = new LinkedHashMap<>();
        long expires;
    }

    private final WritableRows state;
    private final long height;
    private final long runningMicros;
    private final Map<ReceiptTable, Gathered> gathered = new LinkedHashMap<>();
    private final MessageDigest sha256 = Sha256.create();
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
            lastId = ReceiptId.of(lastKey, sha256);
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

    /** Forgets what has expired, if a sweep has fallen due since the last block. */
    void sweep(long lastRunningMicros, long attemptsBefore, long keyLifeMicros) {
        long period = Math.clamp(keyLifeMicros / 4, 1, SWEEP_MICROS);
        if (lastRunningMicros / period != runningMicros / period) {
            ReceiptTable.all(state)
                    .forEach(shelf -> forget(shelf, shelf.keyed() ? runningMicros - keyLifeMicros : attemptsBefore));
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
