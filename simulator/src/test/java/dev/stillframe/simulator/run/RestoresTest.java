package dev.stillframe.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedBackup;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RestoresTest {
    @Test
    void aBackupThatMustFinishWaitsForEveryGroup() {
        var cluster = SimulatedCluster.start(new Topology(3, 1), Limits.DEFAULTS, 1);
        cluster.deploy(ProbeJars.FIRST, 1);
        var dice = new Dice(new SplittableRandom(1));
        cluster.machine(2).cutPower();
        cluster.machine(2).start();
        assertThat(Restores.sourcesOf(cluster, dice)).hasSize(2);

        List<Machine> sources = Restores.awaitSources(cluster, dice);

        assertThat(sources).map(Machine::group).containsExactly(0, 1, 2);
        cluster.await("the backup", new SimulatedBackup(cluster, sources)::isFinished);
    }
}
