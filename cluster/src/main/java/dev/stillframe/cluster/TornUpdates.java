package dev.stillframe.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.base.cluster.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * What the other groups remember of the atomic updates that a group may have lost its part of.
 *
 * @param rows a JSON object for each
 * @param doubts the reasons for which there may be more
 */
public record TornUpdates(boolean hasLostTime, Set<String> rows, Set<String> doubts) {
    /**
     * Nothing shows whether an earlier loss's rows were mended, and to mend one twice would spoil it again.
     *
     * @param fromLoss the first of the group's losses to look at, from 1. With none, it is the last, and any earlier one with rows is a doubt
     */
    public static TornUpdates of(AdminClient admin, ClusterConfig config, int group, OptionalInt fromLoss)
            throws IOException {
        String name = Topology.groupName(group);
        List<JsonNode> times = new ArrayList<>();
        admin.get(admin.anyReady(config.membersOf(group)).node(), "/v1/admin/lost")
                .path("lost")
                .forEach(times::add);
        times.sort(Comparator.comparingLong(time -> time.path(1).asLong()));
        int first = fromLoss.orElse(Math.max(1, times.size()));
        if (first < 1 || first > Math.max(1, times.size())) {
            throw new ClusterException(name + " has had " + times.size() + " losses, so none has the number " + first);
        }
        TornUpdates torn = in(times.subList(first - 1, times.size()), admin, config, group);
        if (fromLoss.isEmpty()) {
            TornUpdates earlier = in(times.subList(0, first - 1), admin, config, group);
            if (!earlier.rows.isEmpty() || !earlier.doubts.isEmpty()) {
                torn.doubts.add("these are of loss " + first + " of " + name
                        + ", and an earlier one may have torn others. Add --from-loss " + first
                        + " if you have mended those, or else the number of the first loss that you have not");
            }
        }
        return torn;
    }

    private static TornUpdates in(List<JsonNode> times, AdminClient admin, ClusterConfig config, int group)
            throws IOException {
        var torn = new TornUpdates(!times.isEmpty(), new LinkedHashSet<>(), new LinkedHashSet<>());
        List<Integer> groups = config.topology().groupNumbers();
        for (JsonNode time : times) {
            if (time.path(0).asLong() == 0) {
                torn.doubts.add(Topology.groupName(group)
                        + " cannot tell when its loss began, and any row that is named may also be sound");
            }
            String path = "/v1/admin/torn?group=" + group + "&after="
                    + time.path(0).asLong() + "&until=" + time.path(1).asLong();
            for (int other : groups) {
                // A group that is alone is the only one to know when the others were removed.
                if (other != group || (groups.size() == 1 && hasHadOthers(config.topology()))) {
                    torn.doubts.addAll(torn.gather(admin, config, other, path));
                }
            }
        }
        return torn;
    }

    private static boolean hasHadOthers(Topology topology) {
        return IntStream.range(0, Topology.MOST_GROUPS).anyMatch(topology::hasRemoved);
    }

    /** Asks a group's replicas until one knows all, and returns the doubts of the one that has the fewest. */
    private List<String> gather(AdminClient admin, ClusterConfig config, int group, String path) throws IOException {
        String name = Topology.groupName(group);
        List<List<String>> answers = new ArrayList<>();
        for (Member replica : config.membersOf(group)) {
            try {
                List<String> its = new ArrayList<>();
                if (admin.status(replica.node()).epoch() != config.topology().epoch()) {
                    its.add(name + " has another list of groups than this copy of cluster.toml");
                }
                JsonNode answer = admin.get(replica.node(), path);
                answer.path("rows").forEach(row -> rows.add(row.asText()));
                if (answer.path("forgotten").asBoolean()) {
                    its.add("no replica of " + name + " that answers remembers all of the lost time");
                }
                answer.path("moved")
                        .forEach(shard ->
                                its.add(shard.asText() + " moved in the lost time, so any of its rows may be torn"));
                answer.path("removed")
                        .forEach(gone -> its.add(gone.asText() + " was removed, and may have known of some"));
                if (its.isEmpty()) {
                    return its;
                }
                answers.add(its);
            } catch (ClusterException _) {
                // Another may answer.
            }
        }
        return answers.stream()
                .min(Comparator.comparingInt(List::size))
                .orElse(List.of("no replica of " + name + " answers"));
    }
}
