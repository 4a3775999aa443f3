package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.change.Goal;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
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
    private final SplittableRandom random = new SplittableRandom(1);
    private Machine leader = stage.cluster.awaitLeader(0);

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

    /** The older release has only its late finding to show, or has to be sent the block again. */
    @ParameterizedTest
    @ValueSource(strings = {"dies", "is cut off", "lags"})
    void anUpdateThatStoodWithoutTheOlderReleaseShutsTheGate(String fault) {
        Machine older = leaveOneOlderFollower();
        switch (fault) {
            case "dies" -> older.kill();
            case "lags" ->
                stage.cluster.network().add(LinkFault.lag(Set.of(older.node()), Set.of(leader.node()), 400_000));
            default -> stage.cluster.network().add(LinkFault.cutOneWay(Set.of(leader.node()), Set.of(older.node())));
        }
        stage.runFor(1_000);
        int newer = stage.cluster.awaitLeader(0).node();
        assertThat(stage.update(newer, "shop.odd", "{}").code()).isEqualTo("ok");
        for (int round = 0; round < 20; round++) {
            assertThat(stage.update(newer, "shop.plain", "{}").code()).isEqualTo("ok");
        }
        stage.runFor(1_000);

        stage.cluster.network().heal();
        older.start();
        stage.runFor(5_000);

        assertGateIsShutUntilAnOperatorConsents();
    }

    @Test
    void soDoesOneThatANewerFollowerComputedLate() {
        upgrade(List.of(2));
        stage.cluster.network().add(LinkFault.lag(Set.of(follower(2).node()), Set.of(leader.node()), 400_000));
        stage.runFor(3_000);
        assertThat(stage.update(leader.node(), "shop.odd", "{}").code()).isEqualTo("ok");
        stage.runFor(1_000);
        stage.cluster.network().heal();

        assertGateIsShutUntilAnOperatorConsents();
    }

    @Test
    void soDoesOneThatManyMoreBlocksHaveFollowed() {
        Machine older = leaveOneOlderFollower();
        stage.cluster.network().add(LinkFault.cutOneWay(Set.of(leader.node()), Set.of(older.node())));
        stage.runFor(1_000);
        useUpSamples();
        assertThat(stage.update(leader.node(), "shop.odd", "{}").code()).isEqualTo("ok");
        updateFor(7_500);

        stage.cluster.network().heal();
        stage.cluster.network().add(LinkFault.lag(Set.of(older.node()), Set.of(leader.node()), 20_000));
        updateFor(4_000);
        stage.cluster.network().heal();

        assertGateIsShutUntilAnOperatorConsents();
    }

    @Test
    void theGateStaysShutThoughEveryDiskIsLostInTurn() {
        upgrade(List.of(2));
        assertRefused();
        stage.cluster.machines().forEach(this::restartOnTheNext);

        for (Machine machine : stage.cluster.machines()) {
            stage.runFor(2_000);
            machine.kill();
            machine.drive().insert(new MemoryDisk());
            restartOnTheNext(machine);
        }

        assertGateIsShutUntilAnOperatorConsents();
    }

    @Test
    void blocksThatComeOutTheSameLaterLeaveItOpen() {
        Machine older = leaveOneOlderFollower();
        older.kill();
        useUpSamples();
        older.start();
        stage.runFor(5_000);
        assertThat(older.replica().counters().get(Counter.BLOCKS_REPRODUCED)).isGreaterThanOrEqualTo(8);

        assertThat(refusalOnceAllRunTheNext()).isNull();
    }

    private void assertGateIsShutUntilAnOperatorConsents() {
        assertThat(refusalOnceAllRunTheNext()).contains("computed shop.odd at height");
        stage.runFor(2_000);

        for (Machine machine : stage.cluster.machines()) {
            MemoryDisk disk = machine.drive().disk();
            disk.list().stream()
                    .filter(name -> name.startsWith("releases-differ"))
                    .forEach(disk::delete);
        }
        assertThat(refusalOnceAllRunTheNext()).isNull();
    }

    private String refusalOnceAllRunTheNext() {
        stage.cluster.machines().forEach(this::restartOnTheNext);
        var upgrade = new SimulatedCommand(stage.cluster, "upgrade", new Goal.Upgrade(VersionGateTest.NEW), random);
        stage.cluster.await("the upgrade", upgrade::isOver);
        return upgrade.refusal();
    }

    /** The leader and the other follower run the next release. */
    private Machine leaveOneOlderFollower() {
        Machine older = leader;
        restartOnTheNext(follower(1));
        restartOnTheNext(follower(2));
        older.kill();
        leader = stage.cluster.awaitLeader(0);
        older.start();
        stage.cluster.awaitReady();
        stage.runFor(2_000);
        assertThat(stage.cluster.awaitLeader(0)).isEqualTo(leader);
        return older;
    }

    private void restartOnTheNext(Machine machine) {
        machine.kill();
        machine.install(VersionGateTest.NEXT);
        machine.startWith(AS_THE_NEXT_RUNS_IT);
        stage.cluster.awaitReady();
    }

    private void updateFor(long millis) {
        for (long done = 0; done < millis; done += 4) {
            var _ = stage.startUpdate(leader.node(), "shop.plain", "{}", null);
            stage.runFor(4);
        }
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
        places.forEach(place -> restartOnTheNext(follower(place)));
        stage.runFor(2_000);
        assertThat(stage.cluster.awaitLeader(0)).isEqualTo(leader);
    }
}
