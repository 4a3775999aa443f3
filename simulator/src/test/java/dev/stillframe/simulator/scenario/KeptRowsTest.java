package dev.stillframe.simulator.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.host.DiskFile;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.ScratchQuirks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** A reader with no vote restarts. The notes lie in the first of two groups of three. */
class KeptRowsTest {
    private static final int DOOR = 3;
    private static final int READER = 6;
    private static final int ROWS = 1_000;
    private static final String FILE = "kept-rows-g0";

    /** With so large a store, it takes some hundred blocks to make a file due. */
    private static final long SELDOM_REWRITTEN_HEAP = 8L << 30;

    private static final String SHOP = """
            @Application(name = "shop", services = Notes.class) class Shop {}
            record Note(String text%s) {}
            record Edit(int first, int count, String text) {}

            @Service(name = "notes") class Notes {
                static final Table<Integer, Note> NOTES = Table.of("notes", Integer.class, Note.class);

                @Exposed public static void edit(Update cx, Edit edit) {
                    for (int key = edit.first(); key < edit.first() + edit.count(); key++) {
                        if (edit.text().isEmpty()) { cx.delete(NOTES, key); } else { cx.put(NOTES, key, new Note(edit.text()%s)); }
                    }
                }

                @Exposed public static int digest(Read cx) {
                    int sum = 0;
                    for (var row : cx.scan(NOTES, 0, 1000, 1000)) { sum = 31 * sum + row.key() + row.value().text().hashCode(); }
                    return sum;
                }
            }
            """;
    private static final byte[] JAR =
            TestJars.compile(SHOP.formatted(", String pin", ", key == 5 ? \"secret-pin\" : \"\""));
    private static final int GUESTS = 4_000;

    /** Its reader saves 2 KiB of a table at a time. */
    private static final long SMALL_HEAP = 32 << 20;

    private static final String WITH_GUESTS =
            SHOP.formatted(", String pin", ", \"secret-pin\"").replace("class Notes {", """
                    class Notes {
                        static final Table<String, Boolean> GUESTS = Table.of("guests", String.class, Boolean.class);
                        @Exposed public static void invite(Update cx, int first) {
                            for (int n = first; n < first + 1000; n++) { cx.put(GUESTS, "secret-guest".repeat(16) + n, true); }
                        }
                    """);

    private final SplittableRandom random = new SplittableRandom(1);
    private TreeMap<Integer, String> notes = new TreeMap<>();
    private Stage stage;
    private Machine reader;

    @Test
    void aReaderThatWasAwayForLongerThanTheWindowCopiesNothingAndIsReadyOnlyOnceItHasCaughtUp() {
        begin(Limits.DEFAULTS, 1);
        reader.kill();
        editAtRandom(300);
        stage.cluster.awaitLeader(0).kill();
        stage.runFor(2_000);
        stage.cluster.group(0).forEach(Machine::start);
        editAtRandom(20);
        stage.runFor(15_000);
        reader.start();
        stage.cluster.await("the reader", () -> reader.replica().isReady());

        assertThat(gauge("feed_lag_ms")).isLessThan(600);
        assertThat(gauge("feed_groups")).isEqualTo(2);
        assertHoldsTheNotes();
        assertThat(count(Counter.ROWS_COPIED)).isZero();
        assertThat(count(Counter.STORE_RESTORED_BYTES)).isGreaterThan(ROWS * 10);
    }

    @Test
    void aReaderIsNotReadyWhileAGroupThatIsUpHasYetToConfirmItsRows() {
        begin(Limits.DEFAULTS, 1);
        reader.kill();
        stage.runFor(2_000);
        stage.cluster.network().add(LinkFault.cutOneWay(Set.of(READER), Set.of(3, 4, 5)));
        reader.start();

        assertThat(stage.cluster.timeline().runUntil(() -> reader.replica().isReady(), 1_900_000))
                .isFalse();
        assertThat(reader.replica().status().warnings()).anyMatch(warning -> warning.contains("rows that it kept"));
        stage.cluster.network().heal();
        stage.cluster.awaitReady();
        assertHoldsTheNotes();
        assertThat(count(Counter.ROWS_COPIED)).isZero();
    }

    @Test
    void aKillAtAnyMomentLeavesFilesThatGiveRightAnswers() {
        begin(Limits.DEFAULTS, 1);
        killAgainAndAgain();
    }

    @Test
    void andSoItDoesIfMostRowsLieOnDisk() {
        begin(Limits.DEFAULTS, 1);
        stage.cluster.setScratchQuirks(new ScratchQuirks(1 << 30, 1024, 2048, 0));
        killAgainAndAgain();
        assertThat(gauge("store_disk_bytes")).isGreaterThan(ROWS * 5);
    }

    @Test
    void blocksThatComeWhileRowsAreReadFromASlowDiskAreNotUndoneByThose() {
        begin(Limits.DEFAULTS, 1, SELDOM_REWRITTEN_HEAP);
        stage.cluster.setScratchQuirks(new ScratchQuirks(1 << 30, 4096, 0, 0));
        for (int life = 0; life < 4; life++) {
            reader.kill();
            restart();
            assertHoldsTheNotes();
            reader.drive().slowBy(700_000);
            stage.cluster.await("rows to be saved", () -> {
                editAtRandom(1);
                return count(Counter.STORE_SAVED_BYTES) > 10 * ROWS;
            });
            reader.drive().repair();
            stage.runFor(2_000);
        }
    }

    @Test
    void aFileStaysWithinAFewTimesItsRowsHoweverOftenThoseChange() throws IOException {
        begin(Limits.DEFAULTS, 1);
        for (int round = 0; round < 100; round++) {
            edit(0, ROWS, "round " + round);
            stage.runFor(100);
        }
        stage.runFor(2_000);

        assertThat(contents(FILE).length()).isLessThan(200 * ROWS);
        assertThat(contents(FILE)).contains("round 99").doesNotContain("round 50");
    }

    @Test
    void aDamagedFileGivesNoWrongRow() throws IOException {
        begin(Limits.DEFAULTS, 1);
        reader.kill();
        DiskFile file = reader.drive().disk().open(FILE);
        file.write(contents(FILE).lastIndexOf("first"), new byte[] {'w'}, 0, 1);

        restart();
        assertHoldsTheNotes();
    }

    @Test
    void aFileThatIsOlderThanEveryLogIsGivenUpAtOnce() {
        begin(Limits.DEFAULTS.with(Limit.CHECKPOINT_BYTES, 64 << 10), 1);
        reader.kill();
        for (int round = 0; round < 30; round++) {
            edit(0, ROWS, "round " + round);
        }
        stage.runFor(12_000);

        assertThat(restart()).isLessThan(2_000_000);
        assertHoldsTheNotes();
        assertThat(count(Counter.ROWS_COPIED)).isGreaterThanOrEqualTo(ROWS);
    }

    @Test
    void theFilesOfAnotherClusterAreGivenUp() {
        begin(Limits.DEFAULTS, 1);
        edit(0, ROWS, "foreign");
        stage.runFor(2_000);
        MemoryDisk foreign = reader.drive().disk().copy();
        begin(Limits.DEFAULTS, 2);
        editAtRandom(50);
        stage.runFor(3_000);
        reader.kill();
        reader.drive().insert(foreign);

        restart();
        // Rows that were just copied serve no earlier frame.
        stage.runFor(500);
        assertHoldsTheNotes();
    }

    @Test
    void rowsOfALostHistoryAreNeverServedThoughTheNewOneIsLower() {
        loseHistoryAndRestart(0);
    }

    @Test
    void norIfTheNewOneHasPassedThem() {
        loseHistoryAndRestart(200);
    }

    @Test
    void aReaderSoonCopiesIfEveryVotersDiskHasGoneFarBack() {
        begin(Limits.DEFAULTS, 1);
        List<Machine> voters = stage.cluster.machines().subList(0, READER);
        List<MemoryDisk> disks = new ArrayList<>();
        voters.forEach(each -> disks.add(each.drive().disk().copy()));
        TreeMap<Integer, String> before = new TreeMap<>(notes);
        editAtRandom(200);
        stage.cluster.machines().forEach(Machine::kill);
        voters.forEach(each -> each.drive().insert(disks.removeFirst()));
        // Or the reader's files would stop the groups.
        stage.withoutWitnesses();
        voters.forEach(Machine::start);
        stage.runFor(3_000);
        notes = before;

        assertThat(restart()).isLessThan(6_000_000);
        stage.runFor(500);
        assertHoldsTheNotes();
    }

    @Test
    void anErasedFieldLeavesTheFile() throws IOException {
        begin(Limits.DEFAULTS, 1, SELDOM_REWRITTEN_HEAP);
        assertThat(contents(FILE)).contains("secret-pin");

        stage.cluster.deploy(TestJars.compile(SHOP.formatted("", "")), 1, "Note.pin");
        stage.runFor(2_000);
        assertThat(contents(FILE)).contains("first").doesNotContain("secret-pin");
    }

    @Test
    void andSoDoesOneThatWasErasedWhileTheReaderWasDown() throws IOException {
        begin(Limits.DEFAULTS, 1, SELDOM_REWRITTEN_HEAP);
        reader.kill();
        stage.cluster.deploy(TestJars.compile(SHOP.formatted("", "")), 1, "Note.pin");
        stage.runFor(2_000);

        restart();
        stage.runFor(2_000);
        assertThat(contents(FILE)).contains("first").doesNotContain("secret-pin");
        assertThat(count(Counter.ROWS_COPIED)).isLessThan(ROWS);
    }

    @Test
    void aDroppedTableLeavesNoKeyInTheFile() throws IOException {
        begin(Limits.DEFAULTS, 1, SMALL_HEAP);
        dropGuests();
    }

    @Test
    void norIfSomeOfItGoesToDisk() throws IOException {
        begin(Limits.DEFAULTS, 1, SMALL_HEAP);
        reader.kill();
        stage.cluster.setScratchQuirks(new ScratchQuirks(1 << 30, 1024, 150_000, 0));
        restart();
        dropGuests();
    }

    @Test
    void aReaderWhoseDiskFailsOrFillsGoesOnWithoutFilesAndLaterMakesThemAgain() {
        begin(Limits.DEFAULTS, 1);
        for (Runnable trouble : List.<Runnable>of(
                reader.drive()::failFolder, () -> reader.drive().resize(1 << 20))) {
            trouble.run();
            editAtRandom(60);
            assertHoldsTheNotes();
            reader.drive().repair();
            stage.runFor(1_500);
            assertThat(reader.drive().disk().list()).doesNotContain(FILE);

            reader.drive().resize(Long.MAX_VALUE);
            stage.runFor(21_000);
            assertThat(gauge("store_unsaved_groups")).isZero();
        }
        reader.kill();
        restart();
        assertHoldsTheNotes();
        assertThat(count(Counter.ROWS_COPIED)).isZero();
    }

    private void dropGuests() throws IOException {
        stage.cluster.deploy(TestJars.compile(WITH_GUESTS), 1);
        for (int first = 0; first < GUESTS; first += 1_000) {
            stage.update(DOOR, "notes.invite", first).body();
        }
        stage.runFor(3_000);
        assertThat(contents(FILE)).contains("secret-guest");

        stage.cluster.deploy(JAR, 1);
        stage.await(stage.startDrop("notes.guests")).body();
        stage.runFor(2_000);
        assertThat(contents(FILE)).contains("first").doesNotContain("secret-guest");
        reader.kill();
        restart();
        assertHoldsTheNotes();
    }

    private void killAgainAndAgain() {
        long copied = 0;
        for (int life = 0; life < 25; life++) {
            editAtRandom(random.nextInt(80));
            if (random.nextBoolean()) {
                reader.kill();
            } else {
                reader.cutPower();
            }
            editAtRandom(random.nextInt(5));
            restart();
            assertHoldsTheNotes();
            copied += count(Counter.ROWS_COPIED);
        }
        assertThat(copied).isLessThan(3 * ROWS);
    }

    /** The reader is away while the first group's disks go back. */
    private void loseHistoryAndRestart(int laterEdits) {
        begin(Limits.DEFAULTS, 1);
        stage.consentingToLosses();
        List<MemoryDisk> disks = new ArrayList<>();
        stage.cluster.group(0).forEach(each -> disks.add(each.drive().disk().copy()));
        TreeMap<Integer, String> before = new TreeMap<>(notes);
        editAtRandom(150);
        stage.runFor(1_000);
        reader.kill();
        stage.cluster.group(0).forEach(Machine::kill);
        stage.cluster.group(0).forEach(each -> each.drive().insert(disks.removeFirst()));
        stage.cluster.group(0).forEach(Machine::start);
        stage.runFor(8_000);
        notes = before;
        editAtRandom(laterEdits);

        reader.start();
        for (int read = 0; read < 200; read++) {
            stage.runFor(25);
            assertThat(stage.read(READER, "notes.digest", "{}").outcome()).isIn(digest(), "unavailable");
        }
        stage.cluster.awaitReady();
        assertHoldsTheNotes();
        assertThat(count(Counter.ROWS_COPIED)).isGreaterThan(ROWS / 2);
        assertThat(count(Counter.FEED_REJECTIONS)).isZero();
    }

    private void begin(Limits limits, long seed) {
        begin(limits, seed, 256 << 20);
    }

    private void begin(Limits limits, long seed, long heapBytes) {
        stage = new Stage(JAR, new Topology(2, 3).withReadersApart(1), limits, heapBytes, seed);
        reader = stage.cluster.machine(READER);
        edit(0, ROWS, "first");
        stage.runFor(3_000);
        assertThat(gauge("store_unsaved_groups")).isZero();
    }

    /** Returns how long it took to be ready. */
    private long restart() {
        long startedAt = stage.cluster.timeline().nowMicros();
        reader.start();
        stage.cluster.await("the reader", () -> reader.replica().isReady());
        return stage.cluster.timeline().nowMicros() - startedAt;
    }

    private void editAtRandom(int edits) {
        for (int i = 0; i < edits; i++) {
            int first = random.nextInt(ROWS - 40);
            edit(first, random.nextInt(1, 40), random.nextInt(3) == 0 ? "" : "n".repeat(random.nextInt(60)) + i);
        }
    }

    private void edit(int first, int count, String text) {
        String edit = "{'first':%d,'count':%d,'text':'%s'}".formatted(first, count, text);
        stage.update(DOOR, "notes.edit", edit).body();
        for (int key = first; key < first + count; key++) {
            notes.compute(key, (_, _) -> text.isEmpty() ? null : text);
        }
    }

    private void assertHoldsTheNotes() {
        long fetched = count(Counter.ROWS_FETCHED);
        assertThat(stage.read(READER, "notes.digest", "{}").outcome()).isEqualTo(digest());
        assertThat(count(Counter.ROWS_FETCHED)).isEqualTo(fetched);
    }

    private String digest() {
        int sum = 0;
        for (var note : notes.entrySet()) {
            sum = 31 * sum + note.getKey() + note.getValue().hashCode();
        }
        return Integer.toString(sum);
    }

    private String contents(String name) throws IOException {
        assertThat(reader.drive().disk().list()).contains(name);
        DiskFile file = reader.drive().disk().open(name);
        byte[] bytes = new byte[(int) file.size()];
        file.read(0, bytes, 0, bytes.length);
        return new String(bytes, ISO_8859_1);
    }

    private long count(Counter counter) {
        return reader.replica().counters().get(counter);
    }

    private long gauge(String name) {
        return reader.replica().status().gauges().get(name);
    }
}
