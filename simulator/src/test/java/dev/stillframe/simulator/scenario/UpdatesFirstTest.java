package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.host.StepCost;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Long reads give way to a group that refuses updates, and large updates to small ones. */
class UpdatesFirstTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Notes.class, Others.class}) class Shop {}

            @Service(name = "notes") class Notes {
                static final Table<Integer, Integer> NOTES = Table.of("notes", Integer.class, Integer.class);

                static int work(int rounds) {
                    int sum = 0;
                    for (int i = 0; i < rounds; i++) { sum += i; }
                    return sum;
                }

                @Exposed public static void put(Update cx, String text) { cx.put(NOTES, text.length(), work(900_000)); }
                @Exposed public static int report(Read cx, int key) { return work(400_000 + key); }
                @Exposed @ReadsOwnService public static int copy(Update cx, int key) { return cx.call(Notes::get, key); }
                @Exposed public static int get(Read cx, int key) { return cx.get(NOTES, key).orElse(0); }
            }

            @Service(name = "others") class Others {
                static final Table<Integer, String> ROWS = Table.of("rows", Integer.class, String.class);

                @Exposed public static void fill(Update cx, int from) {
                    for (int key = from; key < from + 10; key++) { cx.put(ROWS, key, "x".repeat(10_000)); }
                }
                @Exposed public static int report(Read cx, int key) { return Notes.work(400_000 + key); }
                @Exposed public static int scan(Read cx, int key) { return cx.scan(ROWS, -key, null, 200).size(); }
            }
            """);

    private static final String LARGE = '"' + "x".repeat(270_000) + '"';

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aVoterServesFewLongReadsWhileItsGroupRefusesUpdates(int node) {
        Stage stage = stage(new Topology(1, 3));
        var _ = beside(stage, 1, node, "notes.report");

        assertThat(beside(stage, 1, node, "notes.report"))
                .containsOnly("ok", "overloaded")
                .filteredOn("ok"::equals)
                .hasSizeBetween(3, 12);
        assertThat(beside(stage, 1, node, "notes.get")).containsOnly("ok");

        stage.runFor(3_000);
        assertThat(beside(stage, 100, node, "notes.report")).containsOnly("ok");
    }

    /** Each of those updates fills a block, and those that come together leave others over for a moment. */
    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void readsReturnAfterAFloodThoughALightLoadGoesOn(int together) {
        Stage stage = stage(new Topology(1, 3));
        for (int second = 0; second < 4; second++) {
            var _ = beside(stage, 1, 0, "notes.report");
        }
        List<Stage.Reply> reads = new ArrayList<>();
        for (int ms = 0; ms < 5_000; ms += 40) {
            IntStream.range(0, together).forEach(_ -> stage.startUpdate(0, "notes.put", "\"x\"", null));
            if (ms >= 3_000) {
                reads.add(stage.startRead(0, "notes.report", ms));
            }
            stage.runFor(40);
        }

        assertThat(reads).map(reply -> stage.await(reply).code()).containsOnly("ok");
    }

    @Test
    void p8AnotherGroupOfASharedNodeLosesOnlyItsReadsOfManyRows() {
        Stage stage = stage(new Topology(2, 3).onSharedNodes(3));
        int node = stage.cluster.topology().sharedNodes().getFirst();
        IntStream.range(0, 15)
                .forEach(page -> stage.update(node, "others.fill", 10 * page).body());
        var _ = beside(stage, 1, node, "notes.report");

        assertThat(beside(stage, 1, node, "others.report")).containsOnly("ok");
        assertThat(beside(stage, 1, node, "others.scan")).contains("overloaded");
        assertThat(beside(stage, 1, node, "notes.report")).contains("overloaded");
    }

    @Test
    void aReaderServesThemAll() {
        Stage stage = stage(new Topology(1, 3).withReadersApart(1));
        var _ = beside(stage, 1, 3, "notes.report");

        assertThat(beside(stage, 1, 3, "notes.report")).containsOnly("ok");
    }

    @Test
    void anUpdatesReadsGoBeforeThePagesThatQueueOnAReader() {
        Stage stage = stage(new Topology(1, 3).withReadersApart(1));
        assertThat(stage.update(0, "notes.copy", 0).code()).isEqualTo("ok");
        List<Stage.Reply> pages = IntStream.range(0, 40)
                .mapToObj(key -> stage.startRead(3, "notes.report", key))
                .toList();

        assertThat(stage.update(0, "notes.copy", 1).tookMicros()).isLessThan(100_000);
        assertThat(pages).map(page -> stage.await(page).tookMicros()).anyMatch(micros -> micros > 500_000);
    }

    @Test
    void aLeaderThatIsOnlyBehindCostsNoRead() {
        Stage stage = stage(new Topology(1, 3));

        assertThat(beside(stage, 3, 0, "notes.report")).containsOnly("ok");
    }

    @Test
    void aFloodOfLargeArgumentsKeepsOutNoSmallCallOfTheSameMethod() {
        Stage stage = stage(new Topology(1, 3));
        stage.cluster.machines().forEach(machine -> machine.processor().slowJobsBy(30_000));
        List<Stage.Reply> large = new ArrayList<>();
        List<Stage.Reply> small = new ArrayList<>();
        for (int round = 0; round < 20; round++) {
            IntStream.range(0, 12).forEach(i -> large.add(stage.startUpdate(i % 3, "notes.put", LARGE, null)));
            small.add(stage.startUpdate(round % 3, "notes.put", "\"x\"", null));
            stage.runFor(400);
        }

        assertThat(large).map(reply -> stage.await(reply).code()).contains("ok", "overloaded");
        assertThat(small).map(reply -> stage.await(reply).code()).containsOnly("ok");
    }

    /** The node that parses them is a reader, so that only the parsing is slow. */
    @Test
    void largeUpdatesThatWouldBeParsedTooLateAreRefusedAtOnce() {
        Stage stage = stage(new Topology(1, 3).withReadersApart(1));
        stage.cluster.machine(3).processor().slowJobsBy(300_000);
        List<Stage.Reply> large = IntStream.range(0, 20)
                .mapToObj(_ -> stage.startUpdateWithin(5_000, 3, "notes.put", LARGE))
                .toList();
        stage.runFor(10);

        assertThat(stage.update(3, "notes.put", "\"x\"").code()).isEqualTo("ok");
        assertThat(large)
                .filteredOn(Stage.Reply::hasCome)
                .map(Stage.Reply::code)
                .filteredOn("overloaded"::equals)
                .hasSize(16);
        assertThat(large)
                .map(reply -> stage.await(reply).code())
                .filteredOn("ok"::equals)
                .hasSize(4);
    }

    private static Stage stage(Topology topology) {
        Stage stage = new Stage(JAR, topology, Limits.DEFAULTS, 1 << 30, 1);
        stage.runFor(1_000);
        for (Machine machine : stage.cluster.machines()) {
            machine.processor()
                    .priceSteps(call ->
                            call.method().matches("report|scan") ? new StepCost(15_000, 15_000) : StepCost.FREE);
        }
        return stage;
    }

    /** How the 25 reads of one second end, beside updates of which the leader can run one in 5 ms. */
    private static List<String> beside(Stage stage, int msPerUpdate, int node, String read) {
        List<Stage.Reply> reads = new ArrayList<>();
        for (int ms = 0; ms < 1_000; ms++) {
            if (ms % msPerUpdate == 0) {
                stage.startUpdate(0, "notes.put", "\"x\"", null);
            }
            if (ms % 40 == 0) {
                reads.add(stage.startRead(node, read, ms));
            }
            stage.runFor(1);
        }
        return reads.stream().map(reply -> stage.await(reply).code()).toList();
    }
}
