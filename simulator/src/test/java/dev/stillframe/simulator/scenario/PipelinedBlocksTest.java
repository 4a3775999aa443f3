package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each block is hashed slowly on a worker of its own, so the next often runs on writes that no tree holds yet. */
class PipelinedBlocksTest {
    private static final byte[] JAR = TestJars.service("""
            static final Table<Integer, Integer> COUNT = Table.of("count", Integer.class, Integer.class);
            @Exposed public static int next(Update cx, int key) {
                int count = cx.get(COUNT, key).orElse(0);
                cx.put(COUNT, key, count + 1);
                return count;
            }
            """);

    private final SimulatedCluster cluster = new SimulatedCluster(new Topology(1, 3), Limits.DEFAULTS, 256 << 20, 1);
    private final Stage stage = new Stage(cluster);

    @BeforeEach
    void start() {
        cluster.machines().forEach(machine -> machine.processor().hashApart());
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();
        cluster.deploy(JAR, 1);
    }

    /** Each call is sent again a tick later, and the leader dies half-way. */
    @Test
    void aBlockSeesTheRowsAndReceiptsOfTheOneBefore() {
        Machine leader = cluster.awaitLeader(0);
        int door = (leader.node() + 1) % 3;
        List<Stage.Reply> firsts = new ArrayList<>();
        List<Stage.Reply> retries = new ArrayList<>();
        for (int call = 0; call < 100; call++) {
            firsts.add(stage.startUpdate(door, "shop.next", 0, "call " + call));
            stage.runFor(5);
            retries.add(stage.startUpdate(door, "shop.next", 0, "call " + call));
            if (call == 50) {
                leader.kill();
            }
        }

        assertThat(countsOf(firsts))
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.range(0, 100).boxed().toList());
        assertThat(countsOf(retries)).isEqualTo(countsOf(firsts));
        assertThat(stage.count(Counter.DISPUTES) + stage.count(Counter.REBUILDS))
                .isZero();
    }

    private List<Integer> countsOf(List<Stage.Reply> replies) {
        return replies.stream()
                .map(reply -> stage.await(reply).result().asInt())
                .toList();
    }
}
