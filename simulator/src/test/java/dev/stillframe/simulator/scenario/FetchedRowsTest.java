package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.call.Consistency;
import dev.stillframe.core.cluster.Limit;
import dev.stillframe.core.cluster.Limits;
import dev.stillframe.simulator.LinkFault;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** How a row came, foreseen or cached, changes only the time. The reader's own group holds no service. */
class FetchedRowsTest {
    private static final int READER = 12;
    private static final long TRIP_MICROS = 15_000;

    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Items.class, Stock.class}) class Shop {}

            @Service(name = "items", shards = 2) class Items {
                static final Table<Integer, Boolean> HIDDEN = Table.of("hidden", Integer.class, Boolean.class);
                static final Table<Integer, Spoilt> SPOILT = Table.of("spoilt", Integer.class, Spoilt.class);

                /** It can be written, but not read back. */
                record Spoilt(int age, String text) {
                    Spoilt { if (age++ > 0) { throw new IllegalStateException(); } }
                }

                @Exposed public static void hide(Update cx, @ShardKey int id) { cx.put(HIDDEN, id, true); }

                @Exposed public static int show(Read cx, @ShardKey int id) {
                    return cx.get(HIDDEN, id).isPresent() ? -1 : cx.call(Stock::level, id);
                }

                @Exposed public static void spoil(Update cx, @ShardKey int id) {
                    cx.put(SPOILT, id, new Spoilt(0, "x".repeat(10_000)));
                }

                @Exposed public static int sniff(Read cx, @ShardKey int id) {
                    int failures = 0;
                    for (int i = 0; i < 200; i++) {
                        try { cx.get(SPOILT, id); } catch (IllegalStateException e) { failures++; }
                    }
                    return failures;
                }
            }

            @Service(name = "stock", shards = 2) class Stock {
                static final Table<Integer, Integer> LEVELS = Table.of("levels", Integer.class, Integer.class);

                @Exposed public static void add(Update cx, @ShardKey int id) { cx.put(LEVELS, id, cx.get(LEVELS, id).orElse(0) + 1); }

                @Exposed public static int level(Read cx, @ShardKey int id) { return cx.get(LEVELS, id).orElse(0); }
            }
            """);

    private final Stage stage = new Stage(JAR, 5, Limits.DEFAULTS.with(Limit.ALLOCATION_BYTES, 1 << 20));

    @Test
    void aWrongGuessAddsNoHeight() {
        stage.update(0, "items.hide", 2).result();
        stage.read(READER, "items.show", 1).result();

        Stage.Reply hidden = stage.read(READER, "items.show", 2);

        assertThat(hidden.outcome()).isEqualTo("-1");
        assertThat(hidden.body().get("heights")).hasSize(1);
    }

    @Test
    void norDoesItWaitForAGroupThatIsDown() {
        stage.update(0, "items.hide", 2).result();
        stage.read(READER, "items.show", 1).result();
        stage.cluster.isolate(node -> node / 3 == 2 || node / 3 == 3);

        Stage.Reply hidden = stage.read(READER, "items.show", 2);

        assertThat(hidden.outcome()).isEqualTo("-1");
        assertThat(hidden.tookMicros()).isLessThan(TRIP_MICROS);
    }

    @Test
    void foreseenRowsAreExactWhileTheyChangeAndBatchesGoAstray() {
        SplittableRandom random = new SplittableRandom(1);
        Set<Integer> others = stage.cluster.nodes(node -> node < READER);
        stage.cluster.network().add(new LinkFault(others, Set.of(READER), true, 0.05, 0.2, 0, 5_000));
        int[] levels = new int[40];

        for (int step = 0; step < 300; step++) {
            int id = random.nextInt(levels.length);
            stage.startRead(READER, "items.show", id);
            stage.update(0, "stock.add", id).result();
            Stage.Reply shown = stage.read(READER, "items.show", id, Consistency.FRESH, false);

            assertThat(shown.result().asInt()).isEqualTo(++levels[id]);
            assertThat(shown.body().get("heights")).hasSize(2);
        }
    }

    @Test
    void aRowCountsAgainstTheBudgetWhetherOrNotItWasCachedAndCouldBeDecoded() {
        stage.update(0, "items.spoil", 1).result();

        for (int node : new int[] {0, 3, READER, READER}) {
            assertThat(stage.read(node, "items.sniff", 1).outcome())
                    .as("at node %d", node)
                    .isEqualTo("over_budget");
        }
    }
}
