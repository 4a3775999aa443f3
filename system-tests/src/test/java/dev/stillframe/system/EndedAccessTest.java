package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClientKeys;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.Faults;
import dev.stillframe.cluster.FreePorts;
import dev.stillframe.cluster.KeyCheck;
import dev.stillframe.cluster.Member;
import dev.stillframe.cluster.RevocationsFile;
import dev.stillframe.cluster.Watch;
import dev.stillframe.core.across.change.Enrolment;
import dev.stillframe.core.across.change.Goal;
import dev.stillframe.core.across.change.Wish;
import dev.stillframe.core.base.cluster.Signers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Access that was taken away stays away. */
class EndedAccessTest {
    @TempDir
    Path dir;

    @Test
    void aRequestThatBeganBeforeItsKeysEndDoesNotRun() throws IOException {
        ClusterFolder folder = TestCluster.plan(1, 1).create(dir);
        String key = ClientKeys.add(folder, "leaked", true, false, false, List.of());
        Member node = folder.config().member(0);
        try (TestCluster cluster = TestCluster.start(folder);
                Socket update = begin(node, key, "POST /v1/update/cell-0/put");
                Socket deployment = begin(node, key, "POST /v1/admin/deploy")) {
            List<Socket> requests = List.of(update, deployment);
            ClientKeys.revoke(folder, "leaked");
            eventually("the key is refused", () -> {
                requests.forEach(request -> send(request, chunk(" ".repeat(1024))));
                return cluster.get(0, "/v1/nodes", "Authorization", "Bearer " + key)
                                .statusCode()
                        == 401;
            });

            for (Socket request : requests) {
                send(request, chunk("{\"key\": \"a\", \"value\": \"1\"}") + chunk(""));
                assertThat(request.getInputStream().readNBytes(12))
                        .asString(UTF_8)
                        .isEqualTo("HTTP/1.1 401");
            }
        }
    }

    @Test
    void norDoesOneForTheSlowCalls() throws IOException {
        ClusterFolder folder = TestCluster.plan(1, 1).create(dir);
        String key = ClientKeys.add(folder, "leaked", true, false, false, List.of());
        try (TestCluster cluster = TestCluster.start(folder);
                Socket request = begin(folder.config().member(0), key, "GET /v1/admin/calls")) {
            // This waits for the node to have taken the head, and is far quicker than the node's patience.
            assertThat(cluster.get(0, "/v1/nodes", "Authorization", "Bearer " + key)
                            .statusCode())
                    .isEqualTo(200);
            ClientKeys.revoke(folder, "leaked");
            KeyCheck.awaitClientKeys(ClusterFolder.open(dir), true, false, new Watch(TestCluster.PATIENCE, _ -> {}));

            send(request, chunk(""));
            assertThat(request.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 401");
        }
    }

    @Test
    void anUpdateThatACutLinkHoldsDoesNotRunAfterItsKeysRevocation() throws InterruptedException {
        ClusterFolder folder = TestCluster.plan(2, 1).create(dir);
        String[] leaked = {"Authorization", "Bearer " + ClientKeys.add(folder, "leaked", false, false, false, List.of())
        };
        String put = "{\"key\": \"a\", \"value\": \"1\"}";
        Queue<String> codes = new ConcurrentLinkedQueue<>();

        try (TestCluster cluster = TestCluster.start(folder);
                var callers = Executors.newVirtualThreadPerTaskExecutor()) {
            assertThat(cluster.succeed(0, "update/cell-1/put", put)
                            .body()
                            .path("heights")
                            .has("g1"))
                    .isTrue();
            cluster.admin().inject(1, Faults.dropping(List.of("g0-r0")));
            for (int sent = 0; !codes.contains("unauthorized"); sent++) {
                callers.execute(() -> codes.add(cluster.callWithoutKey(0, "update/cell-1/put", put, leaked)
                        .code()));
                Thread.sleep(100);
                if (sent == 5) {
                    ClientKeys.revoke(folder, "leaked");
                }
            }
            KeyCheck.awaitClientKeys(folder, false, false, new Watch(TestCluster.PATIENCE, _ -> {}));
            cluster.admin().inject(1, Faults.NONE);
        }

        assertThat(codes).doesNotContain("ok");
    }

    @Test
    void aChangeOfNodesThatACutLinkHoldsIsNotBegunAfterItsKeysRevocation() throws InterruptedException {
        ClusterFolder folder = TestCluster.plan(2, 1).create(dir);
        String key = ClientKeys.add(folder, "leaked", true, false, false, List.of());
        var wish = new Wish(7, "nothing", new Goal.None(), folder.config().topology(), Signers.NONE, Enrolment.NONE);

        try (TestCluster cluster = TestCluster.start(folder);
                var leaked = new AdminClient(folder, key)) {
            cluster.admin().inject(0, Faults.dropping(List.of("g1-r0")));
            var request = leaked.request(1, "/v1/admin/wish?group=0").POST(BodyPublishers.ofByteArray(wish.toBytes()));
            var reply = CompletableFuture.supplyAsync(() -> leaked.send(1, request, TestCluster.PATIENCE));
            Thread.sleep(300);
            ClientKeys.revoke(folder, "leaked");
            eventually(
                    "the leader has ended the key",
                    () -> leaked.survey(List.of(folder.config().member(0)))
                            .getFirst()
                            .isUnknown());
            cluster.admin().inject(0, Faults.NONE);

            assertThat(reply.join().statusCode()).isNotEqualTo(200);
        }
    }

    /** Neither node can vouch for the other, though they make a majority. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodesThatReachOnlyEachOtherTakeNoKeyButTheOperators(boolean oldDisk) throws IOException {
        ClusterFolder folder = TestCluster.plan(1, 3).create(dir);
        String[] leaked = {"Authorization", "Bearer " + ClientKeys.add(folder, "leaked", true, false, false, List.of())
        };
        String old = Files.readString(dir.resolve(ClusterFile.NAME));
        try (TestCluster cluster = TestCluster.start(folder)) {
            Cli.run("key", "revoke", "leaked", "--cluster", dir).output();
            List.of(0, 1, 2).forEach(cluster.nodes::kill);
            Files.move(folder.node(2).data(), dir.resolve("lost"));
            if (oldDisk) {
                Files.delete(folder.node(1).data().resolve(RevocationsFile.NAME));
            } else {
                Files.move(folder.node(1).data(), dir.resolve("lost-too"));
            }
            Files.writeString(dir.resolve(ClusterFile.NAME), old);

            List.of(1, 2).forEach(cluster.nodes::start);
            for (int node : List.of(1, 2)) {
                eventually(
                        "it tells its operator",
                        () -> !cluster.admin().status(node).isDown());
                assertThat(List.of("/v1/nodes", "/metrics", "/v1/survey"))
                        .allMatch(path -> cluster.get(node, path, leaked).statusCode() == 503);
                assertThat(List.of("force-election", "shut-down", "roster"))
                        .allMatch(command -> cluster.callWithoutKey(node, "admin/" + command, "", leaked)
                                .code()
                                .equals("unauthorized"));
                assertThat(cluster.get(node, "/v1/admin/status", leaked).statusCode())
                        .isEqualTo(403);
            }
            assertThat(Cli.run("status", "--cluster", dir).out()).contains("which keys are revoked");

            cluster.nodes.start(0);
            for (int node : List.of(1, 2)) {
                eventually(
                        "the key is refused",
                        () -> cluster.get(node, "/v1/nodes", leaked).statusCode() == 401);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeWithAnEmptyDiskAndAnOldFileLearnsOfARevocationBeforeItAnswers(boolean admin) throws IOException {
        ClusterFolder folder = TestCluster.plan(1, 3).create(dir);
        String[] leaked = {"Authorization", "Bearer " + ClientKeys.add(folder, "leaked", admin, false, false, List.of())
        };
        String old = Files.readString(dir.resolve(ClusterFile.NAME));
        try (TestCluster cluster = TestCluster.start(folder)) {
            Cli.run("key", "revoke", "leaked", "--cluster", dir).output();
            cluster.nodes.kill(2);
            Files.move(folder.node(2).data(), dir.resolve("lost"));
            Files.writeString(dir.resolve(ClusterFile.NAME), old);

            List.of(0, 1).forEach(cluster.nodes::freeze);
            cluster.nodes.start(2);
            eventually("it listens", () -> !cluster.admin().status(2).isDown());
            TestCluster.Result early = cluster.callWithoutKey(2, "update/cell-0/put", "{}", leaked);
            if (admin) {
                assertThat(List.of("found?group=0&total=1&offset=0", "roster"))
                        .map(command -> cluster.callWithoutKey(2, "admin/" + command, "", leaked)
                                .code())
                        .containsOnly("unauthorized");
            }
            List.of(0, 1).forEach(cluster.nodes::resume);
            cluster.nodes.awaitReady(TestCluster.PATIENCE);

            assertThat(cluster.get(2, "/v1/nodes", leaked).statusCode()).isEqualTo(401);
            assertThat(early.body().toString()).contains("unavailable");
            Path record = folder.node(2).data().resolve(RevocationsFile.NAME);
            eventually(
                    "it has recorded that",
                    () -> Files.exists(record)
                            && contentOf(record.toFile(), UTF_8).contains("leaked:"));
        }
    }

    @Test
    void anOutageIsNotBlamedOnAKey() {
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(1, 3), dir)) {
            List.of(0, 1).forEach(cluster.nodes::kill);
            eventually("the last node is not ready", () -> !cluster.admin().isReady(2));

            assertThat(Cli.run("call", "read", "cell-0", "get", "\"a\"", "--cluster", dir)
                            .complaint())
                    .contains("no node is ready");
        }
    }

    @Test
    void aClusterThatHasHadUsersStaysClosedAndSoDoesItsBackup() throws IOException {
        Path first = dir.resolve("first");
        Path backup = dir.resolve("backup");
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(1, 1), first)) {
            String open = Files.readString(first.resolve(ClusterFile.NAME));
            assertThat(keylessCall(cluster)).isEqualTo("ok");
            Cli.run("key", "add", "web", "--test-issuer", "--cluster", first).output();
            Cli.run("key", "revoke", "web", "--cluster", first).output();
            assertThat(keylessCall(cluster)).isEqualTo("unauthorized");

            Files.writeString(first.resolve(ClusterFile.NAME), open);
            Cli.run("backup", backup, "--cluster", first).output();
        }

        Path second = dir.resolve("second");
        assertThat(Cli.run("restore", backup, "--dir", second, "--port", FreePorts.find(2))
                        .output())
                .contains("every call needs a key", "anonymous.key");
        try (TestCluster cluster = TestCluster.start(ClusterFolder.open(second))) {
            assertThat(keylessCall(cluster)).isEqualTo("unauthorized");
        }
    }

    @Test
    void aRevocationDoesNotTakeAFoldersWordThatNoNodeRuns() {
        TestCluster.plan(1, 1).create(dir);
        assertThat(Cli.run("key", "revoke", "client", "--cluster", dir).complaint())
                .contains("another copy");
        assertThat(Cli.run("key", "check", "--cluster", dir).complaint()).contains("another copy");
        assertThat(Cli.run("key", "check", "--never-started", "--cluster", dir).output())
                .contains("not running");
    }

    @Test
    void norDoesAReplacementTakeItsWordThatItHasTheLatestKeys() {
        TestCluster.start(TestCluster.plan(1, 3), dir).close();

        assertThat(Cli.run("replace", "g0-r1", "--host", "127.0.0.1", "--force", "--cluster", dir)
                        .complaint())
                .contains("nothing was changed", "--latest-keys");
        assertThat(ClusterFolder.open(dir).config().member(1).generation()).isZero();
    }

    @Test
    void aReplacementEndsTheOldKeyThoughNoNodeAnswers() {
        Member old = TestCluster.plan(1, 3).create(dir).config().member(1);
        assertThat(Cli.run("replace", old.id(), "--host", "127.0.0.1", "--force", "--latest-keys", "--cluster", dir)
                        .complaint())
                .contains("nothing was changed", "--latest-data");
        long beforeMicros = System.currentTimeMillis() * 1000;
        Cli.run(
                        "replace",
                        old.id(),
                        "--host",
                        "127.0.0.1",
                        "--force",
                        "--latest-keys",
                        "--never-lost-updates",
                        "--cluster",
                        dir)
                .output();

        assertThat(ClusterFolder.open(dir)
                        .config()
                        .changes()
                        .signers()
                        .keyEnds()
                        .get(HexFormat.of().formatHex(old.publicKey())))
                .isBetween(beforeMicros, System.currentTimeMillis() * 1000);
    }

    @Test
    void andSoDoesOneThatIsKilled() throws InterruptedException {
        Member old = TestCluster.plan(1, 3).create(dir).config().member(1);
        long beforeMicros = System.currentTimeMillis() * 1000;

        Process replacing = Cli.start(
                "replace",
                old.id(),
                "--host",
                "127.0.0.1",
                "--force",
                "--latest-keys",
                "--never-lost-updates",
                "--cluster",
                dir);
        try {
            eventually(
                    "the file has the successor",
                    () -> ClusterFolder.open(dir).config().member(1).generation() == 1);
        } finally {
            replacing.destroyForcibly().waitFor();
        }

        ClusterConfig config = ClusterFolder.open(dir).config();
        assertThat(config.signers().counts(old.publicKey(), beforeMicros)).isTrue();
        assertThat(config.signers().counts(old.publicKey(), (System.currentTimeMillis() + 31_000) * 1000))
                .isFalse();
        // On a busy machine the kill may come too late.
        assertThat(Cli.run("status", "--json", "--cluster", dir)
                        .output()
                        .contains("`stillframe replace g0-r1` has not finished"))
                .isEqualTo(config.changes().signers().keyEnds().isEmpty());
    }

    private static String keylessCall(TestCluster cluster) {
        return RawHttp.send(cluster.folder().config().member(0), "GET /v1/nodes", "", "Host: 127.0.0.1")
                .code();
    }

    private static Socket begin(Member node, String key, String target) throws IOException {
        var socket = new Socket(node.host(), node.httpPort());
        socket.setSoTimeout((int) TestCluster.PATIENCE.toMillis());
        send(
                socket,
                target + " HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer " + key
                        + "\r\nTransfer-Encoding: chunked\r\n\r\n");
        return socket;
    }

    private static String chunk(String text) {
        return Integer.toHexString(text.length()) + "\r\n" + text + "\r\n";
    }

    private static void send(Socket socket, String text) {
        try {
            socket.getOutputStream().write(text.getBytes(UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
