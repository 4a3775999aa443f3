package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.simulator.Machine;
import org.junit.jupiter.api.Test;

/** Handlers whose calls, one after another, take longer than any one try has. A try has room for 200 rounds at best. */
class DistantHandlersTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Orders.class, Prices.class}) class Shop {}

            @Service(name = "orders") class Orders {
                static final Table<Integer, String> HEARD = Table.of("heard", Integer.class, String.class);

                @Exposed public static void place(Update cx, int items) { cx.send(Orders::bill, items, Orders::billed, items); }

                public static int bill(Update cx, int items) {
                    int first = cx.call(Prices::first, 0);
                    int total = 0;
                    for (int item = first; item < first + items; item++) { total += cx.call(Prices::price, item); }
                    return total;
                }

                public static void billed(Update cx, int items, Outcome<Integer> outcome) {
                    cx.put(HEARD, items, switch (outcome) {
                        case Outcome.Failed<Integer> failed -> failed.code();
                        case Outcome.Done<Integer> done -> "" + done.value();
                    });
                }

                @Exposed public static List<String> heard(Read cx) {
                    return cx.scan(HEARD, null, null, 10).stream().map(Row::value).toList();
                }
            }

            @Service(name = "prices") class Prices {
                static final Table<String, Integer> NOW = Table.of("now", String.class, Integer.class);
                @Exposed public static void set(Update cx, int price) { cx.put(NOW, "price", price); }
                @Exposed public static void retire(Update cx, int first) { cx.put(NOW, "first", first); }
                public static int first(Read cx, int unused) { return cx.get(NOW, "first").orElse(0); }
                public static int price(Read cx, int item) {
                    while (item < first(cx, 0)) { }
                    return cx.get(NOW, "price").orElse(1);
                }
            }
            """);

    private final Stage stage = new Stage(JAR, 2, Limits.DEFAULTS.with(Limit.MAX_DEADLINE_MS, 1_000));

    @Test
    void oneWithTooManyCallsFailsAndLetsTheNextRun() {
        stage.update(0, "orders.place", 3_000).result();
        stage.update(0, "orders.place", 1).result();

        assertThat(heardAfterSlowBlocks(500)).isEqualTo("['1','over_budget']");
    }

    @Test
    void oneWithFewerRunsOnTheAnswersOfOneFrame() {
        stage.update(0, "orders.place", 190).result();
        assertThat(heardAfterSlowBlocks(50)).isEqualTo("[]");
        stage.update(3, "prices.set", 2).result();

        assertThat(heardAfterSlowBlocks(450)).isEqualTo("['380']");
    }

    /** Its earlier calls would now be over their budget. */
    @Test
    void callsThatItNoLongerMakesNeitherRefuseItNorCount() {
        stage.update(0, "orders.place", 190).result();
        assertThat(heardAfterSlowBlocks(80)).isEqualTo("[]");
        stage.update(3, "prices.retire", 1_000).result();

        assertThat(heardAfterSlowBlocks(600)).isEqualTo("['190']");
    }

    private String heardAfterSlowBlocks(int blocks) {
        for (int block = 0; block < blocks; block++) {
            stage.cluster.group(0).forEach(Machine::pause);
            stage.runFor(40);
            stage.cluster.group(0).forEach(Machine::resume);
            stage.runFor(5);
        }
        return stage.read(0, "orders.heard", "{}").outcome();
    }
}
