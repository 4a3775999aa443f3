package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A call has moved to its rows, and the only replica that has them falls silent. */
class LingeringCallsTest {
    private static final int REPLICA = 0;
    private static final int READER = 1;

    private static final byte[] JAR = TestJars.service("""
            static final Table<Integer, String> TEXTS = Table.of("texts", Integer.class, String.class);

            // No reader holds so long a value.
            @Exposed public static void fill(Update cx) {
                for (int key = 0; key < 12; key++) { cx.put(TEXTS, key, "x".repeat(70_000)); }
            }
            @Exposed public static int count(Read cx) { return cx.scan(TEXTS, null, null, 2000).size(); }
            """);

    private final Stage stage = new Stage(JAR, new Topology(1, 1).withReadersApart(1), Limits.DEFAULTS, 256 << 20, 1);

    LingeringCallsTest() {
        stage.update(REPLICA, "shop.fill", "{}").result();
        stage.runFor(2_000);
    }

    @Test
    void itOutlastsAPause() {
        Stage.Reply reply = startMoving(5_000);
        stage.cluster.machine(REPLICA).pause();
        stage.runFor(700);
        stage.cluster.machine(REPLICA).resume();

        assertThat(stage.await(reply).outcome()).isEqualTo("12");
        assertThat(reply.tookMicros()).isBetween(700_000L, 800_000L);
    }

    @Test
    void itIsSentAgainOnceALinkThatLostItHasHealed() {
        Stage.Reply reply = startMoving(5_000);
        cutTheLink();
        stage.runFor(700);
        stage.cluster.network().heal();

        assertThat(stage.await(reply).outcome()).isEqualTo("12");
        assertThat(reply.tookMicros()).isBetween(700_000L, 1_000_000L);
    }

    @Test
    void itIsUnavailableAtItsDeadline() {
        Stage.Reply reply = startMoving(1_000);
        cutTheLink();

        assertThat(stage.await(reply).code()).isEqualTo("unavailable");
        assertThat(reply.tookMicros()).isBetween(1_000_000L, 1_010_000L);
        stage.runFor(10);
        assertThat(stage.cluster.machine(READER).replica().status().gauges()).containsEntry("open_relays", 0L);
    }

    private void cutTheLink() {
        stage.cluster.network().add(LinkFault.cut(Set.of(READER), Set.of(REPLICA)));
    }

    private Stage.Reply startMoving(int deadlineMs) {
        long before = stage.count(Counter.CALLS_MOVED);
        Stage.Reply reply = stage.startReadWithin(deadlineMs, READER, "shop.count", "{}");
        assertThat(stage.cluster.timeline().runUntil(() -> stage.count(Counter.CALLS_MOVED) > before, 100_000))
                .isTrue();
        return reply;
    }
}
