package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The ration on the reads that a leader runs itself must not pass one group's failure on to others. */
class RationTest {
    private static final int READER = 9;

    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Back.class, Side.class}) class Shop {}

            @Service(name = "front") class Front {
                @Exposed public static int order(Update cx, int key) {
                    return key < 0 ? cx.call(Back::get, key) : cx.call(Side::get, key);
                }
            }

            @Service(name = "back") class Back {
                static final Table<Integer, Integer> ROWS = Table.of("rows", Integer.class, Integer.class);

                public static int get(Read cx, int key) { return cx.get(ROWS, key).orElse(0); }
            }

            @Service(name = "side") class Side {
                static final Table<Integer, Integer> ROWS = Table.of("rows", Integer.class, Integer.class);

                public static int get(Read cx, int key) { return cx.get(ROWS, key).orElse(0); }
            }
            """);

    @Test
    void p8UpdatesThatCallADeadGroupCrowdOutNoOthers() {
        var stage = new Stage(JAR, new Topology(3, 3).withReadersApart(1), Limits.DEFAULTS, 256 << 20, 1);
        stage.update(0, "front.order", -1);
        stage.update(0, "front.order", 1);
        stage.runFor(3_000);
        stage.cluster.group(1).forEach(Machine::kill);
        stage.cluster.machine(READER).kill();
        List<Stage.Reply> healthy = new ArrayList<>();

        for (int key = 2; key < 3_000; key++) {
            stage.startUpdate(0, "front.order", -key, null);
            healthy.add(stage.startUpdate(0, "front.order", key, null));
            stage.runFor(1);
        }

        assertThat(healthy.stream().map(order -> stage.await(order).code()).distinct())
                .containsOnly("ok");
    }
}
