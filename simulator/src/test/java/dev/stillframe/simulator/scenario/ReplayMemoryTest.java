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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A short log can rewrite every leaf of a nearly full state. Its replay keeps one copy of them. */
class ReplayMemoryTest {
    private static final int HEAP_BYTES = 32 << 20;
    private static final int PAGES = 42;

    private static final byte[] JAR = TestJars.service("""
            static final Table<Integer, String> ROWS = Table.of("rows", Integer.class, String.class);
            public record Mark(int from, int to, String text) {}

            @Exposed public static void add(Update cx, int page) {
                for (int i = 0; i < 1000; i++) {
                    cx.put(ROWS, 2000 * page + 2 * i, "x".repeat(240));
                    cx.put(ROWS, 2000 * page + 2 * i + 1, "a");
                }
            }
            @Exposed public static void mark(Update cx, Mark mark) {
                for (int user = 1000 * mark.from(); user < 1000 * mark.to(); user += 2) {
                    cx.put(ROWS, 2 * user + 1, mark.text());
                }
            }
            @Exposed public static String first(Read cx) { return cx.get(ROWS, 1).orElseThrow(); }
            """);

    private final Stage stage = new Stage(JAR, 1, Limits.DEFAULTS.with(Limit.CHECKPOINT_BYTES, 2 << 20), HEAP_BYTES, 1);
    private final SimulatedCluster cluster = stage.cluster;

    @BeforeEach
    void fill() {
        for (int page = 0; page < PAGES; page++) {
            stage.update(0, "shop.add", page).result();
        }
        stage.runFor(15_000);
    }

    @Test
    void aReplicaThatWaitsForItsPeersHoldsOneState() {
        for (int page = 0; page < PAGES; page++) {
            stage.update(0, "shop.mark", mark(page, page + 1, "b")).result();
        }
        cluster.machines().forEach(Machine::cutPower);

        for (Machine machine : cluster.machines()) {
            machine.start();
            stage.runFor(3_000);
            long stateBytes = machine.replica().status().gauges().get("state_bytes");
            assertThat(HeldArrays.bytesOf(machine)).isLessThan(stateBytes + HEAP_BYTES / 4);
            machine.kill();
        }
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();
        assertThat(stage.read(0, "shop.first", "{}").outcome()).isEqualTo("'b'");
        stage.assertUnharmed();
    }

    @Test
    void oneWhoseReplayIsTakenBackReadsItsCheckpointAgain() {
        Machine leader = cluster.awaitLeader(0);
        Set<Integer> others = cluster.nodes(node -> node != leader.node());
        cluster.network().add(LinkFault.lag(others, Set.of(leader.node()), 30_000));
        long reproduced = stage.count(Counter.BLOCKS_REPRODUCED);
        stage.startUpdate(leader.node(), "shop.mark", mark(0, PAGES, "lost"), null);
        cluster.timeline().runUntil(() -> stage.count(Counter.BLOCKS_REPRODUCED) > reproduced, 5_000_000);
        stage.runFor(10);
        // The leader logs the block, and no follower ever gets it.
        cluster.network().add(LinkFault.cutOneWay(Set.of(leader.node()), others));
        stage.runFor(100);
        leader.kill();
        cluster.network().add(LinkFault.cut(Set.of(leader.node()), others));
        leader.start();
        stage.runFor(3_000);
        long stateBytes = leader.replica().status().gauges().get("state_bytes");
        assertThat(HeldArrays.bytesOf(leader)).isLessThan(stateBytes + HEAP_BYTES / 4);

        cluster.network().heal();
        cluster.awaitReady();
        assertThat(stage.read(leader.node(), "shop.first", "{}").outcome()).isEqualTo("'a'");
        assertThat(stage.count(Counter.STATE_TRANSFERS)).isZero();
        stage.assertUnharmed();
    }

    private static String mark(int from, int to, String text) {
        return "{'from': %d, 'to': %d, 'text': '%s'}".formatted(from, to, text);
    }
}
