package dev.stillframe.core.updates.lead;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.updates.block.AtomicRows;
import dev.stillframe.core.updates.block.Borrowed;
import dev.stillframe.core.updates.block.Execution;
import dev.stillframe.core.updates.block.Inputs;
import dev.stillframe.core.updates.block.Item;
import dev.stillframe.core.updates.block.Transaction;
import dev.stillframe.core.updates.loan.LoanRun;
import dev.stillframe.core.updates.loan.RowLoans;
import dev.stillframe.core.updates.loan.Waiter;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What loans add to an {@link UpdateAttempt}. An atomic update waits for the rows of other groups, and any update for own rows that are lent. */
final class LoanWait {
    private final Waiter waiter;
    private final Yielding yielding;

    /** Null unless its last run was atomic. */
    private @Nullable LoanRun run;

    private long lastMicros;

    /** The time of the block in which that run was judged. */
    private long judgedMicros;

    /** The group's count of ids after its last run that had to wait. */
    private long lastIds;

    private boolean claimsIds;

    /** How many of its runs have first lacked a row in a later call than any before. A call counts once, however many rows it needs in turn. */
    private int rounds;

    private int callsReached;

    LoanWait(RowLoans loans, Yielding yielding) {
        this.waiter = loans.newWaiter();
        this.yielding = yielding;
    }

    int rounds() {
        return rounds;
    }

    Waiter waiter() {
        return waiter;
    }

    Borrowed borrow(BlockBuilder builder, ServiceMethod method) {
        run = waiter.begin(method, builder.stamp());
        return run;
    }

    /** Whether the run that has just ended is atomic, and has no use for what the update has waited for. */
    boolean strays() {
        return run != null && waiter.straysIn(run);
    }

    /** The time of the last run that was judged. */
    long lastMicros() {
        return lastMicros;
    }

    long microsSinceLastRun(BlockBuilder builder) {
        return builder.timeAt(builder.stamp()) - judgedMicros;
    }

    /** Makes an atomic update's run ready for the block, or returns null if it must wait. */
    UpdateAttempt.@Nullable Ready judge(BlockBuilder builder, Execution execution, AtomicRows rows, long time)
            throws Refusal {
        LoanRun last = Objects.requireNonNull(run);
        lastMicros = time;
        judgedMicros = builder.timeAt(builder.stamp());
        Transaction transaction = execution.transaction();
        Failure thrown = execution.result() instanceof Failure failure && !last.hasMissed() ? failure : null;
        boolean spoilsClaims = thrown == null
                && (!last.hasMissed() || transaction.hasMadeIds())
                && !waiter.hasStrayed()
                && yielding.mustWait(builder, execution, null);
        if (spoilsClaims || !builder.admitsCallees(rows)) {
            waiter.leave();
            return null;
        }
        boolean lostTimerIds = !transaction.timers().isEmpty() && builder.run().ids() != lastIds && strays();
        if (!waiter.admit(builder.stamp(), transaction, List.of(), thrown == null, last)) {
            setIdsAside(builder, rows.idCounts());
            lastIds = builder.run().ids();
            claimsIds |= lostTimerIds;
            if (last.hasMissed() && rows.callsBeforeMiss() > callsReached) {
                callsReached = rows.callsBeforeMiss();
                rounds++;
            }
            return null;
        }
        if (thrown != null && !thrown.wasThrown()) {
            builder.show(execution.logged());
            throw new Refusal(thrown);
        }
        return new UpdateAttempt.Ready(execution, new Inputs(time, null, rows.answers(), thrown), last);
    }

    /**
     * For each block in which it waits. A timer's id cannot be set aside, so if that may decide which rows it needs, younger updates that
     * would draw ids let it go first for a while.
     */
    void claimIds(BlockBuilder builder) {
        if (claimsIds && !waiter.isStuck()) {
            builder.claim(new BlockBuilder.Claim(ReadSet.NONE.withIds(), builder.stamp(), new BitSet(), false));
        }
    }

    /** Once it is ready. */
    List<LostTime> lost() {
        return run == null ? List.of() : run.lost();
    }

    /** Before each run, since a deployment may have made the method a plain one. */
    void forgetRun() {
        run = null;
    }

    private void setIdsAside(BlockBuilder builder, List<Long> counts) {
        if (waiter.keepIds(counts)) {
            builder.add(new Item.RaiseIds(counts.getLast()));
            builder.want();
            builder.whenDiscarded(waiter::forgetIds);
        }
    }
}
