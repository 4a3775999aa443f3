package dev.stillframe.core.replica;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.runtime.survey.CodeRoom;
import dev.stillframe.core.runtime.survey.Vitals;
import dev.stillframe.core.updates.control.Controller;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Describes a node for {@code status}, metrics and the console. */
final class Statuses {
    private record Place(String role, long term, int leader, long height, long stamp, String digest) {}

    private Statuses() {}

    static Status of(Node node, Protocols protocols) {
        node.timers().glance();
        Place place = placeOf(node, protocols);
        Catalog catalog = protocols.catalogs.newest();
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
        long clock = Math.max(node.clock().now(), place.stamp());
        long lagMicros =
                place.stamp() > 0 ? clock - place.stamp() : node.timers().ranMicros();
        return new Status(
                place.role(),
                place.term(),
                place.leader(),
                place.height(),
                place.stamp(),
                place.digest(),
                clock,
                lagMicros / 1000,
                isReady(protocols),
                services,
                calls,
                applications,
                Gauge.byLabel(gauges(node, protocols)),
                warnings(node, protocols));
    }

    static Vitals vitals(Node node, Status status, CodeRoom codeRoom) {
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
                status.gauges().getOrDefault("stopped", 0L) > 0,
                node.counters().get(Counter.READS) + node.counters().get(Counter.WATCH_RUNS),
                node.counters().get(Counter.UPDATES),
                Vitals.Count.of(status.serviceCalls()),
                Vitals.Count.of(failures),
                status.warnings(),
                codeRoom,
                "");
    }

    static boolean isReady(Protocols protocols) {
        return hasRows(protocols)
                && !protocols.reads.rehearsal().isUnderWay()
                && !protocols.reads.rehearsal().isSettling();
    }

    static boolean hasRows(Protocols protocols) {
        return protocols.frames.isPrompt()
                && (protocols.voter == null || VoterStatuses.isReady(protocols.voter.replication))
                && (protocols.borrowed == null || protocols.borrowed.isKnownAt(0))
                && protocols.catalogs.current() != null
                && protocols.feeds.isWarm();
    }

    /** A reader with no vote has no height, and is as far as the frame that it gives reads. */
    private static Place placeOf(Node node, Protocols protocols) {
        if (protocols.voter == null) {
            return new Place(
                    node.topology().isSpare(node.self())
                            ? "spare"
                            : node.topology().isShared(node.self()) ? "shared" : "reader",
                    0,
                    Topology.NO_NODE,
                    0,
                    protocols.frames.stable(),
                    "");
        }
        Replication replication = protocols.voter.replication;
        AppliedBlock certified = replication.ledger.certified();
        return new Place(
                VoterStatuses.role(replication),
                replication.raft.term(),
                replication.raft.leader() < 0 ? Topology.NO_NODE : node.sibling(replication.raft.leader()),
                certified.height(),
                certified.stamp(),
                HexFormat.of().formatHex(certified.digest()));
    }

    private static Map<Gauge, Long> gauges(Node node, Protocols protocols) {
        Map<Gauge, Long> gauges = new LinkedHashMap<>();
        protocols.reads.gauges(gauges::put);
        gauges.put(Gauge.ERA, protocols.horizon.register().eraNumber());
        gauges.put(Gauge.TIMEKEEPER, protocols.horizon.register().isTimekeeper() ? 1L : 0L);
        gauges.put(Gauge.SLOW_NODES, (long) node.health().doubted().size());
        gauges.put(Gauge.READS_AWAITING_FRAMES, (long) protocols.frames.count() + protocols.frames.lateCount());
        gauges.put(Gauge.GROUP_ROOM, (long) node.settings().groupRoom());
        gauges.put(Gauge.SEAT_ROOM, (long) node.settings().nodeRoom());
        gauges.put(Gauge.OPEN_UPDATES, (long) protocols.updates.count());
        gauges.put(Gauge.BUSY_PERCENT, (long) node.load().busyPercent());
        protocols.feeds.gauges(gauges::put);
        Stream.ofNullable(protocols.control.controller()).forEach(controller -> controller.gauges(gauges::put));
        gauges.put(Gauge.QUARANTINED_CALLS, (long)
                protocols.serviceJobs.quarantine().size());
        gauges.put(Gauge.SHARD_MOVES, movesOfOwnShards(node, protocols.catalogs.newest()));
        gauges.put(Gauge.LOADED_RELEASES, protocols.catalogs.loadedCount());
        gauges.put(Gauge.LOADED_RELEASE_BYTES, protocols.catalogs.loadedBytes());
        gauges.put(Gauge.CALL_BYTES, node.memory().heldBytes());
        gauges.put(Gauge.CALL_ROOM_BYTES, node.memory().largeBytes());
        if (protocols.voter != null) {
            VoterStatuses.gauges(protocols.voter, gauges);
            protocols.voter.blockSource.addGauges(gauges);
        }
        return gauges;
    }

    /** It rises when a shard has left the node's group and come back. */
    private static long movesOfOwnShards(Node node, Catalog catalog) {
        return catalog.shards().stream()
                .filter(shard -> shard.group() == node.group())
                .mapToLong(shard -> catalog.homes().epochOf(shard.name()))
                .sum();
    }

    private static List<String> warnings(Node node, Protocols protocols) {
        List<String> warnings = new ArrayList<>();
        if (protocols.voter != null) {
            warnings.addAll(VoterStatuses.warnings(node, protocols.voter.replication));
        }
        if (node.settings().isReader() && !protocols.startedAsReader) {
            warnings.add(
                    "it has become a reader since it started: restart it, to give it a reader's threads and memory");
        }
        Stream.ofNullable(protocols.control.controller())
                .flatMap(Controller::warnings)
                .forEach(warnings::add);
        protocols.catalogs.problems().forEach(warnings::add);
        protocols.catalogs.latest().placements().stream()
                .map(Placement::program)
                .filter(program -> !program.undeclaredTables().isEmpty())
                .forEach(program ->
                        warnings.add("updates of " + program + " are refused, since " + program.whyUndeclared()));
        warnings.addAll(protocols.feeds.warnings());
        CutLinks.warning(node).ifPresent(warnings::add);
        return warnings;
    }
}
