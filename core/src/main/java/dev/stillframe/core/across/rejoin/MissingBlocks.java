package dev.stillframe.core.across.rejoin;

import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.frame.Horizon;
import dev.stillframe.core.runtime.frame.NamedSeal;

/**
 * Finds a {@link HistoryLoss} that no election has shown, as when all of a group's disks are old copies. Every seal is the stamp
 * of a certified block. So if any node knows a seal of this group for which the log has no block, or one of another
 * {@linkplain TimelineHistory name}, the group has lost that block.
 *
 * <p>A leader that has yet to serve waits for the right disks, or for consent. One that has served can no longer take those disks back,
 * and would go on answering reads. So it goes apart at once, and waits there.
 */
public final class MissingBlocks {
    private static final long NONE = Long.MAX_VALUE;

    private final Ledger ledger;
    private final Raft raft;
    private final Horizon horizon;
    private final long heightOnDisk;

    private long stampOnDisk;

    /** The round that shows whether it still led when it heard a seal beyond its log. If not, that may be its successor's. */
    private long round = NONE;

    private long keptUntil = NONE;

    /** The latest seal that has shown a loss. An earlier lost time may cover {@link #keptUntil}, but not this. */
    private long lostSeal;

    /** For a replica that has just opened its log. */
    public MissingBlocks(Ledger ledger, Raft raft, Horizon horizon) {
        this.ledger = ledger;
        this.raft = raft;
        this.horizon = horizon;
        this.heightOnDisk = raft.lastIndex();
        horizon.onFormerSeal(this::hear);
    }

    /** Follows the log. It comes before each turn's {@link #holdsBackLeader}. */
    public void turn() {
        var onDisk = ledger.atHeight(Math.min(heightOnDisk, ledger.tip().height()));
        stampOnDisk = onDisk == null ? stampOnDisk : onDisk.stamp();
    }

    /** Whether a leader must make no block, since it may lack some. This may end its term with a leap. */
    public boolean holdsBackLeader(boolean hasServed) {
        boolean beyond = isBehind();
        if ((beyond || keptUntil != NONE || raft.hasConsent()) && HistoryLoss.keepsQuarantined(ledger.certified())) {
            return false;
        }
        keptUntil = keptUntil != NONE && isNoticed(keptUntil + 1) && isNoticed(lostSeal) ? NONE : keptUntil;
        if (beyond) {
            round = round == NONE ? horizon.beginRound(true) : round;
            if (horizon.isConfirmed(round) && (hasServed || raft.hasConsent())) {
                lose(keptBeforeOwnSeal(), horizon.ownSeal());
            }
        }
        if (keptUntil != NONE) {
            raft.standAgain(true);
        } else if (!beyond) {
            raft.endConsent();
        }
        return beyond || keptUntil != NONE;
    }

    /** Whether this leader surely lacks blocks, and holds back. */
    public boolean awaitsConsent() {
        return round != NONE
                && horizon.isConfirmed(round)
                && isBehind()
                && !HistoryLoss.keepsQuarantined(ledger.certified());
    }

    private boolean isBehind() {
        return horizon.ownSeal() > ledger.tip().stamp();
    }

    public void stopLeading() {
        round = NONE;
    }

    /** The stamp up to which the group has kept all that it showed, given that of its last block. */
    public long keptUntil(long lastStamp) {
        return Math.min(keptUntil, lastStamp);
    }

    /** Whether an operator has agreed to the loss that it has found: just now, or when the group last went on without those blocks. */
    public boolean isConsented(Rows state) {
        HistoryLoss last = HistoryLoss.of(state);
        return raft.hasConsent() || (keptUntil != NONE && lostSeal < last.noticedAt() && !last.awaitsConsent());
    }

    /** The group may have served on its old disks before this start too. */
    private long keptBeforeOwnSeal() {
        NamedSeal seal = horizon.ownNamedSeal();
        return seal.isNamed() && seal.stamp() > ledger.tip().stamp()
                ? Math.min(stampOnDisk, TimelineHistory.sharedUntil(ledger.newestState(), seal))
                : stampOnDisk;
    }

    private void hear(NamedSeal seal) {
        if (!raft.isLeader()
                || !ledger.hasCertifiedState()
                || seal.stamp() > ledger.certified().stamp()
                || isNoticed(seal.stamp())) {
            return;
        }
        Rows state = ledger.certified().state();
        if (TimelineHistory.lacks(state, seal)) {
            lose(TimelineHistory.sharedUntil(state, seal), seal.stamp());
        } else {
            StampGaps.startAround(state, seal.stamp()).ifPresent(start -> lose(start, seal.stamp()));
        }
    }

    private void lose(long after, long seal) {
        lostSeal = keptUntil == NONE ? seal : Math.max(lostSeal, seal);
        keptUntil = Math.min(keptUntil, after);
    }

    private boolean isNoticed(long stamp) {
        return LossNotice.of(ledger.newestState()).stream()
                .anyMatch(time -> stamp > time.after() && stamp <= time.until());
    }
}
