package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A replica has copied the state, and its link is too slow even for the log of small updates. */
class TrailingReplicaTest {
    private static final byte[] JAR = TestJars.service("""
            static final Table<Integer, String> ROWS = Table.of("rows", Integer.class, String.class);

            @Exposed public static void put(Update cx, int key) { cx.put(ROWS, key, "x".repeat(500)); }
            """);

    private final Stage stage = new Stage(JAR, 1, Limits.DEFAULTS.with(Limit.CHECKPOINT_BYTES, 1 << 10), 4 << 20, 1);
    private final Machine leader = stage.cluster.awaitLeader(0);

    @Test
    void p8NoSmallUpdateIsHeldBackForIt() {
        Machine victim = stage.cluster.machine((leader.node() + 2) % 3);
        victim.kill();
        write(200);
        stage.cluster.network().add(LinkFault.lag(Set.of(leader.node()), Set.of(victim.node()), 30_000));
        victim.start();

        List<Stage.Reply> replies = write(800);

        assertThat(victim.replica().counters().get(Counter.STATE_TRANSFERS)).isPositive();
        assertThat(replies).map(reply -> stage.await(reply).code()).containsOnly("ok");
    }

    private List<Stage.Reply> write(int rows) {
        List<Stage.Reply> replies = new ArrayList<>();
        for (int i = 0; i < rows; i++) {
            replies.add(stage.startUpdate(leader.node(), "shop.put", i % 10, null));
            stage.runFor(5);
        }
        return replies;
    }
}
