package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How a row came changes only the time. The reading node's own group holds no service, and the rows are too large for a store. */
class FetchedRowsTest {
    private static final int NODE = 12;
    private static final int ROWS = 40;
    private static final int HIDDEN = ROWS;
    private static final long TRIP_MICROS = 15_000;
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Items.class, Stock.class}) class Shop {}

            @Service(name = "items", shards = 2) class Items {
                static final Table<Integer, String> TEXTS = Table.of("texts", Integer.class, String.class).perShard();

                static final Table<Integer, Spoilt> SPOILT = Table.of("spoilt", Integer.class, Spoilt.class).perShard();

                /** It can be written, but not read back. */
                record Spoilt(int age, String text) { Spoilt { if (age++ > 0) { throw new IllegalStateException(); } } }

                @Exposed public static void list(Update cx, @ShardKey int id) { cx.put(TEXTS, id, "x".repeat(70_000 + id)); }

                @Exposed public static int show(Read cx, @ShardKey int id) {
                    return cx.get(TEXTS, id).get().length() >= 70_040 ? -1 : cx.call(Stock::level, id);
                }

                @Exposed public static int text(Read cx, @ShardKey int id) { return cx.get(TEXTS, id).get().length(); }

                @Exposed public static void spoil(Update cx, @ShardKey int id) {
                    cx.put(SPOILT, id, new Spoilt(0, "x".repeat(10_000)));
                }

                @Exposed public static int sniff(Read cx, @ShardKey int id) {
                    int failures = 0;
                    for (int i = 0; i < 200; i++) {
                        try {
                            cx.get(SPOILT, id);
                        } catch (IllegalStateException e) {
                            failures++;
                        }
                    }
                    return failures;
                }
            }

            @Service(name = "stock", shards = 2) class Stock {
                static final Table<Integer, String> LEVELS = Table.of("levels", Integer.class, String.class).perShard();

                @Exposed public static void add(Update cx, @ShardKey int id) {
                    cx.put(LEVELS, id, cx.get(LEVELS, id).orElse("x".repeat(70_000)) + "x");
                }

                public static int level(Read cx, @ShardKey int id) { return cx.get(LEVELS, id).get().length() - 70_000; }
            }
            """);

    private static final Limits LIMITS = Limits.DEFAULTS.with(Limit.ALLOCATION_BYTES, 1 << 20);

    private final Stage stage = new Stage(JAR, 5, LIMITS);
    private final Set<Integer> others = stage.cluster.nodes(node -> node < NODE);

    @BeforeEach
    void fill() {
        for (int id = 0; id <= HIDDEN; id++) {
            stage.update(0, "items.list", id).result();
            stage.update(0, "stock.add", id).result();
        }
    }

    @Test
    void aForeseenRowSavesARoundTrip() {
        stage.cluster.network().add(LinkFault.lag(others, Set.of(NODE), TRIP_MICROS));
        stage.repeat(NODE, "items.text", 0, "70000");
        Stage.Reply unlearnt = stage.read(NODE, "items.show", 1);
        teach();

        Stage.Reply foreseen = stage.read(NODE, "items.show", 2);

        assertThat(unlearnt.tookMicros()).isGreaterThan(2 * TRIP_MICROS);
        assertThat(foreseen.outcome()).isEqualTo("1");
        assertThat(foreseen.tookMicros()).isLessThan(2 * TRIP_MICROS);
    }

    @Test
    void aWrongGuessAddsNoHeightNorWaitsForAGroupThatIsDown() {
        teach();
        long foreseen = stage.count(Counter.ROWS_FORESEEN);
        stage.cluster.isolate(node -> node / 3 == 2 || node / 3 == 3);

        Stage.Reply hidden = stage.read(NODE, "items.show", HIDDEN);

        assertThat(stage.count(Counter.ROWS_FORESEEN) - foreseen).isOne();
        assertThat(hidden.outcome()).isEqualTo("-1");
        assertThat(hidden.body().get("heights")).hasSize(1);
        assertThat(hidden.tookMicros()).isLessThan(TRIP_MICROS);
    }

    @Test
    void foreseenRowsAreExactWhileTheyChangeAndBatchesGoAstray() {
        SplittableRandom random = new SplittableRandom(1);
        stage.cluster.network().add(new LinkFault(others, Set.of(NODE), true, 0.05, 0.2, 0, 5_000));
        int[] added = new int[ROWS];

        for (int step = 0; step < 300; step++) {
            int id = random.nextInt(ROWS);
            stage.startRead(NODE, "items.show", id);
            stage.update(0, "stock.add", id).result();
            Stage.Reply shown = stage.read(NODE, "items.show", id, Consistency.FRESH, false);

            assertThat(shown.result().asInt()).isEqualTo(1 + ++added[id]);
            assertThat(shown.body().get("heights")).hasSize(2);
        }
        assertThat(stage.count(Counter.ROWS_FORESEEN)).isGreaterThan(100);
    }

    @Test
    void fetchesThatGoUnansweredAreRepeatedLessOftenThanTheyAreMade() {
        stage.cluster.network().add(LinkFault.cutOneWay(Set.of(0, 1, 2), Set.of(NODE)));
        List<Stage.Reply> reads = new ArrayList<>();

        for (int millis = 0; millis < 2_000; millis++) {
            reads.add(stage.startRead(NODE, "items.text", 2 * (millis % 4)));
            reads.add(stage.startRead(NODE, "items.text", 2 * (millis % 4) + 1));
            stage.runFor(1);
        }
        reads.forEach(stage::await);

        assertThat(stage.cluster.machine(NODE).replica().counters().get(Counter.FETCHES_RETRIED))
                .isBetween(100L, 2_000L);
    }

    private void teach() {
        for (int lesson = 0; lesson < 40; lesson++) {
            assertThat(stage.read(NODE, "items.show", lesson % ROWS).outcome()).isEqualTo("1");
        }
    }
}
