package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** g0 starts on an old disk. Only g3 remembers its lost blocks, and first hears of its new ones by way of the other groups. */
class CutOffWitnessTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = Cells.class) class Shop {}
            @Service(name = "cells") class Cells {
                static final Table<Integer, Integer> ALL = Table.of("all", Integer.class, Integer.class);
                @Exposed public static void put(Update cx, int key) { cx.put(ALL, key, 1); }
                @Exposed public static int get(Read cx, int key) { return cx.get(ALL, key).orElse(0); }
            }
            """);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void theGroupLearnsOfItsLossAllTheSame(int seed) {
        var stage = new Stage(JAR, new Topology(4, 1), Limits.DEFAULTS, 256 << 20, seed).withoutWitnesses();
        SimulatedCluster cluster = stage.cluster;
        List<Machine> forgetting =
                IntStream.range(0, 3).mapToObj(cluster::machine).toList();
        Machine loser = cluster.machine(0);
        loser.kill();
        MemoryDisk old = loser.drive().disk().copy();
        loser.start();
        stage.runFor(5_000);
        String lost = stage.update(0, "cells.put", 1).body().get("token").asText();
        stage.runFor(1_000);
        forgetting.forEach(Machine::kill);
        loser.drive().insert(old);
        stage.runFor(2_000);
        cluster.isolate(node -> node == 3);
        forgetting.forEach(Machine::start);
        stage.runFor(12_000);

        cluster.network().heal();
        cluster.network().add(LinkFault.cut(Set.of(0), Set.of(3)));
        stage.runFor(15_000);
        cluster.network().heal();
        stage.runFor(10_000);

        assertThat(stage.readAfter(lost, 0, "cells.get", 1).outcome()).isEqualTo("bad_token");
    }
}
