package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.change.Goal;
import dev.stillframe.core.across.change.Progress;
import dev.stillframe.core.across.change.Wait;
import dev.stillframe.core.across.change.Wish;
import dev.stillframe.core.base.cluster.Mending;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Place;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.SimulatedCommand;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** P14: stories of spares, in clusters that wait 2 s for a silent node. */
class RepairTest {
    private static final long LONG_ENOUGH_MS = 12_000;

    private ChangingCluster it;
    private SimulatedCluster cluster;

    private void start(Topology topology, int spares) {
        it = new ChangingCluster(topology, 1);
        cluster = it.cluster;
        it.succeeds(it.run(Wish.ADD_SPARES, new Goal.OneEpoch(NextEpoch.addSpares(it.now(), spares))));
        it.countOnEveryNode();
    }

    private static Topology shared(int groups, int replicas) {
        return new Topology(groups, replicas).onSharedNodes(replicas);
    }

    private Machine holder(int group, int replica) {
        return cluster.group(group).get(replica).holder();
    }

    private void awaitRepairOf(Machine lost) {
        cluster.await(
                "the repair of " + lost.name(), () -> !it.now().processes().contains(lost.node()));
        it.awaitIdleController();
    }

    private void awaitWarning(String words) {
        cluster.await(words, () -> it.stage.warnings().stream().anyMatch(warning -> warning.contains(words)));
    }

    /** And nothing has been repaired long afterwards. */
    private void waitsFor(String words) {
        long epoch = it.now().epoch();
        awaitWarning(words);
        it.stage.runFor(5_000);
        assertThat(it.stage.warnings()).anyMatch(warning -> warning.contains(words));
        assertThat(it.now().epoch()).isEqualTo(epoch);
        assertThat(progress().hasBegun()).isFalse();
    }

    private Progress progress() {
        return cluster.leader(0)
                .map(leader -> leader.replica().progress(false))
                .orElse(new Progress(it.now(), null, Wait.NEXT_STEP));
    }

    private void awaitAgreement() {
        assertThat(cluster.timeline().runUntil(() -> progress().hasPendingStep(), 30_000_000))
                .isTrue();
    }

    private void hold(boolean held) {
        assertThat(it.stage
                        .administer(cluster.awaitLeader(0).node(), 0, new Command.HoldRepairs(held))
                        .outcome())
                .isEqualTo("true");
    }

    private List<String> filesOnSpare(int spare) {
        return cluster.machine(spare).housemates().stream()
                .filter(seat -> seat.node() != spare)
                .flatMap(seat -> seat.drive().disk().list().stream())
                .toList();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void p14OneMachineAfterAnotherIsLostAndEveryUpdateLasts(boolean sharesNodes) {
        start(sharesNodes ? shared(2, 3) : new Topology(2, 3), 3);
        for (int replica = 0; replica < 3; replica++) {
            Machine lost = holder(0, replica);
            lost.cutPower();
            awaitRepairOf(lost);
            awaitWarning("the repair of " + lost.name() + " by the spare");
            it.countOnEveryNode();
        }
        assertThat(it.now().spares()).isEmpty();
        assertThat(it.sizes).containsOnly("3 of 3");
        it.succeeds(it.addGroups(1));
        it.countOnEveryNode();
    }

    @Test
    void theSpareHasItsCopyBeforeTheOldNodeStopsCounting() {
        start(shared(2, 3), 1);
        int spare = it.now().spares().getFirst();
        cluster.machine(spare).drive().slowBy(300_000);
        holder(0, 2).cutPower();
        awaitAgreement();

        assertThat(filesOnSpare(spare))
                .filteredOn(name -> name.startsWith("checkpoint-0"))
                .hasSize(2);
    }

    @Test
    void aSpareTakesTheRoleOfAReader() {
        start(new Topology(1, 3).withReadersApart(1), 1);
        int spare = it.now().spares().getFirst();
        Machine reader = cluster.machine(it.now().readers().getFirst());
        reader.cutPower();

        awaitRepairOf(reader);

        assertThat(it.now().readers()).containsExactly(spare);
        it.countOnEveryNode();
    }

    @ParameterizedTest
    @CsvSource({"true, 2", "false, 0", "false, 2"})
    void aNodeThatAnswersButSyncsNothingIsNamedAndRepaired(boolean sharesNodes, int replica) {
        start(sharesNodes ? shared(2, 3) : new Topology(2, 3), 1);
        Machine sick = holder(0, replica);

        sick.drive().slowBy(Integer.MAX_VALUE);

        awaitWarning("check that disk");
        awaitRepairOf(sick);
        it.countOnEveryNode();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void soIsOneWithAReplicaThatKeepsFailing(int replica) {
        start(shared(2, 3), 1);
        Machine failing = cluster.group(1).get(replica);

        failing.drive().failFolder();
        failing.breakInvariant();

        awaitRepairOf(failing.holder());
        it.countOnEveryNode();
    }

    @Test
    void soIsTheControllersOwnNodeWithAHungJournal() {
        aNodeThatAnswersButSyncsNothingIsNamedAndRepaired(true, 0);
    }

    @Test
    void soIsOneThatDiesAtEachStartBeforeItHasCaughtUp() {
        it = new ChangingCluster(NextEpoch.addSpares(shared(1, 3), 1), 1, 6_000);
        cluster = it.cluster;
        Machine dying = holder(0, 2);
        dying.drive().slowBy(20_000_000);

        for (int lives = 0; it.now().hasNode(dying.node()); lives++) {
            assertThat(lives).isLessThan(30);
            dying.kill();
            dying.start();
            it.stage.runFor(1_000);
        }

        it.countOnEveryNode();
    }

    @Test
    void soIsTheControllersOwnNodeIfTheOthersAreReaders() {
        Topology plain = shared(2, 3);
        start(plain.withReaders(plain.processes().subList(1, 3)), 1);
        Machine failing = cluster.group(1).getFirst();

        failing.drive().failFolder();
        failing.breakInvariant();

        awaitRepairOf(failing.holder());
        it.countOnEveryNode();
    }

    @Test
    void aNodeThatIsBackKeepsItsPlaceWhileItCatchesUp() {
        Machine back = startHeld().holder();
        back.kill();
        it.stage.runFor(90_000);
        back.drive().slowBy(2_500_000);
        back.start();
        it.stage.runFor(2_000);

        hold(false);
        awaitWarning("node-2 is back");
        it.stage.runFor(LONG_ENOUGH_MS);

        assertThat(it.now().spares()).hasSize(1);
    }

    @Test
    void aNodeThatIsMendedKeepsItsPlaceUnlessItFailsAgain() {
        Machine replica = startHeld();
        replica.drive().failFolder();
        replica.breakInvariant();
        it.stage.runFor(90_000);
        replica.drive().repair();
        it.stage.runFor(6_000);

        hold(false);
        waitsFor("node-2 is back");

        replica.holder().cutPower();
        it.stage.runFor(LONG_ENOUGH_MS);
        assertThat(it.now().spares()).isEmpty();
    }

    /** Returns a replica of node-2, in a cluster that waits 80 s, and whose repairs are held. */
    private Machine startHeld() {
        it = new ChangingCluster(NextEpoch.addSpares(shared(2, 3), 1), 1, 80_000);
        cluster = it.cluster;
        hold(true);
        return cluster.group(1).getLast();
    }

    @Test
    void aSpareWhoseDiskHangsInItsCopyMakesWayForAnother() {
        start(shared(2, 3), 2);
        Machine hung = cluster.machine(it.now().spares().getFirst());
        Machine lost = holder(0, 2);
        lost.cutPower();
        assertThat(cluster.timeline().runUntil(() -> !filesOnSpare(hung.node()).isEmpty(), 30_000_000))
                .isTrue();

        hung.housemates().forEach(seat -> seat.drive().hangPages());
        it.stage.runFor(LONG_ENOUGH_MS);

        awaitRepairOf(lost);
        assertThat(it.now().spares()).containsExactly(hung.node());
    }

    @Test
    void aReplicaThatFailsOnceCostsNoSpare() {
        start(shared(2, 3), 1);

        cluster.group(1).getLast().breakInvariant();
        it.stage.runFor(LONG_ENOUGH_MS);

        assertThat(it.now().spares()).hasSize(1);
    }

    @Test
    void aFalseAlarmCostsNothingAndLeavesNoFiles() {
        start(shared(2, 3), 1);
        int spare = it.now().spares().getFirst();
        Machine away = holder(0, 2);
        away.pause();
        assertThat(cluster.timeline().runUntil(() -> !filesOnSpare(spare).isEmpty(), 30_000_000))
                .isTrue();

        away.resume();
        it.stage.runFor(32_000);

        assertThat(it.now().spares()).containsExactly(spare);
        assertThat(filesOnSpare(spare)).isEmpty();
        holder(0, 1).cutPower();
        it.count(away.node());
    }

    @Test
    void nothingIsRepairedBeforeItsTime() {
        it = new ChangingCluster(shared(1, 3), 1, 20_000);
        cluster = it.cluster;
        it.succeeds(it.run(Wish.ADD_SPARES, new Goal.OneEpoch(NextEpoch.addSpares(it.now(), 1))));
        Machine lost = holder(0, 2);
        lost.cutPower();
        it.stage.runFor(19_000);
        assertThat(it.now().spares()).hasSize(1);

        it.stage.runFor(LONG_ENOUGH_MS);
        assertThat(it.now().spares()).isEmpty();
    }

    @Test
    void aNewLeaderGoesOnCountingTheSilence() {
        it = new ChangingCluster(new Topology(1, 5), 1, 20_000);
        cluster = it.cluster;
        it.succeeds(it.run(Wish.ADD_SPARES, new Goal.OneEpoch(NextEpoch.addSpares(it.now(), 1))));
        holder(0, 4).cutPower();
        it.stage.runFor(17_000);

        Machine leader = cluster.awaitLeader(0);
        leader.kill();
        leader.start();
        it.stage.runFor(17_000);

        assertThat(it.now().spares()).isEmpty();
    }

    @Test
    void nothingIsRepairedDuringAHold() {
        start(shared(1, 3), 1);
        hold(true);
        Machine lost = holder(0, 2);
        lost.cutPower();
        waitsFor("the end of the maintenance hold");
        assertThat(filesOnSpare(it.now().spares().getFirst())).isEmpty();
        assertThat(cluster.awaitLeader(0).replica().status().gauges())
                .containsEntry("unrepaired_nodes", 1L)
                .containsEntry("repairs_held", 1L);

        hold(false);
        awaitRepairOf(lost);
    }

    @Test
    void nothingIsRepairedWhileOverAThirdOfTheNodesAreSilent() {
        start(shared(1, 5), 2);
        Machine lost = holder(0, 3);
        lost.cutPower();
        holder(0, 4).cutPower();
        waitsFor("over a third are silent");

        holder(0, 4).start();
        awaitRepairOf(lost);
    }

    @Test
    void twoLostNodesAreRepairedOneAtATime() {
        start(new Topology(2, 5), 2);
        List<Machine> lost = List.of(holder(1, 3), holder(1, 4));
        lost.forEach(Machine::cutPower);

        lost.forEach(this::awaitRepairOf);

        assertThat(it.now().epoch()).isEqualTo(3);
        it.countOnEveryNode();
    }

    @Test
    void nothingIsRepairedWithoutASoundMajority() {
        start(new Topology(2, 3), 1);
        Machine lost = holder(1, 2);
        lost.cutPower();
        it.stage.runFor(100);
        holder(1, 0).kill();
        holder(1, 0).start();
        waitsFor("a sound majority in: g1");

        lost.start();
        it.countOnEveryNode();
    }

    @Test
    void aNodeThatOnlyTheControllerMissesStays() {
        start(new Topology(2, 3), 1);
        cluster.network()
                .add(LinkFault.cut(
                        Set.of(cluster.awaitLeader(0).node()),
                        Set.of(holder(1, 2).node())));

        waitsFor("to lose touch with g1-r2 too");
    }

    @Test
    void onlyASpareInTheRightZoneAndOnItsOwnHostWillDo() {
        start(new Topology(1, 3), 2);
        List<Place> places = List.of(
                new Place("h0", "a"),
                new Place("h1", "b"),
                new Place("h2", "c"),
                new Place("h3", "a"),
                new Place("h1", null),
                new Place("h5", "c"));
        cluster.placeNodes((_, node) -> places.get(node));
        Machine lost = holder(0, 2);
        lost.cutPower();
        waitsFor("node-0 will not do, since the zone a would hold 2 of the 3 replicas of g0");
        assertThat(it.stage.warnings())
                .anyMatch(warning -> warning.contains("node-1 will not do, since h1 would hold 2"));

        it.succeeds(it.run(Wish.ADD_SPARES, new Goal.OneEpoch(NextEpoch.addSpares(it.now(), 1))));
        awaitRepairOf(lost);
        assertThat(holder(0, 2).name()).isEqualTo("node-2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theOldMachineNeverCountsAgain(boolean sharesNodes) {
        start(sharesNodes ? shared(1, 3) : new Topology(1, 3), 1);
        Machine old = holder(0, 2);
        old.pause();
        awaitRepairOf(old);

        holder(0, 2).cutPower();
        holder(0, 1).cutPower();
        old.resume();

        assertThat(it.stage.update(holder(0, 0).node(), "counts.add", 1).outcome())
                .isNotEqualTo("null");
    }

    @Test
    void aNodeThatReturnsOnceItsRepairIsAgreedCommitsNothingThatOnlyOneOtherHolds() {
        returnOnceTheRepairIsAgreed(Version.NEWEST);
    }

    @Test
    void norDoesItBeforeGroupsCanRecordAnEviction() {
        returnOnceTheRepairIsAgreed(Version.SEVEN - 1);
    }

    private void returnOnceTheRepairIsAgreed(int version) {
        it = new ChangingCluster(NextEpoch.addSpares(new Topology(2, 3), 1), 1, 2_000, version);
        cluster = it.cluster;
        Machine old = holder(1, 2);
        Machine leader = cluster.awaitLeader(1);
        Machine follower = holder(1, 0);
        old.pause();
        awaitAgreement();

        old.resume();
        LinkFault cut = LinkFault.cut(Set.of(follower.node()), Set.of(leader.node(), old.node()));
        cluster.network().add(cut);
        var _ = cluster.timeline().runUntil(() -> it.now().spares().isEmpty(), 10_000_000);
        assertThat(it.now().spares().isEmpty()
                        && follower.replica().status().height()
                                < leader.replica().status().height())
                .isFalse();

        cluster.network().remove(cut);
        awaitRepairOf(old);
        it.countOnEveryNode();
        assertThat(cluster.machines()).allMatch(machine -> machine.version() == version);
    }

    @Test
    void aNodeWhoseRepairIsStoredLateHelpsToAcknowledgeNothing() {
        stallAsTheEpochIsStored(false);
    }

    @Test
    void norDoesOneWhoseMoveIsStoredLate() {
        stallAsTheEpochIsStored(true);
    }

    /** The epoch will shut the old node out whenever the controller returns, so the other node's disk would have the only copy. */
    private void stallAsTheEpochIsStored(boolean planned) {
        start(shared(1, 3), 1);
        Machine controller = cluster.awaitLeader(0).holder();
        Machine other = holder(0, 1);
        Machine old = holder(0, 2);
        long epoch = it.now().epoch();
        old.pause();
        if (planned) {
            it.run("spread", new Goal.Handover(old.node(), it.now().spares().getFirst(), false));
        }
        cluster.observe(new Observer() {
            @Override
            public void announcing(Machine announcer) {
                if (old.isPaused()) {
                    cluster.timeline().after(0, announcer::pause);
                }
            }
        });
        cluster.await("the controller to stall", controller::isPaused);

        old.resume();
        it.stage.runFor(LONG_ENOUGH_MS);

        assertThat(it.now().epoch()).isEqualTo(epoch);
        assertThat(it.stage.update(other.node(), "counts.add", 2).outcome()).isNotEqualTo("null");
        assertThat(it.stage.warnings()).anyMatch(warning -> warning.contains("no longer counts the disk of node-2"));
        controller.resume();
        awaitRepairOf(old);
        it.countOnEveryNode();
    }

    @Test
    void aNodeThatNeverHearsTheOrderToStopIsNotMoved() {
        start(new Topology(2, 3), 1);
        Machine leaving = holder(1, 2);
        cluster.network().add(LinkFault.cut(Set.of(cluster.awaitLeader(0).node()), Set.of(leaving.node())));

        it.waitsFor(
                it.run(
                        "spread",
                        new Goal.Handover(leaving.node(), it.now().spares().getFirst(), false)),
                "g1-r2 to stop, or to be stopped by hand");
    }

    @Test
    void aRepairWhoseSpareIsLostIsGivenUpAndTheOldNodeCountsAgain() {
        start(shared(2, 3), 2);
        Machine away = holder(0, 2);
        away.pause();
        assertThat(cluster.timeline().runUntil(() -> progress().hasBegun(), 30_000_000))
                .isTrue();
        cluster.machine(((Goal.Handover) progress().change().wish().goal()).spare())
                .cutPower();
        away.resume();
        it.awaitIdleController();
        assertThat(it.now().spares()).hasSize(2);

        Machine lost = holder(0, 1);
        lost.cutPower();
        awaitRepairOf(lost);
        it.count(away.node());
    }

    @Test
    void aRepairThatIsGivenUpEndsItsEvictions() {
        start(new Topology(2, 3), 1);
        Machine away = holder(1, 2);
        away.pause();
        assertThat(cluster.timeline()
                        .runUntil(
                                () -> it.stage.warnings().stream().anyMatch(line -> line.contains("no longer counts")),
                                30_000_000))
                .isTrue();
        away.resume();
        it.awaitIdleController();
        assertThat(it.now().spares()).hasSize(1);

        hold(true);
        holder(1, 0).cutPower();
        it.count(away.node());
    }

    @Test
    void aNodeThatOnlyTheControllerMissesHoldsUpNoOtherRepair() {
        start(new Topology(2, 3), 1);
        cluster.network()
                .add(LinkFault.cut(
                        Set.of(cluster.awaitLeader(0).node()),
                        Set.of(holder(1, 2).node())));
        waitsFor("to lose touch with g1-r2 too");
        Machine lost = holder(0, 2);

        lost.cutPower();

        awaitRepairOf(lost);
    }

    @Test
    void aNewReplicaThatIsStartedLateCostsNoSpare() {
        start(shared(1, 3), 1);
        it.startsNewNodes = false;
        SimulatedCommand growth = it.resize(4);
        it.waitsFor(growth, "the replicas that will vote to be ready");
        it.stage.runFor(LONG_ENOUGH_MS);

        holder(0, 3).start();

        it.succeeds(growth);
        assertThat(it.now().spares()).hasSize(1);
    }

    @Test
    void newNodesThatAreNeverStartedHoldUpNoRepair() {
        start(shared(1, 3), 2);
        it.startsNewNodes = false;
        SimulatedCommand addition = it.run(Wish.ADD_SPARES, new Goal.OneEpoch(NextEpoch.addSpares(it.now(), 2)));
        it.waitsFor(addition, "new nodes to start");
        Machine first = holder(0, 2);
        first.cutPower();
        awaitRepairOf(first);
        assertThat(it.refusalOf(addition)).contains("the undoing of `stillframe spare add` for the repair of node-2");

        SimulatedCommand growth = it.resize(5);
        it.waitsFor(growth, "the replicas that will vote to be ready");
        Machine second = holder(0, 1);
        second.cutPower();
        awaitRepairOf(second);
        assertThat(it.refusalOf(growth)).contains("the repair of node-1 went first");
        awaitWarning("only 3 of each group's 5 replicas vote");
        it.succeeds(it.resize(3));
        it.countOnEveryNode();
    }

    @Test
    void aSpareThatIsLostAsItTakesOverIsRepairedInItsTurn() {
        start(shared(1, 3).withReadersApart(3), 2);
        holder(0, 2).cutPower();
        awaitAgreement();
        Machine spare = cluster.machine(
                progress().change().step().topology().holderOf(it.now().node(0, 2)));
        spare.cutPower();

        awaitRepairOf(spare);

        it.countOnEveryNode();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aRepairGoesOnAfterItsSpareOrItsControllerLosesPower(int seed) {
        start(shared(2, 5).withReadersApart(2), 1);
        var random = new SplittableRandom(seed);
        Machine lost = holder(0, 4);
        Machine spare = cluster.machine(it.now().spares().getFirst());
        lost.cutPower();
        it.stage.runFor(5_000 + random.nextInt(2_000));

        Machine victim = seed % 2 == 0 ? spare : cluster.awaitLeader(0).holder();
        victim.cutPower();
        it.stage.runFor(random.nextInt(1_000));
        victim.start();

        awaitRepairOf(lost);
        it.countOnEveryNode();
    }

    @Test
    void aClusterThatDependsOnAZoneSaysSoAndIsMended() {
        start(shared(2, 3), 1);
        int spare = it.now().spares().getFirst();
        int first = holder(0, 0).node();
        cluster.placeNodes((_, node) -> new Place("h" + node, node == spare ? "c" : node == first ? "b" : "a"));
        awaitWarning("the zone a holds 2 of the 3 replicas of g0");

        Mending.Move move = Mending.next(
                        cluster.spread(),
                        List.of(new Place("x", "b"), cluster.spread().placeOf(spare)))
                .orElseThrow();
        assertThat(move.to().zone()).isEqualTo("c");
        it.succeeds(it.run("spread", new Goal.Handover(move.process(), spare, false)));

        assertThat(it.stage.warnings()).noneMatch(warning -> warning.contains("zone"));
        it.countOnEveryNode();
    }
}
