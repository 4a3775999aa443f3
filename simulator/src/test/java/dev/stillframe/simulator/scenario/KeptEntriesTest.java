package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.simulator.Machine;
import org.junit.jupiter.api.Test;

/** A log entry holds its updates' arguments and replies too, and counts whole for as long as anything keeps it. */
class KeptEntriesTest {
    private static final int HEAP_BYTES = 64 << 20;

    private static final byte[] JAR = TestJars.service("""
            static final Table<Integer, Integer> LENGTHS = Table.of("lengths", Integer.class, Integer.class);

            @Exposed public static void measure(Update cx, String text) { cx.put(LENGTHS, 0, text.length()); }
            """);

    private final Stage stage = new Stage(JAR, 1, Limits.DEFAULTS, HEAP_BYTES, 1);
    private final Machine leader = stage.cluster.awaitLeader(0);

    @Test
    void snapshotsKeepFewLongArguments() {
        String text = "'" + "x".repeat(500_000) + "'";
        for (int i = 0; i < 150; i++) {
            stage.update(leader.node(), "shop.measure", text).result();
        }

        assertThat(stage.cluster.machines())
                .map(HeldArrays::bytesOf)
                .allSatisfy(bytes -> assertThat(bytes).isLessThan(HEAP_BYTES * 3L / 4));
    }
}
