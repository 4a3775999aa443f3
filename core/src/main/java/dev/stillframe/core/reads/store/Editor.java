package dev.stillframe.core.reads.store;

import dev.stillframe.core.base.wire.Encoder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Rewrites leaves. Changes that come in order for one leaf are merged into it in one pass. For the store's writer. */
final class Editor {
    /** The mark that deletes a row. */
    static final int DELETE = -1;

    /** What one merge gathers before it is cut into leaves. */
    private static final int MOST_MERGED_BYTES = 64 << 10;

    /** Hears what becomes of an edit. */
    interface Outcomes {
        /** An old version is still needed for the frames before now. */
        void superseded(int cell);

        void emptied(Index index, byte[] fence);

        /** The change was lost for want of memory, so the index must go before any later frame is served. */
        void failed(Index index);
    }

    private final Cells cells;
    private final HashWriter hashWriter;
    private final Position at;
    private final Position probe;
    private final RowList old = new RowList();
    private final RowList merged = new RowList();
    private final Encoder patched = new Encoder();
    private final Packer packer = new Packer();
    private @Nullable Index index;
    private @Nullable Outcomes outcomes;
    private long stamp;
    private long oldStamp;
    private int oldPrevious;
    private long base;
    private int nextOld;
    private int seeks;
    private byte @Nullable [] nextFence;
    private boolean knowsNextFence;
    private boolean appendedOnly;

    Editor(Cells cells, HashWriter hashWriter) {
        this.hashWriter = hashWriter;
        this.cells = cells;
        this.at = new Position(cells);
        this.probe = new Position(cells);
    }

    /** Sets or deletes a row from a stamp on. It may not show before {@link #flush}. */
    void change(Index target, Outcomes heard, long from, byte[] key, int length, int mark, byte[] value, int offset) {
        boolean continues = target == index && from == stamp && continues(target, key, length);
        if (!continues) {
            flush();
        }
        if (target.isDropped()) {
            return;
        }
        HashIndex hash = target.clearedHash();
        if (hash != null) {
            hashWriter.changed(hash, from, key, length, mark, value, offset);
        }
        if (!continues) {
            seeks++;
            at.seek(target, key, length, cells.generation());
            oldStamp = at.leaf.stamp();
            oldPrevious = at.leaf.previous();
            base = at.leaf.base();
            outcomes = heard;
            stamp = from;
            if (mark != DELETE && patch(target, key, length, mark, value, offset)) {
                return;
            }
            open(target);
        }
        int place = old.ceiling(nextOld, key, 0, length);
        merged.addAll(old, nextOld, place);
        appendedOnly &= place == old.count();
        nextOld = place < old.count() && old.compare(place, key, 0, length) == 0 ? place + 1 : place;
        if (mark != DELETE) {
            merged.add(key, 0, length, mark, value, offset);
        } else if (base != Page.NONE) {
            merged.add(key, 0, length, Leaf.ABSENT, key, 0);
        }
    }

    /** Whether an index has a row, or a mark of its absence, for a key. */
    boolean has(Index target, byte[] key, int length) {
        return !target.isDropped()
                && probe.seek(target, key, length, cells.generation())
                && probe.leaf.search(key, length, target.prefix.length) != Leaf.NO_ROW;
    }

    /** How many changes have needed another leaf since this was last called. */
    int takeSeeks() {
        int taken = seeks;
        seeks = 0;
        return taken;
    }

    void flush() {
        Index target = index;
        if (target == null) {
            return;
        }
        index = null;
        merged.addAll(old, nextOld, old.count());
        packer.pack(merged, target.prefix.length, appendedOnly && target.whole, base, true);
        if (install(target, packer.fences(), packer.store(cells, newStamp(), newPrevious())) && merged.count() == 0) {
            Objects.requireNonNull(outcomes).emptied(target, packer.fences().getFirst());
        }
    }

    /** Most changes give a row another value and leave its leaf small enough. The other rows need not be unpacked then. */
    private boolean patch(Index target, byte[] key, int length, int mark, byte[] value, int offset) {
        if (at.leaf.search(key, length, target.prefix.length) == Leaf.NO_ROW || !at.leaf.hasRoomFor(mark)) {
            return false;
        }
        at.leaf.writeWith(mark, value, offset, patched);
        if (base != Page.NONE) {
            Leaf.setBased(patched.buffer(), 0, true);
        }
        Leaf.setVersion(patched.buffer(), 0, newStamp(), newPrevious());
        int cell = cells.write(patched.buffer(), 0, patched.size());
        install(target, List.of(), cell == Cells.NONE ? null : new int[] {cell});
        return true;
    }

    private long newStamp() {
        return Math.max(stamp, oldStamp);
    }

    /** A version that no frame tells from its successor is not kept. */
    private int newPrevious() {
        return stamp > oldStamp ? at.cell() : oldPrevious;
    }

    private boolean install(Index target, List<byte[]> fences, int @Nullable [] stored) {
        Outcomes heard = Objects.requireNonNull(outcomes);
        if (stored == null) {
            heard.failed(target);
            return false;
        }
        int cell = at.cell();
        target.replace(at, fences, stored);
        HashIndex hash = target.clearedHash();
        for (int leaf = 0; hash != null && leaf < stored.length; leaf++) {
            hashWriter.moved(hash, stamp, target.prefix, stored[leaf]);
        }
        if (stamp > oldStamp) {
            heard.superseded(cell);
        } else {
            cells.free(cell);
        }
        return true;
    }

    private void open(Index target) {
        index = target;
        at.leaf.unpack(target.prefix, old);
        merged.start(old.key(RowList.FENCE));
        nextOld = 0;
        knowsNextFence = false;
        appendedOnly = true;
    }

    /** Whether a key lies in the open leaf, after all that has been merged. */
    private boolean continues(Index target, byte[] key, int length) {
        if (merged.sizeBytes() > MOST_MERGED_BYTES
                || merged.compare(merged.count() - 1, key, 0, length) >= 0
                || (nextOld > 0 && old.compare(nextOld - 1, key, 0, length) >= 0)) {
            return false;
        }
        if (!knowsNextFence) {
            probe.seek(target, key, length, cells.generation());
            if (probe.cell() != at.cell()) {
                return false;
            }
            knowsNextFence = true;
            nextFence = null;
            if (probe.step(false)) {
                nextFence = probe.fence(target);
            }
        }
        return nextFence == null || Arrays.compareUnsigned(key, 0, length, nextFence, 0, nextFence.length) < 0;
    }
}
