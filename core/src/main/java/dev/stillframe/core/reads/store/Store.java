package dev.stillframe.core.reads.store;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a node has at hand, of any group. Only {@link #cursor} may be called from any thread. The rest belongs to
 * the one writer.
 *
 * <p>When memory runs short, old versions go first, then hot rows, and last a whole table. Whatever goes is simply
 * unknown from then on.
 */
public final class Store {
    private static final int FULL_PERCENT = 92;

    /** From here on a row is kept only at its second fetch, so that those read once do not push out the others. */
    private static final int CHOOSY_PERCENT = 88;

    private static final int WHOLE_PERCENT = 80;
    private static final int VERSIONS_PERCENT = 8;
    private static final int EVICTED_AT_ONCE = 32;

    /** Room in a cell for a fence, a key and their headers. */
    static final int KEYS_BYTES = 2 * StateKeys.MAX_BYTES + 64;

    /** What the heap holds for each leaf, with its share of its branch, and for each old version. */
    private static final int HEAP_BYTES_PER_LEAF = 9;

    private static final int HEAP_BYTES_PER_VERSION = 32;

    final Cells cells;
    final Editor editor;
    final Position position;
    final RecentKeys recent;
    final int mostValueBytes;

    private final long mostHeapBytes;
    private final byte[] key = new byte[Rows.MAX_KEY_BYTES];
    private volatile GroupRows[] groups = {};
    private long versionBytes;
    private long versions;

    /** {@code heapBytes} bounds the branches, which take about a twentieth of what the rows do. */
    public Store(long bytes, long heapBytes) {
        this.cells = new Cells(bytes);
        this.editor = new Editor(cells);
        this.position = new Position(cells);
        this.recent = new RecentKeys(bytes);
        this.mostValueBytes = cells.mostCellBytes() - KEYS_BYTES;
        this.mostHeapBytes = heapBytes;
    }

    /** A node with no group has little else to keep on its heap. */
    public static Store of(Settings settings) {
        return new Store(
                settings.storeBytes(),
                settings.heapBytes() / 100 * (settings.hasGroup() ? Settings.STORE_HEAP_PERCENT : 50));
    }

    /** A new way in, for one thread. */
    public Cursor cursor() {
        return new Cursor(this);
    }

    /** Makes room for a group if it is new. Until then, lanes find nothing of it. */
    public GroupRows group(int group) {
        if (group >= groups.length) {
            GroupRows[] more = Arrays.copyOf(groups, group + 1);
            Arrays.setAll(more, number -> number < groups.length ? groups[number] : new GroupRows(this));
            groups = more;
        }
        return groups[group];
    }

    /** Takes a row that was fetched at a frame, or null for one that was absent, and keeps it if that is safe. */
    public void offer(int group, byte[] key, byte @Nullable [] value, long frame) {
        boolean wanted = fillPercent() < CHOOSY_PERCENT || recent.isFetchedAgain(key);
        if (wanted && group(group).offer(key, value, frame)) {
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
        long leafBytes = cells.count() == 0 ? Packer.MOST_ROW_BYTES : cells.usedBytes() / cells.count();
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
        boolean freed = true;
        while (freed && isFull()) {
            boolean manyVersions = versionBytes > capacityBytes() / 100 * VERSIONS_PERCENT
                    || versions * HEAP_BYTES_PER_VERSION > mostHeapBytes / 100 * VERSIONS_PERCENT;
            freed = (manyVersions && shortenWindows()) || evict() || shortenWindows() || dropLargest();
        }
    }

    private boolean isFull() {
        return fillPercent() >= FULL_PERCENT;
    }

    private long fillPercent() {
        return Math.max(100 * cells.slabBytes() / capacityBytes(), 100 * heapBytes() / mostHeapBytes);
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

    /** Evicts from the table with the most hot rows. */
    private boolean evict() {
        return withLargest(Table::hotBytes, (group, table) -> group.evict(table, EVICTED_AT_ONCE));
    }

    private boolean dropLargest() {
        return withLargest(Table::wholeBytes, GroupRows::dropWhole);
    }

    private boolean withLargest(ToLongFunction<Table> size, BiConsumer<GroupRows, Table> action) {
        GroupRows owner = null;
        Table largest = null;
        long most = 0;
        for (GroupRows group : groups) {
            for (Table table : group.tables()) {
                if (size.applyAsLong(table) > most) {
                    most = size.applyAsLong(table);
                    owner = group;
                    largest = table;
                }
            }
        }
        if (owner != null && largest != null) {
            action.accept(owner, largest);
        }
        return most > 0;
    }
}
