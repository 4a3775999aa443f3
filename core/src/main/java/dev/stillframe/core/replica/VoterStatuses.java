package dev.stillframe.core.replica;

import dev.stillframe.core.across.change.Eviction;
import dev.stillframe.core.across.outside.Endpoints;
import dev.stillframe.core.across.rejoin.HistoryLoss;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.group.catalog.Condemned;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.frame.Seals;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.propose.Proposer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a group's replica adds to a node's {@link Status}. */
final class VoterStatuses {
    /** Even an idle group certifies several blocks a second. */
    private static final long STANDSTILL_MICROS = 3_000_000;

    private VoterStatuses() {}

    static String role(Replication replication) {
        return !replication.isServing() ? "recovering" : replication.raft.isLeader() ? "leader" : "follower";
    }

    static boolean isReady(Replication replication) {

        return replication.isServing()
                && !replication.isQuarantined()
                && !replication.awaitsConsent()
                && !replication.applier.isDiskHung()
                && !replication.hasStoodStillFor(STANDSTILL_MICROS)
                && replication.horizon.isInTouch()
                && replication.ledger.hasSealed(replication.frames.stable() - Seals.IDLE_MICROS);
    }

    static void gauges(Voter voter, Map<Gauge, Long> gauges) {
        Replication replication = voter.replication;
        Ledger ledger = replication.ledger;

        gauges.put(Gauge.FEED_SUBSCRIBERS, (long) voter.feedServer.subscribers());
        gauges.put(Gauge.WAITING_FETCHES, (long) voter.rowServer.count());
        gauges.put(Gauge.CHANGE_LOG_BYTES, voter.exportServer.logBytes());
        replication.applier.addGauges(gauges);
        gauges.put(Gauge.STATE_BYTES, ledger.newestState().bytes());
        Census.Sizes sizes = replication.census.sizes();
        gauges.put(Gauge.DATA_BYTES, sizes.dataBytes());
        gauges.put(Gauge.DATA_LIMIT_BYTES, replication.room.rowBytes());
        gauges.put(Gauge.QUEUE_LIMIT_BYTES, replication.room.queueBytes());
        gauges.put(Gauge.QUEUED_MESSAGE_BYTES, sizes.messageBytes());
        gauges.put(Gauge.TIMER_BYTES, sizes.timerBytes());
        gauges.put(Gauge.SNAPSHOTS, ledger.tip().height() - ledger.oldest().height() + 1);
        gauges.put(Gauge.UNAPPLIED_BYTES, ledger.unappliedBytes());
        gauges.put(Gauge.SNAPSHOT_BYTES, ledger.retainedBytes());
        gauges.put(Gauge.IDEMPOTENCY_BYTES, ledger.tip().header().tally().keyBytes());
        gauges.put(Gauge.LOG_ENTRIES, replication.raft.lastIndex() - replication.raft.firstIndex() + 1);
        gauges.put(Gauge.LAST_LOGGED_STAMP, replication.logTail.lastStamp());
        gauges.put(Gauge.LAST_LOGGED_HEIGHT, replication.raft.durableIndex());
        gauges.put(Gauge.AWAITS_WITNESSES, replication.vouching.isWaiting() ? 1L : 0L);
        gauges.put(Gauge.AWAITS_CONSENT, replication.awaitsConsent() ? 1L : 0L);
        gauges.put(
                Gauge.LAST_LOSS_UNIX_SECONDS,
                HistoryLoss.of(ledger.newestState()).wallMicros() / 1_000_000);
        gauges.put(Gauge.LAST_UPDATE_HEIGHT, replication.applier.history().lastUpdateHeight());
        Proposer proposer = replication.proposer();
        if (proposer != null) {
            gauges.put(Gauge.CANNOT_COMMIT, cannotCommit(replication) ? 1L : 0L);
            proposer.gauges(gauges::put);
            gauges.put(Gauge.WAITING_TIMERS, sizes.timers());
            replication.clockPoll.gauges(gauges::put);
        }
    }

    private static @Nullable String waitingFor(Node node, Replication replication) {
        if (replication.isOnOldDisks()) {
            return "its group's disks are old copies: other nodes know of later blocks. Put the latest disks back and"
                    + " restart the group. If they are gone, use `stillframe restore`, or give up the later updates with"
                    + " `stillframe force-election " + node.topology().nodeName(node.self()) + "`";
        }
        return replication.vouching.isWaiting() ? replication.vouching.describe() : replication.raft.waitingFor();
    }

    static List<String> warnings(Node node, Replication replication) {
        List<String> warnings = new ArrayList<>();
        Endpoints.of(replication.ledger.newestState())
                .lackedSecrets(node.host().outside())
                .forEach(warnings::add);
        String waitingFor = waitingFor(node, replication);
        if (waitingFor != null) {
            warnings.add(waitingFor);
        }
        if (cannotCommit(replication)) {
            warnings.add("it leads, but cannot commit: no majority has synced its blocks for "
                    + STANDSTILL_MICROS / 1_000_000 + " s. Check its group's disks");
        }
        if (replication.raft.isLeader()) {
            Eviction.inForce(replication.ledger.newestState(), node)
                    .map(eviction ->
                            node.topology().nodeName(node.topology().holderOf(node.sibling(eviction.replica()))))
                    .forEach(name -> warnings.add("it no longer counts the disk of " + name
                            + ", which a repair, a move or `stillframe replace` is taking away. If that does not end,"
                            + " start or replace the group's other nodes, or run the interrupted `replace` again"));
        }
        if (replication.applier.isDiskHung()) {
            warnings.add(DiskWatch.WARNING);
        }
        if (replication.ledger.isDamaged() && node.topology().voting() == 1) {
            warnings.add(
                    "its state in memory does not match its hashes, and it has no peer to rebuild from: restart it");
        }
        if (replication.applier.isRepairing()) {
            warnings.add("a page on its disk is damaged, so it serves nothing until it has copied that from a peer");
        } else if (replication.applier.hasDiverged()) {
            warnings.add("its digest differed from its group's certificate, so it serves nothing until it has rebuilt");
        } else if (replication.applier.transfer().isFetching()) {
            warnings.add("it is taking its group's state from a peer");
        }

        Proposer proposer = replication.proposer();
        if (proposer != null) {
            proposer.seals().warnings().forEach(warnings::add);
            warnings.addAll(replication.clockPoll.warnings());
            proposer.warnings().forEach(warnings::add);
            if (Deployment.isUnconfirmed(replication.ledger.newestState())) {
                warnings.add(
                        "it has yet to copy the applications from the first group, and takes no shard or deployment until then");
            }
            leftovers(replication.ledger.newestState()).distinct().forEach(warnings::add);
        }
        if (replication.ledger.tip().header().tally().keyBytes()
                > node.settings().keyRoomBytes() / 10 * 8) {
            warnings.add("its idempotency keys are within a fifth of their limit ("
                    + node.limits().describe(Limit.IDEMPOTENCY_HEAP_PERCENT)
                    + "), at which updates with new keys are refused");
        }
        if (replication.room.isNearlyFull(replication.ledger.newestState(), 0)) {
            warnings.add("it is within a tenth of its limit of data (" + replication.room.describe() + ")");
        }
        return warnings;
    }

    private static boolean cannotCommit(Replication replication) {
        return replication.proposer() != null
                && replication.raft.commitIndex() < replication.raft.lastIndex()
                && replication.hasStoodStillFor(STANDSTILL_MICROS);
    }

    private static Stream<String> leftovers(Rows state) {
        return Stream.of(
                        Leftovers.of(state).tables().stream().map(VoterStatuses::describe),
                        Condemned.tables(state).stream().map(table -> halfDeleted("table", table)),
                        Condemned.all(state).stream().map(service -> halfDeleted("service", service)))
                .flatMap(warnings -> warnings)
                .distinct();
    }

    private static String describe(Leftovers.Table table) {
        if (table.isOfIndex()) {
            return "it is deleting the removed index " + table + "; moves and reshardings wait until that is done";
        }
        return table.dropped()
                ? halfDeleted("table", table.toString())
                : kept("rows of the removed table", table.toString());
    }

    private static String halfDeleted(String what, String name) {
        return "the removed " + what + " " + name + " is half deleted: `stillframe drop " + name + "` finishes that";
    }

    private static String kept(String what, String name) {
        return "it keeps " + what + " " + name + ", until a version has it again or `stillframe drop " + name + "`";
    }
}
