package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.backup.Founding;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Jars;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.updates.submit.Command;
import org.junit.jupiter.api.Test;

/** A group keeps the jar of a release that it refuses, if another group may have activated that. */
class HalfDeployedJarTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = Desk.class) class Shop {}
            @Service(name = "desk") class Desk { %s @Exposed public static void put(Update cx, int n) { %s } }
            """;
    private static final byte[] WITH_TABLE = TestJars.compile(SOURCE.formatted(
            "static final Table<Integer, Integer> OLD = Table.of(\"old\", Integer.class, Integer.class);",
            "cx.put(OLD, n, n);"));
    private static final byte[] WITHOUT = TestJars.compile(SOURCE.formatted("", ""));
    private static final Release RELEASE = new Release("shop", Release.versionOf(WITHOUT), 1);

    private final Stage stage = new Stage(WITH_TABLE, new Topology(2, 1), Limits.DEFAULTS, 64 << 20, 1);

    @Test
    void itStaysWhenTheRepeatIsRefused() {
        stage.administer(0, 0, new Command.Install(RELEASE, WITHOUT));
        stage.administer(0, 1, new Command.Install(RELEASE, WITHOUT));
        stage.administer(0, 1, new Command.Activate(RELEASE));
        stage.runFor(120_000);
        stage.update(0, "desk.put", 1).result();

        assertThat(stage.cluster.tryDeploy(0, WITHOUT, 1).toString()).contains("has rows");

        assertThat(jarIn(0)).isEqualTo(WITHOUT);
    }

    @Test
    void itGoesEverywhereWhenTheFirstTryIsRefused() {
        stage.update(0, "desk.put", 1).result();

        assertThat(stage.cluster.tryDeploy(0, WITHOUT, 1).toString()).contains("has rows");

        assertThat(jarIn(0)).isNull();
        assertThat(jarIn(1)).isNull();
    }

    private byte[] jarIn(int group) {
        stage.runFor(1_000);
        byte[] shared = stage.cluster.machine(group).replica().founding();
        return Jars.find(AppliedBlock.of(Founding.checkpointOf(shared)).state(), RELEASE);
    }
}
