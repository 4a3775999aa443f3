package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** An update has claimed a row, and is held up by something that is no group. */
class StuckClaimantTest {
    private static final int READER = 6;

    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}

            @Service(name = "front") class Front {
                static final Table<Integer, Integer> HOT = Table.of("hot", Integer.class, Integer.class);

                @Exposed public static void set(Update cx, int value) { cx.put(HOT, 0, value); }
                public static int other(Read cx, int key) { return cx.get(HOT, 1).orElse(0); }
                @ReadsOwnService @Exposed
                public static void near(Update cx, int key) { cx.put(HOT, 0, cx.call(Front::other, key)); }

                @Exposed public static void far(Update cx, int rounds) {
                    int key = cx.get(HOT, 0).orElse(0);
                    for (int round = 0; round < rounds; round++) { key = cx.call(Back::next, key); }
                    cx.put(HOT, 0, key);
                }
            }

            @Service(name = "back") class Back {
                public static int next(Read cx, int key) { return key + 1; }
            }
            """);

    @Test
    void p8AnUpdateThatIsReadyDoesNotYieldToItUntilItsDeadline() {
        var stage = new Stage(JAR, new Topology(2, 3).withReadersApart(1), Limits.DEFAULTS, 256 << 20, 1);
        stage.runFor(3_000);
        int leader = stage.cluster.awaitLeader(0).node();
        for (int key = 0; key < 20; key++) {
            stage.update(leader, "front.near", key).body();
        }
        stage.cluster.network().add(LinkFault.lag(Set.of(READER), Set.of(0, 1, 2), 90_000));
        Stage.Reply claimant = stage.startUpdate(leader, "front.far", 15, null);
        stage.runFor(20);
        stage.update(leader, "front.set", 100).body();
        stage.runFor(100);
        assertThat(stage.count(Counter.CONFLICTS)).isPositive();

        Stage.Reply ready = stage.await(stage.startUpdateWithin(1_000, leader, "front.near", 0));

        assertThat(ready.code()).isEqualTo("ok");
        assertThat(ready.tookMicros()).as("it has yielded").isGreaterThan(200_000);
        assertThat(stage.await(claimant).code()).isEqualTo("ok");
    }
}
