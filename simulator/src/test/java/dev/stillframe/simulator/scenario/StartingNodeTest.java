package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import org.junit.jupiter.api.Test;

/** A proxy cannot send an update a second time, so a node that has just started must not give it up early. */
class StartingNodeTest {
    private static final byte[] JAR = TestJars.service("""
            @Exposed public static int one(Update cx) { return 1; }
            """);

    @Test
    void anUpdateWaitsForItsDeadlineWhileTheNodeKnowsNoApplicationYet() {
        Stage stage = new Stage(JAR, 1);
        Machine follower = stage.cluster.machine((stage.cluster.awaitLeader(0).node() + 1) % 3);
        follower.kill();
        follower.drive().insert(new MemoryDisk());
        LinkFault slowToConnect = stage.cluster.isolate(node -> node == follower.node());
        follower.start();
        stage.runFor(100);

        Stage.Reply update = stage.startUpdateWithin(5_000, follower.node(), "shop.one", "{}");
        stage.runFor(1_500);
        stage.cluster.network().remove(slowToConnect);

        assertThat(stage.await(update).outcome()).isEqualTo("1");
    }
}
