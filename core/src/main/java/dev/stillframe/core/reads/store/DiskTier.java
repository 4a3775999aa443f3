package dev.stillframe.core.reads.store;

import dev.stillframe.core.runtime.host.ScratchFile;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.Counters;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses which rows of a store's whole tables lie on disk. Nothing goes there while memory lasts. After that, tables keep memory in
 * proportion to their use, and a hand goes round each to take what is over. For the store's writer, which never waits for the disk.
 */
public final class DiskTier {
    private static final Logger LOG = LoggerFactory.getLogger(DiskTier.class);

    /** Rows go from this far short of a full store, which leaves room for the blocks that come while the disk works. */
    private static final int MARGIN_PERCENT = 6;

    /** With this much room, whatever is read from disk stays in memory. */
    private static final int AMPLE_MARGIN_PERCENT = 14;

    /** Tables are planned for this part of the file, since pages are not full, and tables grow. */
    private static final int PLANNED_PERCENT = 60;

    /** A page's stub takes about a hundredth of it, so at this many times the memory, stubs take a third of that. */
    private static final int MOST_TIMES_MEMORY = 32;

    /** A change costs a read and a write. */
    private static final int READS_PER_CHANGE = 2;

    /** What is left of a table's heat after each review. */
    private static final double DECAY = 0.95;

    /** A table comes back only if it is worth so much more than the one that must go, or near rivals would take turns. */
    private static final double RETURN_FACTOR = 1.25;

    /** Of the rows and the scanned pages that are read again, one in so many is kept. That favours those which are read most. */
    private static final int ROWS_PER_KEPT = 2;

    private static final int SCANS_PER_KEPT = 8;

    /** About 2 ms of work. */
    private static final int STEPS_PER_TURN = 16;

    /** In rows that are kept, of which so many take about a millisecond. The feed needs this thread too. */
    private static final int WORK_PER_HEARING = 400;

    private static final int WORK_PER_PAGE = 12;
    private static final int RUNS_PER_STEP = 64;
    private static final int STEP_BYTES = 32 << 10;
    private static final int MOST_REWRITES = 256;
    private static final long MOST_UNWRITTEN_BYTES = 32 << 20;

    /** The read of a page that is to be written anew with its changes, and the first cell of its run at that time. */
    private record Rewrite(PageRead read, int cell) {}

    private final Store store;
    private final PageFile pages;
    private final Counters counters;
    private final Pager pager;
    private final Compactor compactor;
    private final long mostUnwrittenBytes;
    private final DiskTrouble trouble = new DiskTrouble();

    /** What follows from the reads and writes that have ended. The disk's threads add to it. */
    private final Queue<Runnable> ended = new ConcurrentLinkedQueue<>();

    private final Set<WholeTable> writing = new LinkedHashSet<>();
    private final List<Rewrite> unsentRewrites = new ArrayList<>();
    private final Set<Integer> rewriting = new HashSet<>();
    private long draws;

    DiskTier(Store store, Counters counters, long heapBytes) {
        this.counters = counters;
        this.store = store;
        this.pages = store.pages;
        this.pager = new Pager(store);
        this.compactor = new Compactor(store.cells, pager);
        this.mostUnwrittenBytes = Math.min(MOST_UNWRITTEN_BYTES, heapBytes / 8);
    }

    /** How many bytes of whole tables it could take, beyond those that fit in memory. */
    public long roomBytes() {
        long room = Math.min(pages.roomBytes() / 100 * PLANNED_PERCENT, MOST_TIMES_MEMORY * store.wholeRoomBytes());
        // Tables that lie partly on disk also fill the memory that is otherwise left for hot rows.
        long heldBytes = usedBytes() == 0 ? 0 : usedBytes() + store.capacityBytes() - store.wholeRoomBytes();
        return trouble.allowsGrowth() ? room : Math.min(room, heldBytes);
    }

    public long usedBytes() {
        return pages.usedBytes();
    }

    /** False if the folder has no room at all, or lies in memory. */
    public boolean exists() {
        return pages.roomBytes() > 0;
    }

    /** Whether new tables should not be copied just now, since the disk has yet to make room for them. */
    public boolean isBehind() {
        return trouble.allowsWrites() && pages.unwrittenBytes() > mostUnwrittenBytes / 2;
    }

    /** Does some of its work, and returns whether it needs another turn soon. */
    public boolean turn(long now) {
        trouble.advanceTo(now, isAwaitingDisk() && ended.isEmpty());
        for (Runnable sequel = ended.poll(); sequel != null; sequel = ended.poll()) {
            sequel.run();
        }
        int steps = 0;
        while (steps < STEPS_PER_TURN && isShortBy(MARGIN_PERCENT) && (store.dropExcess() || step())) {
            steps++;
        }
        sendWrites();
        sendRewrites();
        return compactor.step() || steps == STEPS_PER_TURN || (isAwaitingDisk() && trouble.allowsWrites());
    }

    /** Weighs the tables by their use since the last time, which should be about half a second ago. It comes before their counts are taken. */
    public void review() {
        List<WholeTable> tables = tables();
        for (WholeTable held : tables) {
            DiskPart part = held.index().disk;
            part.heat =
                    part.heat * DECAY + held.table().sampledReads + (double) READS_PER_CHANGE * held.table().changes;
            part.exhaustedBytes = 0;
            part.growsAtEnd &= held.table().changes > 0;
        }
        WholeTable coldest = coldest(tables);
        double bar = coldest == null ? Double.MAX_VALUE : coldest.worth();
        for (WholeTable held : tables) {
            held.index().disk.returns = held.worthInMemory() > bar * RETURN_FACTOR;
        }
        if (usedBytes() > 0) {
            compactor.review(tables);
        }
    }

    /** Hears of pages that a lane has read, and keeps what is read often. */
    public void hear(List<PageRead> reads) {
        int work = 0;
        for (PageRead read : reads) {
            WholeTable held = heldAt(read);
            if (held != null && !read.isSound()) {
                dropIfDamaged(held, read);
            } else if (held != null && work < WORK_PER_HEARING && !store.isNearlyFull()) {
                work += admit(held, read);
            }
        }
        pager.flush();
    }

    /** For a store that is full. Gaps come first, since nearly all rows would have to go before a slab with some was empty. */
    boolean makeRoom() {
        return (usedBytes() > 0 && compactor.hurry(this::tables)) || step();
    }

    /** Frees some memory, or goes on looking for some. Returns false if it can do neither. */
    private boolean step() {
        WholeTable held =
                pages.file == ScratchFile.NONE || !trouble.allowsWrites() || isAtLimit() ? null : coldest(tables());
        if (held == null) {
            return false;
        }
        Index index = held.index();
        DiskPart part = index.disk;
        long wantedBytes = index.sizeBytes() - STEP_BYTES;
        for (int runs = 0; runs < RUNS_PER_STEP && index.sizeBytes() > wantedBytes; runs++) {
            LeafRun run = new LeafRun(store, held.group(), index, part.hand);
            part.lapWasFruitful |= evict(held, run);
            part.hand = run.endsTable ? index.prefix : run.end;
            if (run.endsTable) {
                part.exhaustedBytes = part.lapWasFruitful ? 0 : index.sizeBytes();
                part.lapWasFruitful = false;
                break;
            }
        }
        return true;
    }

    /** Whether memory will be freed once the disk has done what it has been given. */
    boolean isMakingRoom() {
        return trouble.allowsWrites() && (isAtLimit() || !rewriting.isEmpty());
    }

    /** Hears that a table has been dropped for want of memory, so that it is not copied and dropped over and over. */
    void fellShort() {
        trouble.stopGrowth();
    }

    private boolean isAwaitingDisk() {
        return pages.unwrittenBytes() > 0 || !rewriting.isEmpty();
    }

    private boolean isAtLimit() {
        return pages.unwrittenBytes() > mostUnwrittenBytes || rewriting.size() >= MOST_REWRITES;
    }

    private boolean isShortBy(int marginPercent) {
        return pages.file != ScratchFile.NONE
                && (store.isWithin(marginPercent)
                        || store.cells.usedBytes() * marginPercent / MARGIN_PERCENT > pages.file.mostBytesInMemory());
    }

    /** What is read only once does not push out the rest. Returns the work that it did. */
    private int admit(WholeTable held, PageRead read) {
        boolean whole = held.index().disk.returns || !isShortBy(AMPLE_MARGIN_PERCENT);
        if (!whole
                && !(store.recent.isFetchedAgain(read.key) && isOneIn(read.scans ? SCANS_PER_KEPT : ROWS_PER_KEPT))) {
            return 0;
        }
        if (!whole && !read.scans) {
            pager.keep(held.group(), held.index(), read);
            return 1;
        }
        LeafRun run = runOf(held, read);
        if (run != null) {
            pager.restore(run, read.extent.bytes());
        }
        return WORK_PER_PAGE;
    }

    private boolean isOneIn(int count) {
        return Math.unsignedMultiplyHigh(Keys.mix(++draws), count) == 0;
    }

    /** Returns whether the run has left memory, or is now on its way out. */
    private boolean evict(WholeTable held, LeafRun run) {
        if (run.base == Page.NONE) {
            writing.add(held);
            return pager.send(run);
        }
        if (!run.changed) {
            return run.rows > 0 && pager.empty(run);
        }
        byte[] unwritten = pages.unwritten(run.base);
        if (unwritten != null) {
            writing.add(held);
            return pager.rewrite(run, unwritten);
        }
        if (!rewriting.add(run.cells.getFirst())) {
            return false;
        }
        var read = new PageRead(held.group().number, run.fences.getFirst(), run.base, false, pages);
        unsentRewrites.add(new Rewrite(read, run.cells.getFirst()));
        return true;
    }

    private void sendWrites() {
        List<Long> names = pages.takeUnsent();
        if (!names.isEmpty()) {
            List<WholeTable> owners = List.copyOf(writing);
            counters.add(Counter.STORE_DISK_WRITES, names.size());
            pages.file.write(
                    names.stream().map(pages::toWrite).toList(),
                    written -> ended.add(() -> writeEnded(names, owners, written)));
        }
        writing.clear();
    }

    private void writeEnded(List<Long> names, List<WholeTable> owners, boolean written) {
        if (!written) {
            if (trouble.allowsWrites()) {
                LOG.warn(
                        "cannot write rows to its disk, and fetches those that do not fit in memory: free some space, or replace the disk");
            }
            trouble.stopWrites();
            owners.forEach(this::drop);
        }
        names.forEach(pages::writeEnded);
    }

    private void sendRewrites() {
        if (!unsentRewrites.isEmpty()) {
            List<Rewrite> sent = List.copyOf(unsentRewrites);
            unsentRewrites.clear();
            counters.add(Counter.STORE_DISK_READS, sent.size());
            pages.file.read(
                    sent.stream().map(rewrite -> rewrite.read().extent).toList(),
                    () -> ended.add(() -> sent.forEach(this::rewrite)));
        }
    }

    private void rewrite(Rewrite rewrite) {
        rewriting.remove(rewrite.cell());
        PageRead read = rewrite.read();
        read.check();
        WholeTable held = heldAt(read);
        if (held != null && !read.isSound()) {
            dropIfDamaged(held, read);
        } else if (held != null && trouble.allowsWrites()) {
            LeafRun run = runOf(held, read);
            if (run != null) {
                writing.add(held);
                pager.rewrite(run, read.extent.bytes());
            }
        }
    }

    /** A page that is no longer in use may simply have lost its place to another. */
    private void dropIfDamaged(WholeTable held, PageRead read) {
        if (runOf(held, read) != null) {
            LOG.warn(
                    "cannot read back rows that it wrote to its disk, and copies their table again: if this recurs, replace the disk");
            trouble.stopGrowth();
            drop(held);
        }
    }

    private void drop(WholeTable held) {
        if (!held.index().isDropped()) {
            counters.increment(Counter.STORE_DISK_FAILURES);
            pager.flush();
            held.group().dropWhole(held.table());
        }
    }

    /** Null if the leaves at a read's key are no longer based on its page. */
    private @Nullable LeafRun runOf(WholeTable held, PageRead read) {
        LeafRun run = new LeafRun(store, held.group(), held.index(), read.key);
        return run.base == read.name ? run : null;
    }

    private @Nullable WholeTable heldAt(PageRead read) {
        GroupRows group = store.group(read.group);
        Table table = group.tables.get(Table.idOf(read.key, read.key.length));
        Index index = table == null ? null : table.whole;
        return table == null || index == null ? null : new WholeTable(group, table, index);
    }

    /** A table with little to spare beside its stubs does not repay a lap. */
    private @Nullable WholeTable coldest(List<WholeTable> tables) {
        long leastBytes = Math.min(pages.blockBytes, pages.file.mostBytesInMemory() / 16);
        WholeTable coldest = null;
        for (WholeTable held : tables) {
            DiskPart part = held.index().disk;
            if (held.spareBytes() > Math.max(leastBytes, part.stubBytes() / 4)
                    && held.index().sizeBytes() > part.exhaustedBytes
                    && (coldest == null || held.worth() < coldest.worth())) {
                coldest = held;
            }
        }
        return coldest;
    }

    /** The platform's own rows stay in memory, since no read could begin without them. */
    private List<WholeTable> tables() {
        List<WholeTable> tables = new ArrayList<>();
        for (GroupRows group : store.groups()) {
            for (Table table : group.tables()) {
                Index index = table.whole;
                if (index != null && !table.isOfPlatform()) {
                    tables.add(new WholeTable(group, table, index));
                }
            }
        }
        return tables;
    }
}
