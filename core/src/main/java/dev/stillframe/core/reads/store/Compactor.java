package dev.stillframe.core.reads.store;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Supplier;

/**
 * Empties the slabs that have fewest leaves, by moving those into the gaps of others. Rows go to disk in the order of their keys, and
 * so leave gaps everywhere, which only leaves of the same size can use. For the store's writer.
 */
final class Compactor {
    /** It begins once this part of the store can be won. */
    private static final int WASTE_PART = 64;

    /** A step takes under a millisecond. */
    private static final int STEP_LEAVES = 16 << 10;

    private static final int LEAVES_PER_MOVE = 32;

    /** Old versions are not moved, so a lap that came at once after another would often win nothing. */
    private static final int REVIEWS_PER_LAP = 4;

    private final Cells cells;
    private final Pager pager;

    /** The tables that this lap has yet to finish. A cell does not say whose it is. */
    private final ArrayDeque<WholeTable> left = new ArrayDeque<>();

    private int branchPlace;
    private long reviews;
    private boolean hurried;

    Compactor(Cells cells, Pager pager) {
        this.cells = cells;
        this.pager = pager;
    }

    void review(List<WholeTable> tables) {
        hurried = false;
        if (reviews++ % REVIEWS_PER_LAP == 0) {
            beginIfWorthwhile(tables);
        }
    }

    /** Takes a step, of a lap that may begin out of turn once between two reviews. Returns whether there was one to take. */
    boolean hurry(Supplier<List<WholeTable>> tables) {
        if (!hurried) {
            hurried = true;
            beginIfWorthwhile(tables.get());
        }
        boolean underWay = !left.isEmpty();
        var _ = step();
        return underWay;
    }

    /** Returns whether there is more to do. Branches may shift between steps, and a leaf that is missed waits for another lap. */
    boolean step() {
        if (left.isEmpty()) {
            return false;
        }
        for (int work = 0; work < STEP_LEAVES && !left.isEmpty(); ) {
            WholeTable table = left.getFirst();
            if (table.index().isDropped() || branchPlace >= table.index().root().count()) {
                left.removeFirst();
                branchPlace = 0;
                continue;
            }
            Branch branch = table.index().root().branch(branchPlace++);
            for (int place = 0; place < branch.count(); place++, work++) {
                if (cells.isInClosedSlab(branch.number(place))) {
                    pager.relocate(table, branch, place);
                    work += LEAVES_PER_MOVE;
                }
            }
        }
        pager.flush();
        if (left.isEmpty()) {
            cells.reopen();
        }
        return !left.isEmpty();
    }

    private void beginIfWorthwhile(List<WholeTable> tables) {
        if (left.isEmpty() && !tables.isEmpty() && cells.closeSparsest(cells.capacityBytes() / WASTE_PART)) {
            left.addAll(tables);
        }
    }
}
