package dev.stillframe.core.across.backup;

import dev.stillframe.core.across.outside.Endpoints;
import dev.stillframe.core.base.cluster.Seat;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.group.checkpoint.Checkpoint;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.Tally;
import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.Snapshot;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/** Turns the groups' states at a frame into the first states of one new cluster. */
public final class Restoration {
    private final long frame;
    private final long ids;

    /**
     * Nothing says how many ids were issued after the backup, by its own cluster or by others that were restored from it. So
     * the count leaps, by a random part of the room that is left, and by more than its own cluster can have used.
     *
     * @param saved each group's header at the frame
     */
    public Restoration(long frame, List<Header> saved, RandomGenerator random) {
        long count =
                saved.stream().mapToLong(header -> header.tally().ids()).max().orElse(0);
        this.frame = frame;
        this.ids = Tally.leapOfIds(count, random);
    }

    /** The same groups , with some number of replicas each. */
    public static Topology topologyOf(Topology saved, int replicas) {
        return topologyOf(saved.groupBound(), replicas, saved.foundingGroups(), saved::hasGroup);
    }

    /** A group that is not kept was removed. Its number stays taken, since stored rows may name it. */
    public static Topology topologyOf(int groupBound, int replicas, int foundingGroups, IntPredicate kept) {
        List<Seat> seats = new Topology(groupBound, replicas)
                .seats().stream()
                        .map(seat -> kept.test(seat.group()) ? seat : seat.as(Seat.Kind.GONE))
                        .toList();
        return new Topology(0, foundingGroups, replicas, replicas, seats);
    }

    /**
     * The block that opens the new group's history. It is stamped at the frame, so every group's next stamp is later
     * than all that the backup holds, whatever the wall clock says. Heights go on too, as kept replies name them.
     */
    public Checkpoint firstCheckpoint(AppliedBlock saved) {
        Tally tally = saved.header().tally();
        var atFrame =
                new Tally(tally.wallMicros() + frame - saved.stamp(), tally.runningMicros(), tally.keyBytes(), ids);
        return opening(saved.header(), saved.height() + 1, frame, atFrame, restored(saved.state(), frame));
    }

    private static Snapshot restored(Snapshot state, long frame) {
        Draft draft = state.edit();
        for (PlatformRow kind : PlatformRow.values()) {
            if (!outlivesItsCluster(kind)) {
                kind.rowsIn(state).forEach(row -> draft.delete(row.key()));
            }
        }
        // The new cluster lacks all that came after the backup. It takes no token of the old one, so this lost time has
        // no frame.
        Deployment saved = Deployment.of(state.get(Deployment.key()));
        draft.put(
                Deployment.key(),
                saved.stopped(false).lost(List.of(LostTime.OF_RESTORE)).toBytes());
        Endpoints.pauseForRestore(draft, frame);
        return draft.commit();
    }

    /** A backup holds every row. These are the ones that a restore keeps. */
    private static boolean outlivesItsCluster(PlatformRow kind) {
        return switch (kind) {
            // The new cluster counts its epochs anew, is not stopped, and nobody will finish the removal of a group
            // there.
            case RETIREMENT, WRITTEN_OFF, CHANGE, REPAIR_HOLD, EVICTIONS, AGREED_EPOCH, FINAL_STOP -> false;
            // It counts its terms anew too.
            case HISTORY_LOSS, OWN_LOSSES -> false;
            // They are of the old cluster's blocks.
            case WITNESSED_SEALS -> false;
            // Every group is restored to one frame, so whatever was under way between them goes on.
            case DEPLOYMENT,
                    JAR_LIST,
                    JAR,
                    KEYED_RECEIPTS,
                    KEY_EXPIRIES,
                    ATTEMPT_RECEIPTS,
                    CHANNELS,
                    OUTGOING,
                    RECEIVED,
                    PAST_RELEASES,
                    OFFERS,
                    ERASURES,
                    PAST_SERVICES,
                    CANDIDATES,
                    RIVAL_RELEASES,
                    PAST_TYPES,
                    LEAPS,
                    LEFTOVERS,
                    LEFT_KEYS,
                    LEFT_EXPIRY,
                    LEFT_VERSION,
                    CONDEMNED,
                    FAILED,
                    FAILED_TOTALS,
                    TIMERS,
                    TIMER_IDS,
                    CALL_QUEUES,
                    ENDPOINTS,
                    MOVES,
                    KEYED_BUNDLES,
                    ATTEMPT_BUNDLES,
                    COPIED_TOMBSTONES,
                    RESHARD,
                    TIMER_SORTING,
                    SORTING_KEYS,
                    MERGED_QUEUES,
                    SKEW,
                    RESERVATION,
                    POSSIBLE_HOMES,
                    LOST_RELEASES,
                    RETURNED_ROWS,
                    POSSIBLE_KEEPERS,
                    LATE_RETURNS,
                    LINEAGE,
                    STAMP_GAPS,
                    OUTAGES,
                    LOST_MESSAGES,
                    SWEEP,
                    DISCARDS,
                    SHARED_LOANS,
                    BORROWERS,
                    BACKFILLS -> true;
        };
    }

    static Checkpoint opening(Header source, long height, long stamp, Tally tally, Snapshot state) {
        var header = new Header(
                Header.FORMAT,
                height,
                0,
                stamp,
                source.regime(),
                tally,
                source.digest(),
                new byte[Sha256.BYTES],
                Changes.NONE.hash(),
                state.rootHash());
        return AppliedBlock.base(header, state).checkpoint();
    }
}
