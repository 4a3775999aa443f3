package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.cluster.ClusterFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A command that changes keys succeeds only once the nodes have taken the change, and `status` names those that have not. */
class KeyChangeTest {
    @TempDir
    Path dir;

    @Test
    void withNoAdminKeyNodesAreNamedUntilTheyHaveReadTheFile() throws IOException {
        Path desk = TestCluster.plan(1, 1).withTls().create(dir.resolve("desk")).path();
        Cli prepared = run("key add contractor", desk);
        String key = prepared.output().strip();
        assertThat(prepared.err()).contains("not running", "g0-r0");
        Path host = copy(desk, dir.resolve("host"));
        Path hostsFile = host.resolve(ClusterFile.NAME);

        try (TestCluster cluster = TestCluster.start(ClusterFolder.open(host))) {
            Files.move(desk.resolve("admin.key"), dir.resolve("admin.key"));
            assertThat(run("key revoke contractor --wait-s 0", desk).complaint())
                    .contains("cluster.toml is changed", "g0-r0: ", "may still accept a revoked key");
            Files.move(dir.resolve("admin.key"), desk.resolve("admin.key"));
            assertThat(run("status", desk).output())
                    .contains("g0-r0: it still accepts", "contractor")
                    .doesNotContain("healthy");
            assertThat(withOtherKeys(desk)).containsExactly("g0-r0");

            Files.writeString(hostsFile, Files.readString(desk.resolve(ClusterFile.NAME)) + "oops\n");
            eventually("it says why", () -> run("status", desk).output().contains("is not TOML"));

            Files.copy(desk.resolve(ClusterFile.NAME), hostsFile, REPLACE_EXISTING);
            eventually("it has read the file", () -> statusOf(cluster, 0, key) == 401);
            run("key check", desk).output();
            assertThat(run("status", desk).output()).contains("g0: healthy");
            assertThat(withOtherKeys(desk)).isEmpty();
            assertThat(TestCluster.Result.of(cluster.get(0, "/v1/keys", "Authorization", "Bearer " + key))
                            .body()
                            .toString())
                    .contains("fingerprint")
                    .doesNotContain("admin");

            assertThat(run("rotate cluster-key --wait-s 0", desk).complaint()).contains("g0-r0");
            assertThat(withOtherKeys(desk)).containsExactly("g0-r0");
        }
        assertThat(run("key revoke client --wait-s 0", desk).complaint()).contains("g0-r0: cannot reach");
        assertThat(run("key revoke client", host).err()).contains("not running");
    }

    @Test
    void aChangeHoldsOnEveryNodeWhenItsCommandSucceeds() {
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(1, 3).withTls(), dir)) {
            String second = run("key add second --admin", dir).output().strip();
            assertThat(Stream.of(0, 1, 2).map(node -> statusOf(cluster, node, second)))
                    .containsOnly(200);

            String own = cluster.folder().adminKey();
            run("key revoke admin", dir).output();
            assertThat(Stream.of(0, 1, 2).map(node -> statusOf(cluster, node, own)))
                    .containsOnly(401);

            cluster.nodes.kill(2);
            assertThat(run("key revoke client --wait-s 3", dir).complaint())
                    .contains("g0-r2: cannot reach")
                    .doesNotContain("g0-r0:", "g0-r1:");
            cluster.nodes.start(2);
            eventually("it has the keys", () -> run("key check", dir).status() == 0);
            assertThat(statusOf(cluster, 2, cluster.folder().clientKey())).isEqualTo(401);
        }
    }

    @Test
    void keysChangeWithNoFileCopiedAlsoWhileTheFirstGroupIsDown() throws IOException {
        Path desk = TestCluster.plan(2, 1).withTls().create(dir.resolve("desk")).path();
        Path other = copy(desk, dir.resolve("other"));
        Path host = copy(desk, dir.resolve("host"));
        Path edited = dir.resolve("edited.toml");

        try (TestCluster cluster = TestCluster.start(ClusterFolder.open(host))) {
            String key = run("key add shop --admin", desk).output().strip();
            assertThat(Stream.of(0, 1).map(node -> adminStatusOf(cluster, node, key)))
                    .containsOnly(200);

            String printed = run("config", other).output();
            Files.writeString(edited, printed.replaceFirst("(?s)(name = \"shop\".*?admin = )true", "$1false"));
            assertThat(run("apply " + edited, other).output()).contains("'shop' is changed");
            assertThat(Stream.of(0, 1).map(node -> adminStatusOf(cluster, node, key)))
                    .containsOnly(403);
            Files.writeString(edited, printed.replaceFirst("(?s)(name = \"shop\".*?proofs = )false", "$1true"));
            assertThat(run("apply " + edited, other).complaint()).contains("nothing was changed", "[shop]");

            cluster.nodes.kill(0);
            assertThat(run("key revoke shop --wait-s 2", desk).complaint()).contains("g0-r0: cannot reach");
            assertThat(statusOf(cluster, 1, key)).isEqualTo(401);
            cluster.nodes.start(0);
            eventually(
                    "its peer has told it",
                    () -> !cluster.admin().status(0).isDown() && statusOf(cluster, 0, key) == 401);
        }
    }

    private static int adminStatusOf(TestCluster cluster, int node, String key) {
        return cluster.get(node, "/v1/admin/status", "Authorization", "Bearer " + key)
                .statusCode();
    }

    private static int statusOf(TestCluster cluster, int node, String key) {
        return cluster.get(node, "/v1/nodes", "Authorization", "Bearer " + key).statusCode();
    }

    private static Stream<String> withOtherKeys(Path folder) throws IOException {
        return new ObjectMapper()
                .readTree(run("status --json", folder).output())
                .required("nodes_with_other_keys")
                .valueStream()
                .map(JsonNode::asText);
    }

    private static Cli run(String command, Path folder) {
        return Cli.run(Stream.concat(Stream.of(command.split(" ", -1)), Stream.of("--cluster", folder))
                .toArray());
    }

    private static Path copy(Path from, Path to) throws IOException {
        try (Stream<Path> files = Files.walk(from)) {
            for (Path file : files.toList()) {
                Files.copy(file, to.resolve(from.relativize(file)));
            }
        }
        return to;
    }
}
