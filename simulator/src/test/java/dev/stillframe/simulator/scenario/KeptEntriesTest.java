package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A log entry holds its updates' arguments and replies too, and counts whole for as long as anything keeps it. */
class KeptEntriesTest {
    private static final int HEAP_BYTES = 64 << 20;
    private static final int COPIES_OF_A_REPLY = 12;
    private static final String TEXT = "'" + "x".repeat(500_000) + "'";

    private static final byte[] JAR = TestJars.service("""
            static final Table<Integer, Integer> LENGTHS = Table.of("lengths", Integer.class, Integer.class);

            @Exposed public static void measure(Update cx, String text) { cx.put(LENGTHS, 0, text.length()); }
            """);

    private final Stage stage = new Stage(JAR, 1, Limits.DEFAULTS, HEAP_BYTES, 1);
    private final Machine leader = stage.cluster.awaitLeader(0);

    @Test
    void snapshotsKeepFewLongArguments() {
        for (int i = 0; i < 150; i++) {
            stage.update(leader.node(), "shop.measure", TEXT).result();
        }

        assertThat(stage.cluster.machines())
                .map(HeldArrays::bytesOf)
                .allSatisfy(bytes -> assertThat(bytes).isLessThan(HEAP_BYTES * 3L / 4));
    }

    /** A checkpoint begins long before the log lets go of what it covers. */
    @Test
    void whatTheLogHoldsIsNeverOfferedToALongReply() {
        List<Long> promised = new ArrayList<>();
        stage.cluster.observe(new Observer() {
            private long offeredBytes = HEAP_BYTES;

            @Override
            public void turned(Machine machine) {
                long before = offeredBytes;
                offeredBytes = COPIES_OF_A_REPLY * leader.replica().memory().mostCarriedBytes();
                if (offeredBytes > before + HEAP_BYTES / 8) {
                    promised.add(offeredBytes + HeldArrays.bytesOf(leader));
                }
            }
        });
        for (int i = 0; i < 80; i++) {
            stage.update(leader.node(), "shop.measure", TEXT).result();
        }
        stage.runFor(1_000);

        // The buffers in hand come on top.
        assertThat(promised).isNotEmpty().allSatisfy(bytes -> assertThat(bytes).isLessThan(HEAP_BYTES * 9L / 8));
    }
}
