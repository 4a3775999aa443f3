package dev.stillframe.core.base.cluster;

import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * Says which groups remember which. A group's witnesses are the three before it, or else the first after it. So adding a group to
 * many changes no other's witnesses. Groups that share its nodes go back with it, so they count only if there is no other.
 */
public final class Witnesses {
    private static final int MOST = 3;

    private Witnesses() {}

    public static List<Integer> of(int group, Topology topology) {
        List<Integer> all = topology.groupNumbers();
        int place = Collections.binarySearch(all, group);
        if (place < 0) {
            return List.of();
        }
        int home = homeOf(group, topology);
        boolean oneSet = topology.heldBy(home).size() == all.size();
        return Stream.concat(all.subList(0, place).reversed().stream(), all.subList(place + 1, all.size()).stream())
                .filter(other -> oneSet || homeOf(other, topology) != home)
                .limit(MOST)
                .sorted()
                .toList();
    }

    /** The groups of which one is a witness. */
    public static List<Integer> rememberedBy(int witness, Topology topology) {
        return topology.groupNumbers().stream()
                .filter(group -> of(group, topology).contains(witness))
                .toList();
    }

    /** How many must answer. Any two starts then share a witness, which has run beside the earlier one. */
    public static int needed(int witnesses) {
        return witnesses == 0 ? 0 : witnesses / 2 + 1;
    }

    /** The process of its first replica, which stands for its set of nodes. */
    private static int homeOf(int group, Topology topology) {
        return topology.holderOf(topology.node(group, 0));
    }
}
