package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.ApplicationJar;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.replica.Replica;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.examples.probe.Probe;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.scale.ProbeCalls;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Who leads and who counts, while a group changes its size or its readers. */
class ResizingTest {
    private static final long WHILE_MICROS = 3_000_000;

    private SimulatedCluster cluster = SimulatedCluster.start(new Topology(1, 3), Limits.DEFAULTS, 1);

    @Test
    void replicasThatDoNotVoteYetMakeNoMajority() {
        settle(NextEpoch.resize(cluster.topology(), 5));
        long height = cluster.machine(0).replica().status().height();

        cluster.isolate(node -> node == 1 || node == 2);
        cluster.timeline().runFor(WHILE_MICROS);

        assertThat(List.of(0, 3, 4)).map(this::role).doesNotContain("leader");
        assertThat(cluster.machine(0).replica().status().height()).isLessThanOrEqualTo(height + 1);
    }

    @Test
    void anEpochIsNotSettledUntilItsOwnMajorityHasIt() {
        settle(NextEpoch.resize(cluster.topology(), 5));
        cluster.isolate(node -> node == 2 || node == 3);

        announce(NextEpoch.resize(cluster.topology(), 5));
        cluster.timeline().runFor(50_000);

        assertThat(cluster.machine(0).epoch()).isEqualTo(2);
        assertThat(role(0)).isEqualTo("leader");
        assertThat(cluster.machine(0).replica().membership().settledEpoch()).isLessThan(2);
    }

    @Test
    void replicasThatMissAnEpochCannotLeadBesideThoseThatHaveIt() {
        cluster = SimulatedCluster.start(new Topology(1, 5), Limits.DEFAULTS, 1);
        cluster.isolate(node -> node < 2);

        announce(NextEpoch.resize(cluster.topology(), 3));
        cluster.timeline().runFor(WHILE_MICROS);

        assertThat(cluster.machine(2).epoch()).isZero();
        assertThat(List.of(0, 1, 2, 3, 4)).map(this::role).containsOnlyOnce("leader");
    }

    @Test
    void aReaderReproducesBlocksOnceTheUsualFollowerHasLeft() {
        cluster = SimulatedCluster.start(
                new Topology(1, 3).withReaders(List.of(0)), Limits.DEFAULTS.with(Limit.REPRODUCE_ALL_MS, 60_000), 1);
        var probe = new ProbeCalls(cluster.topology(), new SplittableRandom(1));
        probe.deployOn(cluster);

        while (!NextEpoch.hasSize(cluster.topology(), 2)) {
            settle(NextEpoch.resize(cluster.topology(), 2));
        }

        for (int update = 0; update < 6; update++) {
            assertThat(cluster.call(1, probe.put())).isInstanceOf(Answer.class);
        }
    }

    @Test
    void aLeaderThatLosesItsVoteHandsOverAndThenLeaves() {
        cluster = SimulatedCluster.start(new Topology(1, 3).withReaders(List.of(0, 1)), Limits.DEFAULTS, 1);
        assertThat(role(2)).isEqualTo("leader");

        while (!NextEpoch.hasSize(cluster.topology(), 1)) {
            settle(NextEpoch.resize(cluster.topology(), 1));
        }

        assertThat(role(0)).isEqualTo("leader");
    }

    @Test
    void aDeposedLeaderThatLosesItsVoteCannotVouchForItself() {
        var stage = new Stage(
                ApplicationJar.of(Probe.class),
                new Topology(1, 3).withReaders(List.of(0, 1)),
                Limits.DEFAULTS,
                256 << 20,
                1);
        cluster = stage.cluster;
        Machine deposed = cluster.awaitLeader(0);
        assertThat(deposed.node()).isEqualTo(2);
        deposed.pause();
        cluster.isolate(node -> node == deposed.node());
        while (cluster.topology().voting() > 1) {
            settle(NextEpoch.resize(cluster.topology(), 1));
        }
        assertThat(stage.update(0, "cell-0.put", "{'key':'a','value':'new'}").code())
                .isEqualTo("ok");

        deposed.hear(cluster.topology());
        deposed.resume();
        var read = stage.read(deposed.node(), "cell-0.walk", "{'keys':['a'],'calls':[]}", Consistency.FRESH, false);

        assertThat(read.outcome()).isEqualTo("unavailable");
    }

    @Test
    void theFirstReplicaFindsItsGroupThoughItsDiskIsLostAndItsFileKnowsNoOther() {
        cluster = SimulatedCluster.start(new Topology(1, 1), Limits.DEFAULTS, 1);
        while (!NextEpoch.hasSize(cluster.topology(), 3)) {
            settle(NextEpoch.resize(cluster.topology(), 3));
        }
        Machine first = cluster.machine(0);

        first.kill();
        first.drive().insert(new MemoryDisk());
        first.forgetEpochs();
        first.start();
        cluster.awaitReady();

        assertThat(first.epoch()).isEqualTo(cluster.topology().epoch());
    }

    @Test
    void aDiskFromBeforeTheGroupGrewLosesNoUpdateWhileItsPeersAreUp() {
        var stage = growBehindAnOldDisk();
        LinkFault dialling = cluster.isolate(node -> node == 0);
        cluster.timeline().after(1_500_000, () -> cluster.network().remove(dialling));
        cluster.machine(0).start();
        cluster.timeline().runFor(200_000);

        String code =
                stage.update(0, "cell-0.put", "{'key':'a','value':'late'}").code();
        cluster.timeline().runFor(WHILE_MICROS);
        cluster.awaitReady();

        assertThat(walk(stage, 1)).contains(code.equals("ok") ? "late" : "grown");
    }

    @Test
    void aDiskThatHasLedAloneNeverOverwritesItsGrownGroup() {
        var stage = growBehindAnOldDisk();
        cluster.isolate(node -> node == 0);
        for (int term = 0; term < 6; term++) {
            cluster.machine(0).kill();
            cluster.machine(0).start();
            cluster.await("it to lead alone", () -> role(0).equals("leader"));
            cluster.timeline().runFor(100_000);
        }

        cluster.network().heal();
        cluster.timeline().runFor(WHILE_MICROS);
        cluster.awaitReady();

        assertThat(List.of(0, 1, 2))
                .allSatisfy(node -> assertThat(walk(stage, node)).contains("grown"));
    }

    @Test
    void soleReplicasThatRestartTogetherDoNotVouchForEachOther() {
        cluster = SimulatedCluster.start(new Topology(2, 1), Limits.DEFAULTS, 1);
        cluster.machines().forEach(Machine::kill);
        cluster.machines().forEach(Machine::start);

        cluster.timeline().runFor(1_500_000);

        assertThat(cluster.leader(0)).isEmpty();
        assertThat(cluster.leader(1)).isEmpty();
        cluster.awaitReady();
    }

    /** Leaves the first machine down, with the disk and the file that it had alone. */
    private Stage growBehindAnOldDisk() {
        var stage = new Stage(ApplicationJar.of(Probe.class), new Topology(1, 1), Limits.DEFAULTS, 256 << 20, 1);
        cluster = stage.cluster;
        Machine first = cluster.machine(0);
        MemoryDisk old = first.drive().disk().copy();
        while (!NextEpoch.hasSize(cluster.topology(), 3)) {
            settle(NextEpoch.resize(cluster.topology(), 3));
        }
        assertThat(stage.update(0, "cell-0.put", "{'key':'a','value':'grown'}").code())
                .isEqualTo("ok");
        first.kill();
        cluster.awaitLeader(0);
        first.drive().insert(old);
        first.forgetEpochs();
        return stage;
    }

    private static String walk(Stage stage, int node) {
        return stage.read(node, "cell-0.walk", "{'keys':['a'],'calls':[]}", Consistency.FRESH, false)
                .outcome();
    }

    @Test
    void aNewGroupsFilesCopiedOverUsedDisksChangeNothing() throws IOException {
        var stage = new Stage(ApplicationJar.of(Probe.class), new Topology(1, 3), Limits.DEFAULTS, 256 << 20, 1);
        cluster = stage.cluster;
        assertThat(stage.update(0, "cell-0.put", "{'key':'a','value':'kept'}").code())
                .isEqualTo("ok");
        long term = cluster.awaitLeader(0).replica().status().term();
        var fresh = new MemoryDisk();
        Replica.format(fresh);

        for (Machine machine : cluster.machines()) {
            machine.kill();
            for (String name : fresh.list()) {
                byte[] bytes = new byte[(int) fresh.open(name).size()];
                fresh.open(name).read(0, bytes, 0, bytes.length);
                machine.drive().delete(name);
                machine.drive().open(name).write(0, bytes, 0, bytes.length);
            }
        }
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();

        assertThat(walk(stage, 0)).contains("kept");
        assertThat(cluster.awaitLeader(0).replica().status().term()).isGreaterThan(term);
    }

    @Test
    void anOldDiskThatHearsOfHavingTheOnlyVoteAsksTheOthers() {
        assertThat(roleOfAnOldDiskThatHearsOfOneVoterAmong(3)).isEqualTo("recovering");
    }

    @Test
    void anOldDiskThatHearsOfHavingBeenAloneDoesNotLead() {
        assertThat(roleOfAnOldDiskThatHearsOfOneVoterAmong(1)).isEqualTo("recovering");
    }

    @Test
    void aReaderLeadsOnlyWhileNoOtherReplicaCan() {
        cluster = SimulatedCluster.start(new Topology(1, 5).withReaders(List.of(1, 2, 3)), Limits.DEFAULTS, 1);
        cluster.machine(4).kill();
        cluster.machine(0).kill();
        assertThat(cluster.awaitLeader(0).settings().isReader()).isTrue();

        cluster.machine(4).start();

        cluster.await("the replica that is no reader to lead", () -> role(4).equals("leader"));
    }

    private String roleOfAnOldDiskThatHearsOfOneVoterAmong(int replicas) {
        Machine first = cluster.machine(0);
        MemoryDisk old = first.drive().disk().copy();
        Map<List<Integer>, Topology> past = new HashMap<>();
        for (int size : List.of(1, 3)) {
            while (!NextEpoch.hasSize(cluster.topology(), size)) {
                Topology now = cluster.topology();
                past.put(List.of(now.replicas(), now.voting()), now);
                settle(NextEpoch.resize(now, size));
            }
        }
        cluster.isolate(node -> node == 0);
        first.kill();
        first.drive().insert(old);
        first.forgetEpochs();
        first.start();

        first.hear(past.get(List.of(replicas, 1)));
        cluster.timeline().runFor(WHILE_MICROS);
        return role(0);
    }

    private String role(int node) {
        return cluster.machine(node).replica().status().role();
    }

    private void announce(Topology next) {
        cluster.begin(next).forEach(Machine::start);
        cluster.machine(0).hear(next);
    }

    private void settle(Topology next) {
        announce(next);
        cluster.await(
                "the epoch to settle",
                () -> cluster.awaitLeader(0).replica().membership().settledEpoch() == next.epoch());
        cluster.awaitReady();
    }
}
