package dev.stillframe.core.reads.store;

/** One thread's walk through the rows of a leaf together with those of its base. The leaf's own stand in for the page's. */
final class Overlay {
    @FunctionalInterface
    interface Visitor {
        /** Returns whether it wants more. */
        boolean row(RowList rows, int row);
    }

    private final Leaf ofPage;
    private final RowList above = new RowList();
    private final RowList below = new RowList();

    Overlay(Cells cells) {
        this.ofPage = new Leaf(cells);
    }

    /** Visits the rows from one key up to another, which both lie within the leaf's. Returns whether the visitor wants more. */
    boolean walk(byte[] prefix, Leaf leaf, byte[] page, byte[] from, byte[] to, boolean backward, Visitor visitor) {
        int by = backward ? -1 : 1;
        leaf.unpack(prefix, above);
        int first = above.ceiling(0, from, 0, from.length);
        int left = above.ceiling(first, to, 0, to.length) - first;
        int next = backward ? first + left - 1 : first;
        byte[] start = backward ? to : from;
        boolean more = true;
        for (int place = Page.seek(page, start, start.length, prefix.length, ofPage);
                more && place >= 0 && place < Page.countOf(page);
                place += by) {
            Page.load(page, place, ofPage);
            ofPage.unpack(prefix, below);
            int low = below.ceiling(0, from, 0, from.length);
            int high = below.ceiling(low, to, 0, to.length);
            for (int row = backward ? high - 1 : low; row >= low && row < high; row += by) {
                int order = 1;
                for (; left > 0 && order != 0 && (order = by * compare(next, row)) <= 0; left--, next += by) {
                    if (!visitAbove(next, visitor)) {
                        return false;
                    }
                }
                if (order != 0 && !visitor.row(below, row)) {
                    return false;
                }
            }
            more = backward ? low == 0 : high == below.count();
        }
        for (; left > 0; left--, next += by) {
            if (!visitAbove(next, visitor)) {
                return false;
            }
        }
        return true;
    }

    private int compare(int rowAbove, int rowBelow) {
        return above.compare(rowAbove, below.bytes(), below.keyStart(rowBelow), below.keyLength(rowBelow));
    }

    private boolean visitAbove(int row, Visitor visitor) {
        return above.mark(row) == Leaf.ABSENT || visitor.row(above, row);
    }
}
