package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A run that has read a lent row, or one that is not borrowed yet, decides nothing, and its update holds up no other. Each service has its own group. */
class UncertainRunTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Stock.class, Web.class, Kiosk.class}) class Shop {}
            @Service(name = "stock") class Stock {
                static final Table<Integer, Integer> SOLD = Table.of("sold", Integer.class, Integer.class);
                static final Table<Integer, Integer> TOTALS = Table.of("totals", Integer.class, Integer.class);
                static final Table<Long, String> TEXTS = Table.of("texts", Long.class, String.class);
                static final Table<Integer, String> CACHE = Table.of("cache", Integer.class, String.class).limitedTo(1 << 20);
                @Exposed public static void sell(Update cx, int item) { cx.put(SOLD, item, cx.get(SOLD, item).orElse(0) + 1); }
                @Exposed public static int sold(Read cx, int item) { return cx.get(SOLD, item).orElse(0); }
                @Exposed public static int total(Read cx, int day) { return cx.get(TOTALS, day).orElse(0); }
                @Exposed public static void insist(Update cx, int item) {
                    while (cx.get(SOLD, item).isEmpty()) {}
                    cx.put(TOTALS, 0, cx.get(TOTALS, 0).orElse(0) + 1);
                }
                @Exposed public static void insistLater(Update cx, int item) { cx.send(Stock::insist, item); }
                @Exposed public static int items(Update cx) { return cx.scan(SOLD, null, null, 100).size(); }
                @Exposed public static int takings(Update cx) {
                    return cx.get(SOLD, 2).orElse(0) * cx.call(Web::price, 0) + cx.get(SOLD, 1).orElse(0);
                }
                @Exposed public static void store(Update cx, long id) { cx.put(TEXTS, id, "x".repeat(200_000)); }
                public static void note(Update cx, long id) { cx.put(TEXTS, id, ""); }
                @Exposed public static int charge(Update cx, int more) {
                    int total = more + cx.get(TOTALS, 0).orElseGet(() -> addUp(cx));
                    cx.put(TOTALS, 0, total);
                    return total;
                }
                static int addUp(Update cx) {
                    int total = 0;
                    for (long id = 0; id < 60; id++) { total += cx.get(TEXTS, id).orElse("").length(); }
                    return total;
                }
                @Exposed public static void cache(Update cx, int key) { cx.put(CACHE, key, "x".repeat(20_000)); }
                public static void purge(Update cx, int rows) { cx.scan(CACHE, null, null, rows).forEach(row -> cx.delete(CACHE, row.key())); }
                @Exposed public static boolean cached(Read cx, int key) { return cx.get(CACHE, key).isPresent(); }
            }
            @Service(name = "web") class Web {
                public static int price(Read cx, int item) { return 10; }
                @Exposed @Atomic public static void buy(Update cx, int item) { cx.update(Stock::sell, item); }
                @Exposed @Atomic public static int charge(Update cx, int more) { return cx.update(Stock::charge, more); }
                @Exposed @Atomic public static void reorder(Update cx, int item) {
                    if (cx.call(Stock::sold, item) > 0) { cx.update(Stock::sell, item); } else { cx.update(Kiosk::wish, item); }
                }
                @Exposed @Atomic public static void cache(Update cx, int key) { cx.update(Stock::cache, key); }
                @Atomic public static void purge(Update cx, int rows) { cx.update(Stock::purge, rows); }
                @Exposed public static void renew(Update cx, int key) { cx.send(Web::cache, key); cx.send(Web::purge, 10); }
                @Exposed public static long draw(Update cx) { return cx.newId(); }
                @Exposed @Atomic public static void reserve(Update cx) {
                    cx.update(Stock::note, cx.sendAt(cx.now().plusSeconds(3_600), Web::buy, 1));
                }
            }
            @Service(name = "kiosk") class Kiosk {
                static final Table<Integer, Integer> WISHES = Table.of("wishes", Integer.class, Integer.class);
                public static void wish(Update cx, int item) { cx.put(WISHES, item, 1); }
                @Exposed @Atomic public static void buy(Update cx, int item) { cx.update(Stock::sell, item); }
            }
            """);

    private final Stage stage = new Stage(JAR, 3);

    @Test
    void neitherACallNorAMessageFailsOnALentRowsOldValue() {
        leaveItemOneAtTheKiosk();
        Stage.Reply call = stage.startUpdate(0, "stock.insist", 1, null);
        stage.update(0, "stock.insist_later", 1).body();
        stage.runFor(300);
        stage.cluster.network().heal();

        assertThat(stage.await(call).code()).isEqualTo("ok");
        stage.awaitOutcome(0, "stock.total", 0, "2");
    }

    @Test
    void theRowsOfAWrongGuessCountTowardNoLimit() {
        IntStream.range(0, 60).forEach(id -> stage.update(0, "stock.store", id).body());
        assertThat(stage.update(3, "web.charge", 0).code()).as("a right guess").isEqualTo("over_budget");
        stage.update(0, "stock.charge", 0).body();

        for (int i = 1; i <= 3; i++) {
            assertThat(stage.update(3, "web.charge", 1).outcome()).isEqualTo("1200000" + i);
        }
    }

    @Test
    void aWrongGuessWaitsForNoGroupThatIsDown() {
        stage.update(0, "stock.sell", 1).body();
        stage.cluster.group(2).forEach(Machine::kill);
        stage.runFor(2_000);

        assertThat(stage.update(3, "web.reorder", 1).code()).isEqualTo("ok");
        assertThat(stage.update(3, "web.reorder", 2).message()).contains("rows of kiosk, in g2");
    }

    @Test
    void aScanThatWaitsForOneRowKeepsNoOtherFromBeingLent() {
        loseTheKioskWithItemOne();
        Stage.Reply scan = stage.startUpdate(0, "stock.items", "{}", null);
        stage.runFor(700);

        assertThat(stage.update(3, "web.buy", 2).code()).isEqualTo("ok");
        assertThat(scan.hasCome()).isFalse();
    }

    @Test
    void anUpdateThatCallsReadsAndWaitsForOneRowClaimsNoOther() {
        loseTheKioskWithItemOne();
        Stage.Reply takings = stage.startUpdate(0, "stock.takings", "{}", null);
        for (int i = 0; i < 20; i++) {
            stage.startUpdate(0, "stock.sell", 2, null);
            stage.runFor(1);
        }
        stage.runFor(700);

        for (int i = 0; i < 3; i++) {
            assertThat(stage.update(0, "stock.sell", 2).tookMicros()).isLessThan(600_000);
        }
        assertThat(takings.hasCome()).isFalse();
    }

    @Test
    void aQueueReachesTheDeleteThatFreesAnotherGroupsTable() {
        IntStream.range(0, 60).forEach(key -> stage.update(0, "stock.cache", key));
        stage.update(3, "web.cache", 99).body();
        stage.runFor(200);
        assertThat(stage.update(3, "web.cache", 100).message()).contains("is at its limit");

        stage.update(3, "web.renew", 100).body();

        stage.awaitOutcome(0, "stock.cached", 0, "false");
    }

    @Test
    void aTimersIdMayBeTheKeyOfABorrowedRowWhileOthersDrawIds() {
        Stage.Reply reserved = stage.startUpdate(3, "web.reserve", "{}", null);
        while (!reserved.hasCome()) {
            stage.startUpdate(3, "web.draw", "{}", null);
            stage.runFor(1);
        }

        assertThat(reserved.code()).isEqualTo("ok");
    }

    private void loseTheKioskWithItemOne() {
        leaveItemOneAtTheKiosk();
        stage.cluster.group(2).forEach(Machine::kill);
        stage.runFor(2_000);
    }

    private void leaveItemOneAtTheKiosk() {
        Stage.Reply bought = stage.startUpdate(6, "kiosk.buy", 1, null);
        stage.cluster.timeline().runUntil(() -> stage.count(Counter.ATOMIC_UPDATES) > 0, 1_000_000);
        stage.cluster
                .network()
                .add(LinkFault.cutOneWay(
                        Set.of(stage.cluster.awaitLeader(2).node()),
                        Set.of(stage.cluster.awaitLeader(0).node())));
        stage.await(bought).body();
    }
}
