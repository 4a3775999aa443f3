package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.simulator.LinkFault;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A drop that one group misses, from any moment on. */
class HalfDroppedTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Orders.class /*2 , Points.class, Stars.class 2*/}) class Shop {}
            @Service(name = "orders") class Orders { @Exposed public static int one(Read cx) { return 1; } }
            /*2
            @Service(name = "points", shards = 2) class Points {
                static final Table<Integer, Integer> HELD = Table.of("held", Integer.class, Integer.class).shardedByKey();
                @Exposed public static void give(Update cx, @ShardKey int member) { cx.put(HELD, member, 1); }
                public static int own(Read cx, Void none) { return cx.scan(HELD, null, null, 100).size(); }
                @Exposed public static int count(Read cx, @ShardKey int any) {
                    return cx.askAll(Points::own, null).get().stream().mapToInt(each -> each).sum();
                }
            }
            @Service(name = "stars") class Stars { @Exposed public static int one(Read cx) { return 1; } }
            2*/
            """;
    private static final byte[] FIRST = TestJars.compile(SOURCE);
    private static final byte[] SECOND =
            TestJars.compile(SOURCE.replace("/*2", "").replace("2*/", ""));

    @Test
    void aServiceReturnsWithAllOfItsRowsOrNone() {
        List<String> outcomes = new ArrayList<>();
        for (int cutAfterMs = 5; cutAfterMs < 160; cutAfterMs += 20) {
            Stage stage = new Stage(FIRST, new Topology(2, 1), Limits.DEFAULTS, 256 << 20, 1);
            stage.cluster.deploy(SECOND, 1);
            IntStream.range(0, 10)
                    .forEach(member -> stage.update(0, "points.give", member).result());
            stage.cluster.deploy(FIRST, 1);
            stage.cluster.network().add(LinkFault.lag(Set.of(0, 1), Set.of(0, 1), 10_000));
            Stage.Reply drop = stage.startDrop("points");
            stage.runFor(cutAfterMs);
            stage.cluster.machine(1).kill();
            stage.runFor(40_000);
            assertThat(drop.hasCome()).isTrue();
            stage.cluster.machine(1).start();
            stage.cluster.awaitReady();
            assertThat(stage.await(stage.startDrop("stars")).code()).isEqualTo("ok");

            if (stage.cluster.tryDeploy(0, SECOND, 1) instanceof Failure refusal) {
                assertThat(refusal.message()).contains("half deleted");
                outcomes.add("refused");
                assertThat(stage.await(stage.startDrop("points")).code()).isEqualTo("ok");
                stage.cluster.deploy(SECOND, 1);
            }
            stage.runFor(100);
            outcomes.add(stage.read(0, "points.count", 0).outcome());
        }

        assertThat(outcomes).containsOnly("10", "refused", "0");
    }
}
