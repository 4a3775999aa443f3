package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A group loses a deployment, and the beginning of a resharding on which the other group waits for its word. */
class LostCoordinatorTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = Stock.class) class Shop {}
            @Service(name = "stock", shards = 2) class Stock {
                static final Table<Integer, Integer> HELD = Table.of("held", Integer.class, Integer.class).shardedByKey();
                @Exposed public static int add(Update cx, @ShardKey int key) { cx.put(HELD, key, 1); return %d; }
            }
            """;

    private final Stage stage = new Stage(TestJars.compile(SOURCE.formatted(1)), 2).consentingToLosses();
    private final SimulatedCluster cluster = stage.cluster;

    @Test
    void theReshardingDoesNotKeepTheDeploymentFromBeingRepeated() {
        byte[] jar = TestJars.compile(SOURCE.formatted(2));
        cluster.machine(2).kill();
        cluster.deploy(jar, 1);
        Machine other = cluster.awaitLeader(1);
        while (!cluster.timeline()
                .runUntil(() -> other.replica().status().warnings().toString().contains("is going from"), 200_000)) {
            cluster.administer(0, 0, new Command.ReshardService("stock", 4), _ -> {});
        }
        cluster.group(0).forEach(Machine::kill);
        List.of(0, 1).forEach(node -> cluster.machine(node).drive().insert(new MemoryDisk()));
        cluster.group(0).forEach(Machine::start);
        cluster.await("the advice", () -> stage.warnings().toString().contains("lost a deployment"));

        assertThat(cluster.tryDeploy(3, jar, 1)).isInstanceOf(Answer.class);
        cluster.awaitReady();
        stage.runFor(3_000);
        for (int key = 0; key < 8; key++) {
            assertThat(stage.update(0, "stock.add", key).outcome()).isEqualTo("2");
        }
        stage.reshard(0, "stock", 4);
        stage.assertUnharmed();
    }
}
