package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.host.DiskFile;
import dev.stillframe.core.updates.archive.Archiver;
import dev.stillframe.core.updates.archive.Base;
import dev.stillframe.core.updates.archive.Moment;
import dev.stillframe.core.updates.archive.Selection;
import dev.stillframe.core.updates.archive.Spans;
import dev.stillframe.simulator.SimulatedArchive;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An archive whose folder is not as it left it: mixed by a mirror, half copied, damaged, full or gone. */
class ArchiveFolderTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "demo", services = Notes.class) class Demo {}
            @Service(name = "notes") class Notes {
                static final Table<Integer, Integer> NOTES = Table.of("notes", Integer.class, Integer.class);
                @Exposed public static void put(Update cx, int value) { cx.put(NOTES, 1, value); }
            }
            """);
    private static final Selection NOTES = Selection.allOf("notes", "notes");
    private static final Duration LONG = Duration.ofDays(7);

    private final Stage stage = new Stage(JAR, new Topology(2, 1), Limits.DEFAULTS, 256 << 20, 1);

    private SimulatedArchive emptyFolder() {
        return new SimulatedArchive(stage.cluster, 1, LONG, LONG);
    }

    private SimulatedArchive run(SimulatedArchive archive, int seconds) {
        archive.start();
        stage.runFor(1_000L * seconds);
        return archive;
    }

    /** Returns a time that stands for it. */
    private Instant put(SimulatedArchive archive, int value) {
        assertThat(stage.update(0, "notes.put", value).code()).isEqualTo("ok");
        stage.runFor(Moment.REACH_MS);
        Instant time = archive.now();
        stage.runFor(1_500);
        return time;
    }

    private static void assertHolds(SimulatedArchive archive, Moment moment, int value) {
        assertThat(archive.rowsAt(moment, NOTES)).singleElement().asString().endsWith(":" + value + "}");
    }

    private static void assertHolds(SimulatedArchive archive, Instant time, int value) {
        assertHolds(archive, archive.read().at(time), value);
    }

    private static void damage(SimulatedArchive archive, String name) throws IOException {
        DiskFile file = archive.disk().open(name);
        file.truncate(file.size() / 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMirrorOfARenewedArchiveGivesBothHistoriesAndLosesNeither(boolean numbersOverlap) throws IOException {
        SimulatedArchive bucket = emptyFolder();
        Duration keep = numbersOverlap ? LONG : Duration.ofSeconds(10);
        SimulatedArchive first = run(emptyFolder().keeping(keep, Duration.ofSeconds(5)), 40);
        Instant monday = put(first, 1);
        first.kill();
        first.mirrorTo(bucket);
        stage.runFor(5_000);
        SimulatedArchive second = run(emptyFolder(), 8);
        Instant tuesday = put(second, 2);
        second.kill();
        second.mirrorTo(bucket);

        assertHolds(bucket, bucket.read().latest(), 2);
        assertHolds(bucket, tuesday, 2);
        assertHolds(bucket, monday, 1);
        assertThat(Spans.of(bucket.read()))
                .map(line -> line.substring(0, 3))
                .endsWith("res", "gap", "res")
                .hasSizeLessThan(5);
        assertThatThrownBy(() -> bucket.changesBetween(
                        bucket.read().at(monday), bucket.read().at(tuesday), NOTES))
                .hasMessageContaining("began a new series");

        List<String> files = bucket.disk().list();
        SimulatedArchive third = run(bucket.keeping(Duration.ofSeconds(100), LONG), 12);
        assertThat(third.disk().list()).containsAll(files);
        assertHolds(third, put(third, 3), 3);

        stage.runFor(120_000);
        assertThat(third.read().bases()).hasSize(1);
        assertHolds(third, third.now().minusSeconds(100), 3);
    }

    @Test
    void aStandbyThatWentOnFromAnOlderCopyIsTheLatest() throws IOException {
        SimulatedArchive first = run(emptyFolder(), 5);
        put(first, 1);
        SimulatedArchive standby = emptyFolder();
        first.mirrorTo(standby);
        stage.runFor(8_000);
        first.kill();
        Instant later = put(run(standby, 1), 2);
        standby.kill();
        first.mirrorTo(standby);

        assertHolds(standby, standby.read().latest(), 2);
        assertHolds(standby, later, 2);
        assertHolds(standby, first.read().latest(), 1);
    }

    @Test
    void anArchiveThatRanBesideAnotherKeepsAllThatItsYoungMomentsNeed() throws IOException {
        SimulatedArchive lasting = run(emptyFolder(), 5);
        put(lasting, 1);
        SimulatedArchive brief = run(emptyFolder().keeping(LONG, Duration.ofSeconds(3)), 15);
        brief.kill();
        stage.runFor(15_000);
        lasting.kill();
        brief.mirrorTo(lasting);
        Moment last = lasting.read().latest();

        assertHolds(run(lasting.keeping(Duration.ofSeconds(10), LONG), 5), last, 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"missing", "cut"})
    void aHalfCopiedBaseIsReplacedAndNothingIsDeletedForIt(String how) throws IOException {
        SimulatedArchive first = run(emptyFolder().keeping(LONG, Duration.ofSeconds(8)), 2);
        Instant early = put(first, 1);
        stage.runFor(8_000);
        first.kill();
        Base newest = first.read().bases().getLast();
        if (how.equals("missing")) {
            first.disk().delete(newest.fileOf(1));
            assertThat(Spans.of(first.read())).contains("missing     " + newest.fileOf(1));
            assertHolds(first, first.read().latest(), 1);
        } else {
            damage(first, newest.fileOf(1));
        }

        SimulatedArchive second = first.keeping(Duration.ofSeconds(10), LONG);
        second.setRoomForBases(false);
        assertHolds(run(second, 30), early, 1);

        second.setRoomForBases(true);
        stage.runFor(20_000);
        assertHolds(second, second.read().latest(), 1);
    }

    @Test
    void aBaseThatWasDamagedAfterItWasTakenTakesNoOlderOnesPlace() throws IOException {
        SimulatedArchive archive = run(emptyFolder().keeping(Duration.ofSeconds(15), Duration.ofSeconds(8)), 2);
        Instant early = put(archive, 1);
        stage.runFor(6_000);
        archive.setRoomForBases(false);
        assertThat(archive.read().bases()).hasSize(2);
        damage(archive, archive.read().bases().getLast().fileOf(0));
        stage.runFor(30_000);

        assertHolds(archive, early, 1);
    }

    @Test
    void aDamagedFileOfBlocksIsFoundAtTheStart() throws IOException {
        SimulatedArchive first = run(emptyFolder(), 5);
        put(first, 1);
        first.kill();
        damage(first, first.read().moments().reversed().get(2).fileName());

        assertHolds(run(first, 5), first.read().latest(), 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"base", "last", "earlier"})
    void aFileThatVanishesBringsANewBase(String which) {
        SimulatedArchive archive = run(emptyFolder().keeping(Duration.ofSeconds(60), LONG), 5);
        put(archive, 1);
        List<Moment> moments = archive.read().moments().reversed();
        archive.disk()
                .delete(
                        which.equals("base")
                                ? archive.read().bases().getFirst().fileOf(0)
                                : moments.get(which.equals("last") ? 0 : 3).fileName());
        stage.runFor(which.equals("earlier") ? 10_000 : 4_000);

        assertHolds(archive, archive.read().latest(), 1);
    }

    @Test
    void itEndsWhenItsVolumeGoesAway() {
        SimulatedArchive archive = run(emptyFolder(), 5);
        archive.disk().list().forEach(archive.disk()::delete);
        stage.runFor(3_000);

        assertThat(archive.isRunning()).isFalse();
        assertThat(archive.said().getLast()).contains("has gone");
        assertThat(archive.disk().list()).allMatch(name -> name.startsWith(Archiver.DRAFT));
    }

    @Test
    void aFullFolderIsTidiedAndThenSavedTo() {
        SimulatedArchive first = run(emptyFolder().keeping(LONG, Duration.ofSeconds(5)), 30);
        first.kill();
        SimulatedArchive second = first.keeping(Duration.ofSeconds(5), Duration.ofSeconds(5));
        second.fill();

        assertHolds(second, put(run(second, 3), 1), 1);
    }
}
