package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Network;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A group seals nothing while its oldest block waits to be reproduced, so its leader must soon ask again. */
class LostProposalTest {
    private static final byte[] JAR = TestJars.service("""
            static final Table<Integer, String> ROWS = Table.of("rows", Integer.class, String.class);
            @Exposed public static void put(Update cx, String value) { cx.put(ROWS, 0, value); }
            """);

    @Test
    void aSpellOfSlowLinksDoesNotMakeALeaderSlowToAskAgain() {
        Stage stage = new Stage(JAR, new Topology(1, 2), Limits.DEFAULTS, 256 << 20, 1);
        Network network = stage.cluster.network();
        int leader = stage.cluster.awaitLeader(0).node();
        Set<Integer> follower = Set.of(1 - leader);
        network.add(LinkFault.lag(follower, Set.of(leader), 300_000));
        for (int i = 0; i < 20; i++) {
            stage.await(stage.startUpdateWithin(5_000, leader, "shop.put", "'slow'"))
                    .result();
        }
        network.heal();
        stage.runFor(500);

        network.add(LinkFault.cutOneWay(Set.of(leader), follower));
        Stage.Reply update = stage.startUpdateWithin(5_000, leader, "shop.put", "'lost'");
        stage.runFor(30);
        network.heal();

        assertThat(stage.await(update).code()).isEqualTo("ok");
        assertThat(update.tookMicros()).isLessThan(300_000);
    }
}
