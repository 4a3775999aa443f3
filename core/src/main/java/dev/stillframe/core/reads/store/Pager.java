package dev.stillframe.core.reads.store;

import java.util.ArrayList;
import java.util.List;

/**
 * Moves a whole table's rows between leaves and {@link Page}s. For the store's writer, between blocks.
 *
 * <p>No move changes an answer. Each replaces some newest leaves with others that give the same rows, from the latest of their
 * stamps on. Earlier frames find those rows unknown. A page that has been read is used only for leaves that are still based on it.
 */
final class Pager {
    /** Each cell that is used again makes the lanes' lookups start over, so cells are freed in batches. */
    private static final int MOST_RETIRED = 64;

    private final Store store;
    private final Cells cells;
    private final PageFile pages;
    private final Leaf leaf;
    private final Leaf ofPage;
    private final Overlay overlay;
    private final RowList old = new RowList();
    private final RowList rows = new RowList();
    private final Packer packer = new Packer();
    private final List<Integer> retired = new ArrayList<>();

    Pager(Store store) {
        this.store = store;
        this.cells = store.cells;
        this.pages = store.pages;
        this.leaf = new Leaf(cells);
        this.ofPage = new Leaf(cells);
        this.overlay = new Overlay(cells);
    }

    /** Sends a run that has no base to disk, and returns whether it did. */
    boolean send(LeafRun run) {
        if (run.rows == 0) {
            return run.cells.size() > 1 && empty(run);
        }
        List<byte[]> leaves = new ArrayList<>();
        for (int cell : run.cells) {
            leaf.load(cell);
            leaves.add(leaf.toBytes());
        }
        return !isGrowingEnd(run) && replaceWithStubs(run, run.fences, leaves, run.rows);
    }

    /** Leaves nothing of a run but its base, which has all of its rows. Returns whether it did. */
    boolean empty(LeafRun run) {
        if (run.changed) {
            throw new IllegalStateException("rows that are not on disk were about to be dropped");
        }
        int cell = stub(run, run.fences.getFirst(), run.base);
        if (cell != Cells.NONE) {
            unhash(run);
            replace(run, List.of(run.fences.getFirst()), new int[] {cell});
        }
        return cell != Cells.NONE;
    }

    /** Sends a run to disk anew, with the rows of its base that it has not changed. Returns whether it did. */
    boolean rewrite(LeafRun run, byte[] page) {
        merge(run, page);
        if (rows.count() == 0 || isGrowingEnd(run)) {
            installMerged(run);
            return false;
        }
        return replaceWithStubs(run, List.copyOf(packer.fences()), packer.leaves(), rows.count());
    }

    /** Brings all of a run's rows back into memory. */
    void restore(LeafRun run, byte[] page) {
        merge(run, page);
        installMerged(run);
    }

    /** Copies the row for which a page was read into its leaf, or the mark of its absence. */
    void keep(GroupRows group, Index index, PageRead read) {
        byte[] key = read.key;
        int skip = index.prefix.length;
        Position at = store.position;
        at.seek(index, key, key.length, cells.generation());
        Leaf top = at.leaf;
        if (top.base() != read.name || top.search(key, key.length, skip) != Leaf.NO_ROW) {
            return;
        }
        Page.seek(read.extent.bytes(), key, key.length, skip, ofPage);
        int mark = ofPage.search(key, key.length, skip);
        top.unpack(index.prefix, old);
        int place = old.ceiling(0, key, 0, key.length);
        rows.start(old.key(RowList.FENCE));
        rows.addAll(old, 0, place);
        rows.add(key, 0, key.length, mark == Leaf.NO_ROW ? Leaf.ABSENT : mark, ofPage.bytes(), ofPage.valueStart());
        rows.addAll(old, place, old.count());
        packer.pack(rows, skip, false, top.base(), top.differsFromBase());
        int[] stored = packer.store(cells, top.stamp(), top.previous());
        if (stored != null) {
            retired.add(at.cell());
            index.replace(at, packer.fences(), stored);
            hash(group, index, stored);
        }
        if (retired.size() >= MOST_RETIRED) {
            flush();
        }
    }

    /** Gives a leaf another cell. */
    void relocate(WholeTable table, Branch branch, int place) {
        int cell = branch.number(place);
        leaf.load(cell);
        int moved = cells.write(leaf.bytes(), 0, leaf.sizeBytes());
        if (moved != Cells.NONE) {
            branch.setNumber(place, moved);
            retired.add(cell);
            HashIndex hash = table.index().clearedHash();
            if (hash != null) {
                store.hashWriter.moved(hash, unsealedStamp(table.group()), table.index().prefix, moved);
            }
        }
    }

    /** Ends some moves. Nothing else may change the store before it. */
    void flush() {
        // No hash index may point into a cell that is free.
        store.hashWriter.flush();
        retired.forEach(cells::free);
        retired.clear();
    }

    private static boolean isGrowingEnd(LeafRun run) {
        return run.endsTable && run.index.disk.growsAtEnd;
    }

    private void merge(LeafRun run, byte[] page) {
        rows.start(run.fences.getFirst());
        for (int i = 0; i < run.cells.size(); i++) {
            leaf.load(run.cells.get(i));
            overlay.walk(run.index.prefix, leaf, page, run.fences.get(i), run.endOf(i), false, (from, row) -> {
                rows.addAll(from, row, row + 1);
                return true;
            });
        }
        packer.pack(rows, run.index.prefix.length, true);
    }

    private void installMerged(LeafRun run) {
        int[] stored = packer.store(cells, run.stamp, Cells.NONE);
        if (stored != null) {
            hash(run.group, run.index, stored);
            replace(run, packer.fences(), stored);
        }
    }

    private boolean replaceWithStubs(LeafRun run, List<byte[]> fences, List<byte[]> leaves, int rowCount) {
        List<byte[]> stubFences = new ArrayList<>();
        List<Integer> stubs = new ArrayList<>();
        for (int first = 0, end; first < leaves.size(); first = end) {
            end = first + countForPage(leaves.subList(first, leaves.size()));
            long name = pages.add(leaves.subList(first, end));
            int cell = name == Page.NONE ? Cells.NONE : stub(run, fences.get(first), name);
            if (cell == Cells.NONE) {
                stubs.forEach(cells::free);
                return false;
            }
            stubFences.add(fences.get(first));
            stubs.add(cell);
        }
        DiskPart part = run.index.disk;
        part.begin();
        part.rowsPerPage = Math.ceilDiv(rowCount, stubs.size());
        unhash(run);
        replace(run, stubFences, stubs.stream().mapToInt(Integer::intValue).toArray());
        return true;
    }

    /** How many of some leaves the next page takes. The last two share alike, or a page that had outgrown its block would leave a sliver. */
    private int countForPage(List<byte[]> leaves) {
        int blockBytes = pages.blockBytes;
        int count = countWithin(leaves, blockBytes);
        boolean sliver = count < leaves.size() && countWithin(leaves, blockBytes + blockBytes / 2) == leaves.size();
        return sliver ? Math.min(count, Math.ceilDiv(leaves.size(), 2)) : count;
    }

    /** At least one. */
    private static int countWithin(List<byte[]> leaves, int mostBytes) {
        int count = 0;
        for (int bytes = Page.HEADER_BYTES; count < leaves.size(); count++) {
            bytes += Page.SLOT_BYTES + leaves.get(count).length;
            if (bytes > mostBytes) {
                break;
            }
        }
        return Math.max(1, count);
    }

    private int stub(LeafRun run, byte[] fence, long base) {
        old.start(fence);
        packer.pack(old, run.index.prefix.length, false, base, false);
        int[] stub = packer.store(cells, run.stamp, Cells.NONE);
        return stub == null ? Cells.NONE : stub[0];
    }

    private void replace(LeafRun run, List<byte[]> fences, int[] stored) {
        byte[] first = run.fences.getFirst();
        store.position.seek(run.index, first, first.length, cells.generation());
        run.index.replace(store.position, run.cells.size(), fences, stored);
        retired.addAll(run.cells);
        flush();
    }

    private void hash(GroupRows group, Index index, int[] stored) {
        HashIndex hash = index.clearedHash();
        for (int i = 0; hash != null && i < stored.length; i++) {
            store.hashWriter.enterAll(hash, unsealedStamp(group), index.prefix, stored[i]);
        }
    }

    private void unhash(LeafRun run) {
        HashIndex hash = run.index.hash;
        if (hash == null || run.rows == 0) {
            return;
        }
        hash.partial = true;
        for (int i = 0; hash.isCleared() && i < run.cells.size(); i++) {
            store.hashWriter.removeAll(hash, unsealedStamp(run.group), run.index.prefix, run.cells.get(i));
        }
    }

    /** A bucket's stamp is its lock, and so must be above every frame that a lane may be reading. */
    private static long unsealedStamp(GroupRows group) {
        return group.window.newest() + 1;
    }
}
