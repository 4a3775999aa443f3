package dev.stillframe.core.reads.store;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One thread's place in an {@link Index}, with a copy of the newest version of the leaf there. */
final class Position {
    final Leaf leaf;

    private @Nullable Root root;
    private @Nullable Branch branch;
    private int branchPlace;
    private int leafPlace;
    private int loaded;

    Position(Cells cells) {
        this.leaf = new Leaf(cells);
    }

    /** Goes to the leaf that holds a key. Returns false if memory has been reused since the generation was taken. */
    boolean seek(Index index, byte[] key, int length, int generation) {
        int skip = index.prefix.length;
        Root taken = index.root();
        long word = Keys.word(key, length, skip);
        branchPlace = taken.placeOf(word, key, length);
        Branch found = taken.branch(branchPlace);
        root = taken;
        branch = found;
        long head = found.head(word, key, length);
        leafPlace = found.floor(head);
        if (!load(generation)) {
            return false;
        }
        if (found.headAt(leafPlace) != head || leaf.compareFence(key, length, skip) <= 0) {
            return true;
        }
        int high = leafPlace - 1;
        leafPlace = found.floor(head - 1);
        while (leafPlace < high) {
            int middle = (leafPlace + high + 1) >>> 1;
            if (!leaf.load(found.number(middle), generation)) {
                return false;
            }
            if (leaf.compareFence(key, length, skip) <= 0) {
                leafPlace = middle;
            } else {
                high = middle - 1;
            }
        }
        return load(generation);
    }

    /** Copies the leaf here. Returns false if memory has been reused since the generation was taken. */
    boolean load(int generation) {
        loaded = cell();
        return leaf.load(loaded, generation);
    }

    /** Loads the leaf here, and returns its fence. For the writer. */
    byte[] fence(Index index) {
        leaf.load(cell());
        return leaf.fence(index.prefix);
    }

    /** The first key after the leaf here, found with another leaf's help. Null if memory has been reused. */
    byte @Nullable [] end(Index index, Leaf other, int generation) {
        if (leafPlace + 1 < branch().count()) {
            return other.load(branch().number(leafPlace + 1), generation) ? other.fence(index.prefix) : null;
        }
        Root taken = Objects.requireNonNull(root);
        return branchPlace + 1 < taken.count() ? taken.branch(branchPlace + 1).low() : index.lastKey();
    }

    /** The cell that was last loaded. */
    int loaded() {
        return loaded;
    }

    /** Moves to the next leaf, or the one before, without loading it. Returns false if there is none. */
    boolean step(boolean backward) {
        int by = backward ? -1 : 1;
        if (leafPlace + by >= 0 && leafPlace + by < branch().count()) {
            leafPlace += by;
            return true;
        }
        Root taken = Objects.requireNonNull(root);
        if (branchPlace + by < 0 || branchPlace + by == taken.count()) {
            return false;
        }
        branchPlace += by;
        branch = taken.branch(branchPlace);
        leafPlace = backward ? branch.count() - 1 : 0;
        return true;
    }

    /** Brings this leaf and some of those that follow it in its branch into the processor's cache. */
    void loadAhead(int leaves, boolean backward, Lines lines) {
        int count = Math.min(leaves, backward ? leafPlace + 1 : branch().count() - leafPlace);
        for (int i = 0; count > 1 && i < count; i++) {
            lines.addCell(branch().number(backward ? leafPlace - i : leafPlace + i));
        }
        lines.load();
    }

    int cell() {
        return branch().number(leafPlace);
    }

    Branch branch() {
        return Objects.requireNonNull(branch);
    }

    int branchPlace() {
        return branchPlace;
    }

    int leafPlace() {
        return leafPlace;
    }
}
