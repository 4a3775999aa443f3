package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.ScratchQuirks;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader with a store of 1 MiB, and a table of three times that in another group. */
class ReaderDiskTest {
    private static final int WRITER = 1;
    private static final int READER = 2;
    private static final int ROWS = 6_000;
    private static final int STRIDE = 149;

    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Notes.class}) class Shop {}

            @Service(name = "front") class Front {
                @Exposed public static int many(Read cx, int first) {
                    var keys = new java.util.ArrayList<Integer>();
                    for (int i = 0; i < 40; i++) { keys.add((first + 149 * i) % 6000); }
                    int sum = 0;
                    for (int length : cx.askEach(Notes::length, keys).get()) { sum += length; }
                    return sum;
                }
            }

            @Service(name = "notes") class Notes {
                static final Table<Integer, String> NOTES = Table.of("notes", Integer.class, String.class);
                static final Table<Integer, Integer> FLAGS = Table.of("flags", Integer.class, Integer.class);

                @Exposed public static void fill(Update cx, int first) {
                    for (int key = first; key < first + 100; key++) { cx.put(NOTES, key, "x".repeat(450 + key % 97)); }
                }

                @Exposed public static void grow(Update cx, int key) { cx.put(NOTES, key, cx.get(NOTES, key).orElse("") + "y"); }

                @Exposed public static void erase(Update cx, int key) { cx.delete(NOTES, key); }

                @Exposed public static int length(Read cx, int key) { return cx.get(NOTES, key).orElse("").length(); }

                @Exposed public static int range(Read cx, int from) {
                    int sum = 0;
                    for (var row : cx.scan(NOTES, from, from + 100, 100)) { sum += row.value().length(); }
                    return sum;
                }

                @Exposed public static int logged(Read cx, int key) {
                    cx.log("only the general engine writes this");
                    return length(cx, key) + range(cx, key);
                }

                @Exposed public static int chase(Read cx, int key) {
                    for (int hop = 0; hop < 30; hop++) { key = (key + 1 + length(cx, key)) % 6000; }
                    return key;
                }

                @Exposed public static int flags(Read cx, int first) {
                    int sum = 0;
                    for (int key = first; key < first + 1000; key++) { sum += cx.get(FLAGS, key).orElse(0); }
                    return sum;
                }
            }
            """);

    private final Stage stage = new Stage(JAR, new Topology(2, 1).withReadersApart(1), Limits.DEFAULTS, 64 << 20, 1);
    private final Machine reader = stage.cluster.machine(READER);
    private final SplittableRandom random = new SplittableRandom(1);
    private final int[] lengths =
            IntStream.range(0, ROWS).map(key -> 450 + key % 97).toArray();

    @BeforeEach
    void fill() {
        for (int first = 0; first < ROWS; first += 100) {
            stage.update(WRITER, "notes.fill", first).result();
            stage.runFor(first == 0 ? 1_000 : 10);
        }
    }

    @Test
    void aReaderAnswersFromItsDiskInBothEnginesAndAfterARestartAndFetchesNextToNothing() {
        for (int life = 0; life < 2; life++) {
            updateAndRead(40);

            assertThat(gauge("store_disk_bytes")).isGreaterThan(2 << 20);
            assertThat(count(Counter.STORE_DISK_READS)).isGreaterThan(1_000);
            assertThat(count(Counter.ROWS_FETCHED)).isLessThan(10);
            assertThat(count(Counter.STORE_DISK_FAILURES)).isZero();
            reader.cutPower();
            reader.start();
            stage.cluster.awaitReady();
        }
    }

    @Test
    void rowsThatThePlanForeseesComeInOneRoundAndOtherReadsGoOnMeanwhile() {
        updateAndRead(5);
        long general = count(Counter.GENERAL_READS_MISSING_ROWS);
        reader.drive().slowBy(60_000);
        long beganMicros = stage.cluster.timeline().nowMicros();
        int overtaken = 0;
        for (int read = 0; read < 10; read++) {
            stage.startRead(READER, "front.many", random.nextInt(ROWS));
            stage.runFor(5);
            stage.read(READER, "notes.flags", read).result();
            overtaken += (int) gauge("open_reads");
            while (gauge("open_reads") > 0) {
                stage.runFor(1);
            }
        }

        assertThat(overtaken).isGreaterThan(3);
        assertThat(stage.cluster.timeline().nowMicros() - beganMicros).isLessThan(10 * 65_000);
        assertThat(count(Counter.GENERAL_READS_MISSING_ROWS)).isLessThanOrEqualTo(general + 10);
    }

    @Test
    void aReadWhoseRowsEachNameTheNextEnds() {
        int key = 0;
        for (int hop = 0; hop < 30; hop++) {
            key = (key + 1 + lengths[key]) % ROWS;
        }

        check("notes.chase", 0, key);
    }

    @ParameterizedTest
    @ValueSource(strings = {"fails", "hangs", "is full"})
    void aBadDiskCostsNoAnswerAndIsUsedAgainOnceItIsWell(String fault) {
        switch (fault) {
            case "fails" ->
                stage.cluster.setScratchQuirks(ScratchQuirks.SOUND.failing(0.5, ScratchQuirks.Fault.values()));
            case "hangs" -> reader.drive().slowBy(5_000_000);
            default -> {
                stage.cluster.setScratchQuirks(ScratchQuirks.FULL);
                reader.kill();
                reader.start();
                stage.cluster.awaitReady();
            }
        }
        updateAndRead(40);
        assertThat(count(Counter.ROWS_FETCHED)).isGreaterThan(500);

        stage.cluster.setScratchQuirks(ScratchQuirks.SOUND);
        reader.drive().repair();
        for (int pause = 0; pause < 4; pause++) {
            stage.runFor(6_000);
            updateAndRead(20);
        }
        long fetched = count(Counter.ROWS_FETCHED);
        updateAndRead(10);

        assertThat(count(Counter.ROWS_FETCHED) - fetched).isLessThan(10);
    }

    @Test
    void aLargeTableThatBusyReadsDoWithoutIsDroppedUntilItIsRead() {
        for (int read = 0; read < 130; read++) {
            check("notes.flags", read, 0);
            stage.runFor(480);
        }
        assertThat(gauge("store_disk_bytes")).isZero();
        assertThat(gauge("store_heap_bytes")).isLessThan(200);

        check("notes.length", 1, lengths[1]);
        stage.runFor(30_000);
        assertThat(gauge("store_other_tables")).isZero();
    }

    private void updateAndRead(int times) {
        for (int time = 0; time < times; time++) {
            int key = random.nextInt(ROWS - 100);
            boolean erases = random.nextInt(3) == 0;
            stage.update(WRITER, erases ? "notes.erase" : "notes.grow", key).result();
            lengths[key] = erases ? 0 : lengths[key] + 1;
            stage.runFor(300);
            int range =
                    IntStream.range(key, key + 100).map(each -> lengths[each]).sum();
            check(
                    "front.many",
                    key,
                    IntStream.range(0, 40)
                            .map(i -> lengths[(key + STRIDE * i) % ROWS])
                            .sum());
            if (time % 2 == 0) {
                check("notes.range", key, range);
            } else {
                check("notes.logged", key, lengths[key] + range);
            }
        }
    }

    private void check(String method, int argument, int expected) {
        assertThat(stage.read(READER, method, argument).outcome()).isEqualTo(String.valueOf(expected));
    }

    private long count(Counter counter) {
        return reader.replica().counters().get(counter);
    }

    private long gauge(String name) {
        return reader.replica().status().gauges().get(name);
    }
}
