package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three groups and two readers with no vote. Clients come in by a voter of the first group, the door. */
class ReadRoutesTest {
    private static final int DOOR = 1;
    private static final Set<Integer> READERS = new TreeSet<>(List.of(9, 10));
    private static final String SOURCE = """
            @Application(name = "shop", services = {Front.class, Stock.class, Tax.class}) class Shop {}

            @Service(name = "front") class Front {
                static final Table<Integer, Integer> NOTES = Table.of("notes", Integer.class, Integer.class);

                @Exposed public static int page(Read cx) { return cx.call(Stock::level, 0) + cx.call(Tax::rate, 0); }

                @Exposed public static int note(Read cx) { return cx.get(NOTES, 0).orElse(7); }

                @Exposed @ReadsOwnService public static int buy(Update cx) { return cx.call(Front::total, 0); }

                public static int total(Read cx, int unused) { return page(cx); }

                @Exposed public static int spin(Read cx, int rounds) {
                    for (int i = 0; i < rounds; i++) {}
                    return cx.call(Tax::rate, 0);
                }
            }

            @Service(name = "stock") class Stock {
                static final Table<Integer, Integer> LEVELS = Table.of("levels", Integer.class, Integer.class);

                @Exposed public static void set(Update cx, int level) { cx.put(LEVELS, 0, level); }

                public static int level(Read cx, int item) { return cx.get(LEVELS, item).orElse(0); }
            }

            @Service(name = "tax") class Tax {
                // It asks who called, so that no result is reused, and its calls show where reads ran.
                public static int rate(Read cx, int region) { cx.caller(); return 10; }
            }
            """;
    private static final byte[] JAR = TestJars.compile(SOURCE);

    private final Stage stage = stage(1);
    private final SimulatedCluster cluster = stage.cluster;

    @BeforeEach
    void stock() {
        stock(stage, READERS);
    }

    private static Stage stage(long seed) {
        return new Stage(JAR, new Topology(3, 3).withReadersApart(2), Limits.DEFAULTS, 256 << 20, seed);
    }

    private static void stock(Stage stage, Iterable<Integer> readers) {
        stage.update(DOOR, "stock.set", 1).result();
        readers.forEach(reader -> stage.repeat(reader, "front.page", "{}", "11"));
    }

    @Test
    void aReaderRunsAPageWithNoFetchAndNoWait() {
        long fetched = stage.count(Counter.ROWS_FETCHED);

        List<Stage.Reply> pages = answered(start(9, "front.page", 100), "11");

        assertThat(stage.count(Counter.ROWS_FETCHED)).isEqualTo(fetched);
        assertThat(stage.count(Counter.READS_RELAYED)).isZero();
        assertThat(pages).allMatch(page -> page.tookMicros() < 2_000);
    }

    /** The order in which the readers were warmed, and the seed, decide in which batches the burst leaves. */
    @ParameterizedTest
    @CsvSource({"9, 10", "10, 9"})
    void aVoterLeavesPagesToTheReadersAndSpreadsABurstOverThem(int warmedFirst, int warmedSecond) {
        for (int seed = 1; seed <= 8; seed++) {
            Stage own = stage(seed);
            stock(own, List.of(warmedFirst, warmedSecond));
            long before = callsRunOn(own, 9) + callsRunOn(own, 10);
            long first = callsRunOn(own, 9);

            List<Stage.Reply> burst = start(own, DOOR, "front.page", 100);

            assertThat(burst).map(reply -> own.await(reply).outcome()).containsOnly("11");
            assertThat(callsRunOn(own, DOOR)).isZero();
            assertThat(callsRunOn(own, 9) + callsRunOn(own, 10) - before).isEqualTo(100);
            assertThat(callsRunOn(own, 9) - first).as("seed %d", seed).isBetween(30L, 70L);
        }
    }

    @Test
    void itLearnsToKeepAReadThatStaysInItsOwnGroup() {
        for (int i = 0; i < 50; i++) {
            assertThat(stage.read(DOOR, "front.note", "{}").outcome()).isEqualTo("7");
        }

        assertThat(stage.count(Counter.READS_RELAYED)).isBetween(1L, 10L);
    }

    @Test
    void anUpdatesReadsRunOnAReaderAndFetchNothing() {
        long before = callsRunOn(9) + callsRunOn(10);
        long fetched = stage.count(Counter.ROWS_FETCHED);

        for (int level = 2; level < 12; level++) {
            stage.await(stage.startUpdate(DOOR, "stock.set", level, null)).result();
            assertThat(stage.update(DOOR, "front.buy", "{}").outcome()).isEqualTo("" + (level + 10));
        }

        assertThat(callsRunOn(9) + callsRunOn(10) - before).isGreaterThanOrEqualTo(10);
        assertThat(stage.count(Counter.ROWS_FETCHED)).isEqualTo(fetched);
    }

    @Test
    void oneDeadReaderCostsOnlyTime() {
        cluster.machine(10).cutPower();

        assertDelayedOnce("11");
        assertThat(callsRunOn(DOOR)).isZero();
    }

    @Test
    void withEveryReaderFrozenTheVotersServeAndThenHandBack() {
        READERS.forEach(reader -> cluster.machine(reader).pause());

        assertDelayedOnce("11");
        assertThat(stage.update(DOOR, "front.buy", "{}").outcome()).isEqualTo("11");
        for (int round = 0; round < 20; round++) {
            stage.runFor(130);
            assertThat(answered(start(DOOR, "front.page", 5), "11")).allMatch(page -> page.tookMicros() < 100_000);
        }

        READERS.forEach(reader -> cluster.machine(reader).resume());
        stage.repeat(DOOR, "front.page", "{}", "11");
        long ranHere = callsRunOn(DOOR);
        answered(start(DOOR, "front.page", 10), "11");
        assertThat(callsRunOn(DOOR)).isEqualTo(ranHere);
    }

    @Test
    void readersThatKeepPausingAreSoonWaitedFor() {
        List<Long> ranHere = new ArrayList<>();
        for (int pause = 0; pause < 6; pause++) {
            READERS.forEach(reader -> cluster.machine(reader).pause());
            List<Stage.Reply> pages = start(DOOR, "front.page", 20);
            stage.runFor(200);
            READERS.forEach(reader -> cluster.machine(reader).resume());
            answered(pages, "11");
            stage.runFor(300);
            ranHere.add(callsRunOn(DOOR));
        }

        assertThat(ranHere).containsOnly(ranHere.getFirst());
    }

    @Test
    void readersThatHearOnlyTheDoorHandItsReadsBackInTime() {
        cluster.network().add(LinkFault.cut(READERS, cluster.nodes(node -> node < 9 && node != DOOR)));
        stage.update(DOOR, "stock.set", 2).result();

        for (int round = 0; round < 30; round++) {
            assertThat(stage.read(DOOR, "front.page", "{}", Consistency.FRESH, false)
                            .outcome())
                    .isEqualTo("12");
            stage.runFor(100);
        }
        assertThat(stage.update(DOOR, "front.buy", "{}").outcome()).isEqualTo("12");
    }

    @Test
    void aReaderThatIsCutOffFromOneGroupPassesItsOwnClientsReadsOn() {
        cluster.network().add(LinkFault.cut(Set.of(9), Set.of(3, 4, 5)));
        stage.update(DOOR, "stock.set", 2).result();
        stage.runFor(2_000);

        assertThat(answered(start(9, "front.page", 20), "12")).allMatch(page -> page.tookMicros() < 300_000);
    }

    @Test
    void aReaderThatIsMerelySlowIsWaitedForAndItsWorkIsNotRepeated() {
        READERS.forEach(reader -> cluster.machine(reader).processor().slowTo(20_000, 0));

        List<Stage.Reply> spins = IntStream.range(0, 30)
                .mapToObj(_ -> stage.startRead(DOOR, "front.spin", 2_000_000))
                .toList();

        assertThat(answered(spins, "10")).anyMatch(spin -> spin.tookMicros() > 250_000);
        assertThat(stage.count(Counter.READS_RELAYED)).isEqualTo(30);
        assertThat(callsRunOn(DOOR)).isZero();
    }

    @Test
    void anOverloadedReaderShedsWhatHasQueuedTooLongAndTheVotersDoNotTakeItOn() {
        READERS.forEach(reader -> cluster.machine(reader).processor().slowTo(20_000, 0));

        List<Stage.Reply> burst = start(DOOR, "front.page", 4_000);
        Stage.Reply update = stage.startUpdate(DOOR, "front.buy", "{}", null);

        assertThat(burst).map(reply -> stage.await(reply).outcome()).containsOnly("11", "overloaded");
        assertThat(burst).filteredOn(reply -> reply.code().equals("ok")).hasSizeGreaterThan(1_000);
        assertThat(stage.await(update).outcome()).isEqualTo("11");
        assertThat(callsRunOn(DOOR)).isLessThan(5);
    }

    @Test
    void aReaderThatLacksTheNewReleaseCostsNoRead() {
        stage.upgradeAllBut(
                2,
                TestJars.compile(SOURCE.replace(
                        "class Front {", "class Front { @Exposed public static int leaf(Read cx) { return 3; }")));

        for (int node = 0; node < 6; node++) {
            answered(start(node, "front.leaf", 3), "3");
        }
    }

    /** The next reads are answered in good time, and those after them no longer wait for a reader. */
    private void assertDelayedOnce(String outcome) {
        assertThat(answered(start(DOOR, "front.page", 30), outcome)).allMatch(page -> page.tookMicros() < 300_000);
        assertThat(answered(start(DOOR, "front.page", 30), outcome)).allMatch(page -> page.tookMicros() < 100_000);
    }

    private List<Stage.Reply> start(int node, String call, int reads) {
        return start(stage, node, call, reads);
    }

    private static List<Stage.Reply> start(Stage stage, int node, String call, int reads) {
        return IntStream.range(0, reads)
                .mapToObj(_ -> stage.startRead(node, call, "{}"))
                .toList();
    }

    private List<Stage.Reply> answered(List<Stage.Reply> replies, String outcome) {
        assertThat(replies).map(reply -> stage.await(reply).outcome()).containsOnly(outcome);
        return replies;
    }

    private long callsRunOn(int node) {
        return callsRunOn(stage, node);
    }

    private static long callsRunOn(Stage stage, int node) {
        return stage.cluster.machine(node).replica().status().serviceCalls().getOrDefault("tax", 0L);
    }
}
