package dev.stillframe.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a node has found in the files that it prepared for an {@link Upgrade}.
 *
 * @param empty whether it has no log
 * @param rowless for data of 0.1.0, the shards that the cluster file places in its group, and that have tables but no rows there
 * @param filled likewise, those that have rows
 * @param obstacles why this release could not serve its group
 * @param undeclared the undeclared tables of the running jars, as {@code service.table}
 * @param lacked a sentence for each stored field that a running jar lacks
 */
public record Preparation(
        boolean empty,
        long height,
        long stamp,
        List<String> rowless,
        List<String> filled,
        List<String> obstacles,
        List<String> undeclared,
        List<String> lacked) {
    public static final Preparation EMPTY = ofKeptFiles(true, 0);

    /** The path at which a waiting node is told to go on. */
    public static final String GO_ON = "/v1/admin/upgrade";

    public static final String WAITING = "it has prepared its new files, and waits for `stillframe upgrade`."
            + " Until then it serves nothing. This release cannot be taken node by node: restart all other nodes on it too,"
            + " and run its `stillframe upgrade`. Or go back, by starting this node on the earlier release";

    private static final String KEYS = "client_keys";
    private static final String PREPARING = "preparing";
    private static final String PREPARED = "prepared";

    /** For files that this release takes as they are, and so has not replayed. */
    public static Preparation ofKeptFiles(boolean empty, long height) {
        return new Preparation(empty, height, 0, List.of(), List.of(), List.of(), List.of(), List.of());
    }

    /** The client keys that a waiting node takes. */
    static List<String> keysOf(NodeStatus node) {
        return node.json().path(KEYS).valueStream().map(JsonNode::asText).toList();
    }

    /**
     * A waiting node's answer to {@code GET /v1/admin/status}.
     *
     * @param keys as {@link KeyReport#entriesOf} gives them
     * @param prepared null while it is at work
     */
    public static String status(
            String id, long epoch, long keyShare, List<String> keys, Limits limits, @Nullable Preparation prepared) {
        ObjectNode json = bare(id, epoch, keyShare, prepared != null);
        keys.forEach(json.putArray(KEYS)::add);
        RunningLimits.figuresOf(limits).forEach(json.putObject(RunningLimits.FIELD)::put);
        if (prepared != null) {
            json.put("empty", prepared.empty)
                    .put("height", prepared.height)
                    .put("stamp", Long.toString(prepared.stamp));
            prepared.rowless.forEach(json.putArray("rowless_shards")::add);
            prepared.filled.forEach(json.putArray("filled_shards")::add);
            prepared.obstacles.forEach(json.putArray("obstacles")::add);
            prepared.undeclared.forEach(json.putArray("undeclared_tables")::add);
            prepared.lacked.forEach(json.putArray("lacked_fields")::add);
            prepared.obstacles.forEach(json.withArrayProperty("warnings")::add);
        }
        return json.toString();
    }

    /** The same for a key that may have been revoked. It tells nothing of the node's data or keys. */
    public static String bareStatus(String id, long epoch, long keyShare, boolean done) {
        return bare(id, epoch, keyShare, done).toString();
    }

    private static ObjectNode bare(String id, long epoch, long keyShare, boolean done) {
        ObjectNode json = JsonNodeFactory.instance
                .objectNode()
                .put("id", id)
                .put("role", done ? PREPARED : PREPARING)
                .put("version", Version.release())
                .put("newest_cluster_version", Version.NEWEST)
                .put("epoch", epoch)
                .put(KeyAgreement.NAME, Long.toString(keyShare))
                .put("ready", false);
        json.putArray("warnings").add(done ? WAITING : "it is preparing its new files for `stillframe upgrade`");
        return json;
    }

    static boolean isBare(NodeStatus node) {
        return isWaiting(node) && !node.json().has(KEYS);
    }

    /** Whether a node runs this cluster version on a disk of an earlier one, and so serves nothing. */
    public static boolean isWaiting(NodeStatus node) {
        return isDone(node) || hasRole(node, PREPARING);
    }

    static boolean isDone(NodeStatus node) {
        return hasRole(node, PREPARED);
    }

    /** A node of an earlier release may be waiting for that release's upgrade. */
    private static boolean hasRole(NodeStatus node, String role) {
        return node.newestVersion() >= Version.OLDEST && node.role().equals(role);
    }

    static Preparation of(NodeStatus node) {
        return new Preparation(
                node.isEmpty(),
                node.height(),
                node.clockMicros(),
                texts(node, "rowless_shards"),
                texts(node, "filled_shards"),
                texts(node, "obstacles"),
                texts(node, "undeclared_tables"),
                texts(node, "lacked_fields"));
    }

    private static List<String> texts(NodeStatus node, String field) {
        return node.json().path(field).valueStream().map(JsonNode::asText).toList();
    }
}
