package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.simulator.Machine;
import org.junit.jupiter.api.Test;

/** A shared node starts a failed replica again on the same folder, which the last life must have let go. */
class SeatRelaunchTest {
    private static final byte[] JAR = TestJars.service("""
            static final Table<Integer, String> ROWS = Table.of("rows", Integer.class, String.class);
            @Exposed public static void put(Update cx, int key) { cx.put(ROWS, key, "x".repeat(5_000)); }
            """);

    @Test
    void itStartsSoonAfterItsDiskWorksAgain() {
        var stage = new Stage(JAR, new Topology(1, 1).onSharedNodes(1), Limits.DEFAULTS, 64 << 20, 1);
        Machine failing = stage.cluster.group(0).getFirst();
        failing.drive().failFolder();
        stage.runFor(70_000);
        assertThat(failing.isUp()).isFalse();

        failing.drive().repair();
        stage.runFor(5_000);

        assertThat(failing.isUp()).isTrue();
    }

    @Test
    void theNextLifeWaitsForTheLastOnesCheckpoint() {
        Limits limits = Limits.DEFAULTS.with(Limit.CHECKPOINT_BYTES, 1024);
        var stage = new Stage(JAR, new Topology(1, 3).onSharedNodes(3), limits, 64 << 20, 1);
        Machine failing = stage.cluster.group(0).getLast();
        failing.drive().hangPages();
        for (int key = 0; key < 10; key++) {
            stage.update(0, "shop.put", key).result();
        }
        stage.runFor(500);

        failing.breakInvariant();
        stage.runFor(5_000);

        assertThat(failing.isUp()).isFalse();
        failing.drive().repair();
        stage.cluster.await("it to start again", failing::isUp);
    }
}
