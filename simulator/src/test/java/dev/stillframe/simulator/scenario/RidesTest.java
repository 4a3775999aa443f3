package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a crowd, messages between groups go by way of the hubs, and no two groups depend on that. */
class RidesTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "post", services = Box.class) class App {}
            record Note(@ShardKey int box, int to) {}
            @Service(name = "box", shards = 24) class Box {
                static final Table<Integer, Integer> MARKS = Table.of("marks", Integer.class, Integer.class).perShard();
                @Exposed public static void mark(Update cx, Note note) { cx.put(MARKS, note.box(), note.to()); }
                @Exposed public static void post(Update cx, Note note) { cx.send(Box::mark, new Note(note.to(), 0)); }
            }
            """);

    private final SplittableRandom random = new SplittableRandom(1);
    private Stage stage;

    @ParameterizedTest
    @ValueSource(ints = {8, 24})
    void theyCostHardlyAnyBatchesOfTheirOwn(int groups) {
        start(groups);
        long plain = batchesOf("box.mark");
        long handled = stage.count(Counter.MESSAGES_HANDLED);

        long posting = batchesOf("box.post");

        assertThat(stage.count(Counter.MESSAGES_HANDLED) - handled).isGreaterThan(900);
        assertThat(posting - plain).isLessThan(100);
    }

    @Test
    void aLeaderThatCannotReachItsHubGoesWithout() {
        start(8);
        stage.cluster.network().add(LinkFault.cut(Set.of(1, 2, 3, 4, 5, 6), Set.of(7)));

        play("box.post", 1_000);
        stage.runFor(100);

        // About three quarters neither come from the hub's group nor go to it.
        assertThat(stage.count(Counter.MESSAGES_HANDLED)).isGreaterThan(700);
    }

    private void start(int groups) {
        stage = new Stage(JAR, new Topology(groups, 1), Limits.DEFAULTS, 256 << 20, 1);
        play("box.mark", 2_500);
    }

    private long batchesOf(String call) {
        long before = stage.count(Counter.BATCHES_SENT);
        play(call, 1_000);
        return stage.count(Counter.BATCHES_SENT) - before;
    }

    private void play(String call, int millis) {
        for (int passed = 0; passed < millis; passed++) {
            stage.startUpdate(0, call, "{'box':" + random.nextInt(1000) + ",'to':" + random.nextInt(1000) + "}", null);
            stage.runFor(1);
        }
    }
}
