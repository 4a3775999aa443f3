package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replica copies the state over a slow link, while updates overwrite it faster than that. */
class BusyRepairTest {
    private static final int HEAP_BYTES = 32 << 20;
    private static final int ROWS = 650;

    private static final byte[] JAR = TestJars.service("""
            static final Table<Integer, String> ROWS = Table.of("rows", Integer.class, String.class);

            @Exposed public static void put(Update cx, int key) { cx.put(ROWS, key, "x".repeat(20_000)); }
            @Exposed public static void touch(Update cx) { cx.put(ROWS, -1, "x"); }
            """);

    private final Stage stage = new Stage(JAR, 1, Limits.DEFAULTS.with(Limit.CHECKPOINT_BYTES, 1 << 20), HEAP_BYTES, 1);
    private final SimulatedCluster cluster = stage.cluster;
    private final Machine leader = cluster.awaitLeader(0);
    private final Machine victim = cluster.machine((leader.node() + 1) % 3);
    private final Machine other = cluster.machine((leader.node() + 2) % 3);
    private final List<Stage.Reply> replies = new ArrayList<>();

    @BeforeEach
    void leaveOneBehind() {
        victim.kill();
        write(ROWS);
        replies.forEach(reply -> stage.await(reply).result());
        replies.clear();
    }

    @Test
    void itRejoinsWhileTheUpdatesGoOn() {
        returnOverALinkOf(200_000);
        for (int round = 0; round < 40 && !victim.replica().isReady(); round++) {
            write(100);
            cluster.network().heal();
            if (victim.replica().counters().get(Counter.STATE_TRANSFERS) == 0) {
                slowDown(200_000);
            }
        }

        assertThat(victim.replica().isReady()).isTrue();
        assertThat(victim.replica().counters().get(Counter.STATE_TRANSFERS)).isOne();
        assertThat(replies).map(reply -> stage.await(reply).code()).containsOnly("ok", "overloaded");
        assertThat(stage.update(leader.node(), "shop.put", 0).code()).isEqualTo("ok");
    }

    @Test
    void itsSourceKeepsLittleOfTheOldState() {
        returnOverALinkOf(800_000);
        write(ROWS);

        assertThat(victim.replica().counters().get(Counter.STATE_TRANSFERS)).isZero();
        assertThat(HeldArrays.bytesOf(other)).isLessThan(HEAP_BYTES * 3L / 4);
    }

    @Test
    void updatesAreHeldBackOnlyWhileItIsThere() {
        returnOverALinkOf(800_000);
        write(500);
        assertThat(stage.warnings()).anyMatch(warning -> warning.contains("held back until " + victim.name()));

        victim.kill();
        stage.runFor(2_500);
        replies.clear();
        write(100);
        assertThat(replies).map(reply -> stage.await(reply).code()).containsOnly("ok");
    }

    @Test
    void smallUpdatesGoOnMeanwhileAndLargeOnesSlowly() {
        returnOverALinkOf(1_300_000);
        write(500);
        replies.clear();
        for (int round = 0; round < 8; round++) {
            write(50);
            assertThat(stage.update(leader.node(), "shop.touch", "{}").code()).isEqualTo("ok");
        }

        assertThat(victim.replica().counters().get(Counter.STATE_TRANSFERS)).isZero();
        assertThat(replies)
                .filteredOn(reply -> stage.await(reply).code().equals("ok"))
                .hasSizeBetween(3, 20);
    }

    private void returnOverALinkOf(long micros) {
        slowDown(micros);
        victim.start();
    }

    private void slowDown(long micros) {
        cluster.network().add(LinkFault.lag(Set.of(leader.node(), other.node()), Set.of(victim.node()), micros));
    }

    /** At 2 MB a second. */
    private void write(int rows) {
        for (int i = 0; i < rows; i++) {
            replies.add(stage.startUpdate(leader.node(), "shop.put", replies.size() % ROWS, null));
            stage.runFor(10);
        }
    }
}
