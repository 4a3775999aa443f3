package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Shards move between real groups while a client counts. */
class MovedShardsTest {
    private static final String WALK = "{\"keys\": [\"a\"], \"calls\": [{\"service\": \"cell-1\", \"keys\": [\"a\"]}]}";
    private static final String APPEND = "{\"key\": \"a\", \"value\": \"x\"}";

    @TempDir
    Path dir;

    @Test
    void tokensKeysProofsAndBackupsOutliveAMoveWhichNeedsNoCommandToFinish() throws IOException {
        Path folder = dir.resolve("cluster");
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(2, 3), folder)) {
            cluster.admin().deploy(Tally.FIRST.jarIn(dir), 1);
            TestCluster.Result keyed = cluster.succeed(0, "update/cell-1/append", APPEND, "Idempotency-Key", "once");
            Path before = proof(cluster, "before.json");
            assertThat(run(folder, "move", "cell", "g0").complaint()).contains("name one, such as cell-0");
            assertThat(run(folder, "move", "cell-99", "g0").complaint()).contains("no service named cell-99");
            assertThat(run(folder, "move", "cell-1", "g7").complaint()).contains("g7");

            try (var counting = new Counting(urls(cluster), "a")) {
                assertThat(run(folder, "move", "cell-1", "g0").output()).contains("cell-1 is in g0");
                // It is asked for once, while the target is frozen, and nobody follows it.
                List.of(0, 1, 2).forEach(cluster.nodes::freeze);
                eventually("the source is asked", () -> ask(cluster, "counts", 1, 0) == 200);
                List.of(0, 1, 2).forEach(cluster.nodes::resume);
                eventually(
                        "the move ends by itself",
                        () -> cluster.admin().status(0).shardsOf(0).contains("counts"));
                counting.awaitProgress();
                run(folder, "move", "front", "g1").output();
                counting.awaitProgress();
            }

            assertThat(cluster.succeed(4, "update/cell-1/append", APPEND, "Idempotency-Key", "once")
                            .body())
                    .isEqualTo(keyed.body());
            assertThat(cluster.succeed(4, "read/cell-0/walk", WALK, "Stillframe-Token", keyed.token())
                            .body()
                            .at("/result/calls/0/values/a")
                            .asText())
                    .isEqualTo("x");
            for (Path proof : List.of(before, proof(cluster, "after.json"))) {
                assertThat(run(folder, "verify", proof, "--app", "probe", "--app", dir.resolve("FIRST.jar"))
                                .output())
                        .startsWith("verified");
            }
            run(folder, "backup", dir.resolve("backup")).output();
        }
        Path restored = dir.resolve("restored");
        Cli.run("restore", dir.resolve("backup"), "--dir", restored, "--replicas", 1, "--port", FreePorts.find(8))
                .output();
        try (TestCluster cluster = TestCluster.start(ClusterFolder.open(restored))) {
            assertThat(cluster.succeed(1, "update/cell-1/append", APPEND)
                            .body()
                            .path("result")
                            .asText())
                    .isEqualTo("xx");
            assertThat(cluster.admin().status(1).shardsOf(0)).contains("cell-1", "counts");
        }
    }

    @Test
    void aNewGroupTakesItsShareAndAFoundingOneIsEmptiedAndRemoved() throws IOException {
        Path folder = dir.resolve("cluster");
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(2, 1).withFirstPort(FreePorts.find(8)), folder)) {
            IntStream.range(0, 24)
                    .forEach(cell ->
                            cluster.succeed(1, "update/cell-" + cell + "/append", APPEND, "Idempotency-Key", "k"));
            Process adding = Cli.start("group", "add", "--cluster", folder);
            eventually(
                    "the new node is listed",
                    () -> ClusterFolder.open(folder).config().members().size() == 3);
            cluster.nodes.follow();
            assertThat(adding.onExit().join().exitValue()).isZero();

            assertThat(run(folder, "status").output()).contains("hottest and largest", "UPDATES/S");
            assertThat(run(folder, "balance", "--seconds", 1).output().lines())
                    .filteredOn(line -> line.matches("stillframe move cell-\\d+ g2"))
                    .hasSize(8);
            assertThat(run(folder, "group", "remove", "g0").complaint()).contains("balance --empty g0");
            run(folder, "balance", "--seconds", 1, "--empty", "g0", "--apply").output();
            eventually(
                    "g0 is removed", () -> run(folder, "group", "remove", "g0").status() == 0);

            for (int cell = 0; cell < 24; cell++) {
                assertThat(cluster.succeed(1, "update/cell-" + cell + "/append", APPEND, "Idempotency-Key", "l")
                                .body()
                                .path("result")
                                .asText())
                        .isEqualTo("xx");
            }
            // Its first service would have gone to g0.
            run(folder, "deploy", Tally.FIRST.jarIn(dir)).output();
            cluster.succeed(1, "update/counts/add", "\"a\"");
            eventually(
                    "the message arrives",
                    () -> cluster.call(1, "read/front/noted", "\"a\"")
                                    .body()
                                    .at("/result/total")
                                    .asInt()
                            > 0);
        }
    }

    private static int ask(TestCluster cluster, String shard, int group, int to) {
        var request = cluster.admin()
                .request(3, "/v1/admin/move?group=" + group + "&to=" + to)
                .POST(BodyPublishers.ofString(shard));
        return cluster.admin().send(3, request, TestCluster.PATIENCE).statusCode();
    }

    private Path proof(TestCluster cluster, String name) throws IOException {
        String key = "Bearer " + cluster.folder().adminKey();
        var answer = cluster.succeed(3, "read/cell-0/walk", WALK, "Stillframe-Proof", "true", "Authorization", key);
        return Files.writeString(dir.resolve(name), answer.body().toString());
    }

    private static List<String> urls(TestCluster cluster) {
        ClusterConfig config = cluster.folder().config();
        return config.members().stream().map(config::url).map(URI::toString).toList();
    }

    private static Cli run(Path folder, Object... arguments) {
        return Cli.run(Stream.concat(Stream.of(arguments), Stream.of("--cluster", folder))
                .toArray());
    }
}
