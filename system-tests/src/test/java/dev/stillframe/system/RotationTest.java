package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.NodeStatus;
import dev.stillframe.cluster.PrivateFile;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each kind of key is replaced under calls that are never retried, and the old one is then refused. */
class RotationTest {
    private static final String PUT = "{\"key\": \"a\", \"value\": \"1\"}";
    private static final String WALK = "{\"keys\": [\"a\"]}";
    private static final int NODES = 3;
    private static final int LAST = NODES - 1;

    @TempDir
    static Path dir;

    private static TestCluster cluster;

    @BeforeAll
    static void start() {
        cluster = TestCluster.start(TestCluster.plan(1, NODES).withTls(), dir.resolve("cluster"));
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void statusNamesARotationUntilItIsFinished() {
        cli("key", "add", "late").output();
        cli("rotate", "key", "late").output();
        assertThat(cli("status").output()).contains("`stillframe rotate key late` has not finished");

        cli("rotate", "key", "late", "--finish").output();
        assertThat(cli("status").output()).doesNotContain("rotate key late");
    }

    @Test
    void aRetryUnderTheNewClientKeyIsRecognised() {
        String old = cli("key", "add", "app").output().strip();
        String young = cli("rotate", "key", "app").output().strip();
        assertThat(cli("rotate", "key", "app").complaint()).contains("--finish");
        awaitEverywhere(young, "ok");
        TestCluster.Result first = call(0, old, "update/cell-0/put", PUT, "Idempotency-Key", "once");
        assertThat(first.code()).isEqualTo("ok");

        cli("rotate", "key", "app", "--finish").output();
        awaitEverywhere(old, "unauthorized");
        assertThat(call(1, young, "update/cell-0/put", PUT, "Idempotency-Key", "once")
                        .body()
                        .get("result"))
                .isEqualTo(first.body().get("result"));
        assertThat(call(1, young, "update/cell-0/put", PUT.replace('1', '2'), "Idempotency-Key", "once")
                        .code())
                .isNotEqualTo("ok");
    }

    @Test
    void tokensOutliveTheClusterKeyAndItsHoldersDoNot() throws IOException {
        String token = call(0, clientKey(), "update/cell-0/put", PUT).token();
        Path old = copyOf("cluster.key");
        underCalls("rotate", "cluster-key");

        assertThat(call(1, clientKey(), "read/cell-0/walk", WALK, "Stillframe-Token", token)
                        .code())
                .isEqualTo("ok");
        assertRefusedWith(old, LAST, "it does not have this cluster's key");
    }

    @Test
    void nodesRefuseOldCertificatesAndClientsTheOldAuthority() throws IOException {
        Path oldAuthority = Files.copy(cluster.folder().authorityCertificate(), dir.resolve("ca.pem"));
        Path outdatedFolder = OtherCopiesTest.keysOf(cluster.folder().path(), dir.resolve("outdated"));
        assertThat(cli("rotate", "authority", "--finish").complaint()).contains("Begin with");
        cli("rotate", "authority").output();
        restart();
        underCalls("rotate", "authority", "--finish");
        assertThat(PrivateFile.read(cluster.folder().authorityCertificate()))
                .doesNotContain(PrivateFile.read(oldAuthority));
        try (var outdated =
                new AdminClient(new ClusterFolder(dir, cluster.folder().config()), clientKey())) {
            assertThat(outdated.survey(cluster.folder().config().members())).allMatch(NodeStatus::isUntrusted);
        }

        assertThat(Cli.run("replace", "g0-r1", "--force", "--host", "127.0.0.1", "--cluster", outdatedFolder)
                        .complaint())
                .contains("out of date");

        Path old = copyOf("tls.pem");
        underCalls("rotate", "certificates");
        assertRefusedWith(old, 0, "its certificate has been rotated away");
    }

    private static void underCalls(String... command) {
        var done = new AtomicBoolean();
        String key = clientKey();
        try (var client = new AdminClient(cluster.folder(), key)) {
            var calls = CompletableFuture.runAsync(
                    () -> {
                        for (int turn = 0; !done.get(); turn++) {
                            var put = call(client, turn % NODES, "update/cell-0/put", PUT);
                            assertThat(put.code()).as(put.message()).isEqualTo("ok");
                            var read = call(
                                    client,
                                    (turn + 1) % NODES,
                                    "read/cell-0/walk",
                                    WALK,
                                    "Stillframe-Token",
                                    put.token());
                            assertThat(read.code()).as(read.message()).isEqualTo("ok");
                        }
                    },
                    Thread::startVirtualThread);
            try {
                cli(Stream.concat(Stream.of(command), Stream.of("--wait-s", "60"))
                                .toArray(String[]::new))
                        .output();
            } finally {
                done.set(true);
            }
            calls.join();
        }
    }

    /** Starts the last node with an old file, and then with its own again. */
    private static void assertRefusedWith(Path old, int witness, String complaint) throws IOException {
        Path file = cluster.folder().node(LAST).path().resolve(old.getFileName());
        String own = PrivateFile.read(file);
        cluster.nodes.stop(LAST);
        Files.copy(old, file, REPLACE_EXISTING);
        cluster.nodes.start(LAST);
        eventually(
                complaint,
                () -> PrivateFile.read(cluster.nodes.logFile(witness)).contains(complaint));
        cluster.nodes.stop(LAST);
        PrivateFile.write(file, own);
        restart();
    }

    private static void restart() {
        if (cluster.nodes.isRunning(LAST)) {
            cluster.nodes.stop(LAST);
        }
        cluster.nodes.start(LAST);
        try (var admin = new AdminClient(cluster.folder())) {
            eventually("it is ready again", () -> admin.isReady(LAST));
        }
    }

    private static Path copyOf(String name) throws IOException {
        return Files.copy(cluster.folder().node(LAST).path().resolve(name), dir.resolve(name));
    }

    private static void awaitEverywhere(String key, String code) {
        eventually(
                "every node says " + code,
                () -> IntStream.range(0, NODES)
                        .allMatch(node ->
                                call(node, key, "read/cell-0/walk", WALK).code().equals(code)));
    }

    private static String clientKey() {
        return cluster.folder().clientKey();
    }

    private static TestCluster.Result call(int node, String key, String call, String argument, String... headers) {
        try (var client = new AdminClient(cluster.folder(), key)) {
            return call(client, node, call, argument, headers);
        }
    }

    private static TestCluster.Result call(
            AdminClient client, int node, String call, String argument, String... headers) {
        var request = client.request(node, "/v1/" + call).POST(BodyPublishers.ofString(argument));
        return TestCluster.Result.of(
                client.send(node, headers.length == 0 ? request : request.headers(headers), TestCluster.PATIENCE));
    }

    private static Cli cli(String... words) {
        return Cli.run(Stream.concat(
                        Stream.of(words),
                        Stream.of("--cluster", cluster.folder().path()))
                .toArray());
    }
}
