package dev.stillframe.cluster;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Tells a command that asks each group at its own moment whether a shard has moved meanwhile, and so may have been in none. */
final class ShardWatch {
    private final ClusterConfig config;
    private final AdminClient admin;
    private List<Member> asked;
    private Map<Integer, Set<String>> shards;

    ShardWatch(ClusterConfig config, AdminClient admin) {
        this.config = config;
        this.admin = admin;
        this.asked = config.voters();
        this.shards = look();
    }

    /** The groups whose shards have changed since it last looked. */
    List<Integer> changedGroups() {
        Map<Integer, Set<String>> before = shards;
        shards = look();
        return shards.keySet().stream()
                .filter(group -> before.containsKey(group) && !before.get(group).equals(shards.get(group)))
                .toList();
    }

    /** By the word of each group's replica that has come furthest. A silent node takes seconds, and is asked only once. */
    private Map<Integer, Set<String>> look() {
        List<NodeStatus> nodes =
                admin.survey(asked).stream().filter(node -> !node.isDown()).toList();
        asked = nodes.stream().map(NodeStatus::member).toList();
        Map<Integer, Set<String>> found = new TreeMap<>();
        nodes.stream()
                .filter(node -> node.height() > 0)
                .sorted(Comparator.comparingLong(NodeStatus::height))
                .forEach(node -> {
                    int group = config.topology().groupOf(node.member().node());
                    found.put(group, Set.copyOf(node.shardsOf(group)));
                });
        return found;
    }
}
