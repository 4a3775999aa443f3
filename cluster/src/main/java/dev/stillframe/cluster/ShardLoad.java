package dev.stillframe.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.base.cluster.Topology;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;

/** How hot and how large one shard is. Reads are the calls of it that any node ran. */
public record ShardLoad(
        String shard, int group, double updatesPerSecond, double readsPerSecond, long rows, long bytes) {
    /** The shards of every group but those that had no leader. */
    public record Measured(List<ShardLoad> shards, List<Integer> leaderless) {
        /** For a plan, which would take a group that is left out for empty. */
        public List<ShardLoad> requireAll() {
            if (!leaderless.isEmpty()) {
                throw new ClusterException(Topology.groupName(leaderless.getFirst())
                        + " has no leader, so its load is not known. See `stillframe status`");
            }
            return shards;
        }
    }

    /** From two looks at every node, this long apart. */
    public static Measured measure(ClusterConfig config, AdminClient admin, List<NodeStatus> before, Duration span) {
        long from = System.nanoTime();
        LockSupport.parkNanos(span.toNanos());
        // A node that gave no answer would cost its timeout again.
        List<NodeStatus> after = admin.status(before.stream()
                .filter(node -> !node.isDown())
                .map(NodeStatus::member)
                .toList());
        return between(config.topology(), before, after, (System.nanoTime() - from) / 1e9);
    }

    static Measured between(Topology topology, List<NodeStatus> before, List<NodeStatus> after, double seconds) {
        Map<String, Long> updates = new HashMap<>();
        Map<String, Long> reads = new HashMap<>();
        for (NodeStatus now : after) {
            JsonNode then = before.stream()
                    .filter(node -> node.member().equals(now.member()))
                    .findAny()
                    .orElseThrow()
                    .json();
            now.json()
                    .path("shard_calls")
                    .forEachEntry((shard, count) ->
                            add(reads, shard, count, then.path("shard_calls").path(shard)));
            now.json().path("shards").forEachEntry((shard, figures) -> {
                if (then.path("shards").has(shard)) {
                    add(
                            updates,
                            shard,
                            figures.path("updates"),
                            then.path("shards").path(shard).path("updates"));
                }
            });
        }
        Map<String, ShardLoad> loads = new TreeMap<>();
        after.stream()
                .filter(NodeStatus::isLeader)
                .forEach(leader -> leader.json()
                        .path("shards")
                        .forEachEntry((shard, figures) -> loads.put(
                                shard,
                                new ShardLoad(
                                        shard,
                                        topology.groupOf(leader.member().node()),
                                        updates.getOrDefault(shard, 0L) / seconds,
                                        reads.getOrDefault(shard, 0L) / seconds,
                                        figures.path("rows").asLong(),
                                        figures.path("bytes").asLong()))));
        List<Integer> leaderless = topology.groupNumbers().stream()
                .filter(group -> after.stream()
                        .noneMatch(node -> node.isLeader()
                                && topology.groupOf(node.member().node()) == group))
                .toList();
        return new Measured(List.copyOf(loads.values()), leaderless);
    }

    /** A node that has restarted counts from 0 again. */
    private static void add(Map<String, Long> sums, String shard, JsonNode now, JsonNode then) {
        sums.merge(shard, Math.max(0, now.asLong() - then.asLong()), Long::sum);
    }
}
