package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.simulator.scenario.Stage.Reply;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Calls get the memory that a group's state leaves, and all kinds of them share it. */
class FullGroupTest {
    private static final long HEAP_BYTES = 256 << 20;
    private static final String LARGE_TEXT = "'" + "x".repeat(1_000_000) + "'";

    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}
            @Service(name = "front") class Front {
                static final Table<Integer, String> ROWS = Table.of("rows", Integer.class, String.class);

                // A row of this size counts as 2 MiB.
                @Exposed public static void add(Update cx, int key) { cx.put(ROWS, key, "x".repeat(530_000)); }
                @Exposed public static int take(Update cx, String text) { return text.length(); }
                @Exposed public static int absent(Read cx, int keys) {
                    for (int key = 1; key <= keys; key++) { cx.get(ROWS, -key); }
                    return keys;
                }
                @Exposed public static int hoard(Read cx, int bytes) {
                    return new byte[bytes].length + cx.call(Back::zero, 0);
                }
            }
            @Service(name = "back") class Back {
                public static int zero(Read cx, int unused) { return 0; }
            }
            """);

    private final Stage stage =
            new Stage(JAR, 2, Limits.DEFAULTS.within(HEAP_BYTES), Memory.sharedPartOf(HEAP_BYTES), 1);

    @Test
    void aReadThatFittedIsRefusedOnceTheStateNeedsItsMemory() {
        assertThat(stage.read(0, "front.hoard", 30_000_000).code()).isEqualTo("ok");
        fill();

        assertThat(stage.read(0, "front.hoard", 30_000_000).code()).isEqualTo("overloaded");
        assertThat(stage.read(0, "front.hoard", 10_000_000).code()).isEqualTo("ok");
    }

    @Test
    void rowsThatAreAbsentTakeRoomToo() {
        fill();

        assertThat(stage.read(0, "front.absent", 140_000).code()).isEqualTo("overloaded");
        assertThat(stage.read(0, "front.absent", 10_000).code()).isEqualTo("ok");
    }

    @Test
    void largeUpdatesAndLargeReadsTakeFromTheSameRoom() {
        fill();
        List<Reply> updates = IntStream.range(0, 20)
                .mapToObj(_ -> stage.startUpdate(0, "front.take", LARGE_TEXT, null))
                .toList();
        Reply large = stage.startRead(0, "front.hoard", 14_000_000);
        Reply small = stage.startRead(0, "front.hoard", 1_000);

        assertThat(stage.await(large).code()).isEqualTo("overloaded");
        assertThat(stage.await(small).code()).isEqualTo("ok");
        assertThat(updates).extracting(reply -> stage.await(reply).code()).containsOnly("ok", "overloaded");
        stage.assertUnharmed();
        assertThat(stage.cluster.machines())
                .allMatch(machine -> machine.replica().memory().heldBytes() == 0);
        assertThat(stage.read(0, "front.hoard", 14_000_000).code()).isEqualTo("ok");
    }

    private void fill() {
        int rows = 0;
        while (stage.update(0, "front.add", rows).code().equals("ok")) {
            assertThat(++rows).isLessThan(100);
        }
        stage.runFor(5_000);
    }
}
