package dev.stillframe.core.reads.store;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.host.ScratchFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A stretch of a whole table as it stands between two blocks, on its way to a file. The store's writer only copies the newest leaves.
 * Once the pages that they are based on have come, any thread may write it, and it reads back as a {@link Piece}.
 *
 * <pre>
 * table (8) | first key | the first key after it, unless it ends the table | count | each leaf (length, bytes)
 * </pre>
 */
public final class Excerpt {
    /** It takes about 0.2 ms to copy so much. */
    private static final int MOST_BYTES = 256 << 10;

    private static final int LEAST_BYTES = 64;
    private static final int EXCERPTS_IN_STORE = 256;

    public enum State {
        AWAITS_PAGES,
        READY,
        /** A page was damaged, or its place had gone to another. */
        FAILED
    }

    private final Store store;
    private final Table table;
    private final byte[] from;
    private final byte @Nullable [] to;
    private final Encoder leaves;
    private final Map<Long, byte[]> pages = new HashMap<>();

    /** Whether its first leaf begins at its first key. Leaves may have been joined since the excerpt before it was taken. */
    private final boolean aligned;

    private int count;
    private long bytes;
    private boolean leavesHaveRows;
    private volatile State state = State.AWAITS_PAGES;

    /** For the store's writer. */
    public Excerpt(Store store, Table table, byte[] from) {
        Index index = Objects.requireNonNull(table.whole);
        if (index.limit() != null) {
            throw new IllegalStateException("the table is not held whole");
        }
        this.store = store;
        this.table = table;
        this.from = from;
        int mostBytes = Math.clamp(store.capacityBytes() / EXCERPTS_IN_STORE, LEAST_BYTES, MOST_BYTES);
        this.leaves = new Encoder((int) Math.min(mostBytes, index.sizeBytes()) + 2 * Packer.MOST_ROW_BYTES);
        Map<Long, ScratchFile.Extent> unread = new LinkedHashMap<>();
        Position at = store.position;
        at.seek(index, from, from.length, store.cells.generation());
        this.aligned = at.leaf.compareFence(from, from.length, index.prefix.length) == 0;
        boolean more;
        do {
            at.leaf.load(at.cell());
            take(at.leaf, unread);
            more = at.step(false);
        } while (more && bytes < mostBytes);
        this.to = more ? at.fence(index) : null;
        if (unread.isEmpty()) {
            state = State.READY;
        } else {
            store.pages.file.read(List.copyOf(unread.values()), () -> check(unread));
        }
    }

    /** Stands for how a store lays out its leaves. One whose mark differs must not read this one's excerpts. */
    public static long layoutOf(Store store) {
        long table = Long.MIN_VALUE;
        Piece sample = store.piece(table, Table.prefixOf(table));
        for (int row = 0; row < 3 * Leaf.MOST_ROWS; row++) {
            byte[] rest = new byte[row < Leaf.MOST_ROWS ? 0 : row];
            byte[] key = new Encoder().i64(table).i32(row).raw(rest).toBytes();
            sample.row(key, key.length, key, 0, key.length / 2);
        }
        CRC32C sum = new CRC32C();
        sample.finish(null).leaves.leaves().forEach(sum::update);
        return sum.getValue() << Integer.SIZE | store.mostValueBytes;
    }

    /** Any thread. The bytes must be those that {@link #write} wrote, under the same {@link #layoutOf layout}. */
    public static Piece read(Store store, Decoder in) {
        long table = in.i64();
        byte[] from = in.bytes();
        byte[] to = in.optionalBytes();
        byte[] prefix = Table.prefixOf(table);
        Packer packed = new Packer(in.remaining());
        Leaf leaf = new Leaf(store.cells);
        for (int left = in.count(); left > 0; left--) {
            load(in, leaf);
            packed.add(leaf, prefix);
        }
        return new Piece(table, from, to, packed);
    }

    public State state() {
        return state;
    }

    public long table() {
        return table.id();
    }

    /** The first key after it, or null if it ends its table. */
    public byte @Nullable [] to() {
        return to;
    }

    /** Of its leaves and their pages. */
    public long bytes() {
        return bytes;
    }

    public boolean hasPages() {
        return !pages.isEmpty();
    }

    public boolean hasRows() {
        checkReady();
        return pages.isEmpty() ? leavesHaveRows : rows().count() > 0;
    }

    public void write(Encoder out) {
        checkReady();
        out.i64(table.id()).bytes(from).optionalBytes(to);
        if (aligned && pages.isEmpty()) {
            out.varint(count).raw(leaves.buffer(), 0, leaves.size());
        } else {
            out.list(repacked().leaves(), (leaf, into) -> into.bytes(leaf));
        }
    }

    private void checkReady() {
        if (state != State.READY) {
            throw new IllegalStateException("an excerpt lacks some of its pages");
        }
    }

    /** A leaf with no rows is left out, and the one before it takes its keys, unless a page might then answer for those. */
    private void take(Leaf leaf, Map<Long, ScratchFile.Extent> unread) {
        long base = leaf.base();
        bytes += leaf.sizeBytes();
        leavesHaveRows |= leaf.count() > 0;
        if (count == 0 || leaf.count() > 0 || base != Page.NONE || !pages.isEmpty()) {
            count++;
            leaves.varint(leaf.sizeBytes()).raw(leaf.bytes(), 0, leaf.sizeBytes());
        }
        if (base != Page.NONE && !pages.containsKey(base)) {
            byte[] page = store.pages.unwritten(base);
            if (page == null) {
                ScratchFile.Extent extent = store.pages.extentOf(base);
                unread.put(base, extent);
                page = extent.bytes();
            }
            pages.put(base, page);
            bytes += page.length;
        }
    }

    private void check(Map<Long, ScratchFile.Extent> read) {
        boolean sound = read.entrySet().stream()
                .allMatch(page -> Page.is(page.getKey(), page.getValue().bytes()));
        state = sound ? State.READY : State.FAILED;
    }

    private Packer repacked() {
        Packer packer = new Packer();
        packer.pack(rows(), table.prefix().length, true);
        return packer;
    }

    private RowList rows() {
        byte[] prefix = table.prefix();
        Leaf leaf = new Leaf(store.cells);
        List<byte[]> fences = new ArrayList<>();
        for (Decoder in = copies(); in.remaining() > 0; ) {
            load(in, leaf);
            fences.add(fences.isEmpty() ? from : leaf.fence(prefix));
        }
        fences.add(Objects.requireNonNullElse(to, table.end()));
        RowList all = new RowList();
        RowList own = new RowList();
        Overlay overlay = new Overlay(store.cells);
        all.start(from);
        Decoder in = copies();
        for (int i = 0; i < count; i++) {
            load(in, leaf);
            byte[] page = pages.get(leaf.base());
            if (page == null) {
                leaf.unpack(prefix, own);
                all.addAll(own, own.ceiling(0, from, 0, from.length), own.count());
            } else {
                overlay.walk(prefix, leaf, page, fences.get(i), fences.get(i + 1), false, (rows, row) -> {
                    all.addAll(rows, row, row + 1);
                    return true;
                });
            }
        }
        return all;
    }

    private Decoder copies() {
        return new Decoder(leaves.buffer(), 0, leaves.size());
    }

    private static void load(Decoder in, Leaf leaf) {
        int length = in.count();
        leaf.load(in.buffer(), in.skip(length), length);
    }
}
