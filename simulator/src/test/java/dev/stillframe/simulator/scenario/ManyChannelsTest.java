package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.thread.DiskWaits;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Each pair of shards that has had a message keeps two rows, and those may lie on disk like any others. */
class ManyChannelsTest {
    private static final int USERS = 100;
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "demo", services = Users.class) class Demo {}
            @Service(name = "users", shards = 200) class Users {
                static final Table<Integer, Integer> GOT = Table.of("got", Integer.class, Integer.class).shardedByKey();
                @Exposed public static void greet(Update cx, @ShardKey int from) {
                    for (int to = 0; to < 10; to++) { cx.send(Users::hear, to); }
                }
                @Exposed public static void broadcast(Update cx, @ShardKey int from) {
                    for (int to = 0; to < 400; to++) { cx.send(Users::hear, to); }
                }
                public static void hear(Update cx, @ShardKey int to) { cx.put(GOT, to, cx.get(GOT, to).orElse(0) + 1); }
                @Exposed public static int got(Read cx, @ShardKey int to) { return cx.get(GOT, to).orElse(0); }
            }
            """);

    @Test
    void theirRowsAreNotKeptInMemory() {
        assertThat(new PlatformRow[] {PlatformRow.CHANNELS, PlatformRow.RECEIVED, PlatformRow.MERGED_QUEUES})
                .noneMatch(kind ->
                        StateKeys.RESIDENT.has(kind.key().string("users-1").toBytes()));
    }

    @Test
    void eachMessageRunsOnceThroughElectionsMovesAndReshardingsOnATinyCache() {
        Stage stage =
                new Stage(JAR, 2, Limits.DEFAULTS.with(Limit.PAGE_CACHE_KIB, 8).with(Limit.CHECKPOINT_BYTES, 64 << 10));
        greetAll(stage);
        Machine leader = stage.cluster.awaitLeader(0);
        leader.kill();
        leader.start();
        stage.cluster.awaitReady();
        awaitAll(stage, 1);

        long rows = receivedRows(stage, 0) + receivedRows(stage, 1);
        for (int shard = 0; shard < 10; shard += 2) {
            var move = new Command.MoveShard("users-" + shard, 1);
            stage.cluster.await(
                    "the move",
                    () -> Stream.of(0, 1)
                                    .map(group -> stage.administer(0, group, move)
                                            .body()
                                            .get("stage")
                                            .asText())
                                    .toList()
                                    .getLast()
                                    .equals("done")
                            && stage.warnings().isEmpty());
        }
        greetAll(stage);
        awaitAll(stage, 2);
        assertThat(receivedRows(stage, 0) + receivedRows(stage, 1))
                .as("none lost, and none left behind")
                .isEqualTo(rows);

        stage.reshard(1, "users", 400);
        stage.reshard(1, "users", 200);
        greetAll(stage);
        awaitAll(stage, 3);
        assertThat(stage.count(Counter.ROWS_AWAITED)).isPositive();
        stage.assertUnharmed();
    }

    @Test
    void aBurstOnColdChannelsNeedsFewLoadsForEachMessage() {
        Stage stage = new Stage(
                JAR,
                new Topology(1, 1),
                Limits.DEFAULTS.with(Limit.PAGE_CACHE_KIB, 8).with(Limit.CHECKPOINT_BYTES, 64 << 10),
                256 << 20,
                1);
        int senders = 20;
        for (int burst = 1; burst <= 2; burst++) {
            long before = stage.count(Counter.ROWS_AWAITED);
            for (int from = 0; from < senders; from++) {
                stage.update(0, "users.broadcast", from).body();
            }
            long sent = 400L * burst * senders;
            stage.cluster.await("the messages", () -> stage.count(Counter.MESSAGES_HANDLED) >= sent);
            stage.runFor(2_000);

            assertThat(stage.count(Counter.ROWS_AWAITED) - before).isLessThan(3L * senders * 400);
        }
        stage.assertUnharmed();
    }

    @Test
    void aMergeWhoseCountsNoBlockCouldHoldIsRefused() {
        Stage stage = new Stage(JAR, 1, Limits.DEFAULTS, 16 << 20, 1);
        for (int from = 0; from < 100; from++) {
            stage.update(0, "users.broadcast", from).body();
            stage.runFor(50);
        }
        stage.awaitOutcome(0, "users.got", 399, "100");

        var merge = new Command.ReshardService("users", 1);
        stage.administer(0, 0, merge).body();
        stage.runFor(500);

        assertThat(stage.administer(0, 0, merge).message()).contains("so many pairs of shards");
        stage.update(0, "users.greet", 1).body();
    }

    private static void greetAll(Stage stage) {
        IntStream.range(0, USERS)
                .forEach(from -> stage.update(0, "users.greet", from).body());
    }

    private static void awaitAll(Stage stage, int rounds) {
        IntStream.range(0, 10).forEach(to -> stage.awaitOutcome(0, "users.got", to, "" + rounds * USERS));
    }

    private static long receivedRows(Stage stage, int group) {
        var state = stage.cluster.awaitLeader(group).replica().tip().state();
        return DiskWaits.allowed(() ->
                StateKeys.allUnder(state, PlatformRow.RECEIVED.key().toBytes()).count());
    }
}
