package dev.stillframe.core.base.cluster;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Says which groups remember which. A group's witnesses are the three before it, or else the first after it. So adding a group to
 * many changes no other's witnesses. Groups that share its hosts or its nodes go back with it, so they count only if there is no other.
 */
public final class Witnesses {
    private static final int MOST = 3;

    private final Topology topology;
    private final Map<Integer, Place> places;

    // What has been worked out so far.
    private final Map<Integer, List<Integer>> witnesses = new HashMap<>();
    private final Map<Integer, List<Integer>> remembered = new HashMap<>();
    private final Map<Integer, List<String>> hosts = new HashMap<>();
    private final Map<Set<String>, Boolean> holdAllGroups = new HashMap<>();

    /** @param places by process, or none to go by nodes alone */
    public Witnesses(Topology topology, Map<Integer, Place> places) {
        this.topology = topology;
        this.places = places;
    }

    /** How many must answer. Any two starts then share a witness, which has run beside the earlier one. */
    public static int needed(int witnesses) {
        return witnesses == 0 ? 0 : witnesses / 2 + 1;
    }

    public boolean isFor(Topology now, Map<Integer, Place> nowAt) {
        return topology.epoch() == now.epoch() && places.equals(nowAt);
    }

    public List<Integer> of(int group) {
        return witnesses.computeIfAbsent(group, this::choose);
    }

    /** The groups of which one is a witness. */
    public List<Integer> rememberedBy(int witness) {
        return remembered.computeIfAbsent(
                witness,
                _ -> topology.groupNumbers().stream()
                        .filter(group -> of(group).contains(witness))
                        .toList());
    }

    /** The other groups that go back with one, if its volumes are put back. */
    public List<Integer> neighboursOf(int group) {
        if (!topology.hasGroup(group)) {
            return List.of();
        }
        IntPredicate near = nearness(group);
        return topology.groupNumbers().stream()
                .filter(other -> other != group && near.test(other))
                .toList();
    }

    private List<Integer> choose(int group) {
        List<Integer> all = topology.groupNumbers();
        int place = Collections.binarySearch(all, group);
        if (place < 0) {
            return List.of();
        }
        boolean oneSet = topology.heldBy(homeOf(group)).size() == all.size();
        IntPredicate near = nearness(group);
        return Stream.concat(all.subList(0, place).reversed().stream(), all.subList(place + 1, all.size()).stream())
                .filter(other -> oneSet || !near.test(other))
                .limit(MOST)
                .sorted()
                .toList();
    }

    /** Hosts that have all groups say nothing of any, so then only nodes count. */
    private IntPredicate nearness(int group) {
        Set<String> own = Set.copyOf(hostsOf(group));
        boolean byNodes = own.isEmpty()
                || holdAllGroups.computeIfAbsent(
                        own, _ -> topology.groupNumbers().stream().allMatch(other -> isMostlyOn(own, other)));
        return other -> byNodes ? homeOf(other) == homeOf(group) : isMostlyOn(own, other);
    }

    private boolean isMostlyOn(Set<String> some, int group) {
        return hostsOf(group).stream().filter(some::contains).count() >= topology.majority();
    }

    private List<String> hostsOf(int group) {
        return hosts.computeIfAbsent(
                group,
                _ -> topology.votersOf(group).stream()
                        .map(voter -> places.get(topology.holderOf(voter)))
                        .filter(Objects::nonNull)
                        .map(Place::hostKey)
                        .toList());
    }

    /** The process of its first replica, which stands for its set of nodes. */
    private int homeOf(int group) {
        return topology.holderOf(topology.node(group, 0));
    }
}
