package dev.stillframe.core.group.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.consensus.Message.Ack;
import dev.stillframe.core.group.consensus.Message.Append;
import dev.stillframe.core.group.consensus.Message.Ballot;
import dev.stillframe.core.group.consensus.Message.TakeOver;
import dev.stillframe.core.group.consensus.Message.VoteRequest;
import dev.stillframe.core.group.log.Slice;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No replica trusts its disk at a start. The referee fails any of these stories if a committed entry is lost. */
class ReturningReplicaTest {
    @Test
    void aWipedFollowerIsRefilledAndJoinsUnderTheSameLeader() {
        Group group = Group.running(3);
        group.work(500);
        group.machine(2).wipe();
        group.machine(2).start();
        assertThat(group.raft(2).joined()).isFalse();

        group.runUntil(group::isSettled);

        assertThat(group.raft(2).lastIndex()).isGreaterThan(100);
        assertThat(group.referee.elections()).isOne();
    }

    /** They hear of the later term first, and restart, in the second and third case. */
    @ParameterizedTest
    @ValueSource(strings = {"request", "ballot", "outside"})
    void aMajorityOfFoldersFromBeforeTheFirstElectionElectsNobody(String firstNews) {
        Group group = new Group(3, 1, Group.LARGE_HEAP);
        List<Machine> majority = group.machines.subList(1, 3);
        Machine.Backup first = group.machine(1).backUp();
        group.machines.forEach(Machine::start);
        group.millisToCommit();
        group.machine(0).kill();
        group.millisToCommit();
        Machine.Backup right = group.machine(1).backUp();

        majority.forEach(machine -> machine.rollBack(first));
        group.lost =
                letter -> letter.from() == 0 && !(firstNews.equals("ballot") && letter.message() instanceof Ballot);
        group.machines.forEach(Machine::start);
        majority.forEach(machine -> machine.input(raft -> raft.hearOfTerm(firstNews.equals("outside") ? 2 : 0)));
        group.run(1_000);
        majority.forEach(Machine::kill);
        majority.forEach(Machine::start);
        group.heal();
        group.run(5_000);

        assertThat(group.leader()).isEmpty();
        assertThat(group.raft(0).waitingFor()).contains("it waits for the disks of g0-r1, g0-r2");
        group.machine(1).rollBack(right);
        group.machine(1).start();
        group.runUntil(group::isSettled);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "0, false", "2, true", "2, false"})
    void aReplicaThatWasAwayKnowsThatTheOthersDisksAreOlderThanItsOwn(int away, boolean paused) {
        Group group = Group.running(3);
        group.machines.forEach(machine -> machine.judgesOwnDisks = true);
        List<Machine> majority =
                group.machines.stream().filter(each -> each.index != away).toList();
        List<Machine.Backup> old = majority.stream().map(Machine::backUp).toList();
        group.work(1_000);
        if (paused) {
            group.machine(away).pause(5_000);
        } else {
            group.machine(away).kill();
        }
        group.isolate(away);
        group.millisToCommit();
        Machine.Backup right = majority.getFirst().backUp();

        for (int each = 0; each < 2; each++) {
            majority.get(each).rollBack(old.get(each));
        }
        group.run(100);
        group.machines.stream().filter(each -> !each.isUp()).forEach(Machine::start);
        group.heal();
        group.run(10_000);

        assertThat(group.leader()).isEmpty();
        assertThat(group.machines).anyMatch(each -> each.raft.lacksDisks());
        majority.getFirst().rollBack(right);
        majority.getFirst().start();
        group.runUntil(group::isSettled);
    }

    @Test
    void oneOldDiskBesideOneThatOnlyLaggedStopsNothing() {
        Group group = Group.running(3);
        group.machines.forEach(machine -> machine.judgesOwnDisks = true);
        Machine.Backup old = group.machine(1).backUp();
        group.work(1_000);
        group.machine(2).kill();
        group.work(1_000);

        group.machine(0).kill();
        group.machine(1).rollBack(old);
        group.machines.forEach(Machine::start);

        group.runUntil(group::isSettled);
    }

    @Test
    void onceAWipedReplicaHasJoinedAnotherDiskMayBeLostInAPowerCut() {
        Group group = Group.running(3);
        group.work(100);
        group.machine(2).wipe();
        group.machine(2).syncMicros = 50_000;
        group.machine(2).start();
        group.runUntil(() -> group.raft(2).joined());

        group.machines.forEach(Machine::losePower);
        group.machine(0).wipe();
        group.machines.forEach(Machine::start);
        group.runUntil(group::isSettled);

        assertThat(group.raft(1).term()).isLessThan(Raft.TERMS_IN_ERA);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aReplicaThatForgotAnEntryCannotElectOneThatNeverHadIt(boolean wiped) {
        Group group = Group.running(3);
        Machine.Backup old = group.machine(1).backUp();
        group.isolate(2);
        group.millisToCommit();

        group.machine(0).kill();
        group.machine(1).rollBack(old);
        if (wiped) {
            group.machine(1).wipe();
        }
        group.machine(1).start();
        group.heal();
        group.run(5_000);
        assertThat(group.leader()).isEmpty();
        assertThat(group.raft(2).waitingFor())
                .contains("no answer from g0-r0", wiped ? "empty or damaged disk: g0-r1" : "restarted: g0-r1");

        group.machine(0).start();
        group.runUntil(group::isSettled);
        assertThat(group.leaderIndex()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 7})
    void aMinorityOfOldDisksCannotOutvoteTheLastReplicaThatRemembers(int replicas) {
        Group group = Group.running(replicas);
        int minority = replicas / 2;
        List<Machine> forgetful = group.machines.subList(1, minority + 1);
        List<Machine.Backup> old = forgetful.stream().map(Machine::backUp).toList();
        group.lost = letter -> letter.from() > minority || letter.to() > minority;
        group.millisToCommit();

        group.isolate(0);
        for (int each = 0; each < minority; each++) {
            forgetful.get(each).rollBack(old.get(each));
            forgetful.get(each).start();
        }
        group.run(5_000);
        assertThat(group.leader()).isEmpty();

        group.heal();
        group.runUntil(group::isSettled);
        assertThat(group.leaderIndex()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aProcessThatWakesAfterItsCopyHasJoinedMakesUpNoMajority(int replicas) {
        Group group = Group.running(replicas);
        Machine twice = group.machine(replicas - 1);
        Raft hung = twice.raft;
        twice.rollBack(twice.backUp());
        twice.start();
        group.runUntil(group::isSettled);

        // The first half and the copy commit, and the rest then meet the process that hung.
        int half = replicas / 2;
        IntPredicate behind = replica -> replica >= half && replica != twice.index;
        group.lost = letter -> behind.test(letter.from()) || behind.test(letter.to());
        group.millisToCommit();
        twice.kill();
        twice.raft = hung;
        group.lost = letter -> letter.from() < half || letter.to() < half;
        twice.input(_ -> {});
        group.work(3_000);
        assertThat(group.leader()).isEmpty();

        group.heal();
        group.runUntil(group::isSettled);
        group.millisToCommit();
    }

    @Test
    void aLeaderThatHearsOfALaterTermFromOutsideIsElectedAboveIt() {
        Group group = Group.running(3);

        group.machine(0).input(raft -> raft.hearOfTerm(50));
        group.runUntil(group::isSettled);

        assertThat(group.raft(group.leaderIndex()).term()).isGreaterThan(50);
    }

    @Test
    void aSoleReplicaListensForAsLongAsACallerIsIntroducingItself() {
        Group group = Group.running(1);
        group.machine(0).kill();
        group.machine(0).start();

        for (int step = 0; step < 50; step++) {
            group.machine(0).input(Raft::expectCaller);
            group.run(100);
        }

        assertThat(group.leader()).isEmpty();
        group.runUntil(group::isSettled);
    }

    @Test
    void aReturnedReplicaDoesNotMakeUpABareMajorityForACommit() {
        Group group = Group.running(3);
        group.machine(2).kill();
        group.machine(1).kill();
        group.machine(1).start();
        long committed = group.raft(0).commitIndex();
        group.work(2_000);
        assertThat(group.raft(0).commitIndex()).isEqualTo(committed);
        assertThat(group.raft(1).joined()).isFalse();
    }

    @Test
    void afterAPowerCutEveryReplicaIsNeeded() {
        Group group = Group.running(7);
        group.work(100);
        group.machines.forEach(Machine::losePower);
        group.machines.subList(0, 6).forEach(Machine::start);
        group.run(5_000);
        assertThat(group.leader()).isEmpty();

        group.machine(6).start();
        group.runUntil(group::isSettled);

        group.machine(group.leaderIndex()).kill();
        assertThat(group.millisToCommit())
                .as("once joined, a bare majority will do")
                .isLessThan(100);
    }

    @Test
    void emptyDisksNeverStartAGroupOfTheirOwn() {
        Group group = new Group(3, 1, Group.LARGE_HEAP);
        group.machines.forEach(Machine::wipe);
        group.machines.forEach(Machine::start);
        group.run(5_000);
        assertThat(group.leader()).isEmpty();
    }

    @Test
    void aMajorityOfEmptyDisksElectsNobodyUntilOneReturns() {
        IntStream.of(3, 5, 7).forEach(this::emptyAMajority);
    }

    private void emptyAMajority(int replicas) {
        Group group = Group.running(replicas);
        List<Machine> majority = group.machines.subList(0, replicas / 2 + 1);
        group.lost = letter -> letter.to() >= majority.size();
        group.millisToCommit();
        Machine.Backup volume = group.machine(0).backUp();
        majority.forEach(Machine::wipe);
        majority.forEach(Machine::start);
        group.heal();

        group.run(5_000);

        assertThat(group.leader()).isEmpty();
        assertThat(group.raft(replicas - 1).waitingFor()).contains("waits for the disks of g0-r0, g0-r1");
        group.machine(0).rollBack(volume);
        group.machine(0).start();
        group.runUntil(group::isSettled);
    }

    /** The leader cannot know what the others did without it. */
    @Test
    void aLeaderThatWakesBesideAMajorityThatHasRestartedCommitsNothing() {
        List.of(true, false).forEach(this::wakeBesideARestartedMajority);
    }

    private void wakeBesideARestartedMajority(boolean wiped) {
        Group group = Group.running(3);
        Raft hung = group.raft(0);
        long committed = hung.commitIndex();
        List<Machine> others = group.machines.subList(1, 3);
        List<Machine.Backup> old = others.stream().map(Machine::backUp).toList();
        group.machine(0).kill();
        group.millisToCommit();
        group.machines.forEach(machine -> machine.vouchedFor = false);
        for (Machine machine : others) {
            machine.rollBack(old.get(machine.index - 1));
            if (wiped) {
                machine.wipe();
            }
            machine.start();
        }

        group.machine(0).raft = hung;
        group.machine(0).input(_ -> {});
        group.work(3_000);

        assertThat(hung.commitIndex()).isEqualTo(committed);
        assertThat(group.leader()).isEmpty();
    }

    @Test
    void replayedAcksOfAnEarlierStartCountForNothing() {
        Group group = Group.running(3);
        group.isolate(2);
        group.lost = group.lost.or(letter -> letter.from() == 1);
        group.sent.clear();
        long committed = group.raft(0).commitIndex();
        group.work(20);
        List<Group.Letter> delayed = group.sent.stream()
                .filter(letter -> letter.message() instanceof Ack)
                .toList();
        assertThat(delayed).isNotEmpty();

        group.machine(1).wipe();
        group.machine(1).start();
        group.isolate(2);
        group.run(100);
        delayed.forEach(group::deliver);

        assertThat(group.raft(0).commitIndex()).isEqualTo(committed);
    }

    @Test
    void aReplayedWelcomeDoesNotJoinALaterStart() {
        Group group = Group.running(3);
        List<Group.Letter> old = group.sent.stream()
                .filter(letter -> letter.to() == 1 && letter.message() instanceof Append)
                .toList();
        group.isolate(1);
        group.machine(1).wipe();
        group.machine(1).start();
        old.forEach(group::deliver);
        assertThat(group.raft(1).joined()).isFalse();
    }

    @Test
    void aCandidateThatForgotItsCampaignGetsNoSecondVoteInThatTerm() {
        Group group = new Group(3, 1, Group.LARGE_HEAP);
        group.machine(1).start();
        assertThat(asksForVote(group, 111)).isTrue();
        group.machine(1).losePower();
        group.machine(1).start();
        assertThat(asksForVote(group, 222)).isFalse();
        assertThat(asksForVote(group, 111)).isTrue();
    }

    private static boolean asksForVote(Group group, long campaign) {
        group.deliver(letter(0, 1, new VoteRequest(1, campaign, false, false, 0, 0)));
        group.run(10);
        return ((Ballot) group.sent.getLast().message()).granted();
    }

    /** Were the winner's first entry to join its voters at once, r1 would commit it, and r4 would win without it. */
    @Test
    void aVoterThatForgotAnEarlierVoteDoesNotMakeUpABareMajority() {
        Group group = Group.running(5);
        Machine.Backup beforeItsVote = group.machine(3).backUp();
        long committed = group.raft(0).commitIndex();

        // r4 campaigns two terms ahead of the rest. Only r3 hears it, votes, and then forgets.
        group.lost = letter -> letter.from() + letter.to() != 7;
        long between = group.raft(4).term() + 1;
        Slice nothing = new Slice(0, 0, new long[0], new byte[0][]);
        group.deliver(letter(0, 4, new Append(between, 0, 0, 0, false, false, 0, nothing)));
        group.deliver(letter(0, 4, new TakeOver(between)));
        group.run(10);
        group.machine(3).rollBack(beforeItsVote);

        // r1 wins the term between with r0 and r2, but its first entry misses r2.
        group.lost = letter ->
                letter.from() == 4 || letter.to() == 4 || (letter.to() == 2 && letter.message() instanceof Append);
        group.machine(3).start();
        group.deliver(letter(0, 1, new TakeOver(between - 1)));
        group.runUntil(() -> group.raft(1).isLeader());
        group.run(10);
        assertThat(group.raft(3).lastIndex()).isGreaterThan(committed);

        // r2's vote completes r4's majority.
        group.lost = letter -> letter.from() + letter.to() != 6;
        group.runUntil(() -> group.raft(4).isLeader());
        assertThat(group.raft(1).commitIndex()).isLessThanOrEqualTo(committed);
    }

    private static Group.Letter letter(int from, int to, Message message) {
        Encoder out = new Encoder();
        message.write(out);
        return new Group.Letter(from, to, out.toBytes());
    }

    @Test
    void aCheckpointFromBeforeTheLogMakesTheReplicaJoinAgain() {
        Group group = Group.running(3, 1, Group.SMALL_HEAP);
        LogPosition early = new LogPosition(1, group.raft(1).termAt(1));
        group.work(1_000);
        group.machine(1).takeCheckpoint();
        group.machine(1).input(raft -> raft.restore(early));
        assertThat(group.raft(1).joined()).isFalse();
        group.runUntil(group::isSettled);
        assertThat(group.raft(1).lastIndex()).isGreaterThan(200);
    }

    @Test
    void anOverrideElectsTheBestLogEvenIfGivenToABlankReplica() {
        Group group = Group.running(5, 1, Group.SMALL_HEAP);
        group.work(1_000);
        group.runUntil(group::isSettled);
        group.machine(3).takeCheckpoint();
        group.machine(4).kill();
        IntStream.range(0, 3).mapToObj(group::machine).forEach(each -> {
            each.wipe();
            each.start();
        });
        group.run(5_000);
        assertThat(group.leader()).isEmpty();

        group.machine(0).input(Raft::forceElection);
        group.runUntil(group::isSettled);

        assertThat(group.leaderIndex()).isEqualTo(3);
    }

    @Test
    void aReplicaWhoseCommitsAnOverrideLostSaysSo() {
        Group group = Group.running(3);
        long shared = group.raft(2).lastIndex();
        group.isolate(2);
        group.work(100);

        assertOldLeaderWarnsAfterOverride(group, shared);
    }

    @Test
    void soDoesOneWhoseLogBeginsBeyondTheEndOfTheNewLeaders() {
        Group group = Group.running(3, 1, Group.SMALL_HEAP);
        long shared = group.raft(2).lastIndex();
        group.isolate(2);
        group.work(6_000);
        group.machine(0).takeCheckpoint();

        assertOldLeaderWarnsAfterOverride(group, shared);
        assertThat(group.raft(0).firstIndex()).isGreaterThan(group.raft(2).lastIndex());
    }

    private static void assertOldLeaderWarnsAfterOverride(Group group, long shared) {
        group.machine(1).wipe();
        group.machine(1).start();
        group.isolate(0);
        group.run(1_000);
        group.referee.forgetAfter(shared);
        group.machine(2).input(Raft::forceElection);
        group.millisToCommit();

        group.heal();
        group.work(1_000);

        assertThat(group.raft(0).waitingFor()).contains("holds committed entries that the leader g0-r2 lacks");
    }
}
