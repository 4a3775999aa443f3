package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.simulator.Machine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A handler passes the time to each of its calls, which together take longer than any one try has. */
class TimedHandlersTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Orders.class, Prices.class}) class Shop {}
            record Ask(int item, Instant at) {}

            @Service(name = "orders") class Orders {
                static final Table<Long, Instant> TIMES = Table.of("times", Long.class, Instant.class);
                static final Table<Integer, Integer> BILLS = Table.of("bills", Integer.class, Integer.class);

                @Exposed public static void place(Update cx, int items) { cx.send(Orders::bill, items); }

                public static void bill(Update cx, int items) {
                    int total = 0;
                    for (int item = 0; item < items; item++) { total += cx.call(Prices::price, new Ask(item, cx.now())); }
                    cx.put(BILLS, 0, total);
                    note(cx);
                }

                @Exposed public static void note(Update cx) { cx.put(TIMES, cx.newId(), cx.now()); }

                @Exposed public static String billed(Read cx) {
                    List<Instant> times = cx.scan(TIMES, null, null, 100).stream().map(Row::value).toList();
                    return times.equals(times.stream().sorted().toList()) ? "" + cx.get(BILLS, 0).orElse(0) : "time went back";
                }
            }

            @Service(name = "prices") class Prices {
                static final Table<Integer, Integer> ALL = Table.of("all", Integer.class, Integer.class);
                public static int price(Read cx, Ask ask) { return cx.get(ALL, ask.item()).orElse(1); }
            }
            """);

    private final Stage stage = new Stage(JAR, 2, Limits.DEFAULTS.with(Limit.MAX_DEADLINE_MS, 1_000));

    @ParameterizedTest
    @ValueSource(ints = {0, 49, 60, 75, 80, 100, 120, 124, 140, 160})
    void itEndsAndIsToldNoEarlierTimeThanAnUpdateBeforeIt(int blocksBeforeThatUpdate) {
        stage.update(0, "orders.place", 120).result();
        runSlowBlocks(blocksBeforeThatUpdate);
        stage.update(0, "orders.note", "{}").result();
        runSlowBlocks(900);

        assertThat(stage.read(0, "orders.billed", "{}").outcome()).isEqualTo("'120'");
    }

    @Test
    void oneThatIsOvertakenAgainAndAgainFailsAndFreesItsQueue() {
        stage.update(0, "orders.place", 120).result();
        stage.update(0, "orders.place", 1).result();
        for (int round = 0; round < 60; round++) {
            stage.startUpdate(0, "orders.note", "{}", null);
            runSlowBlocks(12);
        }
        assertThat(stage.read(0, "orders.billed", "{}").outcome()).isEqualTo("'1'");
        assertThat(stage.warnings()).anyMatch(warning -> warning.contains("1 failed message"));
    }

    private void runSlowBlocks(int blocks) {
        for (int block = 0; block < blocks; block++) {
            stage.cluster.group(0).forEach(Machine::pause);
            stage.runFor(40);
            stage.cluster.group(0).forEach(Machine::resume);
            stage.runFor(5);
        }
    }
}
