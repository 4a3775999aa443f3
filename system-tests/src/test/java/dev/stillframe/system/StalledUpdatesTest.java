package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.Faults;
import dev.stillframe.cluster.NodeStatus;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Updates that take far more than they are counted for. The counted limits are raised, to stand for too low a price. */
class StalledUpdatesTest {
    private static final Limits LIMITS = Limits.DEFAULTS
            .with(Limit.STEPS, Integer.MAX_VALUE)
            .with(Limit.ALLOCATION_BYTES, Integer.MAX_VALUE)
            .with(Limit.UPDATE_CPU_MS, 400);
    private static final String LOWER = "\"\u03a3\".repeat(n).toLowerCase().length()";
    private static final String SLOW = "30000";

    @TempDir
    Path dir;

    private static byte[] jar(String lower) {
        return TestJars.service("""
                static final Table<Integer, Integer> DONE = Table.of("done", Integer.class, Integer.class);

                public record Checked(int n) { public Checked { n = %1$s; } }

                @Exposed public static int lower(Update cx, int n) { cx.put(DONE, n, %1$s); return n; }

                @Exposed public static void later(Update cx, int n) { cx.send(Shop::handle, n); }

                public static void handle(Update cx, int n) { cx.put(DONE, -n, %1$s); }

                @Exposed public static int checked(Update cx, Checked checked) { return checked.n(); }

                @Exposed public static int bulk(Update cx, int n) {
                    long sum = 1;
                    for (int i = 0; i < n; i++) { sum = sum * 31 %% 1_000_003 + i; }
                    cx.put(DONE, 0, (int) sum);
                    return n;
                }

                @Exposed public static int done(Read cx, int key) { return cx.get(DONE, key).orElse(0); }


                """.formatted(lower));
    }

    @Test
    void aStalledCallOrMessageIsRefusedWhileItsGroupGoesOnAndAFixCanBeDeployed() throws IOException {
        try (var cluster = TestCluster.start(TestCluster.plan(1, 3).withLimits(LIMITS), dir)) {
            cluster.admin().deploy(jar(LOWER), 1);
            cluster.succeed(0, "update/shop/lower", "3");

            assertThat(lasting(cluster, 1, "update/shop/lower", SLOW).message())
                    .contains("shop.lower went over", "update_cpu_ms = 400");
            assertThat(lasting(cluster, 2, "update/shop/checked", "{\"n\": " + SLOW + "}")
                            .code())
                    .isEqualTo("over_budget");
            cluster.succeed(0, "update/shop/later", SLOW, "Idempotency-Key", "slow");
            cluster.succeed(0, "update/shop/later", "5", "Idempotency-Key", "quick");
            eventually("the message behind it is handled", () -> done(cluster, -5) == 5);
            assertThat(done(cluster, 30_000)).isZero();
            assertThat(done(cluster, -30_000)).isZero();

            int leader = leaderOf(cluster);
            int heir = (leader + 1) % 3;
            long givenUp = count(cluster, "runs_given_up", leader);
            cluster.nodes.kill(leader);
            assertThat(lasting(cluster, heir, "update/shop/lower", SLOW).code()).isEqualTo("over_budget");
            assertThat(count(cluster, "runs_given_up", leader))
                    .as("runs that the others gave up")
                    .isEqualTo(givenUp);

            cluster.nodes.start(leader);
            cluster.nodes.awaitReady(TestCluster.PATIENCE);
            cluster.admin().deploy(jar("n"), 1);
            assertThat(cluster.succeed(heir, "update/shop/lower", SLOW)
                            .body()
                            .path("result")
                            .asText())
                    .isEqualTo(SLOW);
        }
    }

    @Test
    void aLeaderThatRunsQuickJobsItselfOutlivesAStalledOneAndHandsOverFromAStalledDisk() throws IOException {
        try (var cluster = TestCluster.start(TestCluster.plan(1, 3).withLimits(LIMITS), dir)) {
            cluster.admin().deploy(jar(LOWER), 1);
            IntStream.range(0, 300).forEach(_ -> lasting(cluster, 0, "update/shop/lower", "3"));
            int leader = leaderOf(cluster);
            long elections = count(cluster, "elections_won", -1);

            assertThat(lasting(cluster, leader, "update/shop/lower", SLOW).code())
                    .isEqualTo("over_budget");
            IntStream.range(0, 30).forEach(_ -> cluster.succeed(leader, "update/shop/lower", "3"));
            assertThat(count(cluster, "elections_won", -1)).isEqualTo(elections);

            cluster.admin().inject(leader, Faults.of(new Faults.DiskFaults(600_000, false, false)));
            cluster.succeed(leader, "update/shop/lower", "4");
            eventually("another leads", () -> leaderOf(cluster) != leader);
            cluster.succeed(leader, "update/shop/lower", "5");
        }
    }

    @Test
    void anUpdateThatWasRunningWhenItsLeaderWasKilledIsRunByTheNext() throws IOException {
        try (var cluster =
                TestCluster.start(TestCluster.plan(1, 3).withLimits(LIMITS.with(Limit.UPDATE_CPU_MS, 60_000)), dir)) {
            cluster.admin().deploy(jar(LOWER), 1);
            cluster.succeed(0, "update/shop/lower", "3");
            int leader = leaderOf(cluster);
            int door = (leader + 2) % 3;
            var answer = CompletableFuture.supplyAsync(
                    () -> lasting(cluster, door, "update/shop/bulk", "100000000"), Thread::startVirtualThread);
            eventually(
                    "the others hear of the long run",
                    () -> cluster.admin().status().stream()
                            .allMatch(status -> status.member().node() == leader
                                    || status.json()
                                                    .at("/gauges/quarantined_calls")
                                                    .asInt()
                                            > 0));
            assertThat(cluster.get(leader, "/v1/health").statusCode()).isEqualTo(200);

            cluster.nodes.kill(leader);

            assertThat(answer.join().body().path("result").asInt()).isEqualTo(100_000_000);
            cluster.succeed(door, "update/shop/lower", "4");
        }
    }

    /** Repeats a call for as long as a client would. */
    private static TestCluster.Result lasting(TestCluster cluster, int node, String call, String argument) {
        var last = new TestCluster.Result[1];
        eventually(call + " is answered for good", () -> {
            last[0] = cluster.call(node, call, argument);
            return !List.of("unavailable", "deadline", "overloaded", "outcome_unknown")
                    .contains(last[0].code());
        });
        return last[0];
    }

    private static int done(TestCluster cluster, int key) {
        return cluster.succeed(0, "read/shop/done", "" + key, "Stillframe-Consistency", "fresh")
                .body()
                .path("result")
                .asInt();
    }

    private static int leaderOf(TestCluster cluster) {
        List<NodeStatus> leaders = new ArrayList<>();
        eventually(
                "there is a leader",
                () -> leaders.addAll(cluster.admin().status().stream()
                        .filter(NodeStatus::isLeader)
                        .toList()));
        return leaders.getFirst().member().node();
    }

    private static long count(TestCluster cluster, String counter, int except) {
        return cluster.admin().status().stream()
                .filter(status -> status.member().node() != except)
                .mapToLong(status -> status.json().at("/counters/" + counter).asLong())
                .sum();
    }
}
