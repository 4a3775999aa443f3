package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.replica.ShardFigures;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A group whose 2,000 rows of a kilobyte nearly all lie on disks that are half full. */
class LargeRowsOnDiskTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = Log.class) class Shop {}
            @Service(name = "log") class Log {
                static final Table<Integer, String> LINES = Table.of("lines", Integer.class, String.class);
                static final Table<Integer, String> UNUSED = Table.of("unused", Integer.class, String.class);
                @Exposed public static void put(Update cx, int batch) {
                    for (int i = 0; i < 20; i++) { cx.put(LINES, 20 * batch + i, cx.newId() + "x".repeat(1_000)); }
                }
            }
            """);

    private final SimulatedCluster cluster = new SimulatedCluster(
            new Topology(1, 3),
            Limits.DEFAULTS.with(Limit.PAGE_CACHE_KIB, 8).with(Limit.CHECKPOINT_BYTES, 64 << 10),
            16 << 20,
            1);
    private final Stage stage = new Stage(cluster);

    LargeRowsOnDiskTest() {
        cluster.machines().forEach(machine -> machine.drive().seemHalfFull());
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();
        cluster.deploy(JAR, 1);
        put(0, 100);
    }

    @Test
    void theStatusCountsThemAndTheirBytes() {
        stage.runFor(3_000);

        ShardFigures log = cluster.awaitLeader(0).replica().shardFigures().getFirst();
        assertThat(log.rows()).isBetween(1_900L, 2_100L);
        assertThat(log.tableBytes().get("lines")).isBetween(2_000_000L, 2_400_000L);
        assertThat(log.tableBytes().get("unused")).isZero();
        assertThat(gaugesOf(cluster.awaitLeader(0)))
                .containsEntry("waiting_timers", 0L)
                .containsEntry("queued_message_bytes", 0L);
    }

    @Test
    void aReplicaThatMustCopyThemAllFirstCleansItsOldFiles() {
        put(40, 100);
        stage.runFor(1_000);
        Machine leader = cluster.awaitLeader(0);
        Machine away = cluster.group(0).stream()
                .filter(machine -> machine != leader)
                .findFirst()
                .orElseThrow();
        long liveBytes = gaugesOf(away).get("live_page_bytes");
        assertThat(gaugesOf(away).get("page_file_bytes")).isGreaterThan(liveBytes * 3 / 2);
        away.kill();
        put(0, 100);
        put(0, 100);
        stage.runFor(3_000);

        away.start();
        long mostBytes = 0;
        for (int ms = 0; ms < 3_000; ms++) {
            stage.runFor(1);
            mostBytes = Math.max(mostBytes, gaugesOf(away).get("page_file_bytes"));
        }

        assertThat(away.replica().isReady()).isTrue();
        assertThat(mostBytes).isBetween(liveBytes * 19 / 10, liveBytes * 23 / 10);
    }

    private void put(int from, int to) {
        IntStream.range(from, to)
                .forEach(batch -> stage.update(cluster.awaitLeader(0).node(), "log.put", batch)
                        .body());
    }

    private static Map<String, Long> gaugesOf(Machine machine) {
        return machine.replica().status().gauges();
    }
}
