package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.updates.submit.Command;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** P1: a group that still deletes its copy of a merged shard takes none of the keys of that shard's heir. */
class OldCopysKeysTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "bank", services = Bank.class) class App {}
            @Service(name = "bank", shards = 2, reshardable = true) class Bank {
                static final Table<Integer, Integer> BALANCES = Table.of("balances", Integer.class, Integer.class).shardedByKey();
                static final Table<Integer, String> FILES = Table.of("files", Integer.class, String.class).shardedByKey();
                @Exposed public static void load(Update cx, int from) {
                    for (int id = from; id < from + 100; id++) { cx.put(FILES, 2 * id, "x".repeat(10_000)); }
                }
                @Exposed public static int deposit(Update cx, @ShardKey int id) {
                    cx.put(BALANCES, id, cx.get(BALANCES, id).orElse(0) + 1);
                    return cx.get(BALANCES, id).orElseThrow();
                }
            }
            """);

    private final Stage stage = new Stage(JAR, new Topology(2, 1), Limits.DEFAULTS, 512 << 20, 1);

    @Test
    void aRetryRunsOnceThoughItsShardCameBackUnderANewName() {
        move("bank-1", 1, 0);
        reshard(0, 1);
        IntStream.range(0, 60)
                .forEach(part -> stage.update(0, "bank-0.load", 100 * part).body());
        depositOnce();
        stage.cluster.machine(0).drive().slowBy(400_000);
        move("bank-0", 0, 1);
        reshard(1, 2);
        assertThat(Move.find(stage.cluster.machine(0).replica().tip().state(), "bank-0"))
                .as("the old copy")
                .isNotNull();
        // One request must do, however long the deletion takes.
        stage.administer(1, 1, new Command.MoveShard("bank-1", 0)).body();
        stage.runFor(90_000);
        assertThat(groupOf("bank-1", 1)).isZero();

        depositOnce();
    }

    private void depositOnce() {
        for (int id = 0; id < 10; id++) {
            assertThat(stage.await(stage.startUpdate(1, "bank.deposit", id, "deposit " + id))
                            .outcome())
                    .isEqualTo("1");
        }
    }

    private void reshard(int group, int shards) {
        for (int tries = 0; !isDone(stage.administer(group, group, new Command.ReshardService("bank", shards))); ) {
            assertThat(++tries).isLessThan(600);
            stage.runFor(100);
        }
    }

    private static boolean isDone(Stage.Reply reply) {
        return reply.code().equals("ok") && reply.body().path("stage").asText().equals("done");
    }

    private void move(String shard, int from, int to) {
        for (int tries = 0; groupOf(shard, from) != to || groupOf(shard, to) != to; ) {
            assertThat(++tries).isLessThan(600);
            var _ = stage.administer(from, from, new Command.MoveShard(shard, to));
            stage.runFor(100);
        }
    }

    private int groupOf(String shard, int asked) {
        return stage.cluster.machine(asked).replica().status().services().getOrDefault(shard, -1);
    }
}
