package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static dev.stillframe.system.TwoGroups.ALL;
import static dev.stillframe.system.TwoGroups.FRESH;
import static dev.stillframe.system.TwoGroups.G0;
import static dev.stillframe.system.TwoGroups.step;
import static dev.stillframe.system.TwoGroups.valueIn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.Faults;
import dev.stillframe.history.probe.Argument;
import dev.stillframe.system.TestCluster.Result;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The promises about updates, P1, P6 and P8, against real processes. */
class UpdatePromisesTest {
    private static TwoGroups cluster;

    @BeforeAll
    static void start(@TempDir Path dir) {
        cluster = new TwoGroups(dir);
    }

    @AfterEach
    void heal() {
        cluster.heal();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void p1AnAcknowledgedUpdateSurvivesEveryCrashAndALostDisk() throws IOException {
        cluster.nodes.kill(2);
        var append = new Argument.Append("survivor", "once");
        Result first = cluster.settle(0, "cell-0", append, "Idempotency-Key", "survivor");
        assertThat(first.code()).isEqualTo("ok");

        // Of the two replicas that hold it, one forgets.
        ALL.forEach(cluster.nodes::kill);
        try (Stream<Path> files = Files.list(cluster.nodes.folder().node(0).data())) {
            for (Path file : files.toList()) {
                Files.delete(file);
            }
        }
        cluster.heal();

        assertThat(G0)
                .allSatisfy(node -> assertThat(cluster.get(node, "cell-0", "survivor", FRESH))
                        .isEqualTo("once"));
        Result retry = cluster.settle(4, "cell-0", append, "Idempotency-Key", "survivor");
        assertThat(retry.body().get("heights")).isEqualTo(first.body().get("heights"));
        assertThat(cluster.get(4, "cell-0", "survivor", FRESH)).isEqualTo("once");
    }

    @Test
    void p1NothingIsAcknowledgedBeforeAMajorityHasSyncedIt() {
        int leader = cluster.leader(0);
        List<Integer> followers = G0.stream().filter(node -> node != leader).toList();
        followers.forEach(
                node -> cluster.nodes.admin().inject(node, Faults.of(new Faults.DiskFaults(600_000, false, false))));

        Result result =
                cluster.call(leader, "cell-0", new Argument.Put("unsynced", "1"), "Stillframe-Deadline-Ms", "1000");

        followers.forEach(cluster.nodes::kill);
        assertThat(result.code()).isIn("outcome_unknown", "unavailable");
    }

    @Test
    void p1ACutOffLeaderRefusesUpdatesAndARetryRunsOnce() {
        int leader = cluster.leader(0);
        var append = new Argument.Append("cut", "once");
        cluster.cutOff(leader);

        Result refused =
                cluster.call(leader, "cell-0", append, "Idempotency-Key", "cut", "Stillframe-Deadline-Ms", "1000");
        Result retried = cluster.settle((leader + 1) % 3, "cell-0", append, "Idempotency-Key", "cut");
        cluster.heal();

        assertThat(refused.code()).isIn("outcome_unknown", "unavailable");
        assertThat(retried.code()).isEqualTo("ok");
        assertThat(cluster.get(leader, "cell-0", "cut", FRESH)).isEqualTo("once");
    }

    @Test
    void p6EveryReplicaReplaysAChainedUpdateAlikeWithoutTheGroupThatItRead() {
        cluster.update(0, "cell-1", new Argument.Put("source", "then"));
        Result recorded = cluster.update(0, "cell-0", new Argument.Recording("copy", step("cell-1", "source"), true));
        cluster.update(0, "cell-1", new Argument.Put("source", "now"));
        long height = recorded.body().at("/heights/g0").asLong();
        List<String> line = cluster.log(cluster.leader(0), height, height);

        ALL.forEach(cluster.nodes::kill);
        G0.forEach(cluster.nodes::start);
        TestCluster.eventually("the replica that the others back waits for its witness", () -> {
            Optional<Integer> waiting = G0.stream()
                    .filter(node -> cluster.nodes.admin().status(node).awaitsWitnesses())
                    .findFirst();
            waiting.ifPresent(cluster.nodes.admin()::forceElection);
            return waiting.isPresent();
        });
        cluster.nodes.awaitReady(TestCluster.PATIENCE);

        assertThat(valueIn(recorded.body().path("result"))).isEqualTo("then");
        for (int node : G0) {
            assertThat(cluster.log(node, height, height)).isEqualTo(line);
            assertThat(cluster.get(node, "cell-0", "copy", FRESH))
                    .isEqualTo(recorded.body().path("result").toString());
            assertThat(cluster.nodes
                            .admin()
                            .status(node)
                            .json()
                            .at("/counters/rebuilds")
                            .asInt(-1))
                    .isZero();
        }
    }

    @Test
    void p8AGroupCarriesOnWhileAnotherHasNoMajority() {
        cluster.nodes.kill(3);
        cluster.nodes.kill(4);

        for (int node : G0) {
            String token = cluster.update(node, "cell-0", new Argument.Put("alone", "v" + node))
                    .token();
            Result read =
                    cluster.read(node, step("cell-2", "alone", step("cell-0", "alone")), "Stillframe-Token", token);
            assertThat(valueIn(read.body().at("/result/calls/0"))).isEqualTo("v" + node);
        }
        cluster.update(0, "cell-0", new Argument.Relay("mail", "late", List.of("cell-1")));
        assertThat(cluster.call(0, "cell-1", step("cell-1", "mail").walk(), FRESH)
                        .code())
                .isIn("unavailable", "deadline");

        cluster.heal();
        eventually("the message arrives", () -> cluster.get(5, "cell-1", "mail").equals("late"));
    }
}
