package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A group's state stays within its limit, however it is asked to grow. */
class MemoryLimitTest {
    private static final long HEAP_BYTES = 16 << 20;
    private static final long LIMIT_BYTES = HEAP_BYTES / 2;

    private static final byte[] JAR = TestJars.service("""
            static final Table<Integer, String> ROWS = Table.of("rows", Integer.class, String.class);

            public record Fill(int from, int count, int length) {}

            @Exposed public static void fill(Update cx, Fill fill) {
                String text = "x".repeat(fill.length());
                for (int i = 0; i < fill.count(); i++) { cx.put(ROWS, fill.from() + i, text); }
            }

            @Exposed public static void remove(Update cx, int key) { cx.delete(ROWS, key); }

            @Exposed public static String peek(Update cx, int key) { return cx.get(ROWS, key).get(); }

            @Exposed public static int length(Read cx, int key) { return cx.get(ROWS, key).orElse("").length(); }

            @Exposed public static int miss(Read cx, int keys) {
                for (int i = 0; i < keys; i++) { cx.get(ROWS, i); }
                return keys;
            }

            @Exposed public static void search(Update cx, int keys) {
                for (int i = 0; i < keys; i++) { cx.get(ROWS, i); }
            }

            @Exposed public static int all(Read cx) { return cx.scan(ROWS, null, null, Integer.MAX_VALUE).size(); }

            @Exposed public static int recount(Update cx) { return cx.scan(ROWS, null, null, Integer.MAX_VALUE).size(); }

            @Exposed public static void thrash(Update cx, int keys) {
                for (int i = 0; i < keys; i++) { cx.delete(ROWS, i); }
                for (int i = 0; i < keys; i++) { cx.scan(ROWS, null, null, 1); }
            }
            """);

    private final Stage stage = Stage.cramped(JAR, 1, 16);
    private long mostBytes;
    private long mostSnapshotBytes;

    @BeforeEach
    void watchTheState() {
        stage.cluster.observe(new Observer() {
            @Override
            public void turned(Machine machine) {
                Map<String, Long> gauges = machine.replica().status().gauges();
                mostBytes = Math.max(mostBytes, gauges.get("state_bytes"));
                mostSnapshotBytes = Math.max(mostSnapshotBytes, gauges.get("snapshot_bytes"));
            }
        });
    }

    @Test
    void aFullGroupRefusesToGrowAndStillServesReadsAndDeletes() {
        int rows = 0;
        while (stage.update(0, "shop.fill", fill(rows, 1, 100_000)).code().equals("ok")) {
            assertThat(++rows).isLessThan(100);
        }
        Stage.Reply refused = stage.update(1, "shop.fill", fill(rows, 1, 100_000));

        assertThat(refused.code()).isEqualTo("overloaded");
        assertThat(refused.message()).contains("g0 is at its limit of data (data_mib = 8)");
        assertThat(stage.cluster.machine(2).replica().status().warnings())
                .anyMatch(text -> text.contains("limit of data"));
        assertThat(stage.read(2, "shop.length", 0).outcome()).isEqualTo("100000");
        assertThat(stage.read(2, "shop.length", rows).outcome()).isEqualTo("0");
        assertThat(stage.update(2, "shop.fill", fill(0, 1, 100_000)).code())
                .as("no larger")
                .isEqualTo("ok");
        assertThat(stage.update(2, "shop.remove", 0).code()).isEqualTo("ok");
        assertThat(stage.update(2, "shop.remove", 1).code()).isEqualTo("ok");
        assertThat(stage.update(2, "shop.fill", fill(rows, 1, 100_000)).code()).isEqualTo("ok");
        stage.assertUnharmed();
    }

    @Test
    void oneUpdateCannotLeapOverTheLimit() {
        assertThat(stage.update(0, "shop.fill", fill(0, 6, 500_000)).code()).isEqualTo("ok");
        assertThat(stage.update(0, "shop.fill", fill(6, 6, 500_000)).code()).isEqualTo("ok");
        assertThat(stage.update(0, "shop.fill", fill(12, 6, 500_000)).code()).isEqualTo("overloaded");
        assertThat(mostBytes).isLessThan(LIMIT_BYTES);
    }

    @Test
    void norCanTheUpdatesOfOneBlock() {
        List<Stage.Reply> replies = IntStream.range(0, 100)
                .mapToObj(i -> stage.startUpdate(0, "shop.fill", fill(100 * i, 100, 10_000), null))
                .toList();

        assertThat(replies).map(reply -> stage.await(reply).code()).containsOnly("ok", "overloaded");
        assertThat(mostBytes).isLessThan(LIMIT_BYTES * 11 / 10);
    }

    @Test
    void aReplayKeepsNoMoreOldSnapshotsThanALiveReplica() {
        for (int round = 0; round < 40; round++) {
            stage.update(0, "shop.fill", fill(0, 5, 100_000 + round)).result();
        }

        stage.cluster.machines().forEach(Machine::cutPower);
        stage.cluster.machines().forEach(Machine::start);
        stage.cluster.awaitReady();

        assertThat(mostSnapshotBytes).isLessThan(HEAP_BYTES / 4);
        assertThat(stage.read(1, "shop.length", 4).outcome()).isEqualTo("100039");
        stage.assertUnharmed();
    }

    @Test
    void aLargeValueCountsAsTheWholePagesThatItTakes() {
        for (int key = 0; key < 20; key++) {
            stage.update(0, "shop.fill", fill(key, 1, 600_000));
        }

        assertThat(stage.read(0, "shop.length", 0).outcome()).isEqualTo("600000");
        assertThat(stage.update(0, "shop.fill", fill(20, 1, 600_000)).code()).isEqualTo("overloaded");
        assertThat(stage.read(0, "shop.length", 5).outcome()).isNotEqualTo("600000");
        stage.cluster.machines().forEach(Machine::cutPower);
        stage.cluster.machines().forEach(Machine::start);
        stage.cluster.awaitReady();
        assertThat(stage.read(1, "shop.length", 0).outcome()).isEqualTo("600000");
    }

    @Test
    void oneUpdateMayWriteOnlySoMuch() {
        assertThat(stage.update(0, "shop.fill", fill(0, 5, 1_000_000)).message())
                .contains("write_heap_percent = 5");
        assertThat(stage.update(0, "shop.fill", fill(0, 100_001, 0)).message()).contains("writes = 100000");
        assertThat(stage.update(0, "shop.fill", fill(0, 100_000, 0)).code()).isEqualTo("ok");
    }

    @Test
    void aLongUpdateCostsNoElection() {
        stage.update(0, "shop.fill", fill(0, 20_000, 10)).result();
        assertThat(stage.update(0, "shop.recount", "{}").outcome()).isEqualTo("20000");
        assertThat(stage.count(Counter.ELECTIONS_WON)).isOne();
        stage.assertUnharmed();
    }

    @Test
    void eachRowCountsAsAllocationHoweverSmallItIs() {
        Stage roomy = new Stage(JAR, 1, Limits.DEFAULTS, 2L << 30, 1);

        assertThat(roomy.read(0, "shop.miss", 600_000).message()).contains("allocation_bytes");
        assertThat(stage.read(0, "shop.miss", 600_000).code()).isEqualTo("over_budget");
        assertThat(stage.update(0, "shop.search", 600_000).message()).contains("allocation_bytes");
    }

    @Test
    void soDoesEachRowOfAScan() {
        Stage tight = new Stage(JAR, 1, Limits.DEFAULTS.with(Limit.ALLOCATION_BYTES, 500_000));
        tight.update(0, "shop.fill", fill(0, 2_500, 0)).result();
        assertThat(tight.read(0, "shop.all", "{}").outcome()).isEqualTo("2500");

        tight.update(0, "shop.fill", fill(2_500, 2_500, 0)).result();
        assertThat(tight.read(0, "shop.all", "{}").message()).contains("allocation_bytes");
        assertThat(tight.update(0, "shop.recount", "{}").message()).contains("allocation_bytes");
    }

    @Test
    void aScanPaysForTheDeletedKeysThatItStepsOver() {
        assertThat(stage.update(0, "shop.thrash", 20_000).message()).contains("allocation_bytes");
    }

    private static String fill(int from, int count, int length) {
        return "{'from': " + from + ", 'count': " + count + ", 'length': " + length + "}";
    }
}
