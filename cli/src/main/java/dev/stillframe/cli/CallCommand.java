package dev.stillframe.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.PrivateFile;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.codec.JsonText;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.frame.Tokens;
import java.io.IOException;
import java.net.URLEncoder;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "call",
        description = "Makes a read or an update, and prints the answer.",
        footer = "The token is kept in DIR/client.token, so each call sees the effects of those before it.")
final class CallCommand implements Callable<Integer> {
    /** The cluster has bounded the reply's size already. */
    private static final ObjectMapper ANY_REPLY = new ObjectMapper(JsonText.forAnyNames(StreamReadConstraints.builder()
                    .maxNumberLength(Integer.MAX_VALUE)
                    .maxStringLength(Integer.MAX_VALUE))
            .build());

    enum Kind {
        READ,
        UPDATE
    }

    @Parameters(index = "0", paramLabel = "KIND", description = "read or update.")
    Kind kind = Kind.READ;

    @Parameters(index = "1", paramLabel = "SERVICE", description = "A service's or a shard's name.")
    String service = "";

    @Parameters(index = "2", paramLabel = "METHOD", description = "An exposed method.")
    String method = "";

    @Parameters(
            index = "3",
            arity = "0..1",
            paramLabel = "JSON",
            description = "The argument, or - for stdin. Default: {}.")
    String argument = "{}";

    @Mixin
    ClusterOption cluster = new ClusterOption();

    @Option(names = "--node", paramLabel = "ID", description = "The node to ask. Default: any that is ready.")
    @Nullable
    String node;

    @Option(
            names = "--key-file",
            paramLabel = "FILE",
            description = "The key to call with. Default: DIR/client.key, or admin.key for a proof or a trace.")
    @Nullable
    Path keyFile;

    @Option(names = "--consistency", paramLabel = "MODE", description = "frame (default), fresh or replicated.")
    Consistency consistency = Consistency.FRAME;

    @Option(names = "--deadline-ms", paramLabel = "MS", description = "The time allowed.")
    @Nullable
    Integer deadlineMs;

    @Option(names = "--idempotency-key", paramLabel = "KEY", description = "For an update. Default: a new one.")
    @Nullable
    String idempotencyKey;

    @Option(names = "--proof", description = "Ask for a proof, with DIR/admin.key unless --key-file is given.")
    boolean proof;

    @Option(names = "--trace", description = "Ask for a trace, which is printed even if the call fails.")
    boolean trace;

    @Override
    public Integer call() throws IOException {
        if (kind == Kind.UPDATE && (proof || consistency == Consistency.REPLICATED)) {
            throw new ClusterException("--proof and --consistency replicated are for reads only");
        }
        if (kind == Kind.READ && idempotencyKey != null) {
            throw new ClusterException("--idempotency-key is for updates only");
        }
        if (kind == Kind.UPDATE && idempotencyKey == null) {
            idempotencyKey = UUID.randomUUID().toString();
        }
        requireIntact();
        ClusterFolder folder = cluster.open();
        TokenFile tokenFile = new TokenFile(folder.path().resolve("client.token"));
        String key =
                keyFile != null ? PrivateFile.read(keyFile) : proof || trace ? folder.adminKey() : folder.clientKey();
        Duration timeout = Duration.ofMillis(folder.config().limits().get(Limit.MAX_DEADLINE_MS))
                .plusSeconds(5);
        try (var client = new AdminClient(folder, key)) {
            Member target = node != null
                    ? folder.config().member(node)
                    : client.anyReady(folder.config().members());
            String sent = tokenFile.read();
            HttpResponse<byte[]> response = send(client, target, request(client, target, sent), timeout);
            if (response.statusCode() != 200
                    && response.headers().firstValue("Stillframe-Verdict").isEmpty()) {
                throw inDoubt(
                        new ClusterException("status " + response.statusCode() + " in a reply that is not a node's"));
            }
            JsonNode answer = parse(response.body());
            if (answer.has("token")) {
                requireNoOlder(answer.path("token").asText(), sent);
                tokenFile.keep(answer.path("token").asText());
            }
            if (response.statusCode() != 200) {
                if (answer.has("trace")) {
                    Output.answer(response.body());
                }
                throw failure(answer.path("error"), tokenFile);
            }
            Output.answer(response.body());
            return 0;
        }
    }

    /** Refuses what would reach the node as other text than was typed. */
    private void requireIntact() {
        if (idempotencyKey != null
                && (!idempotencyKey.matches("[ -~]*") || !idempotencyKey.equals(idempotencyKey.strip()))) {
            throw new ClusterException("the idempotency key must be one line of ASCII, with no space at either end");
        }
    }

    private HttpResponse<byte[]> send(
            AdminClient client, Member target, HttpRequest.Builder request, Duration timeout) {
        try {
            return client.send(target.node(), request, timeout);
        } catch (ClusterException e) {
            throw inDoubt(e);
        }
    }

    /** Something on the way may drop the token. A retried update gets the frame of its first reply, but no older token. */
    private void requireNoOlder(String token, @Nullable String sent) {
        if (sent != null && Tokens.claimedFrameOf(token) < Tokens.claimedFrameOf(sent)) {
            throw inDoubt(new ClusterException("the reply ignores the token that was sent, and is of an older frame"));
        }
    }

    private ClusterException inDoubt(ClusterException lost) {
        return kind == Kind.READ
                ? lost
                : new ClusterException(Code.OUTCOME_UNKNOWN.label() + ": " + lost.getMessage() + howToRetry(), lost);
    }

    private String howToRetry() {
        return ". Try again with --idempotency-key " + idempotencyKey;
    }

    private JsonNode parse(byte[] reply) {
        try {
            return ANY_REPLY.readTree(JsonText.withSurrogatesUnescaped(new String(reply, UTF_8)));
        } catch (JsonProcessingException e) {
            throw inDoubt(new ClusterException("a reply that is not a node's", e));
        }
    }

    private HttpRequest.Builder request(AdminClient client, Member target, @Nullable String token) throws IOException {
        String path = String.join(
                "/",
                "/v1",
                kind.name().toLowerCase(Locale.ROOT),
                URLEncoder.encode(service, UTF_8),
                URLEncoder.encode(method, UTF_8));
        byte[] body = argument.equals("-") ? System.in.readAllBytes() : argument.getBytes(UTF_8);
        try {
            HttpRequest.Builder request = client.request(target.node(), path)
                    .POST(HttpRequest.BodyPublishers.ofByteArray(body))
                    .header("Stillframe-Consistency", consistency.name())
                    .header("Stillframe-Proof", Boolean.toString(proof))
                    .header("Stillframe-Trace", Boolean.toString(trace));
            if (idempotencyKey != null) {
                request.header("Idempotency-Key", idempotencyKey);
            }
            if (deadlineMs != null) {
                request.header("Stillframe-Deadline-Ms", deadlineMs.toString());
            }
            return token == null ? request : request.header("Stillframe-Token", token);
        } catch (IllegalArgumentException e) {
            throw new ClusterException("the key and the token must each be one line of ASCII", e);
        }
    }

    private ClusterException failure(JsonNode error, TokenFile tokenFile) {
        String code = error.path("code").asText();
        String advice = "";
        if (code.equals(Code.OUTCOME_UNKNOWN.label())) {
            advice = howToRetry();
        } else if (code.equals(Code.BAD_TOKEN.label())) {
            advice = ". Delete " + tokenFile.path() + " to start without one";
        }
        String rejection =
                error.has("rejection_code") ? ":" + error.path("rejection_code").asText() : "";
        return new ClusterException(
                code + rejection + ": " + error.path("message").asText() + advice);
    }
}
