package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.simulator.LinkFault;
import org.junit.jupiter.api.Test;

/** How many blocks a second an idle group cuts, while another takes updates. */
class BlockIntervalTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "tally", services = Tally.class) class App {}
            @Service(name = "tally") class Tally {
                static final Table<Integer, Integer> MARKS = Table.of("marks", Integer.class, Integer.class);
                @Exposed public static void mark(Update cx, int key) { cx.put(MARKS, key, 0); }
            }
            """);

    private final Stage stage = new Stage(JAR, 3);

    @Test
    void itFollowsTheRateUpAndDown() {
        lag(1_000);

        assertThat(blocksWithAnUpdateEvery(7)).isBetween(190L, 210L);
        assertThat(blocksWithAnUpdateEvery(4)).isBetween(95L, 105L);
        assertThat(blocksWithAnUpdateEvery(2)).isBetween(95L, 105L);
        assertThat(blocksWithAnUpdateEvery(7)).isBetween(190L, 210L);
    }

    @Test
    void aSmallCrowdGetsTheLongOneIfBlocksAreSlowAnyway() {
        lag(8_000);

        assertThat(blocksWithAnUpdateEvery(7)).isBetween(47L, 53L);
    }

    @Test
    void aDenseCrowdGetsTheLongOneIfBlocksOutlastTheShortOne() {
        lag(3_000);

        assertThat(blocksWithAnUpdateEvery(4)).isBetween(95L, 105L);
        assertThat(blocksWithAnUpdateEvery(2)).isBetween(47L, 53L);
    }

    private void lag(long micros) {
        var all = stage.cluster.nodes(_ -> true);
        stage.cluster.network().add(LinkFault.lag(all, all, micros));
    }

    private long blocksWithAnUpdateEvery(int millis) {
        play(millis, 3_500);
        long before = stage.cluster.awaitLeader(1).replica().status().height();
        play(millis, 1_000);
        return stage.cluster.awaitLeader(1).replica().status().height() - before;
    }

    private void play(int everyMillis, int forMillis) {
        for (int passed = 0; passed < forMillis; passed += everyMillis) {
            stage.startUpdate(8, "tally.mark", passed, null);
            stage.runFor(everyMillis);
        }
    }
}
