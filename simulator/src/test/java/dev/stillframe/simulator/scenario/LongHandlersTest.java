package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.simulator.Machine;
import org.junit.jupiter.api.Test;

/** Handlers that make many calls, each after the last one's answer. */
class LongHandlersTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Orders.class, Prices.class, Tax.class}) class Shop {}

            @Service(name = "orders") class Orders {
                static final Table<Integer, String> HEARD = Table.of("heard", Integer.class, String.class);

                @Exposed public static void place(Update cx, int items) { cx.send(Orders::bill, items, Orders::billed, items); }

                public static int bill(Update cx, int items) {
                    int total = 0;
                    for (int item = 0; item < items; item++) { total += cx.call(Prices::price, item); }
                    return cx.call(Tax::gross, total);
                }

                public static void billed(Update cx, int items, Outcome<Integer> outcome) {
                    cx.put(HEARD, items, outcome instanceof Outcome.Failed<Integer> failed ? failed.code() : "done");
                }

                @Exposed public static List<String> heard(Read cx) {
                    return cx.scan(HEARD, null, null, 10).stream().map(Row::value).toList();
                }
            }

            @Service(name = "prices") class Prices { public static int price(Read cx, int item) { return 1; } }

            @Service(name = "tax") class Tax { public static int gross(Read cx, int total) { return total; } }
            """);

    private final Stage stage = new Stage(JAR, 3, Limits.DEFAULTS.with(Limit.MAX_DEADLINE_MS, 1_000));

    @Test
    void oneThatCanNeverFinishFailsAndLetsTheNextRun() {
        stage.update(0, "orders.place", 3_000).result();
        stage.update(0, "orders.place", 1).result();
        stage.runFor(15_000);

        assertThat(stage.read(0, "orders.heard", "{}").outcome()).isEqualTo("['done','over_budget']");
    }

    @Test
    void oneThatFitsOnAnIdleClusterRunsThoughEveryBlockIsALittleSlow() {
        stage.update(0, "orders.place", 150).result();
        for (int stall = 0; stall < 900; stall++) {
            stage.cluster.group(0).forEach(Machine::pause);
            stage.runFor(40);
            stage.cluster.group(0).forEach(Machine::resume);
            stage.runFor(5);
        }

        assertThat(stage.read(0, "orders.heard", "{}").outcome()).isEqualTo("['done']");
    }

    @Test
    void oneThatAnOutageHoldsUpWaitsHoweverManyCallsItMakesMeanwhile() {
        stage.cluster.group(2).forEach(Machine::kill);
        stage.update(0, "orders.place", 80).result();
        stage.runFor(20_000);
        stage.cluster.group(2).forEach(Machine::start);

        stage.awaitOutcome(0, "orders.heard", "{}", "['done']");
    }
}
