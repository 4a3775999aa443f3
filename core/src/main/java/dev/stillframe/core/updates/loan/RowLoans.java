package dev.stillframe.core.updates.loan;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.cluster.HeapShare;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.MemoryPool;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.lent.Amendment;
import dev.stillframe.core.group.lent.Loan;
import dev.stillframe.core.group.state.PageMiss;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.AtomicRows;
import dev.stillframe.core.updates.block.Transaction;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One term's lending and borrowing. In each block, rows first come in, then the updates run, and then rows go out. So whatever waits for a
 * row runs before that row can leave again. It belongs to whoever has the leader's jobs, and does nothing while no row is wanted.
 */
public final class RowLoans {
    /** An update that has not been attempted for so many blocks with room, and so long, has ended. If not, it runs and waits again. */
    private static final int LAPSE_BLOCKS = 4;

    private static final long LAPSE_MICROS = 50_000;

    /** The same while all blocks are full. */
    private static final long LONGEST_LAPSE_MICROS = 2_000_000;

    private static final long SOUGHT_MICROS = 2_000_000;

    /** While a leader makes no block, notes keep being repeated. It drops those beyond this, or beyond their share of the heap. */
    private static final int MOST_ARRIVALS = 4_096;

    private record Arrival(int group, LoanNote note) {}

    private final Node node;

    /** A term that is quarantined lends nothing, since it does not know yet which shards are its own. */
    private final boolean quarantined;

    private final MemoryPool pool;
    private final Correspondence notes;
    private final OwnTables tables;
    private final Lendings lendings;
    private final Lender lender;
    private final Debts debts;
    private final Borrower borrower;
    private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();
    private final SortedMap<Age, Waiter> waiters = new TreeMap<>();
    private final Set<LoanRun.Site> writing = new HashSet<>();

    /** What the updates that have strayed have read. */
    private Spans<Waiter> kept = new Spans<>();

    private @Nullable Catalog catalog;

    /** Whether it knows what the state holds. */
    private boolean loaded;

    private long blocks;
    private long arrivalBytes;
    private long lastAge;
    private long remindAt = Long.MIN_VALUE;
    private long soughtUntil = Long.MIN_VALUE;

    // The replica's thread may read these at any time.
    private volatile boolean busy;

    /** A term that is quarantined takes its rows back only for a deployment. */
    private volatile boolean takesBack;

    private volatile int lentCount;
    private volatile int waitingCount;
    private volatile Set<Integer> silentBorrowers = Set.of();

    /** {@code state} is what earlier terms have left, and {@code random} is this term's own. */
    public RowLoans(Node node, Rows state, long random, boolean quarantined) {
        this.quarantined = quarantined;
        this.takesBack = !quarantined;
        this.node = node;
        this.pool = node.memory().pool(Memory.Holder.LOANS);
        this.notes = new Correspondence(node);
        this.tables = new OwnTables(node);
        this.lendings = new Lendings(node, notes, tables);
        this.lender = new Lender(node, notes, tables, lendings);
        this.debts = new Debts(node, notes);
        this.borrower = new Borrower(node, notes, debts, random * 0x9E3779B97F4A7C15L);
        this.busy = mayHaveLoans(state);
        this.loaded = !busy;
    }

    /** Whether it needs blocks. */
    public boolean isBusy() {
        return busy;
    }

    /** Whether a plain update could have to wait. */
    public boolean bindsUpdates() {
        if (!loaded) {
            throw new IllegalStateException("an update has run before its leader knew which rows are lent");
        }
        return lendings.count() > 0 || !kept.isEmpty();
    }

    /** Whether a loan forbids what a run has read of this group's rows or, if it {@code writes}, has written. */
    public boolean bind(Transaction transaction, boolean writes) {
        return lendings.count() > 0
                && Need.ownOf(transaction, List.of(), writes).stream().anyMatch(this::isLent);
    }

    /** Whether other groups have lately had a use for this one's rows. */
    public boolean isSought() {
        return node.now() < soughtUntil;
    }

    public Waiter newWaiter() {
        return new Waiter(this);
    }

    public void receive(int group, LoanNote note) {
        LoanNote wanted = quarantined ? note.aboutDebts(takesBack) : note;
        if (quarantined && wanted.parts().isEmpty()) {
            // To those that would borrow from it, it is a silent group.
            return;
        }
        if (arrivals.size() < MOST_ARRIVALS
                && arrivalBytes < HeapShare.LENT.of(node.settings().heapBytes())) {
            arrivalBytes += wanted.heapBytes();
            arrivals.add(new Arrival(group, wanted));
        }
        soughtUntil = node.now() + SOUGHT_MICROS;
        busy = true;
    }

    /** Returns whether none of an application's rows is lent. Until then it lends no more, for as long as it is asked in each block. */
    public boolean callIn(Rows state, Catalog code, String name) {
        Placement application = code.placementOf(name);
        if (application == null || (!busy && takesBack)) {
            return true;
        }
        List<Long> own = application
                .shards()
                .filter(shard -> shard.group() == node.group())
                .flatMap(shard -> shard.service().tables().stream().map(shard::prefixOf))
                .toList();
        boolean lent = !Loan.on(state, own).isEmpty();
        tables.callIn(application.program().name(), lent);
        if (lent && !takesBack) {
            lendings.load(state);
            takesBack = true;
            busy = true;
        }
        return !lent;
    }

    /** Before a block's updates. It may be called twice for one block. */
    public void begin(LoanBlock block) {
        tables.beginBlock();
        follow(block.catalog());
        if (!loaded) {
            if (takesBack) {
                lendings.load(block.state());
            }
            debts.load(block.state());
            loaded = true;
        }
        long bytes = 0;
        for (int left = arrivals.size(); left > 0 && bytes < Correspondence.BLOCK_BYTES; left--) {
            Arrival next = arrivals.remove();
            if (next.note().stamp() < block.stamp()
                    || next.note().parts().stream().noneMatch(RowLoans::followsItsBlock)) {
                arrivalBytes -= next.note().heapBytes();
                bytes += take(block, next.group(), next.note());
            } else {
                arrivals.add(next);
            }
        }
        borrower.requireFences(block.fences());
    }

    /** Hears of each atomic update whose writes are in the block. */
    public void committed(Transaction transaction, AtomicRows rows, long stamp) {
        node.counters().increment(Counter.ATOMIC_UPDATES);
        for (byte[] key : transaction.writtenKeys()) {
            if (!rows.isOwn(key)) {
                borrower.amended(key, transaction.peek(key), stamp);
            }
        }
    }

    /** After a block's updates. */
    public void end(LoanBlock block) {
        block.whenDiscarded(this::forget);
        blocks += block.isFull() ? 0 : 1;
        waiters.values().removeIf(this::hasLapsed);
        kept = new Spans<>();
        long borrowedBytes = 0;
        for (Waiter waiter : waiters.values()) {
            borrowedBytes += standInLine(
                    waiter,
                    borrowedBytes < HeapShare.BORROWED.of(node.settings().heapBytes()));
        }
        borrower.review();
        debts.send(block);
        lender.serve(block);
        if (remindAt <= node.now() || lendings.count() == 0) {
            remindAt = node.now() + Correspondence.REPEAT_MICROS / 4;
            silentBorrowers = lendings.remind(block);
        }
        notes.send(block);
        pool.recount(borrowedBytes + lender.heapBytes() + arrivalBytes);
        lentCount = lendings.count();
        waitingCount = waiters.size();
        busy = lentCount + waitingCount + borrower.count() + debts.count() + arrivals.size() > 0 || lender.isAsked();
    }

    public Stream<String> warnings() {
        return silentBorrowers.stream()
                .map(Topology::groupName)
                .map(group -> "atomic updates of " + group
                        + " are using some of its rows, and that group does not answer. Calls that need"
                        + " those rows wait until it does: bring back a majority of " + group + ", or mend its links");
    }

    public void gauges(BiConsumer<Gauge, Long> gauge) {
        gauge.accept(Gauge.LOANS, (long) lentCount);
        gauge.accept(Gauge.UPDATES_AWAITING_LOANS, (long) waitingCount);
    }

    LoanRun run(ServiceMethod method, long stamp, List<Long> idCounts) {
        return new LoanRun(borrower, writing, method, stamp, idCounts);
    }

    boolean isLent(Need own) {
        return !against(own).isEmpty();
    }

    int borrowerOf(Need lent) {
        return against(lent).getFirst().loan.borrower();
    }

    /** Whether an update that is older than this has strayed, and has read a row. */
    boolean isKeptFor(Range row, Age age) {
        return !kept.isEmpty()
                && kept.overlapping(row).stream().anyMatch(other -> other.age.isBefore(age) && !other.needs.isEmpty());
    }

    long mostBytesOfAnUpdate() {
        return HeapShare.LOANS_OF_AN_UPDATE.of(node.settings().heapBytes());
    }

    void touch(Waiter waiter) {
        waiter.seenIn = blocks;
        waiter.seenAt = node.now();
    }

    void enter(Waiter waiter, List<Need> needs, long stamp) {
        if (waiter.age.equals(Age.YOUNGEST)) {
            lastAge = Math.max(lastAge + 1, stamp);
            waiter.age = new Age(lastAge, node.group());
        }
        waiter.needs = needs;
        waiters.put(waiter.age, waiter);
        touch(waiter);
        busy = true;
    }

    void leave(Waiter waiter) {
        waiters.remove(waiter.age);
    }

    private static boolean mayHaveLoans(Rows state) {
        try {
            return Loan.anyIn(state) || Amendment.anyIn(state);
        } catch (PageMiss _) {
            return true;
        }
    }

    private static boolean followsItsBlock(LoanNote.Part part) {
        return part instanceof LoanNote.Return || part instanceof LoanNote.Taken;
    }

    /** Under other code, or with shards in other places, every update finds out anew what it needs. */
    @SuppressWarnings("ReferenceEquality") // Each row of deployed versions has one catalog.
    private void follow(Catalog present) {
        if (catalog != present) {
            catalog = present;
            tables.layOut(present);
            writing.clear();
            borrower.letGoOf(holding -> !present.runs(holding.shard));
            for (Waiter waiter : List.copyOf(waiters.values())) {
                if (waiter.needs.stream().anyMatch(need -> need.shard != null && !present.runs(need.shard))) {
                    waiter.leave();
                }
            }
        }
    }

    /** Returns about how much it has written. */
    private long take(LoanBlock block, int group, LoanNote note) {
        notes.heard(group, note);
        long bytes = 0;
        for (LoanNote.Part part : note.parts()) {
            switch (part) {
                case LoanNote.Request request -> lender.receive(group, request);
                case LoanNote.Cancel cancel -> lender.receive(group, cancel);
                case LoanNote.Grant grant -> borrower.receive(group, grant);
                case LoanNote.Stuck stuck -> borrower.receive(stuck);
                case LoanNote.Recall recall -> borrower.receive(group, recall);
                case LoanNote.Taken taken -> debts.receive(block, group, taken);
                // A lost resharding or merge is repeated without waiting for loans, so this must come again after that.
                case LoanNote.Return _ when quarantined && tables.anyIsFrozen(block) -> {}
                case LoanNote.Return back -> {
                    bytes += lendings.receive(block, group, back);
                }
            }
        }
        return bytes;
    }

    /**
     * An update that waits for a silent group, a frozen shard or a lender's fence asks only for that. It holds nothing else, so that it keeps no other
     * update waiting. Returns the bytes of the rows that are kept for it.
     */
    private long standInLine(Waiter waiter, boolean mayBorrow) {
        waiter.judgeStuck(this::isStuck);
        boolean stuck = waiter.stuck;
        waiter.hasTurn = mayBorrow && !stuck;
        long bytes = 0;
        for (Need need : waiter.needs) {
            if (stuck && !isStuck(need)) {
                continue;
            }
            if (need.shard == null) {
                (stuck ? stuckPartsOf(need) : List.of(need)).forEach(part -> lender.claim(part, waiter.age));
            } else if (mayBorrow) {
                bytes += borrower.pin(need, waiter.age);
                waiter.deniedSince = Long.MAX_VALUE;
            } else {
                waiter.deniedSince = Math.min(waiter.deniedSince, node.now());
            }
            if (waiter.strayed && !stuck) {
                kept.add(need.range, waiter);
            }
        }
        return stuck ? 0 : bytes;
    }

    /** Of a scan, those are the rows that a silent group has. */
    private List<Need> stuckPartsOf(Need own) {
        return own.exclusive
                ? List.of(own)
                : against(own).stream()
                        .filter(lending -> notes.isSilent(lending.loan.borrower()))
                        .map(lending -> new Need(null, lending.loan.span(), false))
                        .toList();
    }

    private boolean isStuck(Need need) {
        return need.shard != null
                ? borrower.isStuck(need)
                : !silentBorrowers.isEmpty() && lendings.anyIsSilent(against(need));
    }

    private List<Lendings.Lending> against(Need own) {
        return lendings.against(own.range, own.exclusive, node.group());
    }

    private boolean hasLapsed(Waiter waiter) {
        boolean lapsed = node.now() - waiter.seenAt
                > (blocks - waiter.seenIn > LAPSE_BLOCKS ? LAPSE_MICROS : LONGEST_LAPSE_MICROS);
        waiter.needs = lapsed ? List.of() : waiter.needs;
        return lapsed;
    }

    /** A discarded block has left its writes in the borrowed rows, and its loans in the lists. Whatever it was sent is sent again. */
    private void forget() {
        borrower.letGoOf(_ -> true);
        loaded = false;
        busy = true;
    }
}
