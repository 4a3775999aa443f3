package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Traffic;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The groups that a shared node leads take each tick's steps together, and none holds the others up. */
class LockStepTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "post", services = Box.class) class App {}
            @Service(name = "box", shards = 6) class Box {
                static final Table<Integer, Integer> MARKS = Table.of("marks", Integer.class, Integer.class).shardedByKey();

                @Exposed public static void mark(Update cx, @ShardKey int key) { cx.put(MARKS, key, 0); }
            }
            """);

    private final SplittableRandom random = new SplittableRandom(1);
    private final Stage stage =
            new Stage(JAR, new Topology(6, 5).onSharedNodes(5).withReadersApart(1), Limits.DEFAULTS, 256 << 20, 1);

    /** Each group gets about one update in a tick, so a third of the blocks are empty, and many updates just miss their round. */
    @Test
    void aFollowerInTheQuorumAnswersAboutOnceInATick() {
        // The successor's practice ends first.
        play(9_000, 3_000);
        play(7_000, 1_000);
        Machine follower = stage.cluster.machine(2).holder();
        Traffic before = follower.traffic();
        long height = height();

        List<Stage.Reply> updates = play(1_000, 1_000);

        long ticks = height() - height;
        assertThat(ticks).isGreaterThan(100);
        assertThat(follower.traffic().since(before).batchesSent()).isBetween(ticks, ticks * 3 / 2);
        assertThat(updates).map(reply -> stage.await(reply).code()).containsOnly("ok");
    }

    @Test
    void theTickFollowsARoundThatOutlastsIt() {
        for (int node = 0; node < 5; node++) {
            stage.cluster.machine(node).holder().drive().slowBy(3_500);
        }
        play(12_000, 500);
        long height = height();

        List<Stage.Reply> updates = play(2_000, 500);

        assertThat(height() - height).as("blocks in a second").isBetween(125L, 140L);
        assertThat(updates).map(reply -> stage.await(reply).code()).containsOnly("ok");
    }

    @Test
    void aHotGroupsLargeBlocksStayInTheRound() {
        for (int node = 0; node < 5; node++) {
            stage.cluster.machine(node).holder().drive().slowBy(8_000);
        }
        play(12_000, 500);
        List<Long> before = heights();

        List<Stage.Reply> updates = new ArrayList<>();
        for (int burst = 0; burst < 10; burst++) {
            for (int i = 0; i < 250; i++) {
                updates.add(stage.startUpdate(stage.cluster.topology().readers().getFirst(), "box.mark", 0, null));
            }
            play(200, 500);
        }

        List<Long> after = heights();
        LongSummaryStatistics blocks = IntStream.range(0, 6)
                .mapToLong(group -> after.get(group) - before.get(group))
                .summaryStatistics();
        assertThat(blocks.getMax() - blocks.getMin()).isLessThanOrEqualTo(1);
        assertThat(updates).map(reply -> stage.await(reply).code()).containsOnly("ok");
    }

    private List<Long> heights() {
        return IntStream.range(0, 6)
                .mapToObj(group ->
                        stage.cluster.awaitLeader(group).replica().status().height())
                .toList();
    }

    private long height() {
        return stage.cluster.awaitLeader(0).replica().status().height();
    }

    private List<Stage.Reply> play(int count, int apartMicros) {
        List<Stage.Reply> updates = new ArrayList<>();
        int door = stage.cluster.topology().readers().getFirst();
        for (int i = 0; i < count; i++) {
            updates.add(stage.startUpdate(door, "box.mark", random.nextInt(1000), null));
            stage.cluster.timeline().runFor(random.nextInt(apartMicros / 2, apartMicros * 3 / 2));
        }
        return updates;
    }
}
