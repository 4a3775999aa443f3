package dev.stillframe.core.reads.store;

import java.util.ArrayList;
import java.util.List;

/** Some neighbouring leaves of one branch that have one base, or all have none. It holds until the store next changes. */
final class LeafRun {
    /** It takes about 0.1 ms to send so many to disk. */
    private static final int MOST_LEAVES = 256;

    private static final int MOST_BYTES = 128 << 10;

    final GroupRows group;
    final Index index;
    final long base;
    final List<Integer> cells = new ArrayList<>();
    final List<byte[]> fences = new ArrayList<>();

    /** The first key after it. */
    final byte[] end;

    final boolean endsTable;

    /** None of its rows has changed after this. */
    long stamp;

    /** Whether a block has changed any row since the base was made. */
    boolean changed;

    int rows;

    /** The run at a key. One with no base starts at that key's leaf. */
    LeafRun(Store store, GroupRows group, Index index, byte[] key) {
        this.group = group;
        this.index = index;
        Position at = store.position;
        at.seek(index, key, key.length, store.cells.generation());
        Leaf leaf = at.leaf;
        Branch branch = at.branch();
        this.base = leaf.base();
        int place = at.leafPlace();
        while (base != Page.NONE
                && place > Math.max(0, at.leafPlace() - MOST_LEAVES / 2)
                && hasBase(leaf, branch, place - 1)) {
            place--;
        }
        boolean lastBranch = at.branchPlace() == index.root().count() - 1;
        // New rows would all be based on the last leaf's page, and could not go to disk without reading it.
        int kept = lastBranch && base == Page.NONE && index.disk.growsAtEnd && place < branch.count() - 1 ? 1 : 0;
        for (int bytes = 0;
                place < branch.count() - kept
                        && cells.size() < MOST_LEAVES
                        && bytes < MOST_BYTES
                        && hasBase(leaf, branch, place);
                place++) {
            cells.add(branch.number(place));
            fences.add(leaf.fence(index.prefix));
            stamp = Math.max(stamp, leaf.stamp());
            changed |= leaf.differsFromBase();
            rows += leaf.count();
            bytes += leaf.sizeBytes();
        }
        this.endsTable = lastBranch && place == branch.count();
        if (place < branch.count()) {
            leaf.load(branch.number(place));
            this.end = leaf.fence(index.prefix);
        } else {
            this.end = endsTable
                    ? index.lastKey()
                    : index.root().branch(at.branchPlace() + 1).low();
        }
    }

    /** The first key after one of its leaves. */
    byte[] endOf(int leaf) {
        return leaf + 1 < fences.size() ? fences.get(leaf + 1) : end;
    }

    private boolean hasBase(Leaf leaf, Branch branch, int place) {
        leaf.load(branch.number(place));
        return leaf.base() == base;
    }
}
