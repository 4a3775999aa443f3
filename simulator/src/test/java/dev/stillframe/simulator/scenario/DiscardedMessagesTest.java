package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Messages whose block is discarded before it enters the log, while their sender repeats them. */
class DiscardedMessagesTest {
    private static final int PAIRS = 20;
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Back.class, Front.class}) class Shop {}

            @Service(name = "back") class Back {
                static final Table<Integer, Integer> ROWS = Table.of("rows", Integer.class, Integer.class);

                public static void put(Update cx, int key) { cx.put(ROWS, key, cx.call(Front::evenOnly, key)); }

                @Exposed public static int count(Read cx) { return cx.scan(ROWS, null, null, 1000).size(); }
            }

            @Service(name = "front") class Front {
                @Exposed public static void send(Update cx, int key) { cx.send(Back::put, key); }

                public static int evenOnly(Read cx, int key) { return key % 2 == 0 ? key : cx.call(Front::evenOnly, key); }
            }
            """);

    private final Stage stage = new Stage(JAR, 2);

    @Test
    void noneGetsTheOutcomeOfAnother() {
        int back = stage.cluster.machine(0).replica().status().services().get("back");
        int door = 3 * (1 - back);
        for (int pair = 0; pair < PAIRS; pair++) {
            Machine leader = stage.cluster.awaitLeader(back);
            Set<Integer> others = stage.cluster.nodes(node -> node != leader.node());
            stage.cluster.network().add(LinkFault.lag(others, Set.of(leader.node()), 200_000));
            stage.startUpdate(door, "front.send", 2 * pair + 1, null);
            stage.runFor(300 + 50L * pair);
            // A new epoch makes consensus add an entry, which spoils the blocks that are being reproduced.
            stage.cluster.begin(NextEpoch.setReader(stage.cluster.topology(), door + 1, pair % 2 == 0));
            stage.cluster.machines().forEach(machine -> machine.hear(stage.cluster.topology()));
            stage.startUpdate(door, "front.send", 2 * pair, null);
            stage.runFor(2_500);
            stage.cluster.network().heal();
            stage.runFor(200);
        }
        stage.assertUnharmed();

        assertThat(stage.count(Counter.BLOCKS_DISCARDED)).isPositive();
        assertThat(stage.read(door, "back.count", "{}").outcome()).isEqualTo("" + PAIRS);
    }
}
