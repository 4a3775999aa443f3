package dev.stillframe.core.reads.export;

import dev.stillframe.core.runtime.node.Node;
import java.util.HashMap;
import java.util.Map;

/** The replica of each group that last gave its part of a table. It is asked first, so one that is down delays one request. */
final class Informants {
    private final Node node;
    private final Map<Integer, Integer> byGroup = new HashMap<>();

    Informants(Node node) {
        this.node = node;
    }

    /** Its number within its group. Until one has answered, the leader is spared. */
    int firstOf(int group) {
        return byGroup.getOrDefault(group, node.topology().preferredLeader(group) + 1);
    }

    void answered(int peer) {
        byGroup.put(node.topology().groupOf(peer), node.topology().replicaOf(peer));
    }

    /** Another replica may have a faster link. */
    void passOver(int peer) {
        byGroup.put(node.topology().groupOf(peer), node.topology().replicaOf(peer) + 1);
    }
}
