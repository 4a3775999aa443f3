package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.group.catalog.Consent;
import dev.stillframe.core.group.catalog.Reservation;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An erasing deployment reaches only g0, which then loses its majority. It needs that deployment to rejoin, and g1 begins to move a shard to it. */
class RejoinAmidMovesTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = Stock.class) class Shop {}
            record Item(int count%s) {}
            @Service(name = "stock", shards = 2) class Stock {
                static final Table<Integer, Item> HELD = Table.of("held", Integer.class, Item.class).shardedByKey();
                @Exposed public static void put(Update cx, @ShardKey int key) { cx.put(HELD, key, new Item(key%s)); }
                @Exposed public static int get(Read cx, @ShardKey int key) { return cx.get(HELD, key).orElseThrow().count(); }
            }
            """;
    private static final byte[] MARKED = TestJars.compile(SOURCE.formatted(", int mark", ", 1"));
    private static final byte[] BARE = TestJars.compile(SOURCE.formatted("", ""));
    private static final String FIELD = "Item.mark";
    private static final int KEYS = 8;

    private final Stage stage = new Stage(MARKED, 2).consentingToLosses();
    private final SimulatedCluster cluster = stage.cluster;

    @Test
    void theMoveIsUndoneAtOnceAndKeepsNoDeploymentOut() {
        for (int key = 0; key < KEYS; key++) {
            stage.update(0, "stock.put", key).body();
        }
        stage.upgradeAllBut(1, BARE, Consent.toErase(FIELD));
        cluster.group(0).forEach(Machine::kill);
        List.of(0, 1).forEach(node -> cluster.machine(node).drive().insert(new MemoryDisk()));
        cluster.group(0).forEach(Machine::start);
        cluster.await("the advice", () -> stage.warnings().toString().contains("lost a deployment"));
        stage.runFor(Reservation.LEASE_MICROS / 1000);
        assertThat(((Failure) cluster.tryDeploy(3, MARKED, 1)).message()).contains("erased in g0 but not in g1");

        stage.administer(3, 1, new Command.MoveShard("stock-1", 0)).body();
        stage.runFor(500);

        assertThat(stage.administer(3, 1, new Command.MoveShard("stock-1", 0, true))
                        .message())
                .contains("stock-1 stays in g1, since g0 runs another version");
        assertThat(cluster.tryDeploy(3, BARE, 1, FIELD)).isInstanceOf(Answer.class);
        cluster.awaitReady();
        stage.runFor(3_000);
        for (int key = 0; key < KEYS; key++) {
            assertThat(stage.read(0, "stock.get", key).outcome()).isEqualTo(String.valueOf(key));
            stage.update(0, "stock.put", key).body();
        }
        stage.assertUnharmed();
    }
}
