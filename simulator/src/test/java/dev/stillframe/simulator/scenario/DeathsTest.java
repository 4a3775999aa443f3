package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.change.Change;
import dev.stillframe.core.across.change.Goal;
import dev.stillframe.core.across.change.Progress;
import dev.stillframe.core.across.change.Wish;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * P14: each node is killed for good at each step of each kind of change. With no operator, the change must end, the node must be
 * repaired, and every update must last.
 */
class DeathsTest {
    private static final long REPAIR_AFTER_MS = 4_000;
    private static final long PATIENCE_MS = 120_000;
    private static final long POLL_MS = 10;

    enum Kind {
        ADD_GROUP,
        ADD_GROUP_ON_NEW_NODES,
        ADD_READER,
        ADD_SPARE,
        REMOVE_SPARE,
        REMOVE_READER,
        REMOVE_FIRST_GROUP,
        GROW,
        SHRINK,
        SHRINK_TO_TWO,
        UPGRADE,
        SPREAD,
        REPAIR,
        LAYOUT;

        /** A group of three cannot bear a death while another of its replicas moves. */
        Topology shape() {
            return switch (this) {
                case SPREAD, REPAIR, LAYOUT ->
                    new Topology(1, 5).onSharedNodes(5).withReadersApart(1);
                case SHRINK -> new Topology(1, 4).onSharedNodes(4);
                case REMOVE_FIRST_GROUP -> new Topology(2, 3).onSharedNodes(3);
                case REMOVE_READER -> new Topology(1, 3).onSharedNodes(3).withReadersApart(1);
                default -> new Topology(1, 3).onSharedNodes(3);
            };
        }

        /** The later rounds of a layout repeat the first, and two replicas cannot bear a death. */
        int mostSteps() {
            return this == LAYOUT ? 6 : this == SHRINK_TO_TWO ? 2 : Integer.MAX_VALUE;
        }
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "SHRINK_TO_TWO")
    void aNodeDiesForGoodAtEachStep(Kind kind) {
        List<Integer> processesByStep = new Trial(kind).survey();
        assertThat(processesByStep).hasSizeGreaterThan(1);
        List<Runnable> trials = new ArrayList<>();
        for (int step = 0; step < processesByStep.size(); step++) {
            for (int victim = 0; victim < processesByStep.get(step); victim++) {
                int atStep = step;
                int place = victim;
                trials.add(() -> new Trial(kind).kill(atStep, place));
            }
        }
        trials.parallelStream().forEach(Runnable::run);
    }

    /** The agreed epoch would leave the group without a majority, so it must be taken back. */
    @Test
    void aNodeDiesAsAVoteIsTakenAway() {
        aNodeDiesForGoodAtEachStep(Kind.SHRINK_TO_TWO);
    }

    /** One seed, so every trial of a kind is the same until its death. */
    private static final class Trial {
        private final Kind kind;
        private final ChangingCluster it;
        private final SimulatedCluster cluster;
        private final List<Machine> dead = new ArrayList<>();
        private List<Long> step = List.of();

        Trial(Kind kind) {
            this.kind = kind;
            this.it = new ChangingCluster(NextEpoch.addSpares(kind.shape(), 3), 1, REPAIR_AFTER_MS);
            this.cluster = it.cluster;
            it.count(cluster.awaitLeader(0).node());
            begin();
        }

        private void begin() {
            Topology now = it.now();
            int last = now.holderOf(now.nodesOf(0).getLast());
            switch (kind) {
                case ADD_GROUP -> it.addGroups(1);
                case ADD_GROUP_ON_NEW_NODES -> oneEpoch(Wish.ADD_GROUPS, NextEpoch.addGroupsOnNewNodes(now, 1));
                case ADD_READER -> it.addReader();
                case ADD_SPARE -> oneEpoch(Wish.ADD_SPARES, NextEpoch.addSpares(now, 1));
                case REMOVE_SPARE ->
                    oneEpoch(
                            "spare remove",
                            NextEpoch.removeSpare(now, now.spares().getLast()));
                case REMOVE_READER ->
                    oneEpoch(
                            "reader remove",
                            NextEpoch.setReader(now, now.readers().getLast(), false));
                case REMOVE_FIRST_GROUP -> {
                    it.move("front", 0, 1);
                    it.removeGroup(0);
                }
                case GROW -> it.resize(5);
                case SHRINK -> it.resize(3);
                case SHRINK_TO_TWO -> it.resize(2);
                case UPGRADE -> {
                    for (Machine machine : processes()) {
                        machine.kill();
                        machine.install(VersionGateTest.NEXT);
                        machine.start();
                        cluster.awaitReady();
                    }
                    it.run("upgrade", new Goal.Upgrade(VersionGateTest.NEW));
                }
                case SPREAD ->
                    it.run("spread", new Goal.Handover(last, now.spares().getFirst(), false));
                case REPAIR -> strike(cluster.machine(last));
                case LAYOUT -> it.run("layout separate", new Goal.Layout(0, 0));
            }
        }

        private void oneEpoch(String name, Topology next) {
            it.run(name, new Goal.OneEpoch(next));
        }

        List<Integer> survey() {
            List<Integer> processesByStep = new ArrayList<>();
            while (processesByStep.size() < kind.mostSteps() && awaitNextStep()) {
                processesByStep.add(processes().size());
            }
            return processesByStep;
        }

        /** A step is a write of the controller's row, or the beginning of an epoch. Returns false once the change has ended. */
        private boolean awaitNextStep() {
            for (long waited = 0; waited < PATIENCE_MS; waited += POLL_MS) {
                Progress told = progress().filter(some -> some.change() != null).orElse(null);
                if (told != null && !stepOf(told).equals(step)) {
                    step = stepOf(told);
                    return told.change().running();
                }
                it.stage.runFor(POLL_MS);
            }
            throw new AssertionError(kind + " takes no step: " + it.stage.warnings());
        }

        private static List<Long> stepOf(Progress told) {
            return List.of(
                    Objects.requireNonNull(told.change()).revision(), told.now().epoch());
        }

        void kill(int atStep, int place) {
            for (int taken = 0; taken <= atStep; taken++) {
                assertThat(awaitNextStep()).isTrue();
            }
            Machine victim = processes().get(place);
            try {
                strike(victim);
                awaitEnd();
                cluster.awaitReady();
                processes().stream().filter(Machine::isRunning).forEach(machine -> it.count(machine.node()));
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError(kind + ", with " + victim.name() + " killed at step " + atStep, e);
            }
        }

        private void strike(Machine victim) {
            victim.cutPower();
            dead.add(victim);
        }

        private void awaitEnd() {
            for (long waited = 0; !hasEnded(); waited += 10 * POLL_MS) {
                assertThat(waited)
                        .as(() -> "it has not ended: " + it.stage.warnings())
                        .isLessThan(PATIENCE_MS);
                if (waited == PATIENCE_MS / 6 && awaitsDeadNewcomer()) {
                    strike(cluster.group(0).get(2).holder());
                }
                it.stage.runFor(10 * POLL_MS);
            }
        }

        /** It is like one that has yet to be started, so its addition waits, but only until a repair is due. */
        private boolean awaitsDeadNewcomer() {
            int first = dead.getFirst().node();
            return progress()
                    .filter(told ->
                            told.now().hasNode(first) ? told.now().awaitsVotes(first) : told.awaitingNodes() != null)
                    .isPresent();
        }

        private boolean hasEnded() {
            return progress()
                    .filter(told -> told.change() != null && !told.change().running())
                    .map(Progress::now)
                    .filter(now -> dead.stream()
                            .map(Machine::node)
                            .allMatch(node -> !now.processes().contains(node)
                                    || now.isSpare(node)
                                    || (dead.size() > 1 && now.awaitsVotes(node))))
                    .isPresent();
        }

        private Optional<Progress> progress() {
            return cluster.leader(Change.groupOf(it.now()))
                    .map(leader -> leader.replica().progress(false));
        }

        private List<Machine> processes() {
            return it.now().processes().stream().map(cluster::machine).toList();
        }
    }
}
