package dev.stillframe.system;

import static dev.stillframe.system.TwoGroups.ALL;
import static dev.stillframe.system.TwoGroups.FRESH;
import static dev.stillframe.system.TwoGroups.G0;
import static dev.stillframe.system.TwoGroups.G1;
import static dev.stillframe.system.TwoGroups.step;
import static dev.stillframe.system.TwoGroups.valueIn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.Faults;
import dev.stillframe.history.probe.Argument;
import dev.stillframe.history.probe.Step;
import dev.stillframe.system.TestCluster.Result;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** P3 against real processes, when a group restarts out of the other's hearing and its wall clocks are wrong. */
class WrongClockTest {
    private static final long HOUR_MS = 3_600_000;
    private static final Step BOTH = step("cell-0", "a", step("cell-1", "a"));

    @Test
    void p3NobodySeesTheSecondOfTwoUpdatesThatWereStampedInTheWrongOrderWithoutTheFirst(@TempDir Path dir) {
        try (var cluster = new TwoGroups(dir)) {
            restartAnHourAhead(cluster);

            Result first = cluster.update(3, "cell-1", new Argument.Put("a", "first"));
            Result second = cluster.update(0, "cell-0", new Argument.Put("a", "second"));

            assertThat(frameOf(second)).isLessThan(frameOf(first));
            assertThat(cluster.get(0, "cell-0", "a", FRESH)).isEqualTo("second");
            assertThat(cluster.get(3, "cell-1", "a", FRESH)).isEqualTo("first");
            // By its stamps g1 was down when this token was given, and it cannot ask g0 whether that history is lost.
            TestCluster.eventually("g1 says why it cannot take the token", () -> {
                Result read = cluster.call(3, "cell-1", step("cell-1", "a").walk(), "Stillframe-Token", second.token());
                assertThat(read.code()).isIn("unavailable", "deadline");
                return read.body().toString().contains("no group that does was running");
            });
            assertThat(cluster.call(0, "cell-0", BOTH.walk()).code()).isIn("unavailable", "deadline");

            // Only this node hears both groups, and it must choose a frame while their stamps are an hour apart.
            cluster.nodes.admin().inject(0, Faults.NONE);
            assertInOrder(cluster.read(0, BOTH, "Stillframe-Token", second.token()));

            cluster.heal();
            ALL.forEach(node -> assertInOrder(cluster.read(node, BOTH, "Stillframe-Token", second.token())));
        }
    }

    /** A group takes the time for which it was down from the time of day in its last block. */
    private static void restartAnHourAhead(TwoGroups cluster) {
        G0.forEach(node -> cluster.nodes.admin().inject(node, Faults.dropping(List.of("g1-r0", "g1-r1", "g1-r2"))));
        G1.forEach(node -> cluster.nodes.admin().inject(node, Faults.ofWallClock(-HOUR_MS)));
        TestCluster.eventually(
                "its time follows its clocks",
                () -> G1.stream()
                        .map(node -> cluster.nodes.admin().status(node).json().at("/gauges/time_ms"))
                        .anyMatch(time -> time.isNumber() && time.asLong() < System.currentTimeMillis() - HOUR_MS / 2));
        cluster.update(3, "cell-1", new Argument.Put("b", "before"));
        G1.forEach(cluster.nodes::kill);
        G1.forEach(cluster.nodes::start);
        // Only the replica that all others back asks the witness.
        TestCluster.eventually("one waits for its witness", () -> {
            Optional<Integer> waiting = G1.stream()
                    .filter(node -> cluster.nodes.admin().status(node).awaitsWitnesses())
                    .findFirst();
            waiting.ifPresent(cluster.nodes.admin()::forceElection);
            return waiting.isPresent();
        });
        cluster.nodes.awaitReady(TestCluster.PATIENCE);
    }

    private static void assertInOrder(Result read) {
        assertThat(List.of(
                        valueIn(read.body().at("/result/calls/0")),
                        valueIn(read.body().get("result"))))
                .containsExactly("first", "second");
    }

    private static long frameOf(Result result) {
        return result.body().get("frame").asLong();
    }
}
