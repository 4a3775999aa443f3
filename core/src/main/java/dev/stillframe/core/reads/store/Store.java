package dev.stillframe.core.reads.store;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.host.ScratchFile;
import dev.stillframe.core.runtime.metrics.Counters;
import dev.stillframe.core.runtime.node.Node;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a node has at hand, of any group. Only {@link #cursor}, {@link #stamps} and {@link #results} may be called from any thread. The rest belongs to
 * the one writer.
 *
 * <p>When memory runs short, kept results go first, then hash indexes, then old versions, then hot rows. Next, rows of whole tables go to the
 * {@link DiskTier}. Last, a whole table is dropped. Whatever is dropped is simply unknown from then on.
 */
public final class Store {
    /** The slabs beyond this are for the block that is being applied. */
    private static final int FULL_PERCENT = 92;

    /** A large store needs less of a margin. */
    private static final int LARGE_FULL_PERCENT = 96;

    private static final long LARGE_BYTES = 512 << 20;

    /**
     * Hot rows stop this far short of it, and from then on reuse one another's cells. They lie all over the slabs, so nearly
     * all of them would have to go before one slab was free.
     */
    private static final int HOT_MARGIN_PERCENT = 3;

    /** Slabs pass that mark when the free cells are of the wrong sizes. For each, so many slabs' worth of hot rows go. */
    private static final int EXCESS_FACTOR = 8;

    /** From this far short, a row is kept only at its second fetch, so that those read once do not push out the others. */
    private static final int CHOOSY_MARGIN_PERCENT = 5;

    private static final int WHOLE_PERCENT = 80;

    /** What hash indexes keep against hot rows. It is enough for the small tables that every page reads. */
    private static final int HASH_PERCENT = 3;

    /** Kept results take what is left, but no more than this share of what the rows do, and {@link #FREE_RESULT_BYTES}. */
    private static final int RESULTS_PERCENT = 12;

    private static final long FREE_RESULT_BYTES = 96 << 20;
    private static final int VERSIONS_PERCENT = 8;
    private static final int EVICTED_AT_ONCE = 32;

    /** Room in a cell for a fence, a key and their headers. */
    static final int KEYS_BYTES = 2 * StateKeys.MAX_BYTES + 64;

    /** What the heap holds for each leaf, with its share of its branch, and for each old version. */
    private static final int HEAP_BYTES_PER_LEAF = 9;

    private static final int HEAP_BYTES_PER_VERSION = 32;

    final Cells cells;
    final PageFile pages;

    /** For each {@link DiskPart} to look at leaves with. */
    final Leaf countedLeaf;

    final HashWriter hashWriter;
    final Editor editor;
    final Lookahead lookahead;
    final Position position;
    final RecentKeys recent;
    final int mostValueBytes;

    private final HashIndexes hashIndexes;
    private final DiskTier disk;
    private final ChangeStamps stamps;

    /** One for each lane that has watches. Those lanes add and remove them. */
    final List<ChangeQueue> queues = new CopyOnWriteArrayList<>();

    private final ResultRings results;
    private final long mostHeapBytes;
    private final byte[] key = new byte[Rows.MAX_KEY_BYTES];
    private volatile GroupRows[] groups = {};
    private long versionBytes;
    private long versions;
    private long evictions;

    /** {@code heapBytes} bounds the branches, which take about a twentieth of what the rows do. */
    public Store(long bytes, long heapBytes) {
        this(bytes, heapBytes, ScratchFile.NONE, new Counters());
    }

    public Store(long bytes, long heapBytes, ScratchFile file, Counters counters) {
        this.cells = new Cells(bytes);
        this.pages = new PageFile(file, cells.mostCellBytes());
        this.countedLeaf = new Leaf(cells);
        this.hashWriter = new HashWriter(cells);
        this.editor = new Editor(cells, hashWriter);
        this.hashIndexes = new HashIndexes(this, hashWriter);
        this.lookahead = new Lookahead(this);
        this.position = new Position(cells);
        this.recent = new RecentKeys(bytes);
        this.mostValueBytes = cells.mostCellBytes() - KEYS_BYTES;
        this.mostHeapBytes = heapBytes;
        this.disk = new DiskTier(this, counters, heapBytes);
        this.stamps = new ChangeStamps(bytes, heapBytes);
        this.results = new ResultRings(bytes);
    }

    /** A node with no group has little else to keep on its heap. */
    public static Store of(Node node) {
        Settings settings = node.settings();
        return new Store(
                settings.storeBytes(),
                settings.heapBytes() / 100 * (settings.hasGroup() ? Settings.STORE_HEAP_PERCENT : 50),
                settings.isReader() ? node.host().newScratchFile() : ScratchFile.NONE,
                node.counters());
    }

    /** A new way in, for one thread. */
    public Cursor cursor() {
        return new Cursor(this);
    }

    public DiskTier disk() {
        return disk;
    }

    public HashIndexes hashIndexes() {
        return hashIndexes;
    }

    public ChangeStamps stamps() {
        return stamps;
    }

    public ResultRings results() {
        return results;
    }

    /** Makes room for a group if it is new. Until then, lanes find nothing of it. */
    public GroupRows group(int group) {
        if (group >= groups.length) {
            GroupRows[] more = Arrays.copyOf(groups, group + 1);
            Arrays.setAll(more, number -> number < groups.length ? groups[number] : new GroupRows(this, number));
            groups = more;
        }
        return groups[group];
    }

    /** Takes a row that was fetched at a frame, or null for one that was absent, and keeps it if that is safe. */
    public void offer(int group, byte[] key, byte @Nullable [] value, long frame) {
        boolean wanted = !isWithin(CHOOSY_MARGIN_PERCENT) || recent.isFetchedAgain(key);
        if (wanted && group(group).offer(key, value, frame)) {
            for (boolean freed = true; freed && isUsedWithin(HOT_MARGIN_PERCENT); ) {
                freed = dropExcess() || evict();
            }
            makeRoom();
        }
    }

    /** Starts a piece of a table at a key. It may be handed to another thread to be made. */
    public Piece piece(long table, byte[] from) {
        return new Piece(table, from, mostValueBytes);
    }

    /** Shrinks the store, and gives memory back to the system, or lets it grow again as far as its first size. */
    public void limit(long bytes) {
        cells.limit(bytes);
        makeRoom();
        cells.releaseSpare();
    }

    /** A longer value is not held. */
    public int mostValueBytes() {
        return mostValueBytes;
    }

    public long capacityBytes() {
        return cells.capacityBytes();
    }

    /** What whole tables may take together, which leaves room for their growth, for versions and for hot rows. */
    public long wholeRoomBytes() {
        long leafBytes = cells.count() == 0
                ? Packer.MOST_ROW_BYTES
                : (cells.usedBytes() - hashIndexes.sizeBytes()) / cells.count();
        return Math.min(
                        capacityBytes(),
                        mostHeapBytes / HEAP_BYTES_PER_LEAF * Math.max(leafBytes, Packer.MOST_ROW_BYTES / 2))
                / 100
                * WHOLE_PERCENT;
    }

    /** The memory that it has taken and not put back in its pool. */
    public long usedBytes() {
        return cells.slabBytes();
    }

    public long versionBytes() {
        return versionBytes;
    }

    public long heapBytes() {
        return cells.count() * HEAP_BYTES_PER_LEAF + versions * HEAP_BYTES_PER_VERSION;
    }

    public long hotBytes() {
        return Arrays.stream(groups)
                .flatMap(group -> group.tables().stream())
                .mapToLong(Table::hotBytes)
                .sum();
    }

    GroupRows[] groups() {
        return groups;
    }

    /** How much more hash indexes may take: what no table may need, or else the rest of their own share. */
    long hashRoomBytes() {
        long percent = capacityBytes() / 100;
        long beforeHotRowsGo = percent * (fullPercent() - HOT_MARGIN_PERCENT) - usedBytes();
        return Math.max(percent * WHOLE_PERCENT - usedBytes(), Math.min(hashShareLeft(), beforeHotRowsGo));
    }

    /** For lanes. */
    @Nullable
    GroupRows find(int group) {
        GroupRows[] known = groups;
        return group < known.length ? known[group] : null;
    }

    /** A change's key, at the start of an array that the next call overwrites. */
    byte[] keyOf(Changes.Cursor row) {
        System.arraycopy(row.buffer(), row.keyOffset(), key, 0, row.keyLength());
        return key;
    }

    static int markOf(int valueLength, int mostValueBytes) {
        return valueLength > mostValueBytes ? Leaf.TOO_LARGE : Leaf.FIRST_LENGTH + valueLength;
    }

    void countVersion(int cell, int sign) {
        versions += sign;
        versionBytes += (long) sign * cells.sizeOf(cell);
    }

    void makeRoom() {
        for (boolean freed = true; freed && isNearlyFull(); ) {
            freed = (areSlabsFull() && hashIndexes.dropOneBelow(Double.MAX_VALUE))
                    || (hasManyVersions() && shortenWindows())
                    || evict()
                    || disk.makeRoom()
                    || (!disk.isMakingRoom() && (shortenWindows() || dropLargest()));
        }
        results.limit(Math.min(capacityBytes() - usedBytes(), usedBytes() / 100 * RESULTS_PERCENT + FREE_RESULT_BYTES));
    }

    boolean isNearlyFull() {
        return areSlabsFull() || isHeapWithin(0);
    }

    boolean isWithin(int marginPercent) {
        return isUsedWithin(marginPercent) || isHeapWithin(marginPercent);
    }

    /** Frees some of what hash indexes or old versions have beyond their shares, and returns whether there was any. */
    boolean dropExcess() {
        return (hashShareLeft() < 0 && hashIndexes.dropOneBelow(Double.MAX_VALUE))
                || (hasManyVersions() && shortenWindows());
    }

    private long hashShareLeft() {
        return capacityBytes() / 100 * HASH_PERCENT - hashIndexes.sizeBytes();
    }

    private int fullPercent() {
        return capacityBytes() < LARGE_BYTES ? FULL_PERCENT : LARGE_FULL_PERCENT;
    }

    private boolean areSlabsFull() {
        return 100 * cells.slabBytes() >= fullPercent() * capacityBytes();
    }

    private boolean isUsedWithin(int marginPercent) {
        long excess = Math.max(0, cells.slabBytes() - capacityBytes() / 100 * (fullPercent() - HOT_MARGIN_PERCENT));
        return 100 * (cells.usedBytes() + EXCESS_FACTOR * excess) >= (fullPercent() - marginPercent) * capacityBytes();
    }

    private boolean isHeapWithin(int marginPercent) {
        return 100 * heapBytes() >= (FULL_PERCENT - marginPercent) * mostHeapBytes;
    }

    private boolean hasManyVersions() {
        return versionBytes > capacityBytes() / 100 * VERSIONS_PERCENT
                || versions * HEAP_BYTES_PER_VERSION > mostHeapBytes / 100 * VERSIONS_PERCENT;
    }

    /** Takes an eighth off every group's window. */
    private boolean shortenWindows() {
        long before = versions;
        boolean shortened = false;
        for (GroupRows group : groups) {
            Window window = group.window;
            if (before > 0 && window.count() > 1) {
                group.forgetBefore(
                        Math.max(window.secondOldest(), window.oldest() + (window.newest() - window.oldest()) / 8));
                shortened = true;
            }
        }
        return shortened;
    }

    /** Tables take turns in proportion to their hot rows, so that a row stays about as long in any of them. */
    private boolean evict() {
        long left = Math.unsignedMultiplyHigh(Keys.mix(++evictions), hotBytes());
        for (GroupRows group : groups) {
            for (Table table : group.tables()) {
                left -= table.hotBytes();
                if (left < 0) {
                    group.evict(table, EVICTED_AT_ONCE);
                    return true;
                }
            }
        }
        return false;
    }

    private boolean dropLargest() {
        GroupRows owner = null;
        Table largest = null;
        for (GroupRows group : groups) {
            for (Table table : group.tables()) {
                if (table.wholeBytes() > (largest == null ? 0 : largest.wholeBytes())) {
                    owner = group;
                    largest = table;
                }
            }
        }
        if (owner != null && largest != null) {
            owner.dropWhole(largest);
            disk.fellShort();
        }
        return largest != null;
    }
}
