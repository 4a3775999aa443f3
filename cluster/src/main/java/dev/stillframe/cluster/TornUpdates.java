package dev.stillframe.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.base.cluster.Topology;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * What the other groups remember of the atomic updates that a group may have lost its part of.
 *
 * @param rows a JSON object for each
 * @param unsure the groups of which no replica that answers remembers all of that time
 */
public record TornUpdates(boolean hasLostTime, Set<String> rows, Set<String> unsure) {
    public static TornUpdates of(AdminClient admin, ClusterConfig config, int group) throws IOException {
        JsonNode times = admin.get(admin.anyReady(config.membersOf(group)).node(), "/v1/admin/lost")
                .path("lost");
        var torn = new TornUpdates(!times.isEmpty(), new LinkedHashSet<>(), new LinkedHashSet<>());
        for (JsonNode time : times) {
            String path = "/v1/admin/torn?group=" + group + "&after="
                    + time.path(0).asLong() + "&until=" + time.path(1).asLong();
            for (int other : config.topology().groupNumbers()) {
                if (other != group && !torn.gather(admin, config.membersOf(other), path)) {
                    torn.unsure.add(Topology.groupName(other));
                }
            }
        }
        return torn;
    }

    /** Asks replicas until one knows all, and returns whether any did. */
    private boolean gather(AdminClient admin, List<Member> replicas, String path) throws IOException {
        for (Member replica : replicas) {
            try {
                JsonNode answer = admin.get(replica.node(), path);
                answer.path("rows").forEach(row -> rows.add(row.asText()));
                if (answer.path("complete").asBoolean()) {
                    return true;
                }
            } catch (ClusterException _) {
                // Another may answer.
            }
        }
        return false;
    }
}
