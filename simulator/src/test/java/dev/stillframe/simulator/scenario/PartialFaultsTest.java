package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.ApplicationJar;
import dev.stillframe.examples.probe.Probe;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Faults that leave a group its leader. Either calls get through, or the nodes say that they do not. */
class PartialFaultsTest {
    private static final String PUT = "{'key':'a','value':'1'}";

    @Test
    void anUpdateGoesAroundTheOneLinkThatIsDown() {
        var stage = new Stage(ApplicationJar.of(Probe.class), 2);
        int caller = 3 + (stage.cluster.awaitLeader(1).node() + 1) % 3;
        stage.cluster
                .network()
                .add(LinkFault.cut(
                        Set.of(caller), Set.of(stage.cluster.awaitLeader(0).node())));
        stage.runFor(2_000);

        assertThat(stage.update(caller, "cell-0.put", PUT).code()).isEqualTo("ok");
    }

    @Test
    void aGroupWhoseFollowersDisksHangIsNotReadyAndSaysWhy() {
        var stage = new Stage(ApplicationJar.of(Probe.class), 1);
        stage.runFor(5_000);
        Machine leader = stage.cluster.awaitLeader(0);
        List<Machine> followers = stage.cluster.machines().stream()
                .filter(machine -> machine.node() != leader.node())
                .toList();
        followers.forEach(machine -> machine.drive().slowBy(10_000_000));
        stage.runFor(4_000);

        assertThat(stage.cluster.machines())
                .noneMatch(machine -> machine.replica().isReady());
        assertThat(leader.replica().status().warnings()).anyMatch(warning -> warning.contains("cannot commit"));

        followers.forEach(machine -> machine.drive().slowBy(0));
        stage.cluster.awaitReady();
        assertThat(stage.update(0, "cell-0.put", PUT).code()).isEqualTo("ok");
    }
}
