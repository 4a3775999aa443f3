package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An update that two releases compute differently is refused, and no replica is outvoted. Here the next release loads other code. */
class DisputeOfReleasesTest {
    private static final String SOURCE = """
            static final Table<String, Integer> ROWS = Table.of("rows", String.class, Integer.class);

            @Exposed public static int odd(Update cx) { cx.put(ROWS, "odd", %d); return 0; }

            @Exposed public static int hidden(Update cx) { %s return 0; }

            @Exposed public static int plain(Update cx) { cx.put(ROWS, "plain", 7); return 7; }

            @Exposed public static int get(Read cx, String key) { return cx.get(ROWS, key).orElse(0); }
            """;
    private static final byte[] JAR = TestJars.service(SOURCE.formatted(1, ""));
    private static final byte[] AS_THE_NEXT_RUNS_IT = TestJars.service(SOURCE.formatted(2, "var _ = cx.newId();"));

    private final Stage stage = new Stage(JAR, 1);
    private final Machine leader = stage.cluster.awaitLeader(0);

    @Test
    void theLeadersReleaseDoesNotWinByItsMajority() {
        upgrade(List.of(1));
        hearLate(follower(2));
        assertRefused();
    }

    /** The first follower is the one that gets every block, and the updates before use up the samples that go to all. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void norByConfirmingFirst(int place) {
        upgrade(List.of(place));
        stage.cluster.network().add(LinkFault.lag(Set.of(follower(place).node()), Set.of(leader.node()), 30_000));
        useUpSamples();
        assertRefused();
    }

    @Test
    void anUpdateThatDiffersOnlyInItsBlocksDigestIsRefusedToo() {
        upgrade(List.of(2));
        useUpSamples();
        assertRefused("shop.hidden");
    }

    @Test
    void aLeaderThatIsAloneWithItsDigestHandsOver() {
        upgrade(List.of(1, 2));

        assertRefused("shop.hidden");

        assertThat(stage.cluster.awaitLeader(0)).isNotEqualTo(leader);
    }

    @ParameterizedTest
    @ValueSource(strings = {"dies", "hangs", "lags"})
    void p8UpdatesGoOnWithoutTheOtherReleaseAndAreCheckedAgainOnceItIsBack(String fault) {
        upgrade(List.of(2));
        Machine other = follower(2);
        switch (fault) {
            case "dies" -> other.kill();
            case "hangs" -> other.pause();
            default -> stage.cluster.network().add(LinkFault.lag(Set.of(other.node()), Set.of(leader.node()), 240_000));
        }

        List<Long> waits = new ArrayList<>();
        for (int round = 0; round < 60; round++) {
            long sentAt = stage.cluster.timeline().nowMicros();
            assertThat(stage.update(leader.node(), "shop.plain", "{}").outcome())
                    .isEqualTo("7");
            waits.add(stage.cluster.timeline().nowMicros() - sentAt);
            stage.runFor(100);
        }
        assertThat(waits).allMatch(micros -> micros < 300_000);
        assertThat(waits).filteredOn(micros -> micros > 100_000).hasSizeLessThan(2);

        stage.cluster.network().heal();
        other.resume();
        other.startWith(AS_THE_NEXT_RUNS_IT);
        stage.cluster.awaitReady();
        for (int round = 0; round < 10; round++) {
            stage.runFor(100);
            useUpSamples();
        }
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
        stage.cluster.network().add(LinkFault.lag(Set.of(follower(2).node()), Set.of(leader.node()), 400_000));
        stage.runFor(3_000);

        assertThat(stage.update(leader.node(), "shop.odd", "{}").code()).isEqualTo("ok");

        stage.runFor(3_000);
        assertThat(follower(2).replica().counters().get(Counter.DISPUTES)).isEqualTo(1);
        assertThat(stage.read(follower(2).node(), "shop.get", "'odd'").outcome())
                .isEqualTo("1");
        assertThat(stage.count(Counter.REBUILDS)).isZero();
    }

    private void useUpSamples() {
        for (int round = 0; round < 8; round++) {
            assertThat(stage.update(leader.node(), "shop.plain", "{}").outcome())
                    .isEqualTo("7");
        }
    }

    private void assertRefused() {
        assertRefused("shop.odd");
    }

    private void assertRefused(String method) {
        Stage.Reply disputed = stage.update(leader.node(), method, "{}");

        assertThat(disputed.code()).isEqualTo("unavailable");
        assertThat(disputed.message()).contains("came out differently on two releases");
        assertThat(stage.update(leader.node(), "shop.plain", "{}").outcome()).isEqualTo("7");
        stage.runFor(3_000);
        assertThat(stage.read(leader.node(), "shop.get", "'odd'").outcome()).isEqualTo("0");
        assertThat(stage.count(Counter.REBUILDS)).isZero();
    }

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
