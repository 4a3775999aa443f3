package dev.stillframe.core.reads.store;

import dev.stillframe.core.group.ledger.StateKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Some of one table's rows, in leaves under two levels of branches. The branches are arrays of numbers on the heap, 8 bytes
 * for each leaf. The first leaf's fence is the table's prefix, and that leaf is never removed.
 */
final class Index {
    // Few branches stay in the processor's cache. But each new leaf copies its branch, and hot rows come all the time.
    private static final int MOST_LEAVES_IN_WHOLE_BRANCH = 4096;
    private static final int MOST_LEAVES_IN_HOT_BRANCH = 256;
    private static final int MOST_LEAVES_IN_BRANCH_OVER_DISK = 1024;

    final byte[] prefix;

    /** If so, it has every row below {@link #limit}. If not, it has some rows, and some keys that are known to have none. */
    final boolean whole;

    /** What the writer keeps up with these leaves, once it is cleared. Lanes get it from the table when it is complete. */
    @Nullable
    HashIndex hash;

    final DiskPart disk;

    private final Cells cells;
    private volatile Root root;
    private volatile byte @Nullable [] limit;
    private volatile byte @Nullable [] lastKey;
    private long leaves;
    private long sizeBytes;
    private boolean dropped;

    /** Starts with one leaf. A whole index knows nothing until its limit is raised. */
    Index(Store store, byte[] prefix, boolean whole, int firstCell) {
        this.cells = store.cells;
        this.disk = new DiskPart(store, prefix);
        this.prefix = prefix;
        this.whole = whole;
        this.limit = whole ? prefix : null;
        this.root =
                new Root(List.of(Branch.of(List.of(prefix), new int[] {firstCell}, 0, prefix.length)), prefix.length);
        count(firstCell, 1);
    }

    Root root() {
        return root;
    }

    /** The first key of which it knows nothing, or null if there is none. */
    byte @Nullable [] limit() {
        return limit;
    }

    void setLimit(byte @Nullable [] key) {
        limit = key;
    }

    boolean covers(byte[] key, int length) {
        byte[] end = limit;
        return end == null || Arrays.compareUnsigned(key, 0, length, end, 0, end.length) < 0;
    }

    /** A key that is above every row of the table, and still has its prefix. */
    byte[] lastKey() {
        byte[] key = lastKey;
        if (key == null) {
            key = Arrays.copyOf(prefix, StateKeys.MAX_BYTES + 2);
            Arrays.fill(key, prefix.length, key.length, (byte) 0xFF);
            lastKey = key;
        }
        return key;
    }

    /** Its hash index, if that can take entries. */
    @Nullable
    HashIndex clearedHash() {
        return hash != null && hash.isCleared() ? hash : null;
    }

    long leaves() {
        return leaves;
    }

    /** The bytes of the newest versions. */
    long sizeBytes() {
        return sizeBytes;
    }

    boolean isDropped() {
        return dropped;
    }

    /** Puts leaves in the place of one, whose fence is their first. The caller sees to the old cell. */
    void replace(Position at, List<byte[]> fences, int[] stored) {
        replace(at, 1, fences, stored);
    }

    /** The same for so many leaves of one branch, from that one on. */
    void replace(Position at, int replaced, List<byte[]> fences, int[] stored) {
        Branch branch = at.branch();
        // In this order, so that a page on which both are based stays in use.
        for (int cell : stored) {
            count(cell, 1);
        }
        for (int i = 0; i < replaced; i++) {
            count(branch.number(at.leafPlace() + i), -1);
        }
        if (stored.length == 1 && replaced == 1) {
            branch.setNumber(at.leafPlace(), stored[0]);
            return;
        }
        boolean atEnd = at.leafPlace() == branch.count() - 1 && at.branchPlace() == root.count() - 1;
        int mostLeaves = mostLeavesInBranch(atEnd);
        boolean overflows = stored.length > replaced && branch.count() + stored.length - replaced >= mostLeaves;
        disk.growsAtEnd |= atEnd;
        if (overflows && atEnd && stored.length <= mostLeaves) {
            // A table that grows at its end leaves full branches behind, and need not read their fences again.
            Branch next = Branch.of(fences.subList(1, fences.size()), stored, 1, prefix.length);
            Branch full = Objects.requireNonNull(
                    branch.splice(at.leafPlace(), 1, fences, new int[] {stored[0]}, prefix.length));
            root = root.with(at.branchPlace(), List.of(full, next));
            return;
        }
        Branch spliced = overflows ? null : branch.splice(at.leafPlace(), replaced, fences, stored, prefix.length);
        root = root.with(
                at.branchPlace(),
                spliced == null ? rebuild(at, replaced, fences, stored, mostLeaves) : List.of(spliced));
    }

    /** Whether a leaf that is loaded has one before it, and neither has a base, which may hold rows for its keys. */
    boolean canRemove(Position at) {
        if (at.branchPlace() + at.leafPlace() == 0 || at.leaf.base() != Page.NONE) {
            return false;
        }
        Branch branch = at.leafPlace() > 0 ? at.branch() : root.branch(at.branchPlace() - 1);
        at.leaf.load(branch.number((at.leafPlace() > 0 ? at.leafPlace() : branch.count()) - 1));
        return at.leaf.base() == Page.NONE;
    }

    /** Frees a leaf, and lets the one before it take over its keys. */
    void remove(Position at) {
        int cell = at.cell();
        Branch branch = at.branch();
        List<Branch> rest = List.of();
        if (branch.count() > 1) {
            byte[] low = at.leafPlace() > 0 ? branch.low() : fenceOf(branch.number(1), at.leaf);
            rest = List.of(branch.without(at.leafPlace(), low));
        }
        root = root.with(at.branchPlace(), rest);
        count(cell, -1);
        cells.free(cell);
    }

    /** Frees the newest versions, once no reader can come to this index any more. */
    void drop() {
        dropped = true;
        for (int place = 0; place < root.count(); place++) {
            Branch branch = root.branch(place);
            for (int leaf = 0; leaf < branch.count(); leaf++) {
                count(branch.number(leaf), -1);
                cells.free(branch.number(leaf));
            }
        }
    }

    private List<Branch> rebuild(Position at, int replaced, List<byte[]> newFences, int[] stored, int mostLeaves) {
        Branch branch = at.branch();
        int[] all = new int[branch.count() + stored.length - replaced];
        List<byte[]> fences = new ArrayList<>(all.length);
        for (int place = 0; place < branch.count(); place++) {
            if (place == at.leafPlace()) {
                System.arraycopy(stored, 0, all, place, stored.length);
                fences.addAll(newFences);
            } else if (place < at.leafPlace() || place >= at.leafPlace() + replaced) {
                all[fences.size()] = branch.number(place);
                fences.add(fenceOf(branch.number(place), at.leaf));
            }
        }
        int parts = Math.ceilDiv(all.length + 1, mostLeaves);
        List<Branch> branches = new ArrayList<>();
        for (int part = 0; part < parts; part++) {
            int from = (int) ((long) all.length * part / parts);
            int to = (int) ((long) all.length * (part + 1) / parts);
            branches.add(Branch.of(fences.subList(from, to), all, from, prefix.length));
        }
        return branches;
    }

    private int mostLeavesInBranch(boolean atEnd) {
        if (!whole) {
            return MOST_LEAVES_IN_HOT_BRANCH;
        }
        return disk.exists() && !atEnd ? MOST_LEAVES_IN_BRANCH_OVER_DISK : MOST_LEAVES_IN_WHOLE_BRANCH;
    }

    private byte[] fenceOf(int cell, Leaf leaf) {
        leaf.load(cell);
        return leaf.fence(prefix);
    }

    private void count(int cell, int sign) {
        leaves += sign;
        sizeBytes += (long) sign * cells.sizeOf(cell);
        disk.count(cell, cells.sizeOf(cell), sign);
    }
}
