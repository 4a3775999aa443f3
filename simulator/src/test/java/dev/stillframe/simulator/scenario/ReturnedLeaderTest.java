package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.ApplicationJar;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.examples.probe.Probe;
import dev.stillframe.simulator.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A replica that held a lost history returns after the forced election, and keeps nothing that it had derived from that. */
class ReturnedLeaderTest {
    private final Stage stage =
            new Stage(ApplicationJar.of(Probe.class), 1, Limits.DEFAULTS.with(Limit.CHECKPOINT_BYTES, 1 << 20));

    @Test
    void itRecognisesRetriesOfTheNewHistory() {
        Machine leader = stage.cluster.awaitLeader(0);
        Machine survivor = stage.cluster.machine((leader.node() + 1) % 3);
        Machine emptied = stage.cluster.machine((leader.node() + 2) % 3);
        survivor.kill();
        append(leader, "lost", 200);
        stage.runFor(2_000);
        leader.pause();
        emptied.kill();
        emptied.drive().insert(new MemoryDisk());
        List.of(survivor, emptied).forEach(Machine::start);
        stage.runFor(2_000);
        survivor.replica().forceElection();
        stage.runFor(3_000);
        List<String> replies = append(survivor, "kept", 3);
        append(survivor, "later", 300);
        // The log moves on, so that only a peer's state can bring the leader back.
        for (int n = 0; n < 60; n++) {
            stage.update(survivor.node(), "cell-0.put", "{'key':'large','value':'" + n + "v".repeat(500_000) + "'}")
                    .body();
            stage.runFor(500);
        }

        leader.resume();
        stage.cluster.await(
                "it to lead again",
                () -> stage.cluster.leader(0).filter(leader::equals).isPresent());
        stage.runFor(30_000);

        assertThat(stage.cluster.awaitLeader(0)).isEqualTo(leader);
        assertThat(append(leader, "kept", 3)).isEqualTo(replies).containsExactly("x", "xx", "xxx");
    }

    private List<String> append(Machine machine, String key, int count) {
        return IntStream.range(0, count)
                .mapToObj(n -> stage.startUpdate(
                        machine.node(), "cell-0.append", "{'key':'" + key + "','value':'x'}", key + n))
                .map(reply -> stage.await(reply).result().asText())
                .toList();
    }
}
