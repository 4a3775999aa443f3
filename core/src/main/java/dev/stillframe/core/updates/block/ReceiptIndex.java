package dev.stillframe.core.updates.block;

import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the bundle that holds a receipt. It is no part of the replicated state, and only gives hints: it knows every receipt of
 * the state that it is asked about, and perhaps others. So nothing need be taken back when a block is discarded. It belongs to
 * the service worker.
 */
public final class ReceiptIndex {
    /** A shelf's index is in this many parts, so that making one again takes a millisecond and no huge array. */
    private static final int PARTS = 1024;

    /** So many receipts share one table first, since the parts of a thousand quiet shelves would fill a heap. */
    private static final int UNPARTED_RECEIPTS = 8_192;

    private static final long PAGE_BYTES = 1 << 20;

    /**
     * A state that the index is to know.
     *
     * @param certifiedHeight up to here, its history can never change while {@code resets} stays
     * @param resets how often the ledger has been given another state, as after a forced election
     * @param branch the same object for two views only if the later one's history includes the earlier's
     */
    public record View(Rows rows, long height, long certifiedHeight, long resets, Object branch) {}

    private static final class OfShelf {
        final HeightTable unparted = new HeightTable();
        /** Empty until that is full. */
        @Nullable
        HeightTable[] parts = {};

        @Nullable
        Object branch;

        long indexedHeight;

        /** What is still indexed on another branch. */
        long certainHeight;

        /** The oldest height of the shelf at some certified height, or 0 until that is known. */
        long oldestHeight;

        int tidied;

        /** What the parts take. Adding that up would miss the cache at each. */
        long partBytes;
    }

    private final Map<ReceiptTable, OfShelf> shelves = new HashMap<>();
    private long resets;
    private volatile long bytes;

    /** Any thread may ask. It is as of the last {@link #keepUp}. */
    public long bytes() {
        return bytes;
    }

    @Nullable
    Receipt find(View view, ReceiptTable shelf, ReceiptId id, Predicate<Receipt> wanted) {
        OfShelf index = indexOf(view, shelf);
        catchUp(view, shelf, index, Long.MAX_VALUE);
        IntFunction<@Nullable Receipt> atHeight = low -> {
            for (Entry row : shelf.at(view.rows(), view.height() + (low - (int) view.height()))) {
                Receipt receipt = ReceiptBatch.find(row.value(), shelf.keyed(), id);
                if (receipt != null && wanted.test(receipt)) {
                    return receipt;
                }
            }
            return null;
        };
        Receipt early = index.unparted.search(hashOf(id.high()), atHeight);
        HeightTable part = index.parts.length == 0 ? null : index.parts[partOf(id.high())];
        return early != null || part == null ? early : part.search(hashOf(id.high()), atHeight);
    }

    /**
     * Indexes about so many bytes of bundles, so that a follower is ready to lead, and lets go of what has expired. So the view
     * must be of a certified height. Returns whether it has indexed all.
     */
    public boolean keepUp(View view, long mostBytes) {
        List<ReceiptTable> present = ReceiptTable.all(view.rows());
        shelves.keySet().retainAll(Set.copyOf(present));
        long leftBytes = mostBytes;
        long total = 0;
        for (ReceiptTable shelf : present) {
            OfShelf index = indexOf(view, shelf);
            noteOldest(view, shelf, index);
            leftBytes = catchUp(view, shelf, index, leftBytes);
            total += tidy(index);
        }
        bytes = total;
        return leftBytes > 0;
    }

    private OfShelf indexOf(View view, ReceiptTable shelf) {
        if (view.resets() != resets) {
            resets = view.resets();
            shelves.clear();
        }
        return shelves.computeIfAbsent(shelf, _ -> new OfShelf());
    }

    private static void noteOldest(View view, ReceiptTable shelf, OfShelf index) {
        index.oldestHeight = ReceiptTable.heightOf(
                shelf.from(view.rows(), 0, 1, 0).getFirst().key());
    }

    /** Returns what is left of {@code mostBytes}. */
    private static long catchUp(View view, ReceiptTable shelf, OfShelf index, long mostBytes) {
        if (index.branch != view.branch()) {
            index.branch = view.branch();
            index.indexedHeight = index.certainHeight;
        }
        long leftBytes = mostBytes;
        while (index.indexedHeight < view.height() && leftBytes > 0) {
            List<Entry> rows = shelf.from(view.rows(), index.indexedHeight + 1, Integer.MAX_VALUE, PAGE_BYTES);
            rows.forEach(row -> add(index, row));
            long read = Range.bytesOf(rows);
            leftBytes -= read;
            index.indexedHeight = read <= PAGE_BYTES
                    ? view.height()
                    : ReceiptTable.heightOf(rows.getLast().key());
            if (read > PAGE_BYTES) {
                // The page may have ended among the bundles of one height.
                shelf.at(view.rows(), index.indexedHeight).forEach(row -> add(index, row));
            }
        }
        // A block that may yet be discarded can have merged certified bundles away, which were then never seen.
        long certain = view.certifiedHeight() - (view.height() > view.certifiedHeight() ? Receipts.MERGED_HEIGHTS : 0);
        index.certainHeight = Math.max(index.certainHeight, Math.min(index.indexedHeight, certain));
        return leftBytes;
    }

    private static void add(OfShelf index, Entry row) {
        long height = ReceiptTable.heightOf(row.key());
        // Until the oldest is known, nothing is dropped.
        int oldest = (int) (index.oldestHeight != 0 ? index.oldestHeight : height - (1 << 30));
        ReceiptBatch.forEachId(row.value(), high -> {
            if (index.unparted.count() < UNPARTED_RECEIPTS) {
                index.unparted.add(hashOf(high), (int) height, oldest);
                return;
            }
            if (index.parts.length == 0) {
                index.parts = new HeightTable[PARTS];
                index.partBytes = (long) Long.BYTES * PARTS;
            }
            HeightTable part = index.parts[partOf(high)];
            long before = part == null ? Long.BYTES : part.bytes();
            if (part == null) {
                part = new HeightTable();
                index.parts[partOf(high)] = part;
            }
            part.add(hashOf(high), (int) height, oldest);
            index.partBytes += part.bytes() - before;
        });
    }

    /** Makes a few parts again, so that a shelf that has gone quiet shrinks. Returns the bytes of all. */
    private static long tidy(OfShelf index) {
        index.tidied = (index.tidied + 1) % (PARTS / 4);
        if (index.tidied == 0) {
            index.unparted.rebuild((int) index.oldestHeight);
        }
        for (int i = 4 * index.tidied; i < Math.min(4 * (index.tidied + 1), index.parts.length); i++) {
            HeightTable part = index.parts[i];
            if (part != null) {
                index.partBytes -= part.bytes();
                part.rebuild((int) index.oldestHeight);
                index.partBytes += part.bytes();
            }
        }
        return index.unparted.bytes() + index.partBytes;
    }

    private static int partOf(long high) {
        return (int) (high >>> 54);
    }

    private static int hashOf(long high) {
        return (int) (high >>> 22);
    }
}
