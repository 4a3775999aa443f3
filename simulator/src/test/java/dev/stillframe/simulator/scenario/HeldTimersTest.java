package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Timers whose addressee is stuck at the end of a resharding. */
class HeldTimersTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "fair", services = {Planner.class, Sales.class}) class Fair {}
            @Service(name = "planner") class Planner {
                static final Table<Integer, Integer> RUNG = Table.of("rung", Integer.class, Integer.class);
                @Exposed public static void plan(Update cx, int sales) {
                    for (int sale = 0; sale < sales; sale++) { cx.sendAt(cx.now().plusSeconds(10), Sales::close, sale); }
                    cx.sendAt(cx.now().plusSeconds(11), Planner::ring, 0);
                }
                public static void ring(Update cx, int key) { cx.put(RUNG, key, 1); }
                @Exposed public static boolean rung(Read cx) { return cx.get(RUNG, 0).isPresent(); }
            }
            @Service(name = "sales", shards = 2) class Sales {
                static final Table<Integer, Integer> CLOSED = Table.of("closed", Integer.class, Integer.class).shardedByKey();
                public static void close(Update cx, @ShardKey int sale) { cx.put(CLOSED, sale, cx.get(CLOSED, sale).orElse(0) + 1); }
                @Exposed public static int closed(Read cx, @ShardKey int sale) { return cx.get(CLOSED, sale).orElse(0); }
            }
            """);

    /** More than one pass over a shard's timers reads. */
    private static final int SALES = 4_500;

    @Test
    void theyHoldUpNoLaterTimerOfTheirShard() {
        Stage stage = new Stage(JAR, new Topology(2, 1), Limits.DEFAULTS, 256 << 20, 1);
        Machine decider = stage.cluster.machine(1);
        stage.update(0, "planner.plan", SALES).result();
        stage.cluster.network().add(LinkFault.lag(Set.of(1), Set.of(0), 300_000));
        stage.cluster.administer(1, 1, new Command.ReshardService("sales", 4), _ -> {});
        stage.cluster.await(
                "the resharding's last step",
                () -> stage.cluster.machine(0).replica().status().warnings().stream()
                        .anyMatch(warning -> warning.contains("takes no updates until")));
        decider.kill();

        stage.runFor(13_000);
        assertThat(stage.warnings()).anyMatch(warning -> warning.contains("takes no updates until"));
        assertThat(stage.read(0, "planner.rung", "{}").outcome()).isEqualTo("true");

        stage.cluster.network().heal();
        decider.start();
        for (int sale = SALES - 20; sale < SALES; sale++) {
            stage.awaitOutcome(0, "sales.closed", sale, "1");
        }
    }
}
