package dev.stillframe.core.across.rejoin;

import dev.stillframe.core.across.message.Salvage;
import dev.stillframe.core.across.move.Gathering;
import dev.stillframe.core.across.move.LostMoves;
import dev.stillframe.core.across.move.Steps;
import dev.stillframe.core.across.rejoin.RejoinNote.RecoveryReport;
import dev.stillframe.core.across.reshard.LostReshardings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Condemned;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.IndexFills;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.LostReleases;
import dev.stillframe.core.group.catalog.PastTypes;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.catalog.SortingKeys;
import dev.stillframe.core.group.ledger.Tally;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One block's work to make a group's state agree with the other groups' {@link RecoveryReport}. Only this group's state changes. */
final class Reconciliation {
    /** It cannot go on with the answers that it has. The message says what it waits for. */
    static final class Obstacle extends Exception {
        private static final long serialVersionUID = 1;

        Obstacle(String message) {
            super(message, null, false, false);
        }
    }

    private static final String GATHERING = "the shards of a lost merge are being brought together";

    private final Node node;
    private final Steps.Edit edit;
    private final Catalog catalog;
    private final RecoveryReport own;
    private final Collection<RecoveryReport> others;

    Reconciliation(Node node, Steps.Edit edit, Catalog catalog, long ids, Collection<RecoveryReport> others) {
        this.node = node;
        this.edit = edit;
        this.catalog = catalog;
        this.own = RecoveryReport.of(0, node.group(), edit.state(), catalog, ids);
        this.others = others;
    }

    /** Does the first thing that is left to do. The last of them ends the group's time apart. */
    void advance(LostReshardings reshardings, Gathering gathering, LossNotice notice, Consumer<String> lostDrops)
            throws Obstacle {
        if (clearMoves(node, edit, gathering, this::isClaimedElsewhere)) {
            return;
        }
        if (gathering.isUnderWay(edit.state())) {
            throw new Obstacle(GATHERING);
        }
        requireNoLostDrop(lostDrops);
        noteLostReleases();
        // A deployment may remove what the group needs to sort its rows, so that comes second.
        if (beginResharding(reshardings, gathering)) {
            return;
        }
        requireSameReleases();
        if (placeShards() || placeRemoved()) {
            return;
        }
        long noticedAt = HistoryLoss.of(edit.state()).noticedAt();
        if (!notice.isHeardBy(others, edit.state(), noticedAt, node.clock().now())) {
            throw new Obstacle("it waits for the other groups to hear of its loss");
        }
        if (!catalog.placements().isEmpty()) {
            long ids = all().mapToLong(RecoveryReport::ids).max().orElseThrow();
            edit.raiseIds(Tally.leapOfIds(ids, node.host().random()));
        }
        LossNotice.noteShared(others, edit.state(), noticedAt);
        refillIndexes();
        others.forEach(report -> report.endpoints().offerTo(edit.state()));
        HistoryLoss.end(edit.state());
    }

    /** As {@link LostMoves#clear}. Timers go by the time of day, since the stamps have leapt. */
    static boolean clearMoves(Node node, Steps.Edit edit, Gathering gathering, Predicate<String> heldElsewhere) {
        var salvage = new Salvage(edit.state(), node.group());
        return LostMoves.clear(
                edit,
                node,
                gathering,
                heldElsewhere,
                shard -> !node.time().isKnown()
                        || salvage.takeTimers(
                                shard, node.time().now(), node.clock().now()));
    }

    /** A lent row may have come back without its entries, and a row may have regained a unique key that another has taken. */
    private void refillIndexes() {
        for (Shard shard : catalog.shards()) {
            if (shard.group() == node.group()) {
                shard.service().indexes().forEach(index -> IndexFills.begin(edit.state(), shard, index));
            }
        }
    }

    private boolean isClaimedElsewhere(String name) {
        return catalog.shards().stream()
                .anyMatch(
                        shard -> shard.name().equals(name) && ownershipOf(shard).isClaimedElsewhere());
    }

    private Ownership ownershipOf(Shard shard) {
        return new Ownership(shard.name(), shard.firstGroup(), own, others, node.topology());
    }

    /** A service that runs elsewhere has returned, which it could do only once every group had finished its drop. */
    private void requireNoLostDrop(Consumer<String> lostDrops) throws Obstacle {
        for (String service : own.halfDropped()) {
            if (others.stream().anyMatch(report -> report.running().contains(service))) {
                lostDrops.accept(service);
                throw new Obstacle("it is deleting what is left here of the " + service + " that was dropped");
            }
        }
    }

    private void noteLostReleases() {
        if (!others.stream().allMatch(this::runsTheSame)) {
            LostReleases.note(
                    edit.state(),
                    others.stream()
                            .flatMap(report -> report.deployment().releases().stream())
                            .map(Release::version)
                            .toList(),
                    others.stream()
                            .flatMap(report -> report.pastVersions().stream())
                            .toList());
        }
    }

    private boolean runsTheSame(RecoveryReport other) {
        return other.deployment().releases().equals(own.deployment().releases());
    }

    /** Groups differ after a deployment that stopped halfway too, so it is enough to run what one other does. */
    private void requireSameReleases() throws Obstacle {
        List<RecoveryReport> whole =
                others.stream().filter(report -> !report.isQuarantined()).toList();
        if (!others.isEmpty() && (whole.isEmpty() ? others : whole).stream().noneMatch(this::runsTheSame)) {
            throw new Obstacle("it has lost a deployment: `stillframe deploy` each application's present jar again");
        }
    }

    /** Groups that are quarantined repeat the same steps, oldest first, and none before the others have come as far. */
    private boolean beginResharding(LostReshardings reshardings, Gathering gathering) throws Obstacle {
        Map.Entry<String, Homes.Count> lost = others.stream()
                .flatMap(report -> report.homes().resharded().entrySet().stream())
                .filter(count -> count.getValue().generation() > own.homes().generationOf(count.getKey()))
                .min(Comparator.comparingLong(count -> count.getValue().generation()))
                .orElse(null);
        for (RecoveryReport report : others) {
            if (report.isQuarantined() && lacksAResharding(report, own) && !lacksAResharding(own, report)) {
                throw new Obstacle("it waits for " + Topology.groupName(report.group()) + " to repeat a resharding");
            }
        }
        if (lost == null) {
            return false;
        }
        SortingKeys keys = SortingKeys.among(
                others.stream().flatMap(report -> report.sortings().stream()).toList(),
                lost.getKey(),
                lost.getValue().generation());
        String lacked = LostReshardings.lackedCode(edit.state(), catalog, lost.getKey(), keys);
        // Only groups that run the same code can bring a merge's shards together.
        if (lacked != null
                || keys == null
                || others.stream().anyMatch(report -> report.isQuarantined() && !runsTheSame(report))) {
            requireSameReleases();
        }
        if (lacked != null) {
            throw new Obstacle(lacked);
        }
        List<Shard> shards = Objects.requireNonNull(catalog.service(lost.getKey()));
        int next = LostReshardings.nextStep(shards.getFirst(), lost.getValue().shards(), keys);
        if (next < shards.size() && gather(shards, next, gathering)) {
            return true;
        }
        String obstacle = reshardings.begin(
                edit.state(),
                catalog,
                lost.getKey(),
                lost.getValue(),
                keys,
                others.stream().map(RecoveryReport::homes).toList());
        if (obstacle != null) {
            throw new Obstacle(obstacle);
        }
        if (next < shards.size() && shards.stream().anyMatch(shard -> shard.group() != node.group())) {
            HistoryLoss.noticeLostArrival(edit.state());
        }
        return true;
    }

    private static boolean lacksAResharding(RecoveryReport report, RecoveryReport other) {
        return other.homes().resharded().entrySet().stream()
                .anyMatch(
                        count -> count.getValue().generation() > report.homes().generationOf(count.getKey()));
    }

    /**
     * Groups that have lost the same merge each hold a part of its rows. Merged alone, the parts would pass for copies of one
     * shard, so the lowest of those groups first gets them all. Returns false once this group has nothing left to do for that.
     */
    private boolean gather(List<Shard> shards, int heirs, Gathering gathering) throws Obstacle {
        List<RecoveryReport> peers = others.stream()
                .filter(report -> report.isQuarantined()
                        && report.homes().resharded().equals(own.homes().resharded()))
                .toList();
        if (adoptUnfinishedDrop(peers)) {
            return true;
        }
        Function<Shard, Ownership> amongPeers =
                shard -> new Ownership(shard.name(), shard.firstGroup(), own, peers, node.topology());
        Map<Integer, Integer> targets = new HashMap<>();
        for (Shard shard : shards) {
            Homes.Home copy = amongPeers.apply(shard).latestCopy();
            if (copy != null && copy.group() != node.group() && shard.group() == node.group()) {
                salvage(shard.name());
                LostMoves.evict(node, edit.state(), shard, copy);
                edit.place(own.homes().with(shard.name(), copy));
                return true;
            }
            if (copy != null) {
                targets.merge(shard.index() % heirs, copy.group(), Math::min);
            }
        }
        boolean awaited = false;
        for (Shard shard : shards) {
            int target = targets.getOrDefault(shard.index() % heirs, Topology.NO_GROUP);
            if (shard.group() == node.group() && target != node.group()) {
                if (peers.stream()
                        .anyMatch(report -> report.group() == target
                                && !report.halfDropped().containsAll(own.halfDropped()))) {
                    throw new Obstacle("it waits for " + Topology.groupName(target) + " to hear of an unfinished drop");
                }
                try {
                    gathering.begin(edit.state(), catalog, shard.name(), target);
                } catch (Refusal e) {
                    throw new Obstacle(
                            "it cannot repeat a merge: " + e.failure().message());
                }
                return true;
            }
            awaited |= target == node.group() && amongPeers.apply(shard).isClaimedElsewhere();
        }
        if (awaited) {
            throw new Obstacle(GATHERING);
        }
        return false;
    }

    /** No service can be dropped while a group is quarantined, so the mark must reach whichever group gets the timers. */
    private boolean adoptUnfinishedDrop(List<RecoveryReport> peers) {
        for (RecoveryReport report : peers) {
            for (Leftovers.Service service : report.removed()) {
                if (report.halfDropped().contains(service.name())
                        && !own.halfDropped().contains(service.name())
                        && catalog.service(service.name()) == null) {
                    Leftovers.of(edit.state()).knowing(List.of(service)).store(edit.state());
                    Condemned.add(edit.state(), service.name());
                    return true;
                }
            }
        }
        return false;
    }

    private boolean placeShards() throws Obstacle {
        SortedMap<String, Homes.Home> homes = new TreeMap<>(own.homes().moved());
        String unsettled = null;
        for (Shard shard : catalog.shards()) {
            var ownership = ownershipOf(shard);
            Homes.Home home = ownership.servingHome();
            if (home == null) {
                unsettled = shard.name();
            } else if (!ownership.isSettledAs(home)) {
                homes.put(shard.name(), home);
                if (shard.group() == node.group() && home.group() != node.group()) {
                    salvage(shard.name());
                    LostMoves.evict(node, edit.state(), shard, home);
                }
                noticeIfLost(ownership, home);
            }
        }
        if (!homes.equals(own.homes().moved())) {
            edit.place(new Homes(homes, own.homes().resharded()));
            return true;
        }
        if (unsettled != null) {
            throw unsettled(unsettled);
        }
        return false;
    }

    private void noticeIfLost(Ownership ownership, Homes.Home home) {
        if (!ownership.isHeld() && home.group() == node.group()) {
            HistoryLoss.noticeLostArrival(edit.state());
        }
    }

    /** The shards of a removed service keep their homes and rows for its return. */
    private boolean placeRemoved() throws Obstacle {
        Map<String, Integer> firstGroups = homesOfRemoved();
        String unsettled = null;
        for (Leftovers.Service service : removed().toList()) {
            Homes.Count count = own.homes().resharded().get(service.name());
            if (catalog.service(service.name()) != null
                    || (count != null && count.shards() != service.shards().size())) {
                continue;
            }
            Homes homes = own.homes();
            List<String> left = new ArrayList<>();
            boolean keepsSome = false;
            for (String shard : service.shards()) {
                var ownership = new Ownership(
                        shard, Objects.requireNonNull(firstGroups.get(shard)), own, others, node.topology());
                Homes.Home home = ownership.home();
                if (home == null) {
                    unsettled = shard;
                } else if (!ownership.isSettledAs(home)) {
                    homes = homes.with(shard, home);
                    noticeIfLost(ownership, home);
                }
                if (ownership.isHeld() && home != null && home.group() != node.group()) {
                    left.add(shard);
                } else {
                    keepsSome |= ownership.isHeld();
                }
            }
            if (!homes.equals(own.homes())) {
                evictRemoved(service.name(), left, keepsSome, homes);
                edit.place(homes);
                return true;
            }
        }
        if (unsettled != null) {
            throw unsettled(unsettled);
        }
        return false;
    }

    private void evictRemoved(String service, List<String> shards, boolean keepsSome, Homes homes) throws Obstacle {
        Leftovers leftovers = Leftovers.of(edit.state());
        List<Leftovers.Table> tables = leftovers.tables().stream()
                .filter(table -> table.service().equals(service))
                .toList();
        if (keepsSome
                && !shards.isEmpty()
                && !tables.stream().allMatch(table -> table.dropped() || PastTypes.hasTable(edit.state(), table))) {
            // Stillframe 0.2.0 or earlier removed it, and left no record of its types.
            throw new Obstacle("it has lost a move of " + shards.getFirst()
                    + ": `stillframe deploy` a version that has " + service);
        }
        for (String shard : shards) {
            List<Long> its = PastTypes.tablePrefixes(edit.state(), service, shard);
            List<Leftovers.Table> leaving = tables.stream()
                    .filter(table -> !keepsSome || its.contains(table.prefix()))
                    .toList();
            salvage(shard);
            LostMoves.evict(
                    node,
                    edit.state(),
                    shard,
                    leaving.stream().map(Leftovers.Table::prefix).toList(),
                    Objects.requireNonNull(homes.moved().get(shard)));
            for (Leftovers.Table table : leaving) {
                leftovers = leftovers.without(table);
            }
            leftovers.store(edit.state());
        }
    }

    private static Obstacle unsettled(String shard) {
        return new Obstacle("it waits for the other groups to agree on where " + shard + " lies");
    }

    /** Where the shards of removed services were first placed. */
    private Map<String, Integer> homesOfRemoved() {
        Map<String, Integer> homes = new HashMap<>();
        removed().forEach(service -> {
            for (int index = 0; index < service.shards().size(); index++) {
                homes.put(
                        service.shards().get(index),
                        (service.firstGroup() + index) % node.topology().foundingGroups());
            }
        });
        return homes;
    }

    private Stream<Leftovers.Service> removed() {
        return all().flatMap(report -> report.removed().stream()).distinct();
    }

    private Stream<RecoveryReport> all() {
        return Stream.concat(Stream.of(own), others.stream());
    }

    /** Comes before each eviction, which would delete the copy's messages. */
    private void salvage(String shard) {
        new Salvage(edit.state(), node.group()).takeFromCopy(shard);
    }
}
