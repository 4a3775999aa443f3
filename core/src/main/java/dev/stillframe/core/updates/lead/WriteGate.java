package dev.stillframe.core.updates.lead;

import dev.stillframe.core.across.backup.FinalStop;
import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.across.reshard.Reshard;
import dev.stillframe.core.updates.block.BlockRun;
import dev.stillframe.core.updates.loan.LentKeys;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Says who may change a shard of this group in the block that is being cut. Every job asks it, and the {@link BlockBuilder} asserts its
 * answer at each write.
 *
 * <p>Only what a freeze itself waits for goes past it: a move's or a resharding's own steps, and the return of a lent row, whose loan
 * passed it when it was granted.
 */
public final class WriteGate {
    /** Who asks. None may write a shard that is frozen for a move or a resharding. */
    public enum Writer {
        /** Clients' updates, timers, expiry, fills, and whatever else a resharding need not wait for. */
        NEW_WORK,
        /** Handlers, callees and loans, which a resharding needs in order to empty its queues. */
        WORK_UNDER_WAY,
        /** Tombstones and erasures. They change no value that service code sees, so they go on after the final stop. */
        BOOKKEEPING
    }

    private final BlockRun run;
    private final Map<String, Boolean> paused = new HashMap<>();
    private boolean choresAreOver;
    private boolean stopped;
    private @Nullable Reshard reshard;
    private @Nullable LentKeys lent;

    WriteGate(BlockRun run) {
        this.run = run;
    }

    /** Only chores pause, freeze or stop anything, so from now on it can keep what it has read. */
    void endChores() {
        stopped = isStopped();
        reshard = reshard();
        choresAreOver = true;
    }

    public boolean admits(Writer writer, String shard) {
        Reshard under = reshard();
        if (isPaused(shard) || (under != null && under.freezes(shard))) {
            return false;
        }
        boolean draining = under != null && under.holds(shard);
        return switch (writer) {
            case NEW_WORK -> !draining && !isStopped();
            case WORK_UNDER_WAY -> !isStopped();
            case BOOKKEEPING -> !draining;
        };
    }

    /**
     * Whether a chore must leave a row alone. An update finds that out by standing in line for its rows. A group that is apart takes
     * no loan back, so it waits for none.
     */
    public boolean isLent(byte[] row) {
        if (choresAreOver) {
            throw new IllegalStateException("a chore has run among the updates, where loans come and go");
        }
        lent = lent != null ? lent : new LentKeys(run.state());
        return !run.catalog().isQuarantined() && lent.has(row);
    }

    /** Whether the group has stopped for a final backup. */
    public boolean isStopped() {
        return choresAreOver ? stopped : FinalStop.isIn(run.state());
    }

    @Nullable
    Reshard reshard() {
        return choresAreOver ? reshard : Reshard.of(run.state());
    }

    void require(Writer writer, String shard) {
        if (!admits(writer, shard)) {
            throw new IllegalStateException(shard + " is written while it is closed to " + writer);
        }
    }

    private boolean isPaused(String shard) {
        if (!choresAreOver) {
            return Move.isPaused(run.state(), shard);
        }
        return paused.computeIfAbsent(shard, _ -> Move.isPaused(run.state(), shard));
    }
}
