package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.simulator.LinkFault;
import java.lang.management.ManagementFactory;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A scan that the store cannot serve reads its group's state, and copies no more of that than there is room for. */
class LentRowsTest {
    private static final int ROWS = 1_400;
    private static final int ROW_BYTES = 10_000;
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Meters.class, Rates.class}) class Shop {}

            @Service(name = "meters") class Meters {
                static final Table<Integer, String> READINGS = Table.of("readings", Integer.class, String.class);

                @Exposed public static void fill(Update cx, int from) {
                    for (int key = from; key < from + 100; key++) { cx.put(READINGS, key, "x".repeat(%d)); }
                }

                static final Table<Integer, Integer> TICKS = Table.of("ticks", Integer.class, Integer.class);

                @Exposed public static void tick(Update cx, int from) {
                    for (int key = from; key < from + 5_000; key++) { cx.put(TICKS, key, 1); }
                }

                @Exposed public static int ticks(Read cx) { return cx.scan(TICKS, null, null, 100_000).size(); }
                @Exposed public static int priced(Read cx) { return ticks(cx) * cx.call(Rates::get, 0); }
                @Exposed public static int count(Read cx) { return cx.scan(READINGS, null, null, 10_000).size(); }
                @Exposed public static int bill(Read cx) { return count(cx) * cx.call(Rates::get, 0); }
            }

            @Service(name = "rates") class Rates {
                static final Table<Integer, Integer> RATES = Table.of("rates", Integer.class, Integer.class);

                public static int get(Read cx, int key) { return cx.get(RATES, key).orElse(1); }
            }
            """.formatted(ROW_BYTES));

    /** Their objects take several times their bytes. */
    @Test
    void smallRowsThatAReadHoldsCountWithTheirObjects() {
        Stage stage = new Stage(JAR, new Topology(2, 1), Limits.DEFAULTS, 80 << 20, 1);
        int home = stage.cluster.machine(0).replica().status().services().get("meters");
        for (int from = 0; from < 50_000; from += 5_000) {
            stage.update(home, "meters.tick", from).result();
        }
        stage.cluster.network().add(LinkFault.lag(Set.of(home), Set.of(1 - home), 300_000));
        Stage.Reply holder = stage.startRead(home, "meters.priced", "{}");
        stage.runFor(100);

        assertThat(stage.read(home, "meters.ticks", "{}").outcome()).isEqualTo("overloaded");
        stage.await(holder);
        assertThat(stage.read(home, "meters.ticks", "{}").outcome()).as("alone").isEqualTo("50000");
    }

    @Test
    void aScanThatFindsNoRoomIsRefusedBeforeItIsCopied() {
        Stage stage = new Stage(JAR, new Topology(2, 1), Limits.DEFAULTS, 80 << 20, 1);
        int home = stage.cluster.machine(0).replica().status().services().get("meters");
        for (int from = 0; from < ROWS; from += 100) {
            stage.update(home, "meters.fill", from).result();
        }
        assertThat(stage.read(home, "meters.count", "{}").outcome()).isEqualTo(String.valueOf(ROWS));
        stage.cluster.network().add(LinkFault.lag(Set.of(home), Set.of(1 - home), 300_000));
        Stage.Reply holder = stage.startRead(home, "meters.bill", "{}");
        stage.runFor(100);
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();

        Stage.Reply refused = stage.read(home, "meters.count", "{}");

        long allocated = threads.getCurrentThreadAllocatedBytes() - before;
        assertThat(refused.message()).contains("no memory");
        assertThat(allocated).isLessThan(ROWS * ROW_BYTES * 3L / 4);
        assertThat(stage.await(holder).outcome()).isEqualTo(String.valueOf(ROWS));
    }
}
