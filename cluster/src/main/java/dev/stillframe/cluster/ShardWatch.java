package dev.stillframe.cluster;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Tells a command that asks each group at its own moment whether a shard has moved meanwhile, and so may have been in none. */
final class ShardWatch {
    private record Held(Set<String> names, long moves) {
        boolean differsFrom(Held other) {
            return !names.equals(other.names) || (moves >= 0 && other.moves >= 0 && moves != other.moves);
        }
    }

    private final ClusterConfig config;
    private final AdminClient admin;
    private List<Member> asked;
    private Map<Integer, Held> shards;

    ShardWatch(ClusterConfig config, AdminClient admin) {
        this.config = config;
        this.admin = admin;
        this.asked = config.voters();
        this.shards = look();
    }

    /** The groups whose shards have changed since it last looked. */
    List<Integer> changedGroups() {
        Map<Integer, Held> before = shards;
        shards = look();
        return shards.entrySet().stream()
                .filter(now -> now.getValue().differsFrom(before.getOrDefault(now.getKey(), now.getValue())))
                .map(Map.Entry::getKey)
                .toList();
    }

    /** By the word of each group's replica that has come furthest. A silent node takes seconds, and is asked only once. */
    private Map<Integer, Held> look() {
        List<NodeStatus> nodes =
                admin.survey(asked).stream().filter(node -> !node.isDown()).toList();
        asked = nodes.stream().map(NodeStatus::member).toList();
        Map<Integer, Held> found = new TreeMap<>();
        nodes.stream()
                .filter(node -> node.height() > 0)
                .sorted(Comparator.comparingLong(NodeStatus::height))
                .forEach(node -> {
                    int group = config.topology().groupOf(node.member().node());
                    found.put(group, new Held(Set.copyOf(node.shardsOf(group)), node.shardMoves()));
                });
        return found;
    }
}
