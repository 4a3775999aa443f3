package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Consistency;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A leader takes no turn for most batches. The one that a call waits for must never be left to a timer. */
class SkippedTurnsTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "tally", services = Tally.class) class App {}
            @Service(name = "tally") class Tally {
                static final Table<Integer, Integer> MARKS = Table.of("marks", Integer.class, Integer.class);
                @Exposed public static void mark(Update cx, int key) { cx.put(MARKS, key, 0); }
                @Exposed public static int get(Read cx, int key) { return cx.get(MARKS, key).orElse(1); }
            }
            """);

    private final Stage stage = new Stage(JAR, new Topology(1, 7), Limits.DEFAULTS, 256 << 20, 1);

    @Test
    void aLoneUpdateWaitsForNoTimer() {
        assertThat(longestMicros(() -> stage.await(stage.startUpdate(3, "tally.mark", 1, null))))
                .isLessThan(40_000);
    }

    @Test
    void aFreshReadWaitsForNoTimer() {
        assertThat(longestMicros(() -> stage.read(3, "tally.get", 1, Consistency.FRESH, false)))
                .isLessThan(5_000);
    }

    private long longestMicros(Supplier<Stage.Reply> call) {
        var _ = call.get();
        long longest = 0;
        for (int round = 0; round < 10; round++) {
            stage.runFor(173);
            long before = stage.cluster.timeline().nowMicros();
            assertThat(call.get().code()).isEqualTo("ok");
            longest = Math.max(longest, stage.cluster.timeline().nowMicros() - before);
        }
        return longest;
    }
}
