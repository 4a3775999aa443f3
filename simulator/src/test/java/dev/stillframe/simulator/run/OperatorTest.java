package dev.stillframe.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class OperatorTest {
    @Test
    void aGroupIsRemovedAfterAHalfDoneDeployment() {
        var cluster = SimulatedCluster.start(new Topology(1, 3), Limits.DEFAULTS, 1);
        cluster.deploy(ProbeJars.FIRST, 1);
        cluster.foundGroupsFrom(cluster.machine(0));
        cluster.begin(NextEpoch.addGroups(cluster.topology(), 1)).forEach(Machine::start);
        cluster.machines().forEach(machine -> machine.hear(cluster.topology()));
        cluster.awaitReady();
        cluster.administer(0, 0, new Command.MoveShard("cell-0", 1), _ -> {});
        cluster.timeline().runFor(2_000_000);
        assertThat(cluster.machine(0).replica().status().services()).containsEntry("cell-0", 1);
        upgradeOnlyTheFirstGroup(cluster);
        var health = new Health(cluster);
        var dice = new Dice(new SplittableRandom(1));
        var operator = new Operator(cluster, health, new DiskDamage(cluster, health, dice), new Coverage(), dice);
        operator.remove(1);
        cluster.await("the removal to finish", operator::isIdle);

        assertThat(cluster.topology().groupNumbers()).isEqualTo(List.of(0));
    }

    /** The other group is cut off between the two rounds, and the deploying node dies. */
    private static void upgradeOnlyTheFirstGroup(SimulatedCluster cluster) {
        Machine laggard = cluster.awaitLeader(1);
        Machine deployer = cluster.machine((cluster.awaitLeader(0).node() + 1) % 3);
        long before = stateBytes(laggard);
        cluster.submitDeployment(deployer.node(), ProbeJars.SECOND, 1, _ -> {});
        cluster.timeline().runUntil(() -> stateBytes(laggard) > before, 1_000_000);
        cluster.network().add(LinkFault.cutOneWay(Set.of(deployer.node()), cluster.nodes(node -> node >= 3)));
        cluster.timeline().runFor(1_000_000);
        deployer.kill();
        cluster.network().heal();
        deployer.start();
        cluster.awaitReady();
        assertThat(laggard.replica().status().applications())
                .isNotEqualTo(deployer.replica().status().applications());
    }

    private static long stateBytes(Machine machine) {
        return machine.replica().status().gauges().get("state_bytes");
    }
}
