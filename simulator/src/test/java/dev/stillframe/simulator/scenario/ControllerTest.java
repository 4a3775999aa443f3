package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.change.Change;
import dev.stillframe.core.across.change.Enrolment;
import dev.stillframe.core.across.change.Goal;
import dev.stillframe.core.across.change.Wish;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.replica.Replica;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.SimulatedCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The controller takes a cluster to the shape that was wished for, by safe steps, whoever is there to watch. */
class ControllerTest {
    private static final long PROMPT_MICROS = 200_000;

    private ChangingCluster it;
    private SimulatedCluster cluster;

    private void start(Topology topology) {
        it = new ChangingCluster(topology, 1);
        cluster = it.cluster;
    }

    @Test
    void groupsGrowOneVoteAtATimeThoughTheCommandIsKilled() {
        start(new Topology(2, 3));
        SimulatedCommand command = it.resize(5);
        cluster.await("the new replicas", () -> it.now().replicas() == 5);
        command.kill();

        it.awaitIdleController();

        assertThat(it.sizes).containsExactly("3 of 5", "4 of 5", "5 of 5");
        assertThat(cluster.machines())
                .allSatisfy(machine -> assertThat(machine.signers().voters())
                        .extracting(Signers.Voters::voting, voters -> voters.untilFrame() == Signers.OPEN)
                        .containsExactly(Tuple.tuple(3, false), Tuple.tuple(4, false), Tuple.tuple(5, true)));
        it.countOnEveryNode();
    }

    @Test
    void aReplicaThatHasNotStartedGetsNoVoteAndTheGrowthCanBeUndone() {
        start(new Topology(1, 3));
        it.startsNewNodes = false;
        SimulatedCommand growth = it.resize(5);
        it.waitsFor(growth, "the replicas that will vote to be ready: g0-r3");
        assertThat(it.stage.warnings())
                .anyMatch(warning -> warning.contains("`stillframe replicas 5` has not finished"));
        assertThat(it.refusalOf(it.addReader())).contains("`stillframe replicas 5` has not finished");
        growth.kill();

        it.succeeds(it.resize(3));

        assertThat(it.sizes).containsExactly("3 of 5", "3 of 3");
        it.countOnEveryNode();
    }

    @Test
    void aVoteThatWasAgreedIsHeldBackWhenAReplicaIsLostJustThen() {
        start(new Topology(2, 3));
        SimulatedCommand command = it.resize(2);
        awaitAgreement();
        cluster.group(1).getFirst().kill();

        it.waitsFor(command, "the replicas that will vote to be ready: g1-r0");
        assertThat(it.now().voting()).isEqualTo(3);

        cluster.group(1).getFirst().start();
        it.succeeds(command);
        assertThat(it.sizes).containsExactly("2 of 3", "2 of 2");
    }

    @Test
    void votesChangeAgainOnlyOnceEveryGroupHasCommittedUnderTheLastChange() {
        start(new Topology(2, 3));
        SimulatedCommand command = it.resize(5);
        cluster.await("the new replicas", () -> it.now().replicas() == 5);
        cluster.awaitReady();
        cluster.timeline().runUntil(() -> it.now().voting() == 4, 30_000_000);
        cluster.group(1).forEach(machine -> machine.drive().slowBy(2_500_000));

        cluster.timeline().runUntil(() -> it.now().voting() == 5, 30_000_000);
        assertThat(cluster.group(1))
                .anyMatch(machine -> machine.replica().membership().settledEpoch() == 2);
        cluster.group(1).forEach(machine -> machine.drive().slowBy(0));
        it.succeeds(command);
    }

    @Test
    void aSmallerMajorityCountsForNoFrameFromBeforeTheWish() {
        start(new Topology(1, 4));
        long before = cluster.machine(0).replica().clockMicros();
        List<Machine> all = cluster.group(0);

        it.succeeds(it.resize(3));

        Signers signers = cluster.machine(0).signers();
        assertThat(signers.voters().getLast().fromFrame()).isGreaterThanOrEqualTo(before);
        assertThat(signers.keyEnds().values())
                .singleElement()
                .matches(end -> end < cluster.machine(0).replica().clockMicros());
        assertThat(all.getLast().isUp()).isFalse();
    }

    @Test
    void aNewControllerDoesNotWaitForTheSameReadsAgain() {
        start(new Topology(1, 5));
        SimulatedCommand command = it.resize(2);
        cluster.await("the first step", () -> it.now().voting() == 4);

        cluster.awaitLeader(0).drain();
        cluster.await("another controller", () -> !cluster.machine(0).isUp());
        cluster.machine(0).start();

        cluster.await("the last step", () -> {
            assertThat(command.waiting().toString()).doesNotContain("the reads that are under way");
            return it.now().voting() == 2;
        });
        it.succeeds(command);
    }

    @Test
    void aWishThatTakesAnothersPlaceWaitsForItsOwnReads() {
        start(new Topology(1, 4));
        SimulatedCommand growth = it.resize(5);
        awaitAgreement();
        growth.kill();
        long before = cluster.machine(0).replica().clockMicros();

        it.succeeds(it.resize(3));

        assertThat(cluster.machine(0).signers().voters().getLast().fromFrame()).isGreaterThanOrEqualTo(before);
    }

    /** A group with two votes elects only once its third replica answers, until it knows that this one has left. */
    @ParameterizedTest
    @ValueSource(ints = {300, 1_000, 1_700})
    void aNodeThatLeavesStaysUntilItsGroupCanElectWithoutIt(int afterMillis) {
        start(new Topology(2, 3));
        SimulatedCommand command = it.resize(2);
        cluster.await("the last step", () -> {
            Change change = cluster.awaitLeader(0).replica().progress(false).change();
            return change != null && change.epoch() == 2;
        });
        it.stage.runFor(afterMillis);
        List<Machine> staying = Stream.of(0, 1, 3, 4).map(cluster::machine).toList();
        staying.forEach(Machine::cutPower);
        it.stage.runFor(5_000);
        staying.forEach(Machine::start);

        it.succeeds(command);
        it.countOnEveryNode();
    }

    @Test
    void noGroupGrowsPastTwiceTheSmallestSizeThatItHasHad() {
        start(new Topology(1, 2));
        it.succeeds(it.resize(4));

        assertThat(it.refusalOf(it.resize(5))).contains("old disks could serve as a minority");
    }

    @Test
    void aNewGroupIsAnnouncedOnlyOnceItIsReady() {
        start(new Topology(1, 3));
        it.startsNewNodes = false;
        SimulatedCommand command = it.addGroups(1);
        it.waitsFor(command, "new nodes to start: g1-r0, g1-r1, g1-r2");
        command.kill();
        assertThat(it.epochsOf(0)).containsExactly(0L);

        cluster.group(1).forEach(Machine::start);
        it.awaitIdleController();

        it.move("counts", 0, 1);
        it.countOnEveryNode();
    }

    @Test
    void aGroupJoinsRunningNodesAndHoldsUpNoCall() {
        start(new Topology(2, 3).onSharedNodes(3).withReadersApart(1));
        SimulatedCommand command = it.addGroups(2);

        for (int calls = 0; !command.isOver(); calls++) {
            assertThat(calls).isLessThan(1_000);
            assertThat(it.count(it.now().processes().get(calls % 4))).isLessThan(PROMPT_MICROS);
        }

        it.succeeds(command);
        it.move("front", 0, 3);
        it.countOnEveryNode();
        it.stage.assertUnharmed();
    }

    @Test
    void anAdditionWhoseNodesNeverStartIsUndoneOneGroupAtATime() {
        start(new Topology(1, 3));
        it.startsNewNodes = false;
        SimulatedCommand addition = it.addGroups(2);
        it.waitsFor(addition, "new nodes to start");
        addition.kill();
        assertThat(it.refusalOf(it.removeGroup(0))).contains("`stillframe group add` has not finished");

        it.succeeds(it.removeGroup(2));
        assertThat(it.epochsOf(0)).containsExactly(0L);
        assertThat(it.stage.warnings())
                .anyMatch(warning -> warning.contains("`stillframe group add` has not finished"));
        it.succeeds(it.removeGroup(1));

        assertThat(it.epochsOf(0)).containsExactly(3L);
        it.countOnEveryNode();
    }

    @Test
    void aGroupWithAShardStaysWhetherItRunsOrNot() {
        start(new Topology(2, 3));
        assertThat(it.refusalOf(it.removeGroup(1))).contains("g1 holds counts");

        cluster.group(1).forEach(Machine::kill);
        assertThat(it.refusalOf(it.removeGroup(1))).contains("g1 holds counts");
        assertThat(it.now().epoch()).isZero();
    }

    @Test
    void aGroupTakesShardsAgainOnceAWishWithNoStepHasDisplacedItsRemoval() {
        start(new Topology(3, 3));
        cluster.group(1).forEach(Machine::kill);
        it.waitsFor(it.removeGroup(2), "g1 has yet to say");

        SimulatedCommand other = it.resize(3);
        cluster.await("the other wish", other::isTaken);
        cluster.group(1).forEach(Machine::start);
        it.succeeds(other);

        it.move("front", 0, 2);
        it.countOnEveryNode();
    }

    @Test
    void theControllersOwnGroupIsRemovedThoughAllItsNodesDieAsTheyHearOfIt() {
        start(new Topology(2, 3));
        it.move("front", 0, 1);
        List<Machine> first = cluster.group(0);
        SimulatedCommand command = it.removeGroup(0);
        cluster.timeline().runUntil(() -> first.stream().anyMatch(machine -> machine.epoch() == 1), 30_000_000);
        first.forEach(Machine::cutPower);

        it.succeeds(command);

        assertThat(it.epochsOf(1)).containsExactly(1L);
        it.succeeds(it.addReader());
        it.countOnEveryNode();
    }

    @Test
    void anEmptyFirstGroupThatIsFoundedAnewOnBlankDisksCanBeRemoved() {
        start(new Topology(2, 3));
        it.move("front", 0, 1);
        it.count(3);
        for (Machine machine : cluster.group(0)) {
            machine.cutPower();
            machine.drive().insert(new MemoryDisk());
        }
        cluster.group(0).forEach(Machine::start);
        it.stage.runFor(5_000);
        cluster.machine(0).replica().forceElection();
        it.stage.runFor(10_000);

        it.succeeds(it.removeGroup(0));

        it.countOnEveryNode();
    }

    @Test
    void ofTwoWishesForOneEpochOneIsFulfilledAndTheOtherRefused() {
        start(new Topology(1, 3));
        SimulatedCommand groups = it.addGroups(1);
        SimulatedCommand readers = it.addReader();

        assertThat(Stream.of(groups, readers).map(it::refusalOf))
                .filteredOn(Objects::isNull)
                .hasSize(1);
        assertThat(it.now().epoch()).isOne();
    }

    @Test
    void anAgreedEpochStandsThoughTheControllerLosesItsDisk() {
        start(new Topology(1, 3));
        it.startsNewNodes = false;
        Topology before = it.now();
        SimulatedCommand first = it.addGroups(1);
        it.waitsFor(first, "new nodes to start");
        Machine leader = cluster.awaitLeader(0);
        leader.cutPower();
        leader.drive().insert(new MemoryDisk());
        leader.start();

        var other = new Goal.OneEpoch(NextEpoch.addReadersApart(before, 1));
        var rival = new Wish(7, Wish.ADD_READERS, other, before, Signers.NONE, Enrolment.NONE);
        assertThat(it.stage
                        .administer((leader.node() + 1) % 3, 0, new Command.MakeWish(rival))
                        .message())
                .contains("has not finished");

        cluster.group(1).forEach(Machine::start);
        it.succeeds(first);
    }

    @Test
    void aWishForAnEarlierEpochIsRefused() {
        start(new Topology(1, 3));
        Topology before = it.now();
        it.succeeds(it.addReader());

        var stale = new Wish(7, "replicas 5", new Goal.Size(5), before, Signers.NONE, Enrolment.NONE);

        assertThat(it.stage.administer(0, 0, new Command.MakeWish(stale)).message())
                .contains("changed meanwhile");
    }

    @Test
    void noEpochAndNoOldWishComesBackWithAForcedElection() {
        start(new Topology(2, 3));
        SimulatedCommand shrinking = it.resize(2);
        cluster.await("the wish", shrinking::isTaken);
        cluster.group(1).getFirst().kill();
        it.stage.runFor(1_000);
        MemoryDisk withOldWish = cluster.machine(2).drive().disk().copy();
        it.succeeds(it.run("reader add g1-r2", new Goal.OneEpoch(NextEpoch.setReader(it.now(), 5, true))));
        cluster.group(1).getFirst().start();

        cluster.group(0).forEach(Machine::cutPower);
        cluster.machine(2).drive().insert(withOldWish);
        cluster.group(0).forEach(Machine::forgetEpochs);
        it.stage.forceElectionOn(2);
        it.awaitIdleController();

        assertThat(it.sizes).containsExactly("3 of 3");
        it.succeeds(it.addReader());
        assertThat(it.epochsOf(0)).containsExactly(2L);
    }

    @Test
    void theOtherGroupsServeAndRestartWhileTheControllersGroupIsDown() {
        start(new Topology(2, 3));
        it.succeeds(it.resize(4));
        cluster.group(0).forEach(Machine::cutPower);

        cluster.group(1).getFirst().kill();
        cluster.group(1).getFirst().start();

        it.stage.runFor(5_000);

        assertThat(it.stage
                        .update(cluster.group(1).getFirst().node(), "counts.add", 1)
                        .outcome())
                .isEqualTo("null");
    }

    @Test
    void replicasMoveToSharedNodesOnlyWhileAnOperatorIsThereToStartThem() {
        start(new Topology(2, 3));
        it.count(0);
        SimulatedCommand command = it.run("layout shared", new Goal.Layout(1, 0));
        cluster.await("the first round", () -> it.now().epoch() == 1);
        command.kill();

        it.stage.runFor(10_000);
        assertThat(it.now().epoch()).isOne();
        assertThat(cluster.machines()).allMatch(Machine::isRunning);

        it.succeeds(it.run("layout shared", new Goal.Layout(1, 1)));
        assertThat(it.now().processes()).isEqualTo(it.now().sharedNodes());
        it.countOnEveryNode();
    }

    @Test
    void noNodeIsStoppedForAMoveWhileItsGroupCannotSpareIt() {
        start(new Topology(2, 3));
        cluster.machine(4).kill();

        it.waitsFor(it.run("layout shared", new Goal.Layout(1, 0)), "the other replicas to be ready: g1-r1");

        assertThat(cluster.machine(3).isRunning()).isTrue();
    }

    @Test
    void aGroupThatWaitsForANodeThatAMoveHasStoppedNamesIt() {
        start(new Topology(2, 3));
        SimulatedCommand layout = it.run("layout shared", new Goal.Layout(1, 2));
        cluster.await("g1-r2 to stop", () -> !cluster.machine(5).isUp());
        cluster.machine(3).kill();
        cluster.machine(3).start();

        it.waitsFor(layout, "may need g0-r2, g1-r2 to be started again");
    }

    @Test
    void aReplicaMovesOnlyOnceItsOldNodeHasStopped() {
        start(new Topology(2, 3));
        List<Machine> old = List.of(cluster.machine(2), cluster.machine(5));
        var seenRunning = new ArrayList<Machine>();
        it.run("layout shared", new Goal.Layout(1, 2));

        cluster.timeline()
                .runUntil(
                        () -> {
                            if (it.now().epoch() == 0) {
                                seenRunning.clear();
                                old.stream().filter(Machine::isUp).forEach(seenRunning::add);
                            }
                            return it.now().epoch() == 1;
                        },
                        30_000_000);

        assertThat(it.now().epoch()).isOne();
        assertThat(seenRunning).isEmpty();
    }

    /** Each seed cuts the power of the controller, or of all its group, at other moments of each change. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void everyChangeGoesOnAfterACrashBetweenAnyTwoSteps(long seed) {
        it = new ChangingCluster(seed % 2 == 0 ? new Topology(2, 3) : new Topology(2, 3).onSharedNodes(3), seed);
        cluster = it.cluster;
        amidCrashes(it.addGroups(1));
        amidCrashes(it.resize(4));
        amidCrashes(it.addReader());
        it.move("front", 0, 2);
        amidCrashes(it.removeGroup(0));
        amidCrashes(it.resize(3));
        amidCrashes(it.run("layout", new Goal.Layout(seed % 2 == 0 ? 1 : 0, 0)));
    }

    private void amidCrashes(SimulatedCommand command) {
        for (int crashes = 0; crashes < 5 && !command.isOver(); crashes++) {
            long epoch = it.now().epoch();
            cluster.timeline().runUntil(() -> it.now().epoch() > epoch, it.random.nextLong(4_000_000));
            int group = Change.groupOf(it.now());
            List<Machine> struck = it.random.nextInt(3) == 0
                    ? cluster.group(group)
                    : cluster.leader(group).stream().toList();
            struck.forEach(Machine::cutPower);
            it.stage.runFor(it.random.nextLong(500));
            cluster.machines().forEach(Machine::start);
            it.stage.runFor(it.random.nextLong(1_000));
            // A node that was stopping for a move is needed for the election, as the manual says.
            cluster.await("the groups to elect", () -> {
                boolean led = it.now().groupNumbers().stream()
                        .allMatch(each -> cluster.leader(each).isPresent());
                cluster.machines().stream().filter(_ -> !led).forEach(Machine::start);
                return led;
            });
        }
        it.succeeds(command);
        it.stage.runFor(2_000);
        it.countOnEveryNode();
    }

    private void awaitAgreement() {
        Replica leader = cluster.awaitLeader(0).replica();
        assertThat(cluster.timeline()
                        .runUntil(
                                () -> leader.progress(false).change() != null
                                        && leader.progress(false).change().hasBegun(),
                                30_000_000))
                .isTrue();
    }
}
