package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The way from groups of one replica to larger ones. */
class FinalBackupTest {
    private static final String APPEND = "update/cell-0/append";
    private static final String ENTRY = "{\"key\": \"a\", \"value\": \"x\"}";
    private static final String OTHER = "{\"key\": \"b\", \"value\": \"x\"}";
    private static final String KEY = "Idempotency-Key";

    @Test
    void replicasRefusesAndItsStepsLeaveNothingBehind(@TempDir Path dir) throws IOException {
        Path old = dir.resolve("old");
        Path backup = dir.resolve("backup");
        int oldPort;
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(1, 1), old)) {
            oldPort = cluster.folder().config().member(0).httpPort();
            assertThat(Cli.run("replicas", 3, "--cluster", old).complaint())
                    .contains("do not grow in place", "backup --final BACKUP", "restore BACKUP --dir NEW --replicas 3");
            assertThat(Cli.run("backup", "--final", old, "--cluster", old).complaint())
                    .contains("already holds a cluster");
            cluster.succeed(0, APPEND, ENTRY, KEY, "first");
            TestCluster.eventually(
                    "a keyless update succeeds",
                    () -> cluster.callWithoutKey(0, APPEND, OTHER, KEY, "keyless")
                                    .status()
                            == 200);

            Cli.run("backup", "--final", backup, "--cluster", old).output();
            assertThat(Cli.run("backup", "--final", backup, "--cluster", old).complaint())
                    .contains("is not empty");
            // As if the command had been killed just before its end.
            Files.delete(backup.resolve("backup.toml"));
            cluster.nodes.kill(0);
            cluster.nodes.start(0);
            cluster.nodes.awaitReady(TestCluster.PATIENCE);

            TestCluster.Result refused = cluster.call(0, APPEND, ENTRY, KEY, "second");
            assertThat(refused.status()).isEqualTo(410);
            assertThat(refused.code()).isEqualTo("stopped");
            assertThat(resultOf(cluster.succeed(0, APPEND, ENTRY, KEY, "first")))
                    .isEqualTo("x");
            Cli.run("export", "cell.values", "--to", dir.resolve("rows"), "--cluster", old)
                    .output();
            assertThat(dir.resolve("rows/cell.values.jsonl")).content().contains("\"x\"");
            assertThat(Cli.run("status", "--cluster", old).output()).contains("g0: STOPPED for good: ");
            assertThat(TestCluster.Result.of(cluster.get(0, "/v1/survey"))
                            .body()
                            .at("/groups/0/nodes/0/vitals/stopped")
                            .asBoolean())
                    .isTrue();
            Cli.run("backup", "--final", backup, "--cluster", old).output();
        }

        Path grown = dir.resolve("new");
        assertThat(Cli.run("restore", backup, "--dir", grown, "--replicas", 3, "--port", oldPort)
                        .complaint())
                .contains("took calls on port " + oldPort);
        Cli.run("restore", backup, "--dir", grown, "--replicas", 3, "--port", FreePorts.find(6))
                .output();
        try (TestCluster cluster = TestCluster.start(ClusterFolder.open(grown))) {
            assertThat(resultOf(cluster.succeed(1, APPEND, ENTRY, KEY, "second")))
                    .isEqualTo("xx");
            assertThat(resultOf(cluster.succeed(2, APPEND, ENTRY, KEY, "first")))
                    .isEqualTo("x");
        }

        Path secured = dir.resolve("secured");
        assertThat(Cli.run("restore", backup, "--dir", secured, "--tls", "--port", FreePorts.find(2))
                        .output())
                .contains("anonymous.key");
        String bearer =
                "Bearer " + Files.readString(secured.resolve("anonymous.key")).strip();
        try (TestCluster cluster = TestCluster.start(ClusterFolder.open(secured))) {
            assertThat(resultOf(cluster.succeed(0, APPEND, OTHER, KEY, "keyless", "Authorization", bearer)))
                    .isEqualTo("x");
        }
    }

    private static String resultOf(TestCluster.Result reply) {
        return reply.body().get("result").asText();
    }
}
