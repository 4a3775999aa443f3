package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.ApplicationJar;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.examples.probe.Probe;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A removal that loses its epoch to another change leaves nothing behind. */
class RacingOperatorsTest {
    private final Stage stage = new Stage(ApplicationJar.of(Probe.class), 1);
    private final SimulatedCluster cluster = stage.cluster;

    @Test
    void aGroupWhoseRemovalLostTakesShardsAgain() {
        cluster.foundGroupsFrom(cluster.machine(0));
        cluster.begin(NextEpoch.addGroups(cluster.topology(), 2)).forEach(Machine::start);
        announce();
        for (int group : List.of(1, 2)) {
            cluster.await(
                    "it to retire", () -> retire(group).body().path("waiting").isEmpty());
        }
        assertThat(hasMovedTo(2)).isFalse();

        cluster.begin(NextEpoch.removeGroup(cluster.topology(), 1));
        announce();

        assertThat(retire(2).message()).contains("changed meanwhile");
        stage.runFor(3_000);
        assertThat(hasMovedTo(2)).isTrue();
    }

    private Stage.Reply retire(int group) {
        return stage.administer(0, group, new Command.RetireGroup(1));
    }

    private boolean hasMovedTo(int group) {
        stage.administer(0, 0, new Command.MoveShard("cell-0", group));
        stage.runFor(2_000);
        return cluster.machine(0).replica().status().services().get("cell-0") == group;
    }

    private void announce() {
        cluster.machines().forEach(machine -> machine.hear(cluster.topology()));
        stage.runFor(100);
        cluster.awaitReady();
    }
}
