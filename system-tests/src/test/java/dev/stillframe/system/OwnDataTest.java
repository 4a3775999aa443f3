package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.FreePorts;
import dev.stillframe.cluster.Installation;
import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.cluster.NodeStatus;
import dev.stillframe.cluster.PemFile;
import dev.stillframe.core.base.cluster.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node runs only on data that was written for it, and on an empty disk only at an operator's word. */
class OwnDataTest {
    private static final Path RELEASED = Path.of("src/test/released/e6bc0b3/cluster");

    @TempDir
    Path dir;

    @Test
    void aFileWithMoreGroupsThanTheDataIsRefused() throws IOException {
        ClusterFolder cluster = TestCluster.plan(1, 1).create(dir);

        edit(dir, text -> text.replace("groups = 1\n", "groups = 2\n") + table("g1-r0") + "number = 1\n");

        assertThat(startOf(cluster.node(0).path()))
                .contains("was written for groups = 1", "says groups = 2", "group add");
    }

    @Test
    void anotherClustersDataAndASiblingsAreRefused() throws IOException {
        ClusterFolder own = TestCluster.plan(1, 3).create(dir.resolve("own"));
        ClusterFolder other = TestCluster.plan(1, 3).create(dir.resolve("other"));

        swap(own.node(0).data(), other.node(0).data());
        swap(own.node(1).data(), own.node(2).data());

        assertThat(startOf(own.node(0).path())).contains("written by another cluster");
        assertThat(startOf(own.node(1).path())).contains("the data of g0-r2, not of g0-r1");
    }

    @Test
    void aReleasesDataIsRefusedUnderMoreGroups() throws IOException {
        Path copy = ReplaceTest.copy(RELEASED, dir.resolve("cluster"));

        edit(copy, text -> text.replace("groups = 2\n", "groups = 3\n") + table("g2-r0"));

        assertThat(startOf(copy.resolve("g0-r0"))).contains("holds rows of", "places in another group");
        assertThat(copy.resolve("g0-r0/data/identity.toml")).doesNotExist();
    }

    @Test
    void aReleasesDataIsRefusedUnderFewerGroups() throws IOException {
        Path copy = ReplaceTest.copy(RELEASED, dir.resolve("cluster"));

        edit(copy, text -> text.substring(0, text.lastIndexOf("[[nodes]]")).replace("groups = 2\n", "groups = 1\n"));

        assertThat(startOf(copy.resolve("g0-r0"))).contains("does not list g1-r0");
    }

    @Test
    void aClusterOnEmptyVolumesWaitsForItsBootstrapWhichNeverHidesALoss() throws IOException {
        ClusterFolder folder = TestCluster.plan(2, 2).create(dir.resolve("cluster"));
        Object[] bootstrap = {"bootstrap", "--cluster", folder.path()};
        try (var nodes = new LocalCluster(folder, TestCluster.OPTIONS)) {
            for (int node = 0; node < 3; node++) {
                startEmpty(nodes, node);
            }
            assertThat(Cli.run(bootstrap).complaint()).contains("g1-r1 does not answer");

            startEmpty(nodes, 3);
            assertThat(Cli.run("status", "--cluster", folder.path()).output())
                    .contains("g0: STUCK", "stillframe bootstrap");
            assertThat(nodes.admin()
                            .send(0, nodes.admin().request(0, "/v1/openapi.json"), TestCluster.PATIENCE)
                            .statusCode())
                    .as("a node that knows no application yet lists no methods")
                    .isEqualTo(503);
            assertThat(Cli.run(bootstrap).output()).contains("Started g0, g1");
            assertThat(nodes.admin().status(0).clusterVersion()).isEqualTo(Version.NEWEST);
            nodes.awaitReady(TestCluster.PATIENCE);
            nodes.admin().deploy(Installation.current().application("probe"), 1);
            eventually(
                    "g0 knows the application",
                    () -> !nodes.admin().status(0).shardsOf(1).isEmpty());
            assertThat(Cli.run(bootstrap).output()).contains("started already");

            nodes.kill(2);
            nodes.kill(3);
            startEmpty(nodes, 2);
            startEmpty(nodes, 3);
            assertThat(Cli.run(bootstrap).complaint()).contains("deployed on g1", "lost its disks");
            assertThat(Cli.run("force-election", "g1-r0", "--cluster", folder.path())
                            .complaint())
                    .contains("has an empty disk");
            assertThat(nodes.admin().status(folder.config().membersOf(1))).allMatch(NodeStatus::isEmpty);
        }
    }

    @Test
    void aFirstGroupThatHasLostItsDisksIsStartedAnewAndRemovedIfItHeldNothing() throws IOException {
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(2, 2), dir.resolve("cluster"))) {
            Path folder = cluster.folder().path();
            Cli.run("balance", "--empty", "g0", "--apply", "--cluster", folder).output();
            for (int node = 0; node < 2; node++) {
                cluster.nodes.kill(node);
            }
            startEmpty(cluster.nodes, 0);
            startEmpty(cluster.nodes, 1);

            assertThat(Cli.run("bootstrap", "--cluster", folder).output()).contains("Started g0");
            Cli.run("group", "remove", "g0", "--cluster", folder).output();

            Cli.run("backup", dir.resolve("backup"), "--cluster", folder).output();
        }
    }

    @Test
    void everyCertificateHasTheFurtherNamesAlsoAfterAReplacement() throws GeneralSecurityException {
        Cli.run(
                        "init",
                        "--dir",
                        dir,
                        "--groups",
                        1,
                        "--port",
                        FreePorts.find(6),
                        "--name",
                        "shop.example",
                        "--name",
                        "127.0.0.9")
                .output();
        Cli.run(
                        "replace",
                        "g0-r1",
                        "--host",
                        "127.0.0.1",
                        "--force",
                        "--latest-keys",
                        "--never-lost-updates",
                        "--cluster",
                        dir)
                .output();

        for (int node = 0; node < 3; node++) {
            assertThat(PemFile.certificate(ClusterFolder.open(dir).node(node).tlsCertificate())
                            .getSubjectAlternativeNames())
                    .map(name -> String.valueOf(name.get(1)))
                    .containsExactly("127.0.0.1", "shop.example", "127.0.0.9");
        }
        assertThat(Cli.run("init", "--dir", dir.resolve("other"), "--name", "a b")
                        .complaint())
                .contains("'a b' is not a host name");
    }

    private void startEmpty(LocalCluster nodes, int node) throws IOException {
        Files.move(
                nodes.folder().node(node).data(),
                Files.createTempDirectory(dir, "lost").resolve("data"));
        nodes.start(node);
        eventually("it answers", () -> !nodes.admin().status(node).isDown());
    }

    private static String startOf(Path node) {
        return Starts.refusalOf(node);
    }

    private void swap(Path one, Path other) throws IOException {
        Path aside = Files.move(one, dir.resolve("aside"));
        Files.move(other, one);
        Files.move(aside, other);
    }

    private static String table(String id) {
        int port = FreePorts.find(2);
        return """

                [[nodes]]
                id = "%s"
                host = "127.0.0.1"
                http_port = %s
                link_port = %s
                public_key = "%s"
                """.formatted(id, port, port + 1, "0".repeat(64));
    }

    private static void edit(Path cluster, UnaryOperator<String> change) throws IOException {
        Path file = cluster.resolve(ClusterFile.NAME);
        Files.writeString(file, change.apply(Files.readString(file)));
    }
}
