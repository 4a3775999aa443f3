package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.across.message.TimerQuery;
import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.updates.submit.Command;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nearly every row, message and timer here lies on disk. */
class ColdRowsTest {
    private static final int ROWS = 2_000;
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = Stock.class) class Shop {}
            @Service(name = "stock", shards = 2) class Stock {
                public record Id(@ShardKey int store, int item) {}
                public record Item(int next, int sold, String text) {}
                static final Table<Id, Item> ITEMS = Table.of("items", Id.class, Item.class).shardedBy("store");
                @Exposed public static void fill(Update cx, @ShardKey int store) {
                    for (int i = 0; i < 2000; i++) { cx.put(ITEMS, new Id(store, i), new Item((i + 617) % 2000, 0, "x".repeat(100))); }
                }
                @Exposed public static int sell(Update cx, Id id) {
                    Item item = cx.get(ITEMS, id).orElse(new Item(0, -1000, ""));
                    cx.put(ITEMS, id, new Item(item.next(), item.sold() + 1, item.text()));
                    return item.next();
                }
                @Exposed public static void chain(Update cx, @ShardKey int store) {
                    for (int i = 0, item = 0; i < 1000; i++) { item = sell(cx, new Id(store, item)); }
                }
                @Exposed public static void post(Update cx, @ShardKey int store) {
                    for (int i = 0; i < 500; i++) { cx.sendAt(cx.now().plusSeconds(5), Stock::sell, new Id(store, i * 617 % 2000)); }
                }
                @Exposed public static void nothing(Update cx, @ShardKey int store) {}
                @Exposed public static List<Integer> count(Read cx, @ShardKey int store) {
                    var rows = cx.scanPrefix(ITEMS, 5000, store);
                    return List.of(rows.size(), rows.stream().mapToInt(row -> row.value().sold()).sum());
                }
            }
            """);

    private final Stage stage =
            new Stage(JAR, 2, Limits.DEFAULTS.with(Limit.PAGE_CACHE_KIB, 8).with(Limit.CHECKPOINT_BYTES, 256 << 10));

    ColdRowsTest() {
        stage.update(0, "stock.fill", 1).body();
        stage.runFor(2_000);
    }

    @Test
    void aRunThatMissedARowCountsForNothingAndAnUpdateBehindItGoesFirst() {
        // A quick disk may bring the row before the second update has even arrived.
        int home = stage.cluster.awaitLeader(0).replica().status().gauges().get("data_bytes") > 100_000 ? 0 : 1;
        int leader = stage.cluster.awaitLeader(home).node();
        stage.cluster.machine(leader).drive().slowBy(200_000);
        Stage.Reply cold = stage.startUpdate(leader, "stock.sell", "{'store':1,'item':700}", null);
        Stage.Reply warm = stage.startUpdate(leader, "stock.nothing", 1, null);
        assertThat(stage.await(cold).outcome()).isEqualTo("1317");
        assertThat(stage.count(Counter.ROWS_AWAITED)).isPositive();
        assertThat(stage.await(warm).body().get("heights").get("g" + home).asLong())
                .as("%s %s", warm.body(), cold.body())
                .isLessThan(cold.body().get("heights").get("g" + home).asLong());
        stage.cluster.machine(leader).drive().slowBy(0);
        assertSold(1);
    }

    @Test
    void anUpdateWhoseRowsEachNameTheNextEndsInTime() {
        stage.await(stage.startUpdateWithin(1_000, 0, "stock.chain", 1)).body();
        assertSold(1_000);
    }

    @Test
    void rowsAndTimersStayWholeThroughAMoveAndAResharding() {
        stage.update(0, "stock.post", 1).body();
        stage.administer(0, 0, new Command.MoveShard("stock-0", 1)).body();
        stage.administer(0, 1, new Command.MoveShard("stock-1", 0)).body();
        stage.runFor(3_000);
        assertThat(stage.count(Counter.SHARDS_TAKEN_OVER)).isEqualTo(2);
        stage.administer(0, 1, new Command.ReshardService("stock", 4)).body();
        stage.runFor(4_000);
        assertThat(stage.cluster.awaitLeader(0).replica().status().services()).hasSize(4);
        assertSold(500);
    }

    @Test
    void anOperatorCancelsTimersThatLieOnDisk() {
        stage.update(0, "stock.post", 1).body();
        stage.update(0, "stock.fill", 1).body();
        stage.runFor(1_000);
        var all = new Triage(Triage.Verb.CANCEL_TIMERS, new TimerQuery("", "", "", 0, Timer.Place.FIRST).toText());
        assertThat(IntStream.range(0, 2)
                        .map(group -> stage.administer(0, group, new Command.Messages(all))
                                .result()
                                .asInt())
                        .sum())
                .isEqualTo(500);
        stage.runFor(5_000);
        assertSold(0);
    }

    private void assertSold(int sold) {
        stage.assertUnharmed();
        for (int node = 0; node < 6; node++) {
            assertThat(stage.read(node, "stock.count", 1).outcome()).isEqualTo("[" + ROWS + "," + sold + "]");
        }
    }
}
