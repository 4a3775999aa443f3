package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.change.Change;
import dev.stillframe.core.across.change.Goal;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Software;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.SimulatedCommand;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster's version rises at one gate, and only while every node runs a release that knows it. */
class VersionGateTest {
    static final int OLD = Version.NEWEST;
    static final int NEW = OLD + 1;
    static final Software NEXT = new Software("the next release", NEW);

    private static final long NO_REPAIR_MS = 600_000;

    /** Two groups on three shared nodes, a reader and a spare. */
    private static final Topology SHAPE =
            NextEpoch.addSpares(new Topology(2, 3).onSharedNodes(3).withReadersApart(1), 1);

    private ChangingCluster it;
    private SimulatedCluster cluster;

    private void start(Topology topology, long seed) {
        it = new ChangingCluster(topology, seed, NO_REPAIR_MS);
        cluster = it.cluster;
    }

    @Test
    void nodesGoForwardAndBackUntilTheVersionRisesAndThenEveryGroupEntersIt() {
        start(SHAPE, 1);
        for (Software release : List.of(NEXT, Software.THIS, NEXT)) {
            rollTo(release);
            assertVersion(OLD);
        }

        it.succeeds(upgrade());

        assertThat(processes()).allMatch(machine -> machine.version() == NEW);
        assertVersion(NEW);
        it.countOnEveryNode();
    }

    @Test
    void anyOneOldNodeKeepsTheGateShut() {
        start(SHAPE, 2);
        rollTo(NEXT);
        for (Machine laggard : processes()) {
            restart(laggard, Software.THIS);
            assertThat(it.refusalOf(upgrade())).contains(laggard.name() + " runs " + Version.release());
            assertVersion(OLD);
            restart(laggard, NEXT);
        }
    }

    @Test
    void soDoesANodeThatIsDownThoughItLastRanTheNewRelease() {
        start(SHAPE, 3);
        rollTo(NEXT);
        Machine spare = cluster.machine(SHAPE.spares().getFirst());
        spare.kill();

        assertThat(it.refusalOf(upgrade())).contains(spare.name() + " does not answer");

        restart(spare, Software.THIS);
        assertVersion(OLD);
        it.succeeds(it.addReader());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSpareOfEitherReleaseRepairsAMachineThatIsLostDuringARoll(boolean spareIsNew) {
        it = new ChangingCluster(SHAPE, 7, 5_000);
        cluster = it.cluster;
        restart(cluster.group(0).get(1).holder(), NEXT);
        restart(cluster.machine(SHAPE.spares().getFirst()), spareIsNew ? NEXT : Software.THIS);
        it.countOnEveryNode();
        Machine lost = cluster.group(0).getFirst().holder();
        lost.cutPower();

        assertThat(it.refusalOf(upgrade())).contains(lost.name() + " does not answer");
        cluster.await("the repair", () -> !it.now().processes().contains(lost.node()));
        it.awaitIdleController();
        it.countOnEveryNode();
        assertVersion(OLD);

        rollTo(NEXT);
        it.succeeds(upgrade());
        assertVersion(NEW);
        it.countOnEveryNode();
    }

    @Test
    void anUpgradeIsNeverRefusedOnceANodeHasTheVersion() {
        start(new Topology(1, 3), 4);
        rollTo(NEXT);
        SimulatedCommand command = upgrade();
        Machine controller = cluster.awaitLeader(0);
        cluster.timeline().runUntil(() -> controller.version() == NEW, 10_000_000);
        controller.cutPower();
        assertThat(processes()).filteredOn(machine -> machine.version() == NEW).containsExactly(controller);

        it.succeeds(command);

        controller.start();
        assertVersion(NEW);
    }

    @Test
    void aNodeThatGoesBackJustAfterTheDecisionEndsAndTheOthersGoOn() {
        start(new Topology(1, 3), 5);
        rollTo(NEXT);
        SimulatedCommand command = upgrade();
        Machine controller = cluster.awaitLeader(0);
        cluster.timeline().runUntil(() -> isDecided(controller), 10_000_000);
        Machine late = cluster.machine((controller.node() + 1) % 3);
        late.kill();
        late.install(Software.THIS);
        late.start();

        it.succeeds(command);

        assertThat(late.isUp()).isFalse();
        assertThat(late.version()).isEqualTo(OLD);
        it.count(controller.node());
        restart(late, NEXT);
        assertVersion(NEW);
    }

    @Test
    void aGroupThatIsAddedLaterBeginsAtTheNewVersion() {
        start(new Topology(1, 3).onSharedNodes(3), 6);
        rollTo(NEXT);
        it.succeeds(upgrade());

        it.succeeds(it.addGroups(1));

        assertVersion(NEW);
    }

    /** Nodes lose power at any step, and may return on the old release, while another operator wishes for a reader. */
    @Test
    void whateverStrikesARefusalLeavesEveryNodeFreeToGoBack() {
        int refusals = 0;
        int first = Integer.getInteger("firstSeed", 1);
        int seeds = Integer.getInteger("seeds", 8);
        for (int seed = first; seed < first + seeds; seed++) {
            start(seed % 2 == 0 ? SHAPE : new Topology(2, 3), seed);
            processes().forEach(machine -> restart(machine, NEXT));
            SimulatedCommand command = upgrade();
            it.stage.runFor(it.random.nextInt(1_200));
            SimulatedCommand rival = seed % 3 == 0 ? toggleReader() : command;
            for (int blow = it.random.nextInt(3); blow > 0; blow--) {
                Machine victim = it.random.nextBoolean()
                        ? cluster.leader(0).orElse(cluster.machine(0)).holder()
                        : processes().get(it.random.nextInt(processes().size()));
                victim.cutPower();
                victim.install(it.random.nextBoolean() ? NEXT : Software.THIS);
                cluster.timeline().after(it.random.nextInt(5_000_000), victim::start);
                it.stage.runFor(it.random.nextInt(400));
            }
            it.stage.runFor(6_000);
            restartWhicheverEnds(10);
            boolean refused = it.refusalOf(command) != null;
            var _ = it.refusalOf(rival);
            refusals += refused ? 1 : 0;
            rollTo(refused ? Software.THIS : NEXT);
            assertVersion(refused ? OLD : NEW);
        }
        assertThat(refusals).isStrictlyBetween(0, seeds);
    }

    /** As an operator would, since a node of the old release ends when it hears of the version. */
    private void restartWhicheverEnds(int seconds) {
        for (int second = 0; second < seconds; second++) {
            for (Machine machine : processes()) {
                machine.install(NEXT);
                machine.start();
            }
            it.stage.runFor(1_000);
        }
    }

    private SimulatedCommand toggleReader() {
        int node = it.now().holderOf(1);
        return it.run(
                "reader",
                new Goal.OneEpoch(NextEpoch.setReader(it.now(), node, !it.now().isReader(node))));
    }

    private static boolean isDecided(Machine controller) {
        Change change = controller.replica().progress(false).change();
        return change != null && change.hasBegun();
    }

    private SimulatedCommand upgrade() {
        return it.run("upgrade", new Goal.Upgrade(NEW));
    }

    private List<Machine> processes() {
        return it.now().processes().stream().map(cluster::machine).toList();
    }

    private void rollTo(Software release) {
        for (Machine machine : processes()) {
            restart(machine, release);
            it.count(machine.node());
        }
    }

    private void restart(Machine machine, Software release) {
        machine.drain();
        cluster.await(machine.name() + " to stop", () -> !machine.isUp());
        machine.install(release);
        machine.start();
        cluster.awaitReady();
    }

    /** On every disk, and in every group's newest block. */
    private void assertVersion(int version) {
        cluster.awaitReady();
        it.stage.runFor(1_000);
        assertThat(processes()).allMatch(machine -> machine.version() == version);
        for (int group : it.now().groupNumbers()) {
            assertThat(cluster.group(group))
                    .allMatch(
                            machine -> machine.replica().tip().header().regime().version() == version);
        }
    }
}
