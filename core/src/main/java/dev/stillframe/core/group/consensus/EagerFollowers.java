package dev.stillframe.core.group.consensus;

import dev.stillframe.core.base.cluster.Topology;
import java.util.Arrays;
import java.util.List;

/**
 * Chooses the followers that get each entry at once. Waking and syncing is most of what a follower costs, and a commit needs
 * only a quorum, so the rest get several entries at a time. If a commit is late, all get its entry, and whoever holds up
 * several in a row loses its place for a while.
 */
final class EagerFollowers {
    private static final long LEAST_PATIENCE_MICROS = 5_000;
    private static final long PASSED_OVER_MICROS = 3_000_000;

    /** One late commit is only jitter. If it cost a place, a shared node's groups would soon keep every follower's node awake. */
    private static final int LATE_IN_A_ROW = 3;

    private final RaftMember member;
    private final List<Progress> followers;
    private final long[] passedOverUntil = new long[Topology.MOST_REPLICAS];
    private final int[] heldUp = new int[Topology.MOST_REPLICAS];
    private int insisted = Raft.EVERY_FOLLOWER;
    private int chosen = Raft.EVERY_FOLLOWER;

    /** The entry whose commit is being timed, or 0. */
    private long timedIndex;

    private long timedSinceMicros;
    private boolean late;
    private long usualMicros;

    EagerFollowers(RaftMember member, List<Progress> followers) {
        this.member = member;
        this.followers = followers;
    }

    void insistOn(int named) {
        insisted = named;
    }

    boolean isPrompt(int replica) {
        return late || isChosen(replica);
    }

    boolean isChosen(int replica) {
        return has(chosen, replica);
    }

    /** Returns when it next needs a turn. */
    long turn() {
        long now = member.nowMicros();
        if (timedIndex != 0 && member.commitIndex >= timedIndex) {
            usualMicros += (Math.min(now - timedSinceMicros, Timing.BATCH_MICROS) - usualMicros) / 8;
            timedIndex = 0;
            if (!late) {
                Arrays.fill(heldUp, 0);
            }
            late = false;
        }
        if (timedIndex == 0 && member.entries.lastIndex() > member.commitIndex) {
            timedIndex = member.entries.lastIndex();
            timedSinceMicros = now;
            chosen = insisted == Raft.EVERY_FOLLOWER ? insisted : choose();
        }
        chosen |= insisted;
        if (timedIndex == 0 || late || chosen == Raft.EVERY_FOLLOWER) {
            return Long.MAX_VALUE;
        }
        long lateMicros = timedSinceMicros + Math.max(LEAST_PATIENCE_MICROS, 2 * usualMicros);
        if (now < lateMicros) {
            return lateMicros;
        }
        late = true;
        for (Progress follower : followers) {
            boolean owes = has(chosen, follower.replica) && follower.matchIndex() < timedIndex;
            heldUp[follower.replica] = owes ? heldUp[follower.replica] + 1 : 0;
            if (heldUp[follower.replica] >= LATE_IN_A_ROW) {
                passedOverUntil[follower.replica] = now + PASSED_OVER_MICROS;
            }
        }
        return Long.MAX_VALUE;
    }

    /** Those that are insisted on count first, and then the next in line to lead, who must have the longest logs. */
    private int choose() {
        // A quorum counts this replica, unless its own disk is behind.
        int needed = member.voting() / 2 + (member.log.durableIndex() < member.commitIndex ? 1 : 0);
        int picked = 0;
        for (; needed > 0; needed--) {
            Progress best = null;
            for (Progress follower : followers) {
                if (!has(picked, follower.replica)
                        && follower.readiness() != Readiness.UNAVAILABLE
                        && (best == null || placeOf(follower) < placeOf(best))) {
                    best = follower;
                }
            }
            if (best == null) {
                return Raft.EVERY_FOLLOWER;
            }
            picked |= 1 << best.replica;
        }
        return picked;
    }

    private int placeOf(Progress follower) {
        boolean passedOver =
                member.nowMicros() < passedOverUntil[follower.replica] || member.isDoubted(follower.replica);
        int tier = (passedOver ? 2 : 0) + (has(insisted, follower.replica) ? 0 : 1);
        return tier * Topology.MOST_REPLICAS + member.rank(follower.replica);
    }

    private static boolean has(int set, int replica) {
        return (set & (1 << replica)) != 0;
    }
}
