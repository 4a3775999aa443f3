package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Both groups lose a deployment. Their survivors were only cut off. */
class LostEverywhereTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = Cells.class) class Shop {}
            @Service(name = "cells") class Cells {
                @Exposed public static void touch(Update cx, int key) {}
                %s
            }
            """;
    private static final byte[] SECOND = TestJars.compile(SOURCE.formatted("""
            static final Table<Integer, Integer> MORE = Table.of("more", Integer.class, Integer.class);
            @Exposed public static void add(Update cx, int key) { cx.put(MORE, key, 1); }
            """));

    private final Stage stage = new Stage(TestJars.compile(SOURCE.formatted("")), 2);
    private final SimulatedCluster cluster = stage.cluster;
    private final String lost;

    LostEverywhereTest() {
        stage.runFor(1_500);
        cluster.isolate(node -> node % 3 == 2);
        stage.runFor(3_000);
        cluster.submitDeployment(0, SECOND, 1, _ -> {});
        stage.runFor(3_000);
        lost = stage.update(0, "cells.add", 1).body().get("token").asText();
        for (int node : List.of(0, 1, 3, 4)) {
            cluster.machine(node).kill();
            cluster.machine(node).drive().insert(new MemoryDisk());
        }
        cluster.network().heal();
        List.of(1, 4).forEach(node -> cluster.machine(node).start());
        stage.runFor(2_000);
        List.of(2, 5).forEach(node -> cluster.machine(node).replica().forceElection());
        stage.runFor(3_000);
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();
        stage.runFor(3_000);
    }

    @Test
    void aGroupThatIsAddedLaterRefusesALostMethodForItsToken() {
        String later = stage.update(0, "cells.touch", 1).body().get("token").asText();
        cluster.foundGroupsFrom(cluster.machine(0));
        cluster.begin(NextEpoch.addGroups(cluster.topology(), 1)).forEach(Machine::start);
        cluster.machines().forEach(machine -> machine.hear(cluster.topology()));
        stage.runFor(5_000);

        assertThat(stage.updateAfter(lost, 6, "cells.add", 1, null).code()).isEqualTo("bad_token");
        assertThat(stage.updateAfter(later, 6, "cells.add", 1, null).code()).isEqualTo("not_found");
    }

    @Test
    void aFollowerOfALostTableIsToldToBeginAgain() {
        assertThat(follow()).isEqualTo("bad_token");
        cluster.deploy(SECOND, 1);
        assertThat(follow()).isEqualTo("bad_token");
    }

    private String follow() {
        return stage.export(0, (exports, done) -> exports.changes("cells", "more", lost, done))
                .code();
    }
}
