package dev.stillframe.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.runtime.metrics.Gauge;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** A node's answer to {@code GET /v1/admin/status}. One that gave none has the role {@code down} or {@code unknown}, and a warning. */
public record NodeStatus(Member member, JsonNode json) {
    private static final String DOWN = "down";

    private static final String UNKNOWN = "unknown";

    static NodeStatus down(Member member, String reason) {
        return without(member, DOWN, reason);
    }

    /** It answers, but does not take this folder's key. */
    static NodeStatus unknown(Member member, String reason) {
        return without(member, UNKNOWN, reason);
    }

    /** What answers at its address has another authority's certificate, so the node itself counts as down. */
    static NodeStatus untrusted(Member member, String reason) {
        NodeStatus status = down(member, reason);
        ((ObjectNode) status.json).put("untrusted", true);
        return status;
    }

    /** Another node of this cluster answers at its address, so it counts as down. */
    static NodeStatus displaced(Member member, String other) {
        NodeStatus status = down(member, other + " answers at its address. Is this copy of cluster.toml out of date?");
        ((ObjectNode) status.json).put("displaced_by", other);
        return status;
    }

    /** For a command that is meant for this node alone. */
    void requireItself() {
        if (json.has("displaced_by")) {
            throw new ClusterException(
                    "nothing was changed: " + json.get("displaced_by").asText() + " answers at the address of "
                            + member.id() + ". Use the cluster.toml that was last changed");
        }
    }

    private static NodeStatus without(Member member, String role, String reason) {
        var json = JsonNodeFactory.instance.objectNode().put("role", role).put("height", 0);
        json.putArray("warnings").add("no status: " + reason);
        return new NodeStatus(member, json);
    }

    public String role() {
        return json.path("role").asText();
    }

    public boolean isDown() {
        return role().equals(DOWN);
    }

    public boolean isUntrusted() {
        return json.has("untrusted");
    }

    public boolean isUnknown() {
        return role().equals(UNKNOWN);
    }

    /** Whether it is unknown only because it takes no key yet, as any node may for a moment after its start. */
    boolean takesNoKeyYet() {
        return isUnknown() && warnings().getFirst().contains(OperatorProof.NEEDED);
    }

    /** A command must take a node that turns it away neither for one that is down, nor for one that is well. */
    public NodeStatus requireKnown() {
        if (isUnknown()) {
            throw new ClusterException(
                    member.id() + " answers, but gives " + warnings().getFirst()
                            + (takesNoKeyYet()
                                    ? ""
                                    : ". Check that this folder's admin.key is valid, and that its files are this cluster's"));
        }
        return this;
    }

    public boolean isLeader() {
        return role().equals("leader");
    }

    public boolean cannotLoadAnApplication() {
        return warnings().stream().anyMatch(warning -> warning.contains(Catalogs.UNLOADABLE));
    }

    public boolean isReady() {
        return json.path("ready").asBoolean();
    }

    /** Whether it leads a group that keeps failed messages, or whose messages have waited for too long. */
    public boolean hasTroubledMessages() {
        return Stream.of("failed_messages", "discarded_messages", "stalled_queues", "stalled_inboxes")
                .anyMatch(gauge -> json.path("gauges").path(gauge).asLong() > 0);
    }

    /** Whether it has lately refused an update because its group, or a table, was full. */
    public boolean refusesForRoom() {
        return json.path("gauges").path("refuses_for_room").asLong() > 0;
    }

    /** Whether it leads a group that has yet to rejoin the others, after it lost its majority. */
    public boolean leadsQuarantined() {
        return json.path("gauges").path("apart").asLong() > 0;
    }

    /** Whether its group has restarted, and too few other groups have confirmed that it has forgotten nothing. */
    public boolean awaitsWitnesses() {
        return json.path("gauges").path("awaits_witnesses").asLong() > 0;
    }

    /** Whether its group may have lost updates, and goes on only with the right disks or after {@code force-election}. */
    public boolean awaitsConsent() {
        return json.path("gauges").path("awaits_consent").asLong() > 0;
    }

    /** When its group last went on without some of its disks. */
    public Optional<Instant> lastLoss() {
        long seconds = json.path("gauges").path("last_loss_unix_seconds").asLong();
        return seconds == 0 ? Optional.empty() : Optional.of(Instant.ofEpochSecond(seconds));
    }

    /** Whether it leads a group that a final backup has stopped for good. */
    public boolean leadsStopped() {
        return json.path("gauges").path("stopped").asLong() > 0;
    }

    /** Whether it leads a group whose disks have stopped taking its blocks. */
    public boolean cannotCommit() {
        return json.path("gauges").path("cannot_commit").asLong() > 0;
    }

    public boolean hasMovingShards() {
        return json.path("gauges").path("moving_shards").asLong() > 0;
    }

    /** Whether it uses the keys with this {@link NodeFolder#keysFingerprint}, and has no link left from wider trust. */
    boolean hasTaken(long keysFingerprint) {
        JsonNode gauges = json.path("gauges");
        return gauges.path("keys_fingerprint").asLong(-1) == keysFingerprint
                && gauges.path("links_to_renew").asLong() == 0;
    }

    /** As its certificate has it, or 0 without TLS. */
    int certifiedGeneration() {
        return json.path("gauges").path("certified_generation").asInt();
    }

    long rotationStep() {
        return json.path("gauges").path("rotation_step").asLong();
    }

    boolean isAmidRotation() {
        return json.path("gauges").path("amid_rotation").asLong() > 0;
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

    public String release() {
        return json.path("version").asText();
    }

    /** The version that it runs under, or 0 if it is down, waits for an upgrade, or is of a release before 0.6.0. */
    public int clusterVersion() {
        return json.path("cluster_version").asInt();
    }

    /** The newest cluster version of its release, or 0 if it is down or does not say. */
    public int newestVersion() {
        return json.path("newest_cluster_version").asInt();
    }

    /** Whether it is a replica that started with no data, and has got none since. */
    public boolean isEmpty() {
        return json.path("empty").asBoolean();
    }

    public boolean knowsAnApplication() {
        return !json.path("applications").isEmpty();
    }

    /** The shards that it knows to be placed on a group. */
    public List<String> shardsOf(int group) {
        return json.path("services")
                .propertyStream()
                .filter(shard -> shard.getValue().asInt() == group)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** How often the shards of its group have moved, or -1 if it does not say. */
    long shardMoves() {
        return json.path("gauges").path("shard_moves").asLong(-1);
    }

    /** {@code ifUntold} is for a node that is down, or of a release without that gauge. */
    long gauge(Gauge gauge, long ifUntold) {
        return json.path("gauges").path(gauge.label()).asLong(ifUntold);
    }

    /** Its cluster clock. A node that waits for an upgrade, or runs an earlier release, tells it only by its stamp and its lag. */
    public long clockMicros() {
        return json.path("clock")
                .asLong(json.path("stamp").asLong() + json.path("lag_ms").asLong() * 1000);
    }

    long lastLoggedStamp() {
        return json.path("gauges").path("last_logged_stamp").asLong();
    }

    public List<String> warnings() {
        return json.path("warnings").valueStream().map(JsonNode::asText).toList();
    }
}
