package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.simulator.LinkFault;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A handler passes the time to one group, and then calls another, whose links are too slow for any try. */
class StalledHandlerTimeTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Orders.class, Prices.class, Stock.class}) class Shop {}

            @Service(name = "orders") class Orders {
                static final Table<Integer, Long> HELD = Table.of("held", Integer.class, Long.class);

                @Exposed public static void place(Update cx, int item) { cx.send(Orders::hold, item); }

                public static void hold(Update cx, int item) {
                    cx.call(Prices::price, cx.now());
                    cx.call(Stock::left, item);
                    cx.put(HELD, item, cx.now().toEpochMilli());
                }

                @Exposed public static long held(Read cx, int item) { return cx.get(HELD, item).orElse(0L); }
            }

            @Service(name = "prices") class Prices {
                public static int price(Read cx, Instant at) { return 5; }
            }

            @Service(name = "stock") class Stock {
                static final Table<Integer, Integer> ALL = Table.of("all", Integer.class, Integer.class);
                public static int left(Read cx, int item) { return cx.get(ALL, item).orElse(1); }
            }
            """);

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void itsTimeIsNoOlderThanTwoTries(long seed) {
        Stage stage = new Stage(JAR, new Topology(3, 1), Limits.DEFAULTS, 256 << 20, seed);
        Map<String, Integer> homes = stage.cluster.machine(0).replica().status().services();
        int orders = homes.get("orders");
        int stock = homes.get("stock");
        Set<Integer> others = stage.cluster.nodes(node -> node != stock);
        stage.cluster.network().add(LinkFault.lag(others, Set.of(stock), 3_000_000));
        stage.cluster.network().add(LinkFault.lag(Set.of(stock), others, 3_000_000));
        stage.runFor(1_000);
        stage.update(orders, "orders.place", 1).result();
        stage.runFor(40_000);
        assertThat(stage.read(orders, "orders.held", 1).outcome()).isEqualTo("0");

        long healedMs = stage.cluster.machine(orders).clocks().trueWallMicros() / 1000;
        stage.cluster.network().heal();
        stage.runFor(15_000);

        assertThat(stage.read(orders, "orders.held", 1).result().asLong()).isGreaterThan(healedMs - 11_000);
    }
}
