package dev.stillframe.core.across.witness;

import dev.stillframe.core.base.cluster.Topology;
import java.util.Collections;
import java.util.List;

/**
 * Says which groups remember which. A group's witnesses are the three before it, or the first three others. So adding a group to four
 * or more changes no other's witnesses, and no group remembers more than six.
 */
final class Witnesses {
    private static final int MOST = 3;

    private Witnesses() {}

    static List<Integer> of(int group, Topology topology) {
        List<Integer> all = topology.groupNumbers();
        int first = Math.max(0, Collections.binarySearch(all, group) - MOST);
        return all.subList(first, Math.min(all.size(), first + MOST + 1)).stream()
                .filter(other -> other != group)
                .toList();
    }

    /** The groups of which one is a witness. */
    static List<Integer> rememberedBy(int witness, Topology topology) {
        List<Integer> all = topology.groupNumbers();
        int place = Math.max(0, Collections.binarySearch(all, witness));
        return all.subList(Math.max(0, place - MOST), Math.min(all.size(), place + MOST + 1)).stream()
                .filter(group -> of(group, topology).contains(witness))
                .toList();
    }

    /** How many must answer. Any two starts then share a witness, which has run beside the earlier one. */
    static int needed(int witnesses) {
        return witnesses == 0 ? 0 : witnesses / 2 + 1;
    }
}
