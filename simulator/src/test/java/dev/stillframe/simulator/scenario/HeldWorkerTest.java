package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.simulator.Machine;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The service worker of the node that takes updates is held up, so it cannot parse them. */
class HeldWorkerTest {
    private static final byte[] JAR = TestJars.service("""
            static final Table<Integer, Integer> ROWS = Table.of("rows", Integer.class, Integer.class);

            @Exposed public static void put(Update cx, int key) { cx.put(ROWS, key, key); }
            @Exposed public static int size(Read cx) { return cx.scan(ROWS, null, null, 10).size(); }
            """);

    @Test
    void eachUpdateIsRefusedAtItsOwnDeadlineAndNeverRuns() {
        var stage = new Stage(JAR, 1);
        Machine follower = stage.cluster.machine((stage.cluster.awaitLeader(0).node() + 2) % 3);
        follower.processor().slowJobsBy(2_000_000);
        Stage.Reply withTheWorker = stage.startUpdateWithin(600, follower.node(), "shop.put", 1);
        stage.runFor(10);
        Stage.Reply behindIt = stage.startUpdateWithin(200, follower.node(), "shop.put", 2);
        Stage.Reply patient = stage.startUpdateWithin(5_000, follower.node(), "shop.put", 3);
        follower.processor().slowJobsBy(0);

        assertThat(stage.await(patient).code()).isEqualTo("ok");
        assertThat(behindIt.tookMicros()).isBetween(200_000L, 210_000L);
        assertThat(withTheWorker.tookMicros()).isBetween(600_000L, 610_000L);
        assertThat(List.of(withTheWorker, behindIt)).map(Stage.Reply::code).containsOnly("deadline");
        stage.runFor(500);
        assertThat(stage.read(follower.node(), "shop.size", "{}").outcome()).isEqualTo("1");
    }
}
