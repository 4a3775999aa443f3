package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A leader that was cut off may hear its successor before it hears of any newer frame. */
class ReturningNodeTest {
    private static final String SOURCE = """
            @Application(name = "blog", services = Posts.class) @Service(name = "posts") class Posts {
                @Exposed public static void first(Update cx) {}
                %s
            }
            """;
    private static final byte[] OLD = TestJars.compile(SOURCE.formatted(""));
    private static final byte[] NEW =
            TestJars.compile(SOURCE.formatted("@Exposed public static void added(Update cx) {}"));

    /** The batches come in that order with about one seed in four. */
    static IntStream seeds() {
        return IntStream.rangeClosed(1, 20);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void itDeniesNoMethodThatIsOlderThanTheStalenessLimit(int seed) {
        var stage = new Stage(OLD, 2, Limits.DEFAULTS, 64 << 20, seed);
        stage.runFor(500);
        int returning = stage.cluster.awaitLeader(0).node();
        Machine survivor = stage.cluster.machine((returning + 1) % 3);
        Machine emptied = stage.cluster.machine((returning + 2) % 3);
        LinkFault behind = stage.cluster.isolate(node -> node == survivor.node());
        stage.update(returning, "posts.first", "{}").body();
        LinkFault away = stage.cluster.isolate(node -> node == returning);
        emptied.cutPower();
        emptied.drive().insert(new MemoryDisk());
        emptied.start();
        stage.runFor(1_000);
        stage.cluster.network().remove(behind);
        survivor.replica().forceElection();
        stage.runFor(5_000);
        assertThat(stage.cluster.tryDeploy(survivor.node(), NEW, 1)).isInstanceOf(Answer.class);
        stage.runFor(3_000);

        List<Stage.Reply> replies = new ArrayList<>();
        for (int ms = 0; ms < 400; ms++) {
            if (ms == 100 + seed) {
                stage.cluster.network().remove(away);
            }
            replies.add(stage.startUpdate(returning, "posts.added", "{}", null));
            stage.runFor(1);
        }

        assertThat(replies).extracting(reply -> stage.await(reply).code()).isSubsetOf("ok", "unavailable");
    }
}
