package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Topology;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides the groups into sections, each with a <em>hub</em>: the leader that gathers its section's seals and attestations,
 * and trades them with the other hubs. Each node works this out from its own table, and a disagreement costs only time.
 *
 * <p>Groups that one node usually leads stay together, so that their news reaches their hub without the network.
 */
final class Sections {
    /** In a very large cluster they grow, so that a hub has about as many other hubs as it has groups. */
    private static final int USUAL_GROUPS = 16;

    final long epoch;
    private final List<List<Integer>> all = new ArrayList<>();
    private final int[] byGroup;

    Sections(Topology topology) {
        this.epoch = topology.epoch();
        this.byGroup = new int[topology.groupBound()];
        int groups = topology.groupCount();
        int most = Math.max(USUAL_GROUPS, (int) Math.ceil(Math.sqrt(groups)));
        int even = Math.ceilDiv(groups, Math.ceilDiv(groups, most));

        Map<Integer, List<Integer>> byLeadingNode = new LinkedHashMap<>();
        for (int group : topology.groupNumbers()) {
            int leading = topology.holderOf(topology.node(group, topology.preferredLeader(group)));
            byLeadingNode.computeIfAbsent(leading, _ -> new ArrayList<>()).add(group);
        }
        for (List<Integer> together : byLeadingNode.values()) {
            if (all.isEmpty() || all.getLast().size() + together.size() > even) {
                all.add(new ArrayList<>());
            }
            all.getLast().addAll(together);
            together.forEach(group -> byGroup[group] = all.size() - 1);
        }
        all.forEach(section -> section.sort(null));
    }

    int count() {
        return all.size();
    }

    List<Integer> groupsOf(int section) {
        return all.get(section);
    }

    /** The groups of a group's section. */
    List<Integer> around(int group) {
        return all.get(byGroup[group]);
    }

    /**
     * The group whose leader is a section's hub. It is the last that keeps up, because services with one shard fill the first groups.
     * If news of the whole section is late, the last to have been heard of lately will do.
     */
    static int hubOf(List<Integer> section, SealTable table) {
        int heard = Topology.NO_GROUP;
        for (int group : section.reversed()) {
            if (!table.isLagging(group)) {
                if (!table.isLate(group)) {
                    return group;
                }
                heard = Math.max(heard, group);
            }
        }
        return heard == Topology.NO_GROUP ? section.getLast() : heard;
    }
}
