package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** An update that two releases compute differently is refused, and no replica is outvoted. Here the next release loads other code. */
class DisputeOfReleasesTest {
    private static final String SOURCE = """
            static final Table<String, Integer> ROWS = Table.of("rows", String.class, Integer.class);

            @Exposed public static int odd(Update cx) { cx.put(ROWS, "odd", %d); return 0; }

            @Exposed public static int plain(Update cx) { cx.put(ROWS, "plain", 7); return 7; }

            @Exposed public static int get(Read cx, String key) { return cx.get(ROWS, key).orElse(0); }
            """;
    private static final byte[] JAR = TestJars.service(SOURCE.formatted(1));
    private static final byte[] AS_THE_NEXT_RUNS_IT = TestJars.service(SOURCE.formatted(2));

    private final Stage stage = new Stage(JAR, 1);
    private final Machine leader = stage.cluster.awaitLeader(0);

    @Test
    void theLeadersReleaseDoesNotWinByItsMajority() {
        upgrade(List.of(1));
        hearLate(follower(2));
        assertRefused();
    }

    @Test
    void norIsALeaderOutvotedByTheOtherRelease() {
        upgrade(List.of(1, 2));
        assertRefused();
    }

    @Test
    void aReplicaThatDiffersOnlyAfterTheBlockWasLoggedTakesTheLogsOutcome() {
        upgrade(List.of(2));
        hearLate(follower(2));
        stage.runFor(3_000);

        assertThat(stage.update(leader.node(), "shop.odd", "{}").code()).isEqualTo("ok");

        stage.runFor(3_000);
        assertThat(follower(2).replica().counters().get(Counter.DISPUTES)).isEqualTo(1);
        assertThat(stage.read(follower(2).node(), "shop.get", "'odd'").outcome())
                .isEqualTo("1");
        assertThat(stage.count(Counter.REBUILDS)).isZero();
    }

    private void assertRefused() {
        Stage.Reply disputed = stage.update(leader.node(), "shop.odd", "{}");

        assertThat(disputed.code()).isEqualTo("unavailable");
        assertThat(disputed.message()).contains("came out differently on two releases");
        assertThat(stage.update(leader.node(), "shop.plain", "{}").outcome()).isEqualTo("7");
        stage.runFor(3_000);
        assertThat(stage.read(leader.node(), "shop.get", "'odd'").outcome()).isEqualTo("0");
        assertThat(stage.count(Counter.REBUILDS)).isZero();
    }

    /** The first finding that agrees with the leader puts a block in the log. */
    private void hearLate(Machine machine) {
        stage.cluster.network().add(LinkFault.lag(Set.of(machine.node()), Set.of(leader.node()), 100_000));
    }

    private Machine follower(int place) {
        return stage.cluster.machine((leader.node() + place) % 3);
    }

    private void upgrade(List<Integer> places) {
        for (int place : places) {
            Machine machine = follower(place);
            machine.kill();
            machine.install(VersionGateTest.NEXT);
            machine.startWith(AS_THE_NEXT_RUNS_IT);
            stage.cluster.awaitReady();
        }
        stage.runFor(2_000);
        assertThat(stage.cluster.awaitLeader(0)).isEqualTo(leader);
    }
}
