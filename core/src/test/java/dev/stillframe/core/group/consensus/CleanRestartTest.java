package dev.stillframe.core.group.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.group.consensus.BatonMessage.Deposit;
import dev.stillframe.core.group.consensus.BatonMessage.Grant;
import dev.stillframe.core.group.consensus.BatonMessage.Kept;
import dev.stillframe.core.group.consensus.BatonMessage.Offer;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A clean restart keeps its vote, and no old disk gains one by that. The referee fails any story that loses a committed entry. */
class CleanRestartTest {
    private Group group;

    @ParameterizedTest
    @ValueSource(ints = {3, 4, 5, 7})
    void aBareMajorityRestartsOneAtATime(int replicas) {
        group = Group.running(replicas);
        group.machines.forEach(machine -> machine.vouchedFor = false);
        IntStream.range(replicas / 2 + 1, replicas)
                .forEach(lost -> group.machine(lost).kill());

        for (int turn = 0; turn < 2 * replicas; turn++) {
            int replica = turn % (replicas / 2 + 1);
            stop(replica);
            group.work(turn % 3 * 1_000L);
            group.machine(replica).start();
            assertThat(group.millisToCommit()).isLessThan(1_000);
            group.runUntil(group::isSettled);
        }
    }

    @Test
    void itServesOnlyOnceItHasCaughtUp() {
        group = Group.running(3);
        stopWithBatonAt(1, 2);
        group.work(100);
        group.isolate(0);
        group.machine(1).start();

        group.runUntil(() -> group.count(Grant.class) > 0);
        group.run(2);

        assertThat(group.raft(1).joined()).isFalse();
        group.millisToCommit();
        group.runUntil(() -> group.raft(1).joined());
    }

    @Test
    void aLeaderLetsItClaimBeforeItJoins() {
        group = Group.running(3);
        stopWithBatonAt(1, 2);
        group.isolate(2);
        group.machine(1).start();
        group.run(300);

        group.lost = letter -> letter.from() + letter.to() == 2;
        group.run(300);
        group.machine(2).kill();

        group.millisToCommit();
    }

    @Test
    void itJoinsAsAfterACrashIfTheHolderIsLost() {
        group = Group.running(5);
        stopWithBatonAt(1, 2);
        group.machine(2).kill();
        group.machine(1).start();

        assertThat(group.runUntil(group::isSettled)).isLessThan(1_500);
    }

    @Test
    void aWholeGroupStopsAtOnceAndThenNeedsEveryReplica() {
        group = Group.running(3);
        group.machines.forEach(machine -> machine.stopCleanly(() -> {}));
        assertThat(group.runUntil(() -> group.machines.stream().noneMatch(Machine::isUp)))
                .isLessThan(50);

        group.machine(0).start();
        group.machine(1).start();

        assertWaitsFor(2);
    }

    @Test
    void aBatonIsGoodForOneStart() {
        group = Group.running(3);
        Machine.Backup atStop = stopWithBatonAt(1, 2);
        restart(1);
        commitAmong(0, 1);

        putBack(1, atStop, 1, 2);

        assertWaitsFor(0);
    }

    @Test
    void aLateDepositDoesNotRenewIt() {
        group = Group.running(3);
        Machine.Backup atStop = stopWithBatonAt(1, 2);
        List<Group.Letter> deposits = group.sent.stream()
                .filter(letter -> letter.message() instanceof Deposit)
                .toList();
        restart(1);
        commitAmong(0, 1);

        deposits.forEach(group::deliver);
        putBack(1, atStop, 1, 2);

        assertWaitsFor(0);
    }

    @Test
    void aLateGrantIsForNoOtherStart() {
        group = Group.running(3);
        Machine.Backup atStop = stopWithBatonAt(1, 2);
        restart(1);
        List<Group.Letter> grants = group.sent.stream()
                .filter(letter -> letter.message() instanceof Grant)
                .toList();
        commitAmong(0, 1);

        putBack(1, atStop, 1, 2);
        grants.forEach(group::deliver);

        assertWaitsFor(0);
    }

    @Test
    void onlyOnePeerHoldsItEvenIfThatSeemsNotTo() {
        group = Group.running(3);
        group.lost = letter -> letter.message() instanceof Kept;
        group.machine(1).stopCleanly(() -> {});
        group.runUntil(() -> !group.machine(1).isUp());

        assertThat(group.count(Offer.class)).isEqualTo(2);
        assertThat(group.sent.stream()
                        .filter(letter -> letter.message() instanceof Deposit)
                        .map(Group.Letter::to)
                        .distinct())
                .hasSize(1);
    }

    @Test
    void anOlderDiskCannotClaimItButTheRightOneStillCan() {
        group = Group.running(3);
        Machine.Backup older = group.machine(1).backUp();
        commitAmong(0, 1);
        group.machine(0).kill();
        group.lost = letter -> !(letter.message() instanceof BatonMessage);
        Machine.Backup atStop = stop(1);

        putBack(1, older, 1, 2);
        group.run(5_000);
        assertThat(group.leader()).isEmpty();

        putBack(1, atStop, 1, 2);
        group.millisToCommit();
    }

    @Test
    void norCanOneThatLacksOnlyTheLastVote() {
        group = Group.running(3);
        Machine.Backup older = group.machine(1).backUp();
        group.lost = letter -> !(letter.message() instanceof BatonMessage);
        group.machine(0).kill();
        group.run(1_000);
        group.machine(1).input(raft -> raft.hearOfTerm(50));
        stop(1);

        putBack(1, older, 1, 2);

        assertWaitsFor(0);
    }

    @Test
    void aReplicaThatHasLeftItsBatonAcknowledgesNothing() {
        group = Group.running(3);
        group.machine(2).kill();
        long committed = group.raft(0).commitIndex();

        group.machine(1).input(Raft::depart);
        group.work(200);

        assertThat(group.raft(0).commitIndex()).isEqualTo(committed);
    }

    @Test
    void aReplicaWithNoFullVoteLeavesNone() {
        group = Group.running(3);
        Machine.Backup older = group.machine(1).backUp();
        commitAmong(0, 1);
        putBack(1, older, 1, 2);
        group.run(1_000);

        stop(1);
        group.machine(1).start();

        assertThat(group.count(Deposit.class)).isZero();
        assertWaitsFor(0);
    }

    /** Its holder knows nothing of the later process. */
    @Test
    void anUnspentBatonIsVoidOnceALaterProcessHasJoined() {
        group = Group.running(5);
        Machine.Backup atStop = joinWithoutTheHolder();

        putBack(1, atStop, 1, 4);
        group.run(200);
        assertThat(group.count(Grant.class)).isPositive();
        connect(1, 3, 4);

        assertWaitsFor(0);
    }

    @Test
    void aReplicaStillKnowsOfThatAfterItsOwnCleanRestart() {
        group = Group.running(5);
        Machine.Backup atStop = joinWithoutTheHolder();
        connect(3, 4);
        stop(3);
        group.machine(3).start();
        group.run(200);

        putBack(1, atStop, 1, 3, 4);

        assertWaitsFor(0);
    }

    /** Replica 4 holds the baton of 1, which joins anew with 0, 2 and 3. Then 0, 1 and 2 commit. */
    private Machine.Backup joinWithoutTheHolder() {
        Machine.Backup atStop = stopWithBatonAt(1, 4);
        group.isolate(4);
        group.machine(1).start();
        group.runUntil(() -> group.raft(1).joined());
        commitAmong(0, 1, 2);
        return atStop;
    }

    private Machine.Backup stopWithBatonAt(int replica, int holder) {
        group.lost = letter -> letter.message() instanceof Offer && letter.from() != holder;
        Machine.Backup atStop = stop(replica);
        group.heal();
        return atStop;
    }

    private Machine.Backup stop(int replica) {
        group.machine(replica).stopCleanly(() -> {});
        group.runUntil(() -> !group.machine(replica).isUp());
        return group.machine(replica).backUp();
    }

    private void restart(int replica) {
        group.machine(replica).start();
        group.runUntil(group::isSettled);
    }

    private void commitAmong(Integer... replicas) {
        connect(replicas);
        group.millisToCommit();
    }

    private void putBack(int replica, Machine.Backup disk, Integer... connected) {
        connect(connected);
        group.machine(replica).rollBack(disk);
        group.machine(replica).start();
    }

    private void connect(Integer... replicas) {
        Set<Integer> side = Set.of(replicas);
        group.lost = letter -> !side.contains(letter.from()) || !side.contains(letter.to());
    }

    /** Nothing is committed until an absent replica is back. */
    private void assertWaitsFor(int absent) {
        long newest = group.referee.newestCommittedBlock();
        group.work(3_000);
        assertThat(group.referee.newestCommittedBlock()).isEqualTo(newest);
        assertThat(group.leader()).isEmpty();

        group.heal();
        if (!group.machine(absent).isUp()) {
            group.machine(absent).start();
        }
        group.millisToCommit();
    }
}
