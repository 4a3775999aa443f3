package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.metrics.Counter;
import org.junit.jupiter.api.Test;

/** A fetch that is sent again because its scans are slow does not make its replica busier. */
class RepeatedFetchesTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Orders.class, Stock.class}) class Shop {}

            @Service(name = "orders") class Orders {
                @Exposed public static int place(Update cx, int lines) {
                    return cx.askEach(Stock::count, IntStream.range(0, lines).boxed().toList()).get().size();
                }
            }

            @Service(name = "stock") class Stock {
                static final Table<Integer, Integer> ITEMS = Table.of("items", Integer.class, Integer.class);

                @Exposed public static void fill(Update cx) { for (int i = 0; i < 500; i++) { cx.put(ITEMS, i, i); } }
                public static int count(Read cx, int from) { return cx.scan(ITEMS, from, null, 200).size(); }
            }
            """);

    @Test
    void oneUpdatesScansAreNotTurnedAwayForTheirOwnRepeats() {
        Stage stage = new Stage(JAR, new Topology(2, 1), Limits.DEFAULTS, 256 << 20, 1);
        stage.update(0, "stock.fill", "{}").result();
        var homes = stage.cluster.awaitLeader(0).replica().status().services();
        stage.cluster.machine(homes.get("stock")).drive().slowBy(100_000);

        assertThat(stage.update(homes.get("orders"), "orders.place", 100).outcome())
                .isEqualTo("100");
        assertThat(stage.count(Counter.FETCHES_RETRIED)).isPositive();
    }
}
