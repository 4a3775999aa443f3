package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** How a shared node that has restarted gets the code with which it takes calls. */
class BorrowedCodeTest {
    private static final byte[] JAR =
            TestJars.service("@Exposed public static int one(Read cx, int any) { return 1; }");

    private final Stage stage = new Stage(JAR, new Topology(1, 3).onSharedNodes(3), Limits.DEFAULTS, 64 << 20, 1);
    private final SimulatedCluster cluster = stage.cluster;

    @Test
    void aRestartedNodeServesAnyNumberOfApplications() {
        for (int app = 0; app < 20; app++) {
            cluster.deploy(TestJars.compile("""
                    @Application(name = "app#", services = Counts.class) class App {}
                    @Service(name = "counts#") class Counts { @Exposed public static int own(Read cx, int any) { return #; } }
                    """.replace("#", String.valueOf(app))), 1);
        }
        Machine node = cluster.machine(0).holder();
        node.kill();
        node.start();
        stage.runFor(10_000);

        assertThat(node.replica().status().services()).containsKey("counts19");
        assertThat(stage.read(node.node(), "counts19.own", 0).outcome()).isEqualTo("19");
    }

    @Test
    void p8ANodeThatLongAskedForAJarInVainServesOnceItsOwnReplicaDoes() {
        Machine replica = cluster.machine(0);
        Machine node = replica.holder();
        Machine witness = cluster.machine(1).holder();
        Machine third = cluster.machine(2).holder();
        third.kill();
        node.kill();
        stage.runFor(1_000);
        // The delay leaves time to cut the link between the answer that names the jar and the question for it.
        cluster.network().add(LinkFault.lag(Set.of(witness.node()), Set.of(node.node()), 2_000_000));
        node.start();
        stage.runFor(1_900);
        cluster.network().add(LinkFault.cutOneWay(Set.of(node.node()), Set.of(witness.node())));
        stage.runFor(4_500);

        cluster.network().heal();
        third.start();
        cluster.await("its replica to serve", () -> replica.replica().isReady());
        stage.runFor(300);

        assertThat(node.replica().status().services()).containsKey("shop");
        assertThat(stage.read(node.node(), "shop.one", 0).outcome()).isEqualTo("1");
    }
}
