package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.ApplicationJar;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.examples.probe.Probe;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Elections after a group has lost votes, by a change of size or with its disks. */
class LostVotesTest {
    private static final long WHILE_MICROS = 5_000_000;

    private Stage stage;
    private SimulatedCluster cluster;

    @ParameterizedTest
    @ValueSource(ints = {3, 5, 7})
    void whatOnlyTheReplicaWithoutAVoteStillHoldsIsKept(int replicas) {
        shrinkAndLoseDisks(replicas);

        cluster.awaitReady();

        assertThat(walk(0)).contains("kept");
        assertThat(put(0, "more")).isEqualTo("ok");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void theOthersWaitForThatReplicaWhileItIsDown(int replicas) {
        shrinkAndLoseDisks(replicas);
        cluster.machine(replicas - 1).kill();
        cluster.timeline().runFor(WHILE_MICROS);
        assertThat(cluster.leader(0)).isEmpty();

        cluster.machine(replicas - 1).start();
        cluster.awaitReady();

        assertThat(walk(0)).contains("kept");
    }

    /** From three to five the new replicas are never started, and from five to three the last is down. */
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aMajorityThatHasCaughtUpElectsWithoutThatReplica(int replicas) {
        start(new Topology(1, replicas));
        List<Machine> before = List.copyOf(cluster.machines());
        Topology next = NextEpoch.resize(cluster.topology(), replicas == 3 ? 5 : 3);
        cluster.begin(next);
        before.forEach(machine -> machine.hear(next));
        cluster.timeline().runFor(WHILE_MICROS);

        cluster.machine(next.voting()).kill();
        assertThat(cluster.awaitLeader(0).node()).isZero();
        cluster.machine(0).kill();
        cluster.timeline().runFor(1_000_000);

        assertThat(put(1, "served")).isEqualTo("ok");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void anOddNumberOfVotersThatHaveAllRestartedElectWithoutTheAddedReplicas(int replicas) {
        start(new Topology(1, replicas));
        assertThat(put(0, "kept")).isEqualTo("ok");
        List<Machine> voters = List.copyOf(cluster.machines());
        Topology next = NextEpoch.resize(cluster.topology(), replicas + 2);
        cluster.begin(next);
        voters.forEach(machine -> machine.hear(next));
        cluster.timeline().runFor(WHILE_MICROS);

        cluster.machine(replicas).kill();
        voters.forEach(Machine::kill);
        voters.forEach(Machine::start);
        cluster.timeline().runFor(WHILE_MICROS);

        assertThat(cluster.leader(0)).isPresent();
        assertThat(walk(0)).contains("kept");
    }

    @Test
    void aForcedElectionDoesNotReuseATermOfTheLostReplicas() {
        start(new Topology(2, 3));
        cluster.await("the first replica to lead", () -> cluster.awaitLeader(0).node() == 0);
        cluster.machine(0).kill();
        cluster.awaitLeader(0);
        cluster.timeline().runFor(1_000_000);
        List.of(1, 2).forEach(this::loseDisk);
        List.of(0, 1).forEach(node -> cluster.machine(node).start());
        cluster.timeline().runFor(WHILE_MICROS);

        cluster.machine(0).replica().forceElection();
        cluster.awaitLeader(0);
        cluster.machine(2).start();
        cluster.awaitReady();

        assertThat(cluster.topology().nodeNumbers())
                .allSatisfy(node -> assertThat(put(node, "x")).isEqualTo("ok"));
    }

    @Test
    void noElectionIsForcedAmongEmptyDisksWhileAReplicaIsAbsent() {
        start(new Topology(1, 3));
        assertThat(put(0, "kept")).isEqualTo("ok");
        cluster.timeline().runFor(1_000_000);
        cluster.machine(2).kill();
        List.of(0, 1).forEach(this::loseDisk);
        List.of(0, 1).forEach(node -> cluster.machine(node).start());

        cluster.machine(0).replica().forceElection();
        cluster.timeline().runFor(3 * WHILE_MICROS);
        assertThat(cluster.leader(0)).isEmpty();

        cluster.machine(2).start();
        cluster.timeline().runFor(3 * WHILE_MICROS);
        cluster.machine(0).replica().forceElection();
        cluster.awaitReady();
        assertThat(walk(0)).contains("kept");
    }

    /** A minority misses an update, the last replica loses its vote, and the other holders lose their disks. */
    private void shrinkAndLoseDisks(int replicas) {
        start(new Topology(1, replicas));
        int minority = replicas / 2;
        for (int node = minority; node < 2 * minority; node++) {
            cluster.machine(node).kill();
        }
        cluster.awaitLeader(0);
        assertThat(put(0, "kept")).isEqualTo("ok");
        Topology next = NextEpoch.resize(cluster.topology(), 1);
        cluster.begin(next);
        cluster.machine(replicas - 1).hear(next);
        cluster.timeline().runFor(10_000);
        for (int node = 0; node < minority; node++) {
            loseDisk(node);
        }
        for (int node = 0; node < 2 * minority; node++) {
            cluster.machine(node).start();
            cluster.machine(node).hear(next);
        }
    }

    private void start(Topology topology) {
        stage = new Stage(ApplicationJar.of(Probe.class), topology, Limits.DEFAULTS, 256 << 20, 1);
        cluster = stage.cluster;
    }

    private void loseDisk(int node) {
        Machine machine = cluster.machine(node);
        machine.kill();
        machine.drive().insert(new MemoryDisk());
    }

    private String put(int node, String value) {
        return stage.update(node, "cell-0.put", "{'key':'a','value':'" + value + "'}")
                .code();
    }

    private String walk(int node) {
        return stage.read(node, "cell-0.walk", "{'keys':['a'],'calls':[]}", Consistency.FRESH, false)
                .outcome();
    }
}
