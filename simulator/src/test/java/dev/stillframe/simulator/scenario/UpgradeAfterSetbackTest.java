package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A forced election under cluster version 2 is noticed only at the upgrade, when nothing is lost. */
class UpgradeAfterSetbackTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Orders.class, Stock.class}) class Shop {}
            @Service(name = "orders") class Orders { @Exposed public static int one(Read cx) { return 1; } }
            @Service(name = "stock") class Stock { @Exposed public static long id(Update cx) { return cx.newId(); } }
            """);

    @Test
    void theTokensOfThatMomentGoOnWorking() {
        var old = new Topology(0, Version.FIRST, 2, 3, 3, new Topology(2, 3).seats());
        var stage = new Stage(JAR, old, Limits.DEFAULTS, 256 << 20, 1);
        stage.cluster.group(0).forEach(Machine::kill);
        stage.cluster.machine(0).start();
        stage.cluster.machine(1).start();
        stage.runFor(2_000);
        stage.cluster.machine(0).replica().forceElection();
        stage.runFor(2_000);
        stage.cluster.machine(2).start();
        stage.cluster.awaitReady();

        List<Stage.Reply> replies = new ArrayList<>();
        for (int ms = 0; ms < 600; ms += 2) {
            if (ms == 100) {
                stage.cluster.begin(NextEpoch.upgrade(old));
                stage.cluster.machines().forEach(machine -> machine.hear(stage.cluster.topology()));
            }
            replies.add(stage.startUpdate(3, "stock.id", "{}", null));
            stage.runFor(2);
        }
        stage.runFor(5_000);

        assertThat(replies)
                .map(reply -> reply.body().get("token").asText())
                .map(token -> stage.readAfter(token, 0, "orders.one", "{}").outcome())
                .containsOnly("1");
    }
}
