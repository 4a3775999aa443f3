package dev.stillframe.core.group.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.consensus.Message.Ack;
import dev.stillframe.core.group.consensus.Message.Append;
import dev.stillframe.core.group.consensus.Message.Rejection;
import org.junit.jupiter.api.Test;

/** How entries travel, and what that costs. */
class ReplicationTest {
    @Test
    void aBlockCostsEachFollowerOneAppendOneSyncAndOneAck() {
        Group group = Group.running(7);
        group.work(100);
        group.sent.clear();
        long syncs = group.machine(3).fuse.syncs();

        group.work(1_000);

        assertThat(group.count(Append.class)).isEqualTo(200 * 6);
        assertThat(group.count(Ack.class)).isEqualTo(200 * 6);
        assertThat(group.sent).hasSize(200 * 12);
        assertThat(group.machine(3).fuse.syncs() - syncs).isEqualTo(200);
    }

    @Test
    void aLateAckFromAFollowerThatTheLogHasJustLeftBehindAsksForATurn() {
        Group group = Group.running(3, 1, Group.SMALL_HEAP);
        group.work(50);
        Group.Letter late = group.sent.stream()
                .filter(letter -> letter.from() == 2 && letter.message() instanceof Ack)
                .toList()
                .getLast();
        group.isolate(2);
        group.work(3_000);
        Raft leader = group.raft(0);

        leader.compact(leader.commitIndex());

        assertThat(leader.receive(2, new Decoder(late.bytes()))).isTrue();
    }

    @Test
    void anIdleFollowerWakesOnlyForHeartbeats() {
        Group group = Group.running(7);
        group.run(100);
        group.machine(3).turns = 0;
        group.run(1_300);
        assertThat(group.machine(3).turns).isEqualTo(10);
    }

    @Test
    void nothingCommitsUntilAMajorityHasSynced() {
        Group group = Group.running(3);
        group.machine(1).syncMicros = 400_000;
        group.machine(2).syncMicros = 400_000;
        assertThat(group.millisToCommit()).isGreaterThan(200);
    }

    @Test
    void entriesOfAnEarlierTermCommitOnlyWithOneOfThisTerm() {
        Group group = Group.running(3, 1, Group.SMALL_HEAP);
        long shared = group.raft(0).lastIndex();
        group.isolate(0);
        group.work(100);
        group.machine(0).losePower();
        group.machine(1).losePower();
        group.lost = letter -> letter.message() instanceof Append append
                && append.slice().size() > 0
                && append.slice().lastTerm() == 2;
        group.machine(0).start();
        group.machine(1).start();
        group.run(1_000);

        assertThat(group.leaderIndex()).isZero();
        assertThat(group.machines).allMatch(each -> each.raft.lastIndex() > shared);
        assertThat(group.machines).allMatch(each -> each.raft.commitIndex() <= shared);
    }

    @Test
    void appendsDoNotWaitForReplies() {
        Group group = Group.running(3);
        group.latencyMicros = 50_000;
        group.work(1_000);
        assertThat(group.raft(0).lastIndex() - group.raft(0).commitIndex()).isLessThan(25);
    }

    @Test
    void aDeposedLeadersTailIsReplacedInOneStep() {
        Group group = Group.running(3);
        long shared = group.raft(0).lastIndex();
        group.isolate(0);
        group.work(2_000);
        group.sent.clear();

        group.heal();
        group.runUntil(group::isSettled);

        assertThat(group.machine(0).truncations).containsExactly(shared + 1);
        assertThat(group.count(Rejection.class)).isOne();
    }

    @Test
    void aSilentFollowerIsSentNoMoreThanTheWindow() {
        Group group = Group.running(3, 1, Group.SMALL_HEAP);
        group.lost = letter -> letter.from() == 2;
        group.work(2_000);
        assertThat(group.raft(0).commitIndex()).isGreaterThan(400);
        assertThat(group.raft(2).lastIndex()).isLessThan(40);
    }

    @Test
    void aLeaderStopsAcceptingWhenItsUncommittedTailIsFull() {
        Group group = Group.running(3, 1, Group.SMALL_HEAP);
        group.machines.forEach(each -> each.syncMicros = 10_000_000);
        group.work(2_000);
        assertThat(group.raft(0).isLeader()).isTrue();
        assertThat(group.raft(0).acceptsProposals()).isFalse();
        assertThat(group.raft(0).lastIndex()).isLessThan(120);
    }

    @Test
    void aFollowerJustBehindTheCheckpointCatchesUpFromTheLog() {
        assertThat(restoresAfterAnAbsenceOf(100)).isZero();
    }

    @Test
    void aFollowerFarBehindTheCheckpointAsksForIt() {
        assertThat(restoresAfterAnAbsenceOf(2_000)).isOne();
    }

    private static int restoresAfterAnAbsenceOf(long millis) {
        Group group = Group.running(3, 1, Group.SMALL_HEAP);
        group.machine(2).kill();
        group.work(millis);
        group.machine(0).takeCheckpoint();
        group.machine(2).start();
        group.runUntil(group::isSettled);
        return group.machine(2).restores;
    }

    @Test
    void aHugeEntryThatBlocksTheLinksForASecondCausesNoElection() {
        Group group = Group.running(7);
        group.bytesPerMicro = 120;
        group.machine(0).input(raft -> raft.propose(new byte[20 << 20]));
        group.runUntil(group::isSettled);
        assertThat(group.raft(6).payload(group.raft(6).lastIndex())).hasSize(20 << 20);
        assertThat(group.referee.elections()).isOne();
    }
}
