package dev.stillframe.core.replica;

import dev.stillframe.core.call.Code;
import dev.stillframe.core.catalog.Catalog;
import dev.stillframe.core.catalog.Leftovers;
import dev.stillframe.core.catalog.Shard;
import dev.stillframe.core.cluster.Limit;
import dev.stillframe.core.cluster.Topology;
import dev.stillframe.core.frame.Seals;
import dev.stillframe.core.ledger.Ledger;
import dev.stillframe.core.metrics.Counter;
import dev.stillframe.core.node.Node;
import dev.stillframe.core.propose.Proposer;
import dev.stillframe.core.state.Rows;
import dev.stillframe.core.survey.Vitals;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Describes a replica for {@code status}, metrics and the console. */
final class Statuses {
    private Statuses() {}

    static Status of(Node node, Protocols protocols) {
        node.timers().glance();
        Replication replication = protocols.replication;
        Ledger ledger = replication.ledger;
        Catalog catalog = replication.catalogs.newest();
        Map<String, Integer> services = new LinkedHashMap<>();
        Map<String, Long> calls = new LinkedHashMap<>();
        Map<String, String> applications = new LinkedHashMap<>();
        for (Shard shard : catalog.shards()) {
            services.put(shard.name(), shard.group());
            calls.merge(shard.service().name(), shard.calls(), Long::sum);
        }
        catalog.placements()
                .forEach(placement -> applications.put(
                        placement.release().application(), placement.release().version()));
        return new Status(
                role(replication),
                replication.raft.term(),
                replication.raft.leader() < 0 ? -1 : node.sibling(replication.raft.leader()),
                ledger.certified().height(),
                ledger.certified().stamp(),
                HexFormat.of().formatHex(ledger.certified().digest()),
                Math.max(0, node.clock().now() - ledger.certified().stamp()) / 1000,
                isReady(protocols),
                services,
                calls,
                applications,
                gauges(node, protocols),
                Stream.concat(warnings(node, replication).stream(), protocols.feeds.warnings().stream())
                        .toList());
    }

    static Vitals vitals(Node node, Status status) {
        Map<String, Long> failures = new LinkedHashMap<>();
        for (Code code : Code.values()) {
            failures.put(code.label(), node.counters().failures(code));
        }
        return new Vitals(
                node.now(),
                status.role(),
                status.term(),
                status.height(),
                status.lagMs(),
                status.ready(),
                node.counters().get(Counter.READS),
                node.counters().get(Counter.UPDATES),
                Vitals.Count.of(status.serviceCalls()),
                Vitals.Count.of(failures),
                status.warnings());
    }

    static String role(Replication replication) {
        return !replication.isServing() ? "recovering" : replication.raft.isLeader() ? "leader" : "follower";
    }

    static boolean isReady(Protocols protocols) {
        return hasRows(protocols) && !protocols.reads.rehearsal().isUnderWay();
    }

    static boolean hasRows(Protocols protocols) {
        return isReady(protocols.replication) && protocols.feeds.isWarm();
    }

    private static boolean isReady(Replication replication) {
        return replication.isServing()
                && replication.horizon.isInTouch()
                && replication.frames.isPrompt()
                && replication.ledger.hasSealed(replication.frames.stable() - Seals.IDLE_MICROS)
                && replication.catalogs.of(replication.ledger.newestState()) != null;
    }

    private static Map<String, Long> gauges(Node node, Protocols protocols) {
        Replication replication = protocols.replication;
        Ledger ledger = replication.ledger;
        Map<String, Long> gauges = new LinkedHashMap<>();
        protocols.reads.gauges(gauges::put);
        gauges.put("reads_awaiting_frames", (long) protocols.frames.count());
        gauges.put("open_updates", (long) protocols.updates.count());
        gauges.put("busy_percent", (long) node.load().busyPercent());
        protocols.feeds.gauges(gauges::put);
        gauges.put("feed_subscribers", (long) protocols.feedServer.subscribers());
        gauges.put("state_bytes", ledger.newestState().bytes());
        gauges.put("snapshots", ledger.tip().height() - ledger.oldest().height() + 1);
        gauges.put("unapplied_bytes", ledger.unappliedBytes());
        gauges.put(
                "quarantined_calls", (long) protocols.serviceJobs.quarantine().size());
        gauges.put("snapshot_bytes", ledger.retainedBytes());
        gauges.put("idempotency_bytes", ledger.tip().header().tally().keyBytes());
        gauges.put("loaded_releases", replication.catalogs.loadedCount());
        gauges.put("loaded_release_bytes", replication.catalogs.loadedBytes());
        gauges.put("call_bytes", node.memory().heldBytes());
        gauges.put("call_room_bytes", node.memory().largeBytes());
        gauges.put("log_entries", replication.raft.lastIndex() - replication.raft.firstIndex() + 1);
        gauges.put("last_update_height", replication.applier.history().lastUpdateHeight());
        Proposer proposer = replication.proposer();
        if (proposer != null) {
            proposer.gauges(gauges::put);
        }
        return gauges;
    }

    private static List<String> warnings(Node node, Replication replication) {
        List<String> warnings = new ArrayList<>();
        String waitingFor = replication.raft.waitingFor();
        if (waitingFor != null) {
            warnings.add(waitingFor);
        }
        if (replication.applier.hasDiverged()) {
            warnings.add("its digest differed from its group's certificate, so it serves nothing until it has rebuilt");
        } else if (replication.applier.transfer().isFetching()) {
            warnings.add("it is taking its group's state from a peer");
        }
        replication.catalogs.problems().forEach(warnings::add);
        Proposer proposer = replication.proposer();
        if (proposer != null) {
            proposer.hold()
                    .silentGroups()
                    .forEach(group -> warnings.add("it does not hear " + Topology.groupName(group)
                            + ", so replies do not wait for it, and reads that touch both may be refused"));
            proposer.warnings().forEach(warnings::add);
            leftovers(replication.ledger.newestState()).distinct().forEach(warnings::add);
        }
        if (replication.ledger.tip().header().tally().keyBytes()
                > node.settings().heapShareBytes(Limit.IDEMPOTENCY_HEAP_PERCENT) / 10 * 8) {
            warnings.add("its idempotency keys are within a fifth of their limit ("
                    + node.limits().describe(Limit.IDEMPOTENCY_HEAP_PERCENT)
                    + "), at which updates with new keys are refused");
        }
        if (replication.ledger.newestState().bytes()
                > node.settings().heapShareBytes(Limit.STATE_HEAP_PERCENT) / 10 * 9) {
            warnings.add("its state is within a tenth of the memory limit ("
                    + node.limits().describe(Limit.STATE_HEAP_PERCENT) + ")");
        }
        return warnings;
    }

    private static Stream<String> leftovers(Rows state) {
        Leftovers leftovers = Leftovers.of(state);
        return leftovers.tables().stream()
                .map(table -> table.dropped()
                        ? "the removed table " + table + " is half deleted: `stillframe drop " + table
                                + "` finishes that"
                        : kept("rows of the removed table", table.toString()));
    }

    private static String kept(String what, String name) {
        return "it keeps " + what + " " + name + ", until a version has it again or `stillframe drop " + name + "`";
    }
}
