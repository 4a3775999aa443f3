package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.metrics.Counter;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Rows that are readied for the calls of one {@code askEach} change only the time. */
class PrefetchTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Items.class, Stock.class, Bins.class}) class Shop {}

            @Service(name = "items") class Items {
                @Exposed public static List<Integer> page(Read cx, List<Integer> ids) { return cx.askEach(Items::show, ids).get(); }

                @Exposed public static List<Integer> spread(Read cx, List<Integer> ids) { return cx.askEach(Bins::count, ids).get(); }

                public static int show(Read cx, @ShardKey int id) { return id < 0 ? -1 : cx.call(Stock::level, id); }

                /** The third argument cannot be passed, and the method goes on without it. */
                @Exposed public static int odd(Read cx) {
                    var ids = new ArrayList<Object>(List.of(1, 2, "three"));
                    try { return cx.askEach(Items::show, (List<Integer>) (List<?>) ids).get().size(); } catch (RuntimeException e) { return -1; }
                }
            }

            @Service(name = "bins", shards = 2) class Bins {
                static final Table<Integer, Integer> COUNTS = Table.of("counts", Integer.class, Integer.class).perShard();

                public static int count(Read cx, @ShardKey int id) { return cx.get(COUNTS, id).orElse(0); }
            }

            @Service(name = "stock") class Stock {
                static final Table<Integer, String> LEVELS = Table.of("levels", Integer.class, String.class);

                /** A row in ten is too large for a cache. */
                @Exposed public static void add(Update cx, @ShardKey int id) {
                    cx.put(LEVELS, id, cx.get(LEVELS, id).orElse("") + "x".repeat(unit(id)));
                }

                public static int level(Read cx, @ShardKey int id) { return cx.get(LEVELS, id).orElse("").length() / unit(id); }

                private static int unit(int id) { return id % 10 == 0 ? 20_000 : 1; }
            }
            """;

    private static final byte[] JAR = TestJars.compile(SOURCE);

    private final Stage stage = new Stage(JAR, 2);

    @Test
    void readiedRowsAreExactWhileTheyChange() {
        SplittableRandom random = new SplittableRandom(1);
        int[] levels = new int[200];

        for (int step = 0; step < 300; step++) {
            List<Integer> ids = random.ints(1 + random.nextInt(20), 0, levels.length)
                    .boxed()
                    .toList();
            int node = random.nextInt(6);
            stage.startRead(node, "items.page", ids);
            stage.update(0, "stock.add", ids.getLast()).result();
            levels[ids.getLast()]++;

            Stage.Reply page = stage.read(node, "items.page", ids, Consistency.FRESH, false);

            assertThat(page.result().valueStream().map(level -> level.asInt()))
                    .containsExactlyElementsOf(
                            ids.stream().map(id -> levels[id]).toList());
        }
        assertThat(Arrays.stream(levels).max().orElseThrow()).isGreaterThan(1);
        assertThat(stage.count(Counter.ROWS_READIED)).isGreaterThan(3_000);
    }

    @Test
    void aWrongGuessAddsNoHeightAndFetchesNothing() {
        stage.repeat(0, "items.page", List.of(1, 2), "[0,0]");
        long readied = stage.count(Counter.ROWS_READIED);
        long fetched = stage.count(Counter.ROWS_FETCHED);

        Stage.Reply page = stage.read(0, "items.page", List.of(-1, -2, -3));

        assertThat(stage.count(Counter.ROWS_READIED) - readied).isEqualTo(3);
        assertThat(stage.count(Counter.ROWS_FETCHED)).isEqualTo(fetched);
        assertThat(page.outcome()).isEqualTo("[-1,-1,-1]");
        assertThat(page.body().get("heights")).hasSize(1);
    }

    @Test
    void callsBeginThoughTheirGroupsRunDifferentReleases() {
        stage.upgradeAllBut(0, TestJars.compile(SOURCE.replace("orElse(0)", "orElse(1)")));

        for (int again = 0; again < 30; again++) {
            Stage.Reply counts = stage.read(0, "items.spread", List.of(1, 2, 3, 4, 5, 6, 7, 8));

            assertThat(counts.result().valueStream().map(count -> count.asInt()))
                    .hasSize(8)
                    .contains(0, 1);
        }
    }

    @Test
    void callsBeginThoughALaterOneCannotBeMade() {
        Stage.Reply odd = stage.read(0, "items.odd", "{}");

        assertThat(odd.outcome()).isEqualTo("-1");
        assertThat(odd.body().get("sub_reads").asInt()).isEqualTo(1 + 2 * 2);
    }
}
