package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.cluster.Limits;
import dev.stillframe.core.metrics.Counter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call's result is reused for as long as the tables below it stay as they were, and no longer. */
class ReusedResultsTest {
    /** {@code front} and {@code leaf} are in g0, and {@code back} is in g1. */
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Back.class, Leaf.class}) class Shop {}

            @Service(name = "front") class Front {
                @Exposed public static int go(Read cx, int key) { return cx.call(Back::sum, key); }
            }

            @Service(name = "back") class Back {
                static final Table<Integer, Integer> ROWS = Table.of("rows", Integer.class, Integer.class);
                static final Table<Integer, Integer> OTHER = Table.of("other", Integer.class, Integer.class);

                @Exposed public static void put(Update cx, int key) { cx.put(ROWS, key, 0); }

                @Exposed public static void other(Update cx, int key) { cx.put(OTHER, key, 0); }

                public static int sum(Read cx, int key) {
                    return cx.scan(ROWS, key, null, 9).size() + 10 * cx.call(Leaf::row, key);
                }
            }

            @Service(name = "leaf") class Leaf {
                static final Table<Integer, Integer> ROWS = Table.of("rows", Integer.class, Integer.class);

                @Exposed public static void put(Update cx, int key) { cx.put(ROWS, key, 1); }

                public static int row(Read cx, int key) { return cx.get(ROWS, key).orElse(0); }
            }
            """);

    private final Stage stage = new Stage(JAR, 2, Limits.DEFAULTS);

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void aChangeToAnyTableBelowShowsAtOnce(int node) {
        awaitReuse(node, "0");
        stage.update(node, "back.put", "5").result();
        assertThat(go(node)).isEqualTo("1");

        awaitReuse(node, "1");
        stage.update(node, "leaf.put", "1").result();
        assertThat(go(node)).isEqualTo("11");
    }

    @Test
    void aChangeToAnotherTableCostsNothing() {
        awaitReuse(3, "0");
        stage.update(3, "back.other", "1").result();
        long reused = stage.count(Counter.SUB_READS_REUSED);
        // The first read at a new frame brings the other group's changes.
        go(3);

        assertThat(go(3)).isEqualTo("0");
        assertThat(stage.count(Counter.SUB_READS_REUSED) - reused).isGreaterThanOrEqualTo(2);
    }

    private void awaitReuse(int node, String expected) {
        long reused = stage.count(Counter.SUB_READS_REUSED);
        for (int i = 0; i < 30; i++) {
            stage.runFor(50);
            assertThat(go(node)).isEqualTo(expected);
        }
        assertThat(stage.count(Counter.SUB_READS_REUSED)).isGreaterThan(reused);
    }

    private String go(int node) {
        return stage.read(node, "front.go", "1").outcome();
    }
}
