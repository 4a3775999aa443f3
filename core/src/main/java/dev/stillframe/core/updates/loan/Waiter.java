package dev.stillframe.core.updates.loan;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.lent.Loan;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.updates.block.AtomicRows;
import dev.stillframe.core.updates.block.Transaction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One update's wait for rows: those of other groups, or those of its own that are lent. It keeps its {@link Age} until it is done. */
public final class Waiter {
    /** About what a need takes of the heap, with its loan and without its keys. */
    private static final int NEED_BYTES = 512;

    /** How long an update may wait for room for its rows. */
    private static final long PATIENCE_MICROS = 1_500_000;

    Age age = Age.YOUNGEST;

    /** Those of its last run. */
    List<Need> needs = List.of();

    /** Whether a run has gone another way than the one before, since what it read had changed. Younger updates then leave that alone. */
    boolean strayed;

    /** Whether all its rows are being sought, or kept for it. */
    boolean hasTurn;

    /** Whether it cannot go on without a group that is silent, a shard that is frozen, or a lender's fence. It then holds no other row. */
    boolean stuck;

    /** Since when older updates have taken all the room for borrowed rows. */
    long deniedSince = Long.MAX_VALUE;

    // When it was last attempted, by the count of blocks and by the clock.
    long seenIn;
    long seenAt;

    private final RowLoans loans;
    private long keyBytes;
    private boolean lacksRoom;

    private @Nullable Need missed;

    /** The first lent row that its last run read, and the first that it missed. It needs one of these, and all later ones may be guesses. */
    private List<Need> firstLacked = List.of();

    private List<Long> idCounts = List.of();

    Waiter(RowLoans loans) {
        this.loans = loans;
    }

    /** Whether something that its last run needed is still not at hand, so that another would be in vain. Ask in every block. */
    public boolean mustWait(long stamp) throws Refusal {
        loans.touch(this);
        if (deniedSince < seenAt - PATIENCE_MICROS) {
            leave();
            throw Overload.MEMORY.refusal("the leader has no room for more rows of other groups");
        }
        if (lacksRoom) {
            leave();
            throw Overload.MEMORY.refusal(
                    "the leader has no room to borrow so many long keys for one update: use fewer, or raise -Xmx");
        }
        dropGuessesBeyondTheLimit();
        for (Need need : needs) {
            if (need.shard == null ? loans.isLent(need) : need.holding == null || !need.holding.isUsableAt(stamp)) {
                return true;
            }
        }
        return false;
    }

    /** A guess may ask for far more than an update may use. With the rows up to the limit, the next run is refused or goes another way. */
    private void dropGuessesBeyondTheLimit() {
        long bytes = 0;
        Set<Holding> counted = new HashSet<>();
        for (int kept = 0; kept < needs.size(); kept++) {
            Need need = needs.get(kept);
            if (bytes > AtomicRows.MOST_BORROWED_BYTES) {
                needs = List.copyOf(needs.subList(0, kept));
            } else if (need.guessed
                    && need.holding != null
                    && need.holding.grant != null
                    && counted.add(need.holding)) {
                bytes += need.holding.bytes;
            }
        }
    }

    /** At the end of each block. A need that is stuck is given up for as long as another run might do without it. */
    void judgeStuck(Predicate<Need> isStuck) {
        stuck = needs.stream().anyMatch(isStuck);
        if (stuck && !firstLacked.stream().allMatch(isStuck)) {
            needs = needs.stream().filter(isStuck.negate()).toList();
            firstLacked = firstLacked.stream().filter(isStuck.negate()).toList();
            stuck = false;
        }
    }

    public boolean isStuck() {
        return stuck && !needs.isEmpty();
    }

    /** Whether rows are being kept for it, so that other updates wait until it has run. */
    public boolean keepsRows() {
        return hasTurn && !needs.isEmpty();
    }

    public boolean hasStrayed() {
        return strayed;
    }

    /** Whether a run does not make the get, scan or write that the last one missed first. */
    public boolean straysIn(LoanRun run) {
        Need awaited = missed;
        return awaited != null && run.needs.stream().noneMatch(awaited::isOfSameKeysAs);
    }

    public long heldBytes() {
        return (long) NEED_BYTES * needs.size() + keyBytes;
    }

    /** What it waits for, to end a sentence with. Empty if it does not wait. */
    public String describe() {
        for (Need need : isStuck() && !firstLacked.isEmpty() ? firstLacked : needs) {
            if (need.shard != null && (need.holding == null || need.holding.grant == null)) {
                return ": it waited for rows of " + need.shard.name() + ", in "
                        + Topology.groupName(need.shard.group());
            }
            if (need.shard == null && loans.isLent(need)) {
                return ": it waited for rows that atomic updates of " + Topology.groupName(loans.borrowerOf(need))
                        + " were using";
            }
        }
        return "";
    }

    public LoanRun begin(ServiceMethod method, long stamp) {
        return loans.run(method, stamp, idCounts);
    }

    /** Has later runs make the same ids, and returns whether these are more than it had. The block must then set them aside. */
    public boolean keepIds(List<Long> counts) {
        boolean more = counts.size() > idCounts.size();
        idCounts = more ? List.copyOf(counts) : idCounts;
        return more;
    }

    /** For when the block that set them aside is discarded. */
    public void forgetIds() {
        idCounts = List.of();
    }

    /**
     * Whether a plain run has read a row that its borrower may have changed. It may then have seen a state that never was, so nothing
     * that it did counts, and the update waits in line. Otherwise it needs nothing for now.
     *
     * @param refused whether the platform has refused the run, which may be for what it found in a row that it replaced
     */
    public boolean awaitsWhatItRead(long stamp, Transaction transaction, boolean refused) {
        Stream<Range> replaced = refused ? transaction.writtenKeys().stream().map(Range::of) : Stream.empty();
        List<Need> read = Need.ownOf(transaction, replaced.toList(), false);
        if (read.stream().noneMatch(loans::isLent)) {
            leave();
            return false;
        }
        waitFor(Need.ownOf(transaction, List.of(), true), firstLentOf(read).toList(), stamp);
        return true;
    }

    /**
     * Whether a run may go into the block. If not, the update waits in line for what it needs.
     *
     * @param alsoRead what else it rests on in this group
     * @param writes whether its writes are to take effect
     */
    public boolean admit(
            long stamp, Transaction transaction, List<Range> alsoRead, boolean writes, @Nullable LoanRun run) {
        List<Need> own = Need.ownOf(transaction, alsoRead, writes);
        boolean waits = run != null && run.hasMissed();
        for (byte[] key : writes ? transaction.writtenKeys() : Set.<byte[]>of()) {
            waits |= loans.isKeptFor(Range.of(key), age);
        }
        if (!waits && own.stream().noneMatch(loans::isLent)) {
            leave();
            return true;
        }
        if (run != null) {
            strayed |= straysIn(run);
            missed = run.missed;
            own.addAll(run.needs);
        }
        Stream<Need> lent = firstLentOf(Need.ownOf(transaction, List.of(), false));
        waitFor(
                own,
                Stream.concat(lent, Stream.ofNullable(run == null ? null : run.missed))
                        .toList(),
                stamp);
        return false;
    }

    private Stream<Need> firstLentOf(List<Need> own) {
        return own.stream().filter(loans::isLent).limit(1);
    }

    private void waitFor(List<Need> all, List<Need> first, long stamp) {
        firstLacked = first;

        stuck = false;
        loans.enter(this, withinRoom(all), stamp);
    }

    /** Leaves out the loans for which one update has no room. If those were only guesses, the next run may do without them. */
    private List<Need> withinRoom(List<Need> all) {
        List<Need> fitting = new ArrayList<>();
        long leftBytes = loans.mostBytesOfAnUpdate();
        keyBytes = 0;
        lacksRoom = false;
        for (Need need : all) {
            leftBytes -= need.shard == null ? 0 : Loan.heapBytes(need.range);
            if (need.shard == null || leftBytes >= 0) {
                fitting.add(need);
                keyBytes += need.range.from().length + need.range.to().length;
            } else {
                lacksRoom |= !need.guessed;
            }
        }
        return fitting;
    }

    /** Keeps some of this group's rows from being lent to younger updates, while it waits for something else. */
    public void reserve(long stamp, List<Range> reads) {
        if (needs.stream().noneMatch(need -> need.exclusive)) {
            waitFor(reads.stream().map(read -> new Need(null, read, false)).toList(), List.of(), stamp);
        }
    }

    /** For a chore: calls in some of this group's rows, and keeps them from younger updates. Ask in every block. */
    public void awaitReturnOf(List<byte[]> rows, long stamp) {
        waitFor(rows.stream().map(row -> new Need(null, Range.of(row), true)).toList(), List.of(), stamp);
    }

    /** Needs nothing, until its next run. */
    public void leave() {
        keyBytes = 0;
        lacksRoom = false;
        needs = List.of();
        deniedSince = Long.MAX_VALUE;
        loans.leave(this);
    }
}
