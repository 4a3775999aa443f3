package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Nothing says which fields a rollback under cluster version 2 hid, so after the upgrade all unknown ones are guarded. */
class RollbackBeforeUpgradeTest {
    private static final String SOURCE = """
            record Line(int count /*2 , int credit 2*/) {}
            record Order(List<Line> lines) {}
            static final Table<Integer, Order> ORDERS = Table.of("orders", Integer.class, Order.class);
            @Exposed public static void open(Update cx) {
                cx.put(ORDERS, 0, new Order(List.of(new Line(1 /*2 , 500 2*/), new Line(5 /*2 , 500 2*/))));
            }
            @Exposed public static void more(Update cx) {
                List<Line> lines = cx.get(ORDERS, 0).orElseThrow().lines();
                cx.put(ORDERS, 0, new Order(List.of(new Line(2 /*2 , 500 2*/), lines.get(1))));
            }
            @Exposed public static String order(Read cx) { return cx.get(ORDERS, 0).orElseThrow().toString(); }
            """;

    private static final byte[] FIRST = TestJars.service(SOURCE);
    private static final byte[] SECOND =
            TestJars.service(SOURCE.replace("/*2", "").replace("2*/", ""));
    private static final byte[] NEW_WITHOUT = TestJars.service(SOURCE + "record Unused() {}");

    private final Stage stage = new Stage(
            FIRST, new Topology(0, Version.FIRST, 1, 3, 3, new Topology(1, 3).seats()), Limits.DEFAULTS, 256 << 20, 1);

    @BeforeEach
    void storeACredit() {
        stage.cluster.deploy(SECOND, 1);
        stage.update(0, "shop.open", "{}").result();
    }

    @Test
    void anUpdateThatWouldLoseOneIsRefusedAlsoAfterTheSameJarIsDeployedAgain() {
        stage.cluster.deploy(FIRST, 1);
        upgrade();
        assertThat(more()).isEqualTo("service_error");
        stage.cluster.deploy(FIRST, 1);
        assertThat(more()).isEqualTo("service_error");

        stage.cluster.deploy(SECOND, 1);

        assertThat(stage.read(0, "shop.order", "{}").outcome()).contains("count=1, credit=500");
        assertThat(more()).isEqualTo("ok");
    }

    @Test
    void aNewJarGivesThemUp() {
        stage.cluster.deploy(FIRST, 1);
        upgrade();
        stage.cluster.deploy(NEW_WITHOUT, 1);

        assertThat(more()).isEqualTo("ok");
    }

    @Test
    void soDidOneBeforeTheUpgrade() {
        stage.cluster.deploy(NEW_WITHOUT, 1);
        upgrade();

        assertThat(more()).isEqualTo("ok");
    }

    private String more() {
        return stage.update(0, "shop.more", "{}").code();
    }

    private void upgrade() {
        stage.cluster.begin(NextEpoch.upgrade(stage.cluster.topology()));
        stage.cluster.machines().forEach(machine -> machine.hear(stage.cluster.topology()));
        stage.runFor(1_000);
    }
}
