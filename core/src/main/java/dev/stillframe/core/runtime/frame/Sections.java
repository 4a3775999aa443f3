package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Topology;
import java.util.List;

/**
 * Divides the groups into sections, each with a <em>hub</em>: the leader that gathers its section's seals and attestations,
 * trades them with the other hubs, and hands back everybody's. Each node works this out from its own table, and a
 * disagreement costs only time.
 */
final class Sections {
    private static final int MOST_GROUPS = 16;

    private Sections() {}

    static int count(Topology topology) {
        return Math.ceilDiv(topology.groupNumbers().size(), MOST_GROUPS);
    }

    static List<Integer> groupsOf(int section, Topology topology) {
        List<Integer> all = topology.groupNumbers();
        int count = count(topology);
        return all.subList(all.size() * section / count, all.size() * (section + 1) / count);
    }

    /** The groups of a group's section. */
    static List<Integer> around(int group, Topology topology) {
        int section = 0;
        while (section + 1 < count(topology) && groupsOf(section, topology).getLast() < group) {
            section++;
        }
        return groupsOf(section, topology);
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
