package dev.stillframe.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The runs' deployments, when the topology changes under them. */
class DeployingTest {
    private final SimulatedCluster cluster = SimulatedCluster.start(new Topology(1, 3), Limits.DEFAULTS, 1);
    private final NotesTruth truth = new NotesTruth();
    private final NotesOperator operator =
            new NotesOperator(cluster, truth, new Coverage(), new Dice(new SplittableRandom(1)));

    @Test
    void aNewGroupThatMissedARollbackNeedsNoSecondOne() {
        deploy(NotesRelease.NONE);
        deploy(NotesRelease.NUMBERED);
        cluster.foundGroupsFrom(cluster.awaitLeader(0));
        deploy(NotesRelease.NONE);
        deploy(NotesRelease.PLAIN);
        cluster.begin(NextEpoch.addGroups(cluster.topology(), 1)).forEach(Machine::start);
        announce();

        int beforeRollback = truth.deploymentSteps();
        deploy(NotesRelease.STARRED);
        assertThat(truth.hasHadTableSince(beforeRollback)).isTrue();

        int afterRollback = truth.deploymentSteps();
        deploy(NotesRelease.PLAIN);
        assertThat(truth.hasHadTableSince(afterRollback)).isTrue();
    }

    @Test
    void aTryIsGivenUpOnlyOnceItsNodeIsRemoved() {
        cluster.begin(NextEpoch.addReadersApart(cluster.topology(), 1)).forEach(Machine::start);
        announce();
        Machine reader = cluster.machines().getLast();
        cluster.isolate(node -> node == reader.node());
        List<Response> tried = new ArrayList<>();
        List<Response> waitedFor = new ArrayList<>();
        DeploymentTry.begin(cluster, reader, NotesRelease.PLAIN.jar(), tried::add);
        cluster.submitDeployment(reader.node(), NotesRelease.PLAIN.jar(), 1, waitedFor::add);
        cluster.timeline().runFor(5_000_000);
        assertThat(tried).isEmpty();

        cluster.begin(NextEpoch.setReader(cluster.topology(), reader.node(), false));
        announce();
        assertThat(tried).singleElement().isInstanceOf(Failure.class);
        assertThat(waitedFor).isEmpty();

        cluster.await("the removed node's own deadline", () -> !waitedFor.isEmpty());
        cluster.timeline().runFor(1_000_000);
        assertThat(waitedFor).singleElement().isInstanceOf(Failure.class);
        assertThat(tried).hasSize(1);
    }

    private void deploy(NotesRelease release) {
        List<NotesRelease> deployed = new ArrayList<>();
        operator.deploy(release, () -> deployed.add(release));
        cluster.await("the deployment of " + release, () -> !deployed.isEmpty());
    }

    private void announce() {
        cluster.machines().forEach(machine -> machine.hear(cluster.topology()));
        cluster.timeline().runFor(2_000_000);
    }
}
