package dev.stillframe.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A node's answer to {@code GET /v1/admin/status}. One that gave none has the role {@code down}, and a warning. */
public record NodeStatus(Member member, JsonNode json) {
    private static final String DOWN = "down";

    static NodeStatus down(Member member, String reason) {
        var json = JsonNodeFactory.instance.objectNode().put("role", DOWN).put("height", 0);
        json.putArray("warnings").add("no status: " + reason);
        return new NodeStatus(member, json);
    }

    public String role() {
        return json.path("role").asText();
    }

    public boolean isDown() {
        return role().equals(DOWN);
    }

    public boolean isLeader() {
        return role().equals("leader");
    }

    public boolean isReady() {
        return json.path("ready").asBoolean();
    }

    /** Whether it leads a group that keeps failed messages, or whose messages have waited for too long. */
    public boolean hasTroubledMessages() {
        return Stream.of("failed_messages", "discarded_messages", "stalled_queues", "stalled_inboxes")
                .anyMatch(gauge -> json.path("gauges").path(gauge).asLong() > 0);
    }

    public boolean hasMovingShards() {
        return json.path("gauges").path("moving_shards").asLong() > 0;
    }

    public long term() {
        return json.path("term").asLong();
    }

    public long height() {
        return json.path("height").asLong();
    }

    /** The epoch of the topology that it runs under, or -1 if it is down. */
    public long epoch() {
        return json.path("epoch").asLong(-1);
    }

    /** The epoch under which its group has committed an entry, if it leads, or else -1. */
    public long settledEpoch() {
        return json.path("settled_epoch").asLong(-1);
    }

    /** The newest cluster version that its release runs under, or 0 if it is down. */
    public int newestVersion() {
        return json.path("newest_cluster_version").asInt();
    }

    /** Whether it is a replica that started with no data, and has got none since. */
    public boolean isEmpty() {
        return json.path("empty").asBoolean();
    }

    /** The shards that it knows to be placed on a group. */
    public List<String> shardsOf(int group) {
        return json.path("services")
                .propertyStream()
                .filter(shard -> shard.getValue().asInt() == group)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Its cluster clock, to the millisecond. */
    public long clockMicros() {
        return json.path("stamp").asLong() + json.path("lag_ms").asLong() * 1000;
    }

    public List<String> warnings() {
        return json.path("warnings").valueStream().map(JsonNode::asText).toList();
    }
}
