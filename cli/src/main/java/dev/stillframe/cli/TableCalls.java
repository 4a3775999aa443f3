package dev.stillframe.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.stillframe.client.Answer;
import dev.stillframe.client.CallException;
import dev.stillframe.client.Consistency;
import dev.stillframe.client.Options;
import dev.stillframe.client.StillframeClient;
import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.core.app.RowChange;
import dev.stillframe.core.app.RowMethods;
import dev.stillframe.core.codec.BadValueException;
import dev.stillframe.core.codec.JsonParts;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Calls one table's {@link RowMethods} with the admin key. Each call throws {@link CallException} once its retries are over. Thread-safe. */
final class TableCalls implements AutoCloseable {
    private static final Options PATIENT = Options.DEFAULT.withDeadline(Duration.ofSeconds(20));

    private final String service;
    private final String table;
    private final boolean perShard;
    private final StillframeClient client;

    TableCalls(ClusterFolder folder, String name) throws IOException {
        List<JsonNode> tables = tablesOf(folder);
        JsonNode found = tables.stream()
                .filter(each -> nameOf(each).equals(name))
                .findAny()
                .orElseThrow(() -> new ClusterException("no table is named " + name + ". There are "
                        + tables.stream().map(TableCalls::nameOf).toList()));
        this.service = found.path("service").asText();
        this.table = found.path("table").asText();
        this.perShard = found.path("per_shard").asBoolean();
        ClusterConfig config = folder.config();
        StillframeClient.Builder builder = StillframeClient.builder(config.processes().stream()
                        .map(node -> config.url(node).toString())
                        .toList())
                .key(folder.adminKey());
        this.client = (config.tls() ? builder.authority(folder.authorityCertificate()) : builder).build();
    }

    static List<JsonNode> tablesOf(ClusterFolder folder) throws IOException {
        try (var admin = new AdminClient(folder)) {
            return admin.tables();
        }
    }

    static String nameOf(JsonNode table) {
        return table.path("service").asText() + "." + table.path("table").asText();
    }

    /** Adds an argument of the command, if it was given. */
    static void addJson(Map<String, byte[]> members, String member, String label, @Nullable String typed) {
        if (typed == null) {
            return;
        }
        try {
            members.put(member, JsonParts.compact(typed.getBytes(UTF_8)));
        } catch (BadValueException e) {
            throw new ClusterException(
                    label + " must be JSON, so put text in double quotes, and all of it in single ones"
                            + " for the shell, as in '\"acme\"' (" + e.getMessage() + ")");
        }
    }

    static void addText(Map<String, byte[]> members, String member, @Nullable String text) {
        if (text != null) {
            members.put(member, JsonParts.quoted(text));
        }
    }

    static void addBare(Map<String, byte[]> members, String member, Object numberOrFlag) {
        members.put(member, numberOrFlag.toString().getBytes(UTF_8));
    }

    /** One of its reads, which sees every update that has been acknowledged. */
    Answer<Void> read(String suffix, byte[] argument) {
        return client.read(
                service, table + suffix, raw(argument), Void.class, PATIENT.withConsistency(Consistency.FRESH));
    }

    static byte[] resultOf(Answer<?> answer) {
        return Objects.requireNonNull(
                JsonParts.membersOf(answer.json().getBytes(UTF_8)).get("result"));
    }

    /** Returns whether the row was otherwise before. {@code shard} is where a check found it, which matters only if its key cannot say. */
    boolean change(String shard, byte[] change) {
        return client.update(perShard ? shard : service, table + RowMethods.CHANGE, raw(change), String.class, PATIENT)
                .result()
                .equals(RowChange.CHANGED);
    }

    boolean isPerShard() {
        return perShard;
    }

    private static RawValue raw(byte[] json) {
        return new RawValue(new String(json, UTF_8));
    }

    @Override
    public void close() {
        client.close();
    }
}
