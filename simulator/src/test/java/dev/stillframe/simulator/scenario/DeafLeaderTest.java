package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A leader that can send but not hear takes 800 ms to replace, which leaves little of the second that P8 allows. */
class DeafLeaderTest {
    private static final byte[] JAR = TestJars.service("""
            static final Table<Integer, String> ROWS = Table.of("rows", Integer.class, String.class);
            @Exposed public static void put(Update cx, String value) { cx.put(ROWS, 0, value); }
            """);

    @Test
    void aFollowerThatNeedsAStateDoesNotWaitLongForItsOffer() {
        Stage stage = new Stage(JAR, 1, Limits.DEFAULTS.with(Limit.CHECKPOINT_BYTES, 1024), 16 << 20, 1);
        SimulatedCluster cluster = stage.cluster;
        int deaf = cluster.awaitLeader(0).node();
        int heir = (deaf + 1) % 3;
        Machine trailing = cluster.machine((deaf + 2) % 3);
        cluster.network().add(LinkFault.cut(Set.of(trailing.node()), Set.of(deaf, heir)));
        for (int i = 0; i < 100; i++) {
            stage.update(deaf, "shop.put", "'" + "a".repeat(64_000) + "'").result();
        }
        stage.update(deaf, "shop.put", "'b'").result();

        cluster.network().heal();
        cluster.network().add(LinkFault.cutOneWay(Set.of(heir, trailing.node()), Set.of(deaf)));
        Stage.Reply update = stage.await(stage.startUpdateWithin(5_000, heir, "shop.put", "'c'"));

        assertThat(update.code()).isEqualTo("ok");
        assertThat(trailing.replica().counters().get(Counter.STATE_TRANSFERS)).isEqualTo(1);
        assertThat(update.tookMicros()).isLessThan(1_000_000);
    }
}
