package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.metrics.Counter;
import org.junit.jupiter.api.Test;

/** The time of day is a row of each group, which a reader holds like any other. */
class TimeOnReadersTest {
    private static final int READER = 3;
    private static final byte[] JAR = TestJars.service("""
            @Exposed public static long seconds(Read cx) { return cx.now().getEpochSecond(); }
            """);

    private final Stage stage = new Stage(JAR, new Topology(1, 3).withReadersApart(1), Limits.DEFAULTS, 256 << 20, 1);

    @Test
    void aReaderTellsTheTimeWithNoFetchAlsoWhenTheClocksAreSet() {
        seconds();
        stage.runFor(3_000);
        long fetched = stage.count(Counter.ROWS_FETCHED);
        long before = seconds();

        stage.cluster.machines().forEach(machine -> machine.clocks().misset(3_600_000_000L));
        stage.runFor(20_000);

        assertThat(seconds() - before).isBetween(3_615L, 3_625L);
        assertThat(stage.count(Counter.ROWS_FETCHED)).isEqualTo(fetched);
    }

    private long seconds() {
        return stage.read(READER, "shop.seconds", "{}").result().asLong();
    }
}
