package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two groups of one replica share a node, which starts whatever has become of the folder of g1. */
class DamagedFolderTest {
    @TempDir
    Path dir;

    private TestCluster cluster;
    private Path held;

    @BeforeEach
    void create() {
        Path shop = dir.resolve("shop");
        Cli.run(
                        "init",
                        "--dir",
                        shop,
                        "--port",
                        FreePorts.find(8),
                        "--groups",
                        2,
                        "--replicas",
                        1,
                        "--layout",
                        "shared")
                .output();
        cluster = TestCluster.of(ClusterFolder.open(shop));
        held = shop.resolve("node-0/data/g1-r0");
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aVolumeThatIsNotMountedKeepsOnlyItsReplicaDownAndOnlyUntilItIs() throws IOException {
        Path away = Files.move(held, dir.resolve("away"));
        Files.createSymbolicLink(held, dir.resolve("volume"));

        startAndFindOnlyTheOtherGroup();

        Files.move(away, dir.resolve("volume"));
        awaitLeader("g1-r0");
    }

    @Test
    void soDoesADamagedIdentity() throws IOException {
        Path damaged = Files.write(held.resolve("identity.toml"), new byte[100]);

        startAndFindOnlyTheOtherGroup();

        Files.delete(damaged);
        awaitLeader("g1-r0");
    }

    @Test
    void aDraftThatAKillHasLeftInANewFolderIsNobodysData() throws IOException {
        ClusterFolder.delete(held);
        Files.createFile(Files.createDirectory(held).resolve("text-draft"));

        cluster.nodes.start(numberOf("node-0"));

        eventually(
                "g1-r0 runs, blank",
                () -> cluster.admin().status(numberOf("g1-r0")).isEmpty());
    }

    private void startAndFindOnlyTheOtherGroup() {
        cluster.nodes.start(numberOf("node-0"));
        awaitLeader("g0-r0");
        assertThat(cluster.admin().status(numberOf("g1-r0")).isDown()).isTrue();
    }

    private void awaitLeader(String replica) {
        eventually(replica + " leads", () -> {
            cluster.nodes.requireNoUnplannedExit();
            return cluster.admin().status(numberOf(replica)).isLeader();
        });
    }

    private int numberOf(String name) {
        return cluster.folder().config().member(name).node();
    }
}
