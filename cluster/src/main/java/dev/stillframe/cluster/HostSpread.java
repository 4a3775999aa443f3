package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.NodeSets;
import dev.stillframe.core.base.cluster.Topology;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Where one epoch's nodes run, or would run. It owns the rule that no step of a change makes the loss of one host worse for a group.
 *
 * @param addresses by process
 */
record HostSpread(Topology topology, Map<Integer, Address> addresses) {
    static HostSpread of(Roster roster) {
        var addresses = new HashMap<Integer, Address>();
        for (int node : roster.topology().processes()) {
            Member member = roster.everyMember().get(node);
            addresses.put(node, new Address(member.host(), member.site()));
        }
        return new HostSpread(roster.topology(), addresses);
    }

    Address addressOf(int node) {
        return Objects.requireNonNull(addresses.get(topology.holderOf(node)));
    }

    /** Puts each new process of the next epoch on the best of these hosts, whether or not that keeps the rule. */
    HostSpread after(Topology next, List<Address> hosts) {
        var after = new HostSpread(next, new HashMap<>(addresses));
        after.addresses.keySet().retainAll(next.processes());
        for (int node : next.processes().stream().sorted().toList()) {
            if (!after.addresses.containsKey(node)) {
                after.addresses.put(node, Collections.min(hosts, after.preferenceOf(node, this)));
            }
        }
        return after;
    }

    /** Says how the loss of one host would cost a group more here than before, if it would. */
    Optional<String> harmSince(HostSpread before) {
        return topology.groupNumbers().stream()
                .filter(group -> isWorse(group, before))
                .findFirst()
                .map(this::describe);
    }

    /** {@code advice} begins a sentence that says what to do instead. */
    void requireNoHarmSince(HostSpread before, String advice) {
        harmSince(before).ifPresent(harm -> {
            throw refusal(harm, advice);
        });
    }

    static ClusterException refusal(String harm, String advice) {
        return new ClusterException(harm + ". The loss of that host could stop the group, or lose its updates. "
                + advice + ", or accept that risk with --allow-same-host");
    }

    private boolean isWorse(int group, HostSpread before) {
        int most = mostTogether(group);
        int had = before.mostTogether(group);
        if (most <= 1 || had >= before.topology.majority()) {
            return false;
        }
        if (topology.voting() == before.topology.voting()) {
            return most > had;
        }
        // On its way between 3 and 5 replicas on three hosts, a group cannot avoid two of four votes on one.
        boolean passing = topology.voting() < topology.replicas();
        boolean stopped = had > before.topology.voting() - before.topology.majority();
        return (passing || stopped) ? most >= topology.majority() : most > topology.voting() - topology.majority();
    }

    /** A group that is yet to be added counts as the worst placed of the others. */
    private int mostTogether(int group) {
        return topology.hasGroup(group)
                ? votersTogether(group).size()
                : topology.groupNumbers().stream()
                        .mapToInt(this::mostTogether)
                        .max()
                        .orElseThrow();
    }

    /** The voters on the host that has the most of a group's. */
    private List<Integer> votersTogether(int group) {
        var byHost = topology.votersOf(group).stream()
                .collect(Collectors.groupingBy(node -> nameOf(addressOf(node)), TreeMap::new, Collectors.toList()));
        return Collections.max(byHost.values(), Comparator.comparingInt(List::size));
    }

    private String describe(int group) {
        List<Integer> together = votersTogether(group);
        return addressOf(together.getFirst()).host() + " would hold " + together.size() + " of the "
                + topology.voting() + " replicas of " + Topology.groupName(group)
                + together.stream()
                        .map(node -> topology.nodeName(topology.holderOf(node)))
                        .collect(Collectors.joining(", ", " (", ")"));
    }

    /**
     * First the hosts that keep the rule, then those with the fewest of a node's siblings, and then of all nodes. While the layout
     * changes, nodes of the old one count as load only after those, since they are about to leave.
     */
    private Comparator<Address> preferenceOf(int node, HostSpread before) {
        List<Integer> groups = topology.groupsOn(node);
        Map<Integer, Integer> room = groups.stream().collect(Collectors.toMap(group -> group, before::mostTogether));
        NodeSets sets = new NodeSets(topology);
        return Comparator.<Address>comparingLong(host -> excess(host, room))
                .thenComparing(fewest(other -> topology.groupsOn(other).equals(groups)))
                .thenComparing(fewest(other -> sets.areOfOneLayout(node, other)))
                .thenComparing(fewest(other -> !Collections.disjoint(topology.groupsOn(other), groups)));
    }

    /** By how many one more replica on a host would pass the room that each group has there, at worst. */
    private long excess(Address host, Map<Integer, Integer> room) {
        long most = 0;
        for (Map.Entry<Integer, Integer> group : room.entrySet()) {
            long there = topology.nodesOf(group.getKey()).stream()
                    .filter(replica -> runsOn(replica, host))
                    .count();
            most = Math.max(most, there + 1 - group.getValue());
        }
        return most;
    }

    private Comparator<Address> fewest(Predicate<Integer> counted) {
        return Comparator.comparingLong(host -> addresses.keySet().stream()
                .filter(node -> runsOn(node, host) && counted.test(node))
                .count());
    }

    private boolean runsOn(int node, Address host) {
        Address address = addresses.get(topology.holderOf(node));
        return address != null && nameOf(address).equals(nameOf(host));
    }

    private static String nameOf(Address address) {
        return address.host().toLowerCase(Locale.ROOT);
    }
}
