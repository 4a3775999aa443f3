package dev.stillframe.client;

import static dev.stillframe.client.MockNode.FREEZE;
import static dev.stillframe.client.MockNode.HANG_UP;
import static dev.stillframe.client.MockNode.answer;
import static dev.stillframe.client.MockNode.refuse;
import static dev.stillframe.client.MockNode.reply;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.fasterxml.jackson.core.type.TypeReference;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.stillframe.client.MockNode.Step;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Base64;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class StillframeClientTest {
    record Put(String key, String value) {}

    private static final Options BRIEF = Options.DEFAULT.withDeadline(Duration.ofMillis(600));

    private final Deque<AutoCloseable> open = new ArrayDeque<>();

    @AfterEach
    void closeAll() throws Exception {
        for (AutoCloseable each : open) {
            each.close();
        }
    }

    private <T extends AutoCloseable> T keep(T closeable) {
        open.push(closeable);
        return closeable;
    }

    private MockNode node(Step... script) throws IOException {
        return keep(new MockNode(HttpServer.create(), script));
    }

    private String deadNode() throws IOException {
        return "http://127.0.0.1:" + keep(MockNode.deadNode()).getLocalPort();
    }

    private StillframeClient client(String... urls) {
        return keep(StillframeClient.builder(urls).build());
    }

    private static int read(StillframeClient client) {
        return client.read("cell-0", "get", null, Integer.class).result();
    }

    private static CallException failedUpdate(StillframeClient client, Options options) {
        return catchThrowableOfType(
                CallException.class, () -> client.update("cell-0", "put", null, Void.class, options));
    }

    @Test
    void anOptionThatWouldBeIgnoredIsRefused() throws IOException {
        MockNode node = node(reply(200, "{}"));
        StillframeClient client = client(node.url());
        Options plain = Options.DEFAULT;

        for (Options ofRead : List.of(plain.withProof(), plain.withConsistency(Consistency.REPLICATED))) {
            assertThatThrownBy(() -> client.update("a", "b", null, Object.class, ofRead))
                    .hasMessageContaining("for reads only");
        }
        assertThatThrownBy(() -> client.read("a", "b", null, Object.class, plain.withIdempotencyKey("k")))
                .hasMessageContaining("for updates only");
        assertThatThrownBy(() -> StillframeClient.builder(node.url()).authority(Path.of("ca.pem")))
                .hasMessageContaining("only for https");
        assertThat(node.seen).isEmpty();
    }

    @Test
    void aReadSendsItsOptionsAndGivesATypedAnswer() throws IOException {
        String json = "{\"result\":[{\"key\":\"a\",\"value\":\"é\",\"newer\":1}],\"heights\":{\"g0\":812,\"g3\":790},"
                + "\"frame\":\"5\",\"token\":\"t5\",\"trace\":{\"calls\":[]}}";
        MockNode node = node(reply(200, json));
        Options options = Options.DEFAULT
                .withConsistency(Consistency.FRESH)
                .withProof()
                .withTrace()
                .withTraceparent("00-ab-cd-01");

        Answer<List<Put>> answer =
                client(node.url()).read("cell 0", "a/b", new Put("k", null), new TypeReference<>() {}, options);

        assertThat(answer.result()).containsExactly(new Put("a", "é"));
        assertThat(answer.heights()).isEqualTo(Map.of("g0", 812L, "g3", 790L));
        assertThat(answer.trace()).isPresent();
        assertThat(answer.json()).isEqualTo(json);
        MockNode.Seen seen = node.seen.getFirst();
        assertThat(seen.path()).isEqualTo("/v1/read/cell%200/a%2Fb?fresh=1");
        assertThat(seen.body()).isEqualTo("{\"key\":\"k\",\"value\":null}");
        assertThat(Stream.of(
                                "Stillframe-Consistency",
                                "Stillframe-Proof",
                                "Stillframe-Trace",
                                "traceparent",
                                "Stillframe-Deadline-Ms",
                                "Idempotency-Key")
                        .map(seen::header))
                .containsExactly("fresh", "true", "true", "00-ab-cd-01", "900", null);
    }

    @Test
    void anUpdateAsksForItsTraceAndGivesIt() throws IOException {
        MockNode node = node(
                reply(200, "{\"result\":1,\"heights\":{},\"frame\":\"5\",\"token\":\"t5\",\"trace\":{\"runs\":1}}"));

        Answer<Integer> answer = client(node.url()).update("a", "b", null, Integer.class, Options.DEFAULT.withTrace());

        assertThat(node.seen.getFirst().header("Stillframe-Trace")).isEqualTo("true");
        assertThat(answer.trace()).isPresent();
    }

    @Test
    void keepsTheTokenOfTheNewestFrame() throws IOException {
        MockNode node =
                node(answer(9, "1"), answer(10, "1"), answer(8, "1"), answer(10, "1"), answer(8, "1"), answer(11, "1"));
        StillframeClient client = client(node.url());
        IntStream.range(0, 3).forEach(i -> read(client));
        client.forgetToken();
        read(client);
        client.observe(new Token(11, "theirs"));
        read(client);
        assertThat(node.seen)
                .extracting(seen -> seen.header("Stillframe-Token"))
                .containsExactly(null, "t9", "t10", "t10", null, "theirs~t8");
    }

    @Test
    void anOlderTokenFromElsewhereIsSentOnce() throws IOException {
        MockNode node = node(answer(9, "1"), answer(10, "1"));
        StillframeClient client = client(node.url());
        read(client);
        client.observe(new Token(5, "theirs"));
        read(client);
        read(client);
        assertThat(node.seen)
                .extracting(seen -> seen.header("Stillframe-Token"))
                .containsExactly(null, "t9~theirs", "t10");
    }

    @Test
    void aTokenThatIsHandedOnStandsForAllThatItsClientHolds() throws IOException {
        MockNode node = node(answer(12, "1"));
        StillframeClient first = client(node.url());
        StillframeClient second = client(node.url());
        String ofFrame5 = "AQAAAAAAAAAF" + "A".repeat(20);
        first.observe(new Token(5, ofFrame5));
        first.observe(new Token(9, "t9"));
        second.observe(new Token(6, "t6"));

        second.observe(first.token().orElseThrow());
        read(second);

        assertThat(node.seen)
                .extracting(seen -> seen.header("Stillframe-Token"))
                .containsExactly("t9~" + ofFrame5);
    }

    @Test
    void aServicesRefusalAdvancesTheTokenAndSettlesAnyDoubt() throws IOException {
        StillframeClient client = client(node(HANG_UP, MockNode.reject(12)).url());
        assertThat(failedUpdate(client, Options.DEFAULT).code()).isEqualTo(Code.REJECTED);
        assertThat(client.token()).contains(new Token(12, "t12"));
    }

    @Test
    void aGatewaysPathIsKept() throws IOException {
        MockNode node = node(answer(1, "7"));
        read(client(node.url() + "/shop/"));
        read(client(node.url() + "/shop"));
        assertThat(node.seen).map(MockNode.Seen::path).containsOnly("/shop/v1/read/cell-0/get");
    }

    @Test
    void findsTheReadersButNeverGoesRoundAGateway() throws IOException, InterruptedException {
        MockNode voter = node(answer(1, "1"));
        MockNode reader = node(answer(1, "2"));
        voter.nodes = "[{\"url\":\"%s\"},{\"url\":\"%s\",\"reader\":true}]".formatted(voter.url(), reader.url());
        StillframeClient behindGateway = client(voter.url() + "/shop");
        StillframeClient pinned =
                keep(StillframeClient.builder(voter.url()).onlyGivenNodes().build());
        StillframeClient direct = client(voter.url());

        for (int tries = 0; tries < 1_000 && reader.seen.size() < 20; tries++) {
            assertThat(List.of(read(behindGateway), read(pinned))).containsOnly(1);
            read(direct);
            Thread.sleep(5);
        }
        assertThat(List.of(read(direct), read(direct))).containsOnly(2);
    }

    @Test
    void anUpdateThatAReaderHasKeptGoesToAVoterAndNotToTheNextReader() throws IOException, InterruptedException {
        var cutOff = new AtomicBoolean();
        MockNode voter = node(answer(1, "1"));
        MockNode.Step step = exchange -> (cutOff.get() ? FREEZE : answer(1, "2")).run(exchange);
        List<MockNode> readers = List.of(node(step), node(step), node(step));
        voter.nodes = readers.stream()
                .map(reader -> "{\"url\":\"%s\",\"reader\":true}".formatted(reader.url()))
                .collect(Collectors.joining(",", "[{\"url\":\"%s\"},".formatted(voter.url()), "]"));
        StillframeClient client = client(voter.url());
        for (int tries = 0; tries < 1_000 && read(client) == 1; tries++) {
            Thread.sleep(5);
        }
        cutOff.set(true);

        assertThat(client.update("cell-0", "add", 1, Integer.class).result()).isEqualTo(1);
        assertThat(readers.stream().flatMap(reader -> reader.seen.stream()))
                .filteredOn(seen -> seen.path().contains("update"))
                .hasSize(1);
    }

    @Test
    void andBackToAReaderIfThatVoterIsOfNoUse() throws IOException, InterruptedException {
        var armed = new AtomicBoolean();
        var frozen = new AtomicBoolean();
        MockNode.Step voting = exchange -> (armed.get() ? refuse("unavailable") : answer(1, "1")).run(exchange);
        MockNode.Step reading =
                exchange -> (armed.get() && !frozen.getAndSet(true) ? FREEZE : answer(1, "2")).run(exchange);
        List<MockNode> all = List.of(node(voting), node(voting), node(voting), node(reading), node(reading));
        String listed = all.stream()
                .map(node -> "{\"url\":\"%s\",\"reader\":%s}".formatted(node.url(), all.indexOf(node) > 2))
                .collect(Collectors.joining(",", "[", "]"));
        all.forEach(node -> node.nodes = listed);
        StillframeClient client = client(all.getFirst().url());
        for (int tries = 0; tries < 1_000 && read(client) == 1; tries++) {
            Thread.sleep(5);
        }
        armed.set(true);

        assertThat(client.update("cell-0", "add", 1, Integer.class).result()).isEqualTo(2);
        assertThat(all.subList(0, 3).stream().flatMap(voter -> voter.seen.stream()))
                .filteredOn(seen -> seen.path().contains("update"))
                .hasSize(1);
    }

    @Test
    void aReadThatOneNodeKeepsIsAnsweredByAnotherWithinItsFirstAttempt() throws IOException {
        MockNode frozen = node(FREEZE);
        MockNode well = node(answer(1, "7"));
        StillframeClient client = client(frozen.url(), well.url());
        assertThat(List.of(read(client), read(client))).containsOnly(7);
        assertThat(frozen.seen).hasSize(1);
        assertThat(well.seen)
                .as("a retry would have been given twice the time")
                .allMatch(seen -> Integer.parseInt(seen.header("Stillframe-Deadline-Ms")) <= 900);
    }

    @Test
    void aReadThatMayStillBeUploadingGoesToNoSecondNode() throws IOException {
        MockNode.Step slow = exchange -> {
            Thread.sleep(600);
            answer(1, "7").run(exchange);
        };
        List<MockNode> both = List.of(node(slow), node(slow));
        client(both.getFirst().url(), both.getLast().url()).read("cell-0", "get", "x".repeat(16_000), Integer.class);
        assertThat(both.stream().flatMap(node -> node.seen.stream()))
                .as("a second try has only what is left of the first one's time")
                .allMatch(seen -> Integer.parseInt(seen.header("Stillframe-Deadline-Ms")) > 700);
    }

    @Test
    void readsGetPastDeadRefusingAndFrozenNodes() throws IOException {
        MockNode refusing = node(refuse("unavailable"));
        MockNode frozen = node(FREEZE);
        StillframeClient client = client(
                deadNode(), refusing.url(), frozen.url(), node(answer(1, "7")).url());
        assertThat(List.of(read(client), read(client))).containsOnly(7);
        assertThat(refusing.seen).isNotEmpty();
        assertThat(frozen.seen).isNotEmpty();
    }

    @Test
    void anUpdateIsRetriedUnderOneKeyAndTheNextHasAnother() throws IOException {
        MockNode node =
                node(HANG_UP, refuse("outcome_unknown"), refuse("conflict"), refuse("overloaded"), answer(1, "null"));
        StillframeClient client = client(node.url());
        client.update("cell-0", "put", new Put("k", "v"), Void.class);
        client.update("cell-0", "put", new Put("k", "v"), Void.class);
        List<String> keys =
                node.seen.stream().map(seen -> seen.header("Idempotency-Key")).toList();
        assertThat(keys).hasSize(6).doesNotContainNull();
        assertThat(keys.subList(0, 5)).containsOnly(keys.getFirst()).doesNotContain(keys.getLast());
    }

    @Test
    void aCallThatNeedsMoreTimeGetsIt() throws IOException {
        MockNode node = node(refuse("deadline"), refuse("deadline"), answer(1, "7"));
        client(node.url())
                .read("cell-0", "get", null, Integer.class, Options.DEFAULT.withDeadline(Duration.ofMinutes(1)));
        assertThat(node.seen)
                .extracting(seen -> seen.header("Stillframe-Deadline-Ms"))
                .containsExactly("900", "1800", "3600");
    }

    @ParameterizedTest
    @CsvSource({"0, 4500", "1000000, 14400"})
    void onlyALargeRequestGetsOverFiveSeconds(int length, String lastMs) throws IOException {
        Step late = refuse("deadline");
        MockNode node = node(late, late, late, late, answer(1, "7"));
        Options patient = Options.DEFAULT.withDeadline(Duration.ofMinutes(1));
        client(node.url()).update("cell-0", "put", "x".repeat(length), Integer.class, patient);
        assertThat(node.seen.getLast().header("Stillframe-Deadline-Ms")).isEqualTo(lastMs);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rejected", "service_error", "bad_token", "bad_request", "unauthorized", "cycle", "other"})
    void aLastingFailureIsNotRetried(String code) throws IOException {
        MockNode node = node(refuse(code));
        CallException failure = failedUpdate(client(node.url()), Options.DEFAULT);
        assertThat(failure.code().label()).isEqualTo(code);
        assertThat(failure.reason()).isEqualTo("because");
        assertThat(node.seen).hasSize(1);
    }

    static Stream<Step> doubtfulEndings() {
        Step stalledBody = exchange -> {
            exchange.sendResponseHeaders(200, 100);
            exchange.getResponseBody().flush();
            FREEZE.run(exchange);
        };
        return Stream.of(
                HANG_UP,
                stalledBody,
                refuse("outcome_unknown"),
                reply(502, "<h1>Bad gateway</h1>"),
                reply(200, "{}"),
                reply(504, "{\"error\":{\"code\":\"GatewayTimeout\"}}"),
                reply(503, "{\"error\":{\"code\":\"unavailable\",\"message\":\"no upstream\"}}"));
    }

    @ParameterizedTest
    @MethodSource("doubtfulEndings")
    void noRefusalIsDefiniteAfterAnAttemptInDoubt(Step first) throws IOException {
        MockNode node = node(first, refuse("unauthorized"));
        CallException failure = failedUpdate(client(node.url()), Options.DEFAULT.withIdempotencyKey("order-7"));
        assertThat(failure.code()).isEqualTo(Code.OUTCOME_UNKNOWN);
        assertThat(failure.idempotencyKey()).isEqualTo("order-7");
        assertThat(failure).hasRootCauseMessage("unauthorized: because");
    }

    @Test
    void anUpdateThatReachedNoNodeHasDefinitelyFailed() throws IOException {
        assertThat(failedUpdate(client(deadNode()), BRIEF).code()).isIn(Code.UNAVAILABLE, Code.DEADLINE);
    }

    @Test
    void aReadIsNeverInDoubt() throws IOException {
        StillframeClient client = client(node(FREEZE).url());
        assertThatThrownBy(() -> client.read("cell-0", "get", null, Void.class, BRIEF))
                .hasMessageStartingWith("deadline: ");
    }

    @Test
    void anInterruptLeavesASentUpdateInDoubt() throws IOException {
        Thread caller = Thread.currentThread();
        MockNode node = node(exchange -> caller.interrupt());
        CallException failure = failedUpdate(client(node.url()), Options.DEFAULT);
        assertThat(Thread.interrupted()).isTrue();
        assertThat(failure.code()).isEqualTo(Code.OUTCOME_UNKNOWN);
    }

    @Test
    void aResultOfTheWrongTypeStillAdvancesTheToken() throws IOException {
        StillframeClient client = client(node(answer(3, "[]")).url());
        assertThatThrownBy(() -> read(client)).hasMessageStartingWith("the call succeeded");
        assertThat(client.token()).contains(new Token(3, "t3"));
    }

    @Test
    void refusesWhatCannotWork() throws IOException {
        assertThatThrownBy(StillframeClient::builder).hasMessageContaining("at least one node");
        assertThatThrownBy(() -> StillframeClient.builder("http://node.invalid:7000"))
                .hasMessageContaining("https");
        assertThatThrownBy(() -> Options.DEFAULT.withDeadline(Duration.ofHours(1)))
                .hasMessageContaining("5 minutes");
        StillframeClient closed = client(deadNode());
        closed.close();
        assertThatThrownBy(() -> read(closed)).hasMessage("the client is closed");
    }

    @Test
    void sendsItsKeyOnlyToANodeThatTheAuthorityVouchesFor(@TempDir Path folder) throws Exception {
        HttpsServer server = HttpsServer.create();
        server.setHttpsConfigurator(new HttpsConfigurator(selfSigned(folder)));
        MockNode node = keep(new MockNode(server, answer(1, "7")));
        StillframeClient.Builder builder = StillframeClient.builder(node.url()).key("\uFEFFsecret\r\n");

        assertThat(failedUpdate(keep(builder.build()), BRIEF).code()).isIn(Code.UNAVAILABLE, Code.DEADLINE);
        assertThat(node.seen).isEmpty();

        assertThat(read(keep(builder.authority(folder.resolve("ca.pem")).build())))
                .isEqualTo(7);
        assertThat(node.seen.getFirst().header("Authorization")).isEqualTo("Bearer secret");
    }

    @Test
    void aRunningClientLeavesANodeWhoseAuthorityIsRetired(@TempDir Path folder, @TempDir Path next) throws Exception {
        HttpsServer server = HttpsServer.create();
        server.setHttpsConfigurator(new HttpsConfigurator(selfSigned(folder)));
        MockNode node = keep(new MockNode(server, answer(1, "7")));
        StillframeClient client = keep(StillframeClient.builder(node.url())
                .authority(folder.resolve("ca.pem"))
                .build());
        assertThat(read(client)).isEqualTo(7);

        byte[] trusted = Files.readAllBytes(folder.resolve("ca.pem"));
        var _ = selfSigned(next);
        Files.write(folder.resolve("ca.pem"), Files.readAllBytes(next.resolve("ca.pem")));
        Thread.sleep(1_100);
        node.seen.clear();

        assertThat(failedUpdate(client, BRIEF).code()).isIn(Code.UNAVAILABLE, Code.DEADLINE);
        assertThat(node.seen).isEmpty();

        Files.write(folder.resolve("ca.pem"), trusted);
        assertThat(read(client)).isEqualTo(7);
    }

    @Test
    void anEmptyAuthorityIsRefused(@TempDir Path folder) throws IOException {
        Path empty = Files.createFile(folder.resolve("ca.pem"));

        assertThatThrownBy(() -> StillframeClient.builder("https://localhost").authority(empty))
                .hasMessageContaining("ca.pem holds no certificate");
    }

    @Test
    void differentIdempotencyKeysStayDifferent() throws IOException {
        MockNode node = node(answer(1, "null"));
        StillframeClient client = client(node.url());

        for (String key : List.of("josé", "josè", "a b/c", "a b/c ", "注文")) {
            client.update("cell-0", "put", null, Void.class, Options.DEFAULT.withIdempotencyKey(key));
        }

        assertThat(node.seen)
                .map(seen -> seen.header("Idempotency-Key"))
                .containsExactly("jos%C3%A9", "jos%C3%A8", "a b/c", "a b/c%20", "%E6%B3%A8%E6%96%87");
    }

    @Test
    void aKeyThatIsSpeltLikeAnothersEscapesStaysDifferent() throws IOException {
        MockNode node = node(answer(1, "null"));
        StillframeClient client = client(node.url());

        for (String key : List.of("josé", "jos%C3%A9", "7 ", "7%20", "7%2520", "50%", "%é")) {
            client.update("cell-0", "put", null, Void.class, Options.DEFAULT.withIdempotencyKey(key));
        }

        assertThat(node.seen)
                .map(seen -> seen.header("Idempotency-Key"))
                .containsExactly("jos%C3%A9", "jos%25C3%25A9", "7%20", "7%2520", "7%252520", "50%", "%%C3%A9");
    }

    @Test
    void aResultsKeyMayBeHalfASurrogatePair() throws IOException {
        MockNode node = node(answer(1, "{\"a\\uD83D\":1,\"\\\\ud83d\":2}"));

        Answer<Map<String, Integer>> answer =
                client(node.url()).update("cell-0", "put", null, new TypeReference<>() {}, Options.DEFAULT);

        assertThat(answer.result()).isEqualTo(Map.of("a\ud83d", 1, "\\ud83d", 2));
        assertThat(answer.json()).contains("a\\uD83D");
    }

    @Test
    void aFollowerWaitsAsLongAsANodeWorksOnItsRequest() throws IOException {
        MockNode node = node(reply(200, "{\"rows\":[],\"next\":null,\"frame\":\"1\",\"token\":\"t1\"}"));

        client(node.url())
                .follow("stock", "items", Integer.class, Integer.class, null)
                .next();

        assertThat(node.seen.getFirst().header("Stillframe-Deadline-Ms")).isEqualTo("4500");
    }

    @Test
    void aLoadAsksWithAReadAndMarksItsUpdates() throws IOException {
        Step shards = MockNode.refuse("not_found", "the shards of its rows are [1]");
        MockNode node = node(shards, answer(1, "null"));

        client(node.url()).load("books", "load", List.of(1));

        assertThat(node.seen)
                .map(MockNode.Seen::path)
                .containsExactly("/v1/read/books/load", "/v1/update/books-1/load");
        assertThat(node.seen.getLast().header("Idempotency-Key")).startsWith("stillframe-load-");
    }

    @Test
    void aLoadsUpdateHasTimeForItsUpload() throws IOException {
        Step late = refuse("deadline");
        MockNode node =
                node(refuse("not_found", "the shards of its rows are []"), late, late, late, late, answer(1, "7"));
        client(node.url()).load("books", "load", List.of("x".repeat(500_000)));
        assertThat(node.seen.getLast().header("Stillframe-Deadline-Ms")).isEqualTo("14400");
    }

    @ParameterizedTest
    @ValueSource(strings = {"overloaded", "deadline"})
    void aBusyNodesRefusalIsNotPutInDoubtByAHastyAttempt(String code) throws IOException {
        Step lateRefusal = exchange -> {
            Thread.sleep(750);
            refuse(code).run(exchange);
        };
        MockNode node = node(lateRefusal, FREEZE);
        failedUpdate(client(node.url()), Options.DEFAULT.withDeadline(Duration.ofSeconds(1)));
        assertThat(node.seen).hasSizeLessThan(2);
    }

    @Test
    void aKeyWithHalfASurrogatePairIsRefused() {
        assertThatThrownBy(() -> Options.DEFAULT.withIdempotencyKey("cut-\ud83d"))
                .hasMessageContaining("half a surrogate pair");
    }

    @Test
    void closingLetsAnUpdateInDoubtGoOnToItsAnswer() throws Exception {
        var arrived = new CountDownLatch(1);
        Thread closer = Thread.currentThread();
        var closing = new AtomicBoolean();
        Step lostOnceClosing = exchange -> {
            arrived.countDown();
            while (!closing.get() || closer.getState() == Thread.State.RUNNABLE) {
                Thread.sleep(1);
            }
            exchange.close();
        };
        MockNode node = node(lostOnceClosing, refuse("unavailable"), refuse("unavailable"), answer(1, "7"));
        StillframeClient client = client(node.url());
        var update = CompletableFuture.supplyAsync(
                () -> client.update("cell-0", "put", null, Integer.class), Thread::startVirtualThread);
        arrived.await();

        closing.set(true);
        client.close();

        assertThat(update.get().result()).isEqualTo(7);
        assertThatThrownBy(() -> read(client)).hasMessage("the client is closed");
    }

    @Test
    void aListedNodeIsToldWhichClusterIsMeantAndAGivenOneIsNot() throws Exception {
        MockNode given = node(answer(1, "1"));
        MockNode stranger =
                node(exchange -> ("ours".equals(exchange.getRequestHeaders().getFirst("Stillframe-Cluster"))
                                ? refuse("unavailable")
                                : answer(9, "2"))
                        .run(exchange));
        given.nodes = "[{\"url\":\"%s\"},{\"url\":\"%s\",\"reader\":true}],\"cluster\":\"ours\""
                .formatted(given.url(), stranger.url());
        StillframeClient client = client(given.url());

        for (int tries = 0; tries < 2_000 && stranger.seen.isEmpty(); tries++) {
            client.forgetToken();
            assertThat(read(client)).isEqualTo(1);
            Thread.sleep(10);
        }

        assertThat(stranger.seen).isNotEmpty();
        assertThat(given.seen).allMatch(seen -> seen.header("Stillframe-Cluster") == null);
    }

    /** Also writes the certificate to {@code ca.pem}. */
    private static SSLContext selfSigned(Path folder) throws Exception {
        String password = "changeit";
        Path file = folder.resolve("node.p12");
        Process keytool = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "keytool")
                                .toString(),
                        "-genkeypair",
                        "-keyalg",
                        "EC",
                        "-dname",
                        "CN=node",
                        "-ext",
                        "san=ip:127.0.0.1",
                        "-keystore",
                        file.toString(),
                        "-storepass",
                        password)
                .start();
        assertThat(keytool.waitFor()).isZero();
        KeyStore store = KeyStore.getInstance(file.toFile(), password.toCharArray());
        String base64 = Base64.getMimeEncoder()
                .encodeToString(store.getCertificate("mykey").getEncoded());
        Files.writeString(
                folder.resolve("ca.pem"), "-----BEGIN CERTIFICATE-----\n" + base64 + "\n-----END CERTIFICATE-----\n");
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(store, password.toCharArray());
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), null, null);
        return context;
    }
}
