package dev.stillframe.drill;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.history.Call;
import dev.stillframe.history.Json;
import dev.stillframe.history.Operation;
import dev.stillframe.history.Reply;
import dev.stillframe.history.Span;
import dev.stillframe.history.probe.Argument;
import java.net.ConnectException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/** Sends calls over HTTP, never twice, and keeps each with its reply. Thread-safe. */
final class Recorder implements AutoCloseable {
    /** How long past its deadline a call is waited for. */
    private static final Duration OVERTIME = Duration.ofSeconds(3);

    private static final String NEVER_SENT = "never sent: ";

    private final ClusterConfig config;
    private final AdminClient client;
    private final Queue<Operation> operations = new ConcurrentLinkedQueue<>();

    Recorder(ClusterFolder folder) {
        config = folder.config();
        client = new AdminClient(folder, folder.clientKey());
    }

    /** Whether the node refused the connection, which tells any client to go to another. */
    static boolean wasNeverSent(Operation operation) {
        return operation.reply() instanceof Reply.Failed failed
                && failed.message().startsWith(NEVER_SENT);
    }

    Operation send(Call call) {
        long sentMicros = Time.nowMicros();
        Reply reply = exchange(call);
        Operation operation = new Operation(call, new Span(sentMicros, Time.nowMicros()), reply);
        operations.add(operation);
        return operation;
    }

    /** Sends a call that is no part of the record. */
    Reply exchange(Call call) {
        int node = config.member(call.node()).node();
        Duration deadline = Duration.ofMillis(call.deadlineMicros() / 1000);
        Argument argument = call.argument();
        String path = "/v1/%s/%s/%s".formatted(argument.updates() ? "update" : "read", call.cell(), argument.method());
        HttpRequest.Builder request = client.request(node, path)
                .header("Stillframe-Deadline-Ms", Long.toString(deadline.toMillis()))
                .header("Stillframe-Consistency", call.consistency())
                .POST(HttpRequest.BodyPublishers.ofByteArray(Json.write(argument)));
        if (call.token() != null) {
            request.header("Stillframe-Token", call.token());
        }
        if (call.idempotencyKey() != null) {
            request.header("Idempotency-Key", call.idempotencyKey());
        }
        try {
            return replyOf(client.send(node, request, deadline.plus(OVERTIME)));
        } catch (ClusterException e) {
            return Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
                            .anyMatch(ConnectException.class::isInstance)
                    ? new Reply.Failed("unavailable", NEVER_SENT + e.getMessage())
                    : new Reply.Failed(Reply.Failed.UNKNOWN, String.valueOf(e.getMessage()));
        }
    }

    List<Operation> operations() {
        return List.copyOf(operations);
    }

    private static Reply replyOf(HttpResponse<byte[]> response) {
        if (response.statusCode() == 200) {
            return Reply.Answered.parse(response.body());
        }
        JsonNode error = Json.parse(response.body()).path("error");
        return new Reply.Failed(
                error.path("code").asText(), error.path("message").asText(), Reply.Position.parse(response.body()));
    }

    @Override
    public void close() {
        client.close();
    }
}
