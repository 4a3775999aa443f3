package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A follower is cut off from its own group, but still reaches the other. */
class RelayedReadsTest {
    private static final byte[] JAR = TestJars.service("""
            static final Table<Integer, Integer> ROWS = Table.of("rows", Integer.class, Integer.class);
            @Exposed public static void put(Update cx, int value) { cx.put(ROWS, 0, value); }
            @Exposed public static int get(Read cx) { return cx.get(ROWS, 0).orElse(0); }
            """);

    private final Stage stage = new Stage(JAR, 2);
    private final SimulatedCluster cluster = stage.cluster;
    private final int leader = cluster.awaitLeader(0).node();
    private final int stray = (leader + 1) % 3;

    @BeforeEach
    void cutItOffForLongerThanItCanVouch() {
        cluster.network().add(LinkFault.cut(Set.of(stray), cluster.nodes(node -> node < 3 && node != stray)));
        stage.update(leader, "shop.put", 1).result();
        stage.runFor(2_000);
    }

    @Test
    void itsReadsAreAnsweredPromptlyByTheOtherGroup() {
        List<Stage.Reply> replies = readFor(2_000);

        assertThat(replies).extracting(Stage.Reply::outcome).containsOnly("1");
        assertThat(replies).allMatch(reply -> reply.tookMicros() < 200_000);
        assertThat(stage.count(Counter.READS_RELAYED)).isGreaterThanOrEqualTo(replies.size());
    }

    @Test
    void itsReadsStayWithinTheStalenessLimit() {
        readFor(1_000);
        stage.update(leader, "shop.put", 2).result();
        stage.runFor(1_980);

        assertThat(readFor(100)).extracting(Stage.Reply::outcome).containsOnly("2");
    }

    private List<Stage.Reply> readFor(int millis) {
        List<Stage.Reply> replies = new ArrayList<>();
        for (int passed = 0; passed < millis; passed += 5) {
            replies.add(stage.startRead(stray, "shop.get", "{}"));
            stage.runFor(5);
        }
        replies.forEach(stage::await);
        return replies;
    }
}
