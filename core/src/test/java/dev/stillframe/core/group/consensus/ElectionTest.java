package dev.stillframe.core.group.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who leads, and when that changes. All times are simulated. */
class ElectionTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 7})
    void aColdStartPromptlyElectsThePreferredReplica(int replicas) {
        Group group = new Group(replicas, 1, Group.LARGE_HEAP);
        group.machines.reversed().forEach(Machine::start);
        assertThat(group.millisToCommit()).isLessThan(50);
        assertThat(group.leaderIndex()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 7})
    void blocksCommitAgainSoonAfterTheLeaderIsKilled(int replicas) {
        assertThat(failoverMillis(replicas, Machine::kill).getMax()).isLessThan(100);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 7})
    void aFrozenLeaderIsReplacedWithinHalfASecond(int replicas) {
        assertThat(failoverMillis(replicas, leader -> leader.pause(5_000)).getMax())
                .isLessThan(450);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 7})
    void aBusyGroupReplacesAFrozenLeaderSooner(int replicas) {
        LongSummaryStatistics millis = LongStream.range(0, 20)
                .map(seed -> {
                    Group group = busy(replicas, seed);
                    group.work(5 * seed);
                    group.machine(0).pause(5_000);
                    return group.millisToCommit();
                })
                .summaryStatistics();

        assertThat(millis.getAverage()).isLessThan(150);
        assertThat(millis.getMax()).isLessThan(180);
    }

    /** Each silence that followers wait out makes them more patient with the next. */
    @Test
    void followersDoNotWaitForALeaderThatHasRestartedAndAsksForTheirVotes() {
        Group group = Group.running(5);
        for (int cut = 0; cut < 4; cut++) {
            Machine leader = group.leader().orElseThrow();
            leader.losePower();
            leader.start();

            assertThat(group.millisToCommit()).isLessThan(450);
        }
    }

    @Test
    void starvedMachinesSoonStopElecting() {
        IntStream.of(60, 250, 1_000).forEach(millis -> checkStarvation(_ -> millis));
    }

    /** Whoever leads has most to do. */
    @Test
    void starvedMachinesSoonStopElectingThoughEachLeaderPausesLongest() {
        IntStream.of(60, 250, 1_000)
                .forEach(millis -> checkStarvation(machine -> machine.raft.isLeader() ? millis : millis / 8));
    }

    private static void checkStarvation(ToIntFunction<Machine> longestPauseMillis) {
        Group group = busy(7, 1);
        starve(group, longestPauseMillis, 5_000);
        long elections = group.referee.elections();

        starve(group, longestPauseMillis, 30_000);

        assertThat((long) group.referee.elections()).isEqualTo(elections).isLessThan(4);
        group.work(15_000);
        group.machine(group.leaderIndex()).pause(5_000);
        assertThat(group.millisToCommit())
                .as("a failover once they are well again")
                .isLessThan(450);
    }

    @Test
    void aFollowerThatAloneHasKeptStallingDoesNotHoldUpAFailover() {
        for (int replicas : new int[] {3, 4}) {
            for (int stalled = 1; stalled < replicas; stalled++) {
                Group group = busy(replicas, 1);
                for (int stall = 0; stall < 4; stall++) {
                    group.machine(stalled).pause(1_500);
                    group.work(2_000);
                }

                group.machine(0).pause(10_000);

                assertThat(group.millisToCommit()).isLessThan(800);
            }
        }
    }

    @Test
    void aLeaderThatKeepsPausingIsReplacedOnce() {
        Group group = busy(3, 1);
        for (int second = 0; second < 30; second++) {
            group.machine(0).pause(400);
            group.work(1_000);
        }

        assertThat(group.leaderIndex()).isOne();
        assertThat(group.referee.elections()).isEqualTo(2);
    }

    /** Only a quorum gets each entry at once. */
    private static Group busy(int replicas, long seed) {
        Group group = Group.running(replicas, seed, Group.LARGE_HEAP);
        group.machines.forEach(each -> each.input(raft -> {
            raft.expectEntries(true);
            raft.insistOn(0);
        }));
        group.work(300);
        return group;
    }

    /** Each machine runs for a moment, and then pauses again. */
    private static void starve(Group group, ToIntFunction<Machine> longestPauseMillis, long millis) {
        long[] resumesAt = new long[group.machines.size()];
        for (long now = 0; now < millis; now += 5) {
            for (Machine each : group.machines) {
                if (now > resumesAt[each.index] + 5) {
                    resumesAt[each.index] = now + group.random.nextInt(longestPauseMillis.applyAsInt(each));
                    each.pause(resumesAt[each.index] - now);
                }
            }
            group.work(5);
        }
    }

    private static LongSummaryStatistics failoverMillis(int replicas, Consumer<Machine> fault) {
        return LongStream.range(0, 50)
                .map(seed -> {
                    Group group = Group.running(replicas, seed, Group.LARGE_HEAP);
                    group.machines.forEach(each -> each.syncMicros = 4_000);
                    group.jitterMicros = 3_000;
                    group.work(100 + seed);
                    fault.accept(group.machine(0));
                    return group.millisToCommit();
                })
                .summaryStatistics();
    }

    @Test
    void appendsThatWereOvertakenOnTheWayDoNotKeepAFrozenLeaderInOffice() {
        Group group = Group.running(3);
        for (int i = 0; i < 40; i++) {
            group.latencyMicros = i % 2 == 0 ? 500 : 3_000_000;
            group.work(50);
        }
        group.latencyMicros = 500;
        group.work(1_000);

        group.machine(0).pause(10_000);

        assertThat(group.millisToCommit()).isLessThan(450);
    }

    @Test
    void shortPausesOfAnyReplicaCauseNoElection() {
        Group group = Group.running(7);
        for (int i = 0; i < 100; i++) {
            group.machines.forEach(each -> each.pause(group.random.nextInt(200)));
            group.work(250);
        }
        assertThat(group.referee.elections()).isOne();
    }

    @Test
    void aLongPauseOfTheWholeMachineCausesNoElection() {
        Group group = Group.running(3);
        group.machines.forEach(each -> each.pause(5_050 - 25L * each.index));
        group.run(6_000);
        assertThat(group.leaderIndex()).isZero();
        assertThat(group.referee.elections()).isOne();
    }

    @Test
    void aStallOfEveryDiskCausesNoElection() {
        Group group = Group.running(3);
        group.machines.forEach(each -> each.syncMicros = 2_000_000);
        group.work(500);
        group.machines.forEach(each -> each.syncMicros = 1_000);
        group.work(4_000);
        assertThat(group.referee.elections()).isOne();
    }

    @Test
    void oneFlakyLinkDoesNotDeposeTheLeader() {
        Group group = Group.running(3);
        group.lost = letter -> letter.from() + letter.to() == 1;
        for (int i = 0; i < 20; i++) {
            group.machine(1).input(raft -> raft.linkDown(0));
            group.work(100);
        }
        group.heal();
        group.runUntil(group::isSettled);
        assertThat(group.referee.elections()).isOne();
    }

    @Test
    void aLeaderThatCannotHearStepsDownSoThatOthersCanElect() {
        Group group = Group.running(3);
        group.lost = letter -> letter.to() == 0;
        assertThat(group.millisToCommit()).isLessThan(1_000);
        assertThat(group.raft(0).isLeader()).isFalse();
        assertThat(group.raft(0).waitingFor()).contains("no answer from g0-r1, g0-r2");
    }

    @Test
    void theOthersDoNotWaitForAnHeirThatHearsThemLate() {
        Group group = Group.running(7);
        group.lost = letter -> {
            if (letter.to() == 1) {
                group.after(100_000, () -> group.deliver(letter));
            }
            return letter.to() == 1;
        };
        group.run(500);

        group.machine(0).kill();

        assertThat(group.millisToCommit()).isLessThan(100);
        assertThat(group.leaderIndex()).isEqualTo(2);
    }

    @Test
    void theLeadIsNotHandedBackOverSlowLinks() {
        Group group = Group.running(5);
        group.machine(0).handOver();
        group.work(100);
        group.lost = letter -> {
            if (letter.to() == 0) {
                group.after(100_000, () -> group.deliver(letter));
            }
            return letter.to() == 0;
        };
        for (int block = 0; block < 200; block++) {
            group.work(5);
            group.run(35);
        }
        assertThat(group.raft(1).term()).isEqualTo(2);

        group.heal();
        group.work(4_000);
        assertThat(group.leaderIndex()).isZero();
    }

    @Test
    void slowDisksAndLinksStillElect() {
        Group group = new Group(5, 1, Group.LARGE_HEAP);
        group.latencyMicros = 80_000;
        group.machines.forEach(each -> each.syncMicros = 400_000);
        group.machines.forEach(Machine::start);
        assertThat(group.millisToCommit()).isLessThan(10_000);
    }

    @Test
    void aCandidateWhoseOwnVoteIsTheLastToBeSavedWinsThatTerm() {
        Group group = Group.running(3);
        long term = group.raft(0).term();
        group.machine(0).syncMicros = 250_000;
        group.machine(0).input(raft -> raft.standAgain(false));
        group.millisToCommit();
        assertThat(group.leaderIndex()).isZero();
        assertThat(group.raft(0).term()).isEqualTo(term + 1);
    }

    @Test
    void aHandoverIsQuickAndLosesNoProposal() {
        Group group = Group.running(5);
        group.work(100);
        group.machine(0).cutBlock();
        group.machine(0).input(Raft::decline);
        group.machine(0).handOver();
        assertThat(group.raft(0).acceptsProposals()).isFalse();
        assertThat(group.millisToCommit()).isLessThan(30);
        group.work(10_000);
        assertThat(group.leaderIndex()).as("and it is not handed straight back").isPositive();
        assertThat(group.machines).allMatch(each -> each.truncations.isEmpty());
    }

    @Test
    void aHandoverToADeadReplicaIsAbandoned() {
        Group group = Group.running(3);
        group.machine(0).handOver();
        group.work(100);
        assertThat(group.leaderIndex()).isEqualTo(1);
        // The lead is about to go back to the preferred replica.
        group.runUntil(() -> !group.raft(1).acceptsProposals());
        group.machine(0).kill();
        assertThat(group.millisToCommit()).isBetween(250L, 400L);
        assertThat(group.leaderIndex()).isEqualTo(1);
    }

    @Test
    void anAbstainerGivesUpTheLeadButStillVotes() {
        Group group = Group.running(3);
        group.machine(0).input(raft -> raft.abstain(true));
        assertThat(group.millisToCommit()).isLessThan(30);
        group.work(5_000);
        assertThat(group.leaderIndex()).isEqualTo(1);

        group.machine(1).kill();
        group.millisToCommit();
        assertThat(group.leaderIndex()).isEqualTo(2);
    }

    @Test
    void aPlannedStopFindsAnHeirEvenIfEveryDiskWasSlowOfLate() {
        Group group = Group.running(3);
        group.machines.forEach(each -> each.syncMicros = 2_000_000);
        group.work(100);
        group.machines.forEach(each -> each.syncMicros = 1_000);
        group.work(4_000);
        group.machine(0).input(raft -> raft.abstain(true));
        assertThat(group.millisToCommit()).isLessThan(30);
    }

    @Test
    void thePreferredReplicaGetsTheLeadBackOnceItHasKeptUp() {
        Group group = Group.running(5);
        group.machine(0).kill();
        group.work(1_000);
        group.machine(0).start();
        group.work(2_000);
        assertThat(group.leaderIndex()).isNotZero();
        group.work(2_000);
        assertThat(group.leaderIndex()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void thePreferredReplicaWaitsFarLongerIfItWasTooSlowAsTheLeader(boolean leading) {
        Group group = Group.running(3);
        if (leading) {
            group.machine(0).input(Raft::decline);
        }
        group.machine(0).input(raft -> raft.abstain(true));
        group.work(1_000);
        group.machine(0).input(Raft::decline);
        group.machine(0).input(raft -> raft.abstain(false));
        group.work(40_000);
        assertThat(group.leaderIndex() == 0).isEqualTo(!leading);
    }

    @Test
    void aLeaderWithAStuckDiskHoldsNobodyUpAndThenHandsOver() {
        Group group = Group.running(3);
        group.machine(0).syncMicros = 60_000_000;
        assertThat(group.millisToCommit()).isLessThan(10);
        group.work(1_000);
        assertThat(group.leaderIndex()).isPositive();
    }
}
