package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.host.DiskFile;
import dev.stillframe.core.updates.archive.Archive;
import dev.stillframe.core.updates.archive.Archiver;
import dev.stillframe.core.updates.archive.Moment;
import dev.stillframe.core.updates.archive.Selection;
import dev.stillframe.core.updates.archive.Spans;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.history.Json;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedArchive;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** P15, and what an archive does when it or its cluster is in trouble. */
class ArchiveTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "demo", services = Books.class) class Demo {}
            record Line(@ShardKey int key, int amount) {}
            @Service(name = "books", shards = 2) class Books {
                static final Table<Integer, Integer> SUMS = Table.of("sums", Integer.class, Integer.class).shardedByKey();
                static final Table<Integer, String> TEXTS = Table.of("texts", Integer.class, String.class).shardedByKey();
                @Exposed @Atomic public static void book(Update cx, @ShardKey int key) {
                    add(cx, new Line(key, 100));
                    cx.update(Books::add, new Line(key + 10_001, 10));
                    cx.send(Books::add, new Line(key + 20_001, 1));
                }
                public static void add(Update cx, Line line) { cx.put(SUMS, line.key(), cx.get(SUMS, line.key()).orElse(0) + line.amount()); }
                @Exposed public static int sum(Read cx, @ShardKey int key) { return cx.get(SUMS, key).orElse(0); }
                @Exposed public static void fill(Update cx, Line line) { cx.put(TEXTS, line.key(), "x".repeat(200_000) + line.amount()); }
            }
            """);
    private static final Selection SUMS = Selection.allOf("books", "sums");
    private static final Duration LONG = Duration.ofDays(7);

    private Stage stage;
    private SimulatedArchive archive;
    private int booked;

    private void begin(Topology topology, Duration keep, Duration baseEvery) {
        stage = new Stage(JAR, topology, Limits.DEFAULTS, 256 << 20, 1);
        archive = new SimulatedArchive(stage.cluster, 1, keep, baseEvery);
        archive.start();
        awaitBases(1);
    }

    private void begin() {
        begin(new Topology(2, 3), LONG, LONG);
    }

    private void awaitBases(int count) {
        stage.cluster.await(
                "a base",
                () -> archive.said().stream()
                                .filter(line -> line.startsWith("took"))
                                .count()
                        >= count);
        stage.runFor(1_500);
    }

    /** Returns a time that stands for all bookings so far. */
    private Instant book() {
        assertThat(stage.update(0, "books.book", booked++).code()).isEqualTo("ok");
        stage.runFor(Moment.REACH_MS);
        return archive.now();
    }

    private Map<Integer, Integer> sumsAt(Moment moment, Selection rows) {
        return archive.rowsAt(moment, rows).stream()
                .map(ArchiveTest::parse)
                .collect(Collectors.toMap(
                        row -> row.get("key").asInt(), row -> row.get("value").asInt()));
    }

    private Map<Integer, Integer> sumsAt(Instant time) {
        return sumsAt(archive.read().at(time), SUMS);
    }

    private static JsonNode parse(String line) {
        return Json.parse(line.getBytes(StandardCharsets.UTF_8));
    }

    private long leastLagMs() {
        return stage.cluster.machines().stream()
                .filter(Machine::isRunning)
                .mapToLong(machine -> machine.replica().status().gauges().get("archive_lag_ms"))
                .filter(lag -> lag > 0)
                .min()
                .orElseThrow();
    }

    @Test
    void eachMomentHoldsExactlyTheUpdatesOfItsFrame() {
        begin();
        Moment first = archive.read().latest();
        // Rows stay lent for longer, so that moments catch them.
        stage.cluster.network().add(LinkFault.lag(Set.of(0, 1, 2), Set.of(3, 4, 5), 40_000));
        for (int step = 0; step < 10; step++) {
            disturb(step);
            for (int i = 0; i < 12; i++) {
                stage.startUpdate(i % 6, "books.book", booked, "booking " + booked++);
                stage.runFor(90);
            }
        }
        stage.runFor(5_000);
        List<Long> frames = IntStream.range(0, booked)
                .mapToObj(key -> stage.await(stage.startUpdate(0, "books.book", key, "booking " + key))
                        .body()
                        .get("frame")
                        .asLong())
                .toList();
        assertThat(archive.read().bases()).as("%s", archive.said()).hasSize(1);
        List<Moment> moments = archive.read().moments().stream()
                .filter(each -> each.number() >= first.number())
                .toList();
        for (Moment moment : moments) {
            Map<Integer, Integer> sums = sumsAt(moment, SUMS);
            for (int key = 0; key < booked; key++) {
                assertThat(sums.getOrDefault(key, 0) + sums.getOrDefault(key + 10_001, 0))
                        .as("booking %d at %s", key, moment)
                        .isEqualTo(frames.get(key) <= moment.frame() ? 110 : 0);
            }
            if (moment.number() % 4 == 0) {
                assertRestores(moment, frames);
            }
        }
        assertChanges(first, moments.getLast(), frames);
    }

    private void disturb(int step) {
        switch (step) {
            case 1 -> stage.cluster.administer(0, 0, new Command.ReshardService("books", 4), _ -> {});
            // It outlasts the window of snapshots, so the blocks must come from the log.
            case 4 -> {
                archive.cutPower();
                stage.startUpdate(0, "books.book", booked, "booking " + booked++);
                stage.runFor(15_000);
                archive.start();
            }
            case 6 -> stage.cluster.administer(0, 0, new Command.MoveShard("books-0", 1), _ -> {});
            case 8 -> {
                Machine leader = stage.cluster.awaitLeader(1);
                leader.kill();
                leader.start();
            }
            default -> {}
        }
    }

    private void assertRestores(Moment moment, List<Long> frames) {
        var restored = new Stage(archive.backupAt(moment).restore(1, moment.frame()));
        restored.runFor(3_000);
        for (int key = 0; key < frames.size(); key++) {
            int sum = IntStream.of(key, key + 10_001, key + 20_001)
                    .map(row -> restored.read(0, "books.sum", row).result().asInt())
                    .sum();
            assertThat(sum).as("booking %d at %s", key, moment).isEqualTo(frames.get(key) <= moment.frame() ? 111 : 0);
        }
    }

    /** Each row is written once, so no move, resharding or return of a loan may show. */
    private void assertChanges(Moment since, Moment until, List<Long> frames) {
        List<JsonNode> changes = archive.changesBetween(since, until, SUMS).stream()
                .map(ArchiveTest::parse)
                .toList();
        assertThat(changes).noneMatch(change -> change.has("old"));
        assertThat(changes.stream()
                        .collect(Collectors.toMap(
                                row -> row.get("key").asInt(),
                                row -> row.get("new").asInt())))
                .isEqualTo(sumsAt(until, SUMS));
        assertThat(changes.stream().map(change -> change.get("stamp").asLong())).isSorted();
        for (JsonNode change : changes) {
            int key = change.get("key").asInt();
            if (key < 20_000) {
                assertThat(change.get("stamp").asLong()).isEqualTo(frames.get(key % 10_001));
            }
        }
    }

    @Test
    void aTimeHasAllThatWasAcknowledgedThreeSecondsBeforeAndNothingLater() {
        begin();
        Instant sent = archive.now();
        Instant later = book();
        archive.kill();
        stage.runFor(2_000);
        book();
        stage.runFor(5_000);
        Instant inGap = archive.now();
        stage.runFor(1_000);
        archive.start();
        book();

        assertThat(sumsAt(sent)).isEmpty();
        assertThat(sumsAt(later)).containsOnlyKeys(0, 10_001, 20_001);
        assertThatThrownBy(() -> sumsAt(inGap)).hasMessageContaining("none was saved from");
        assertThatThrownBy(() -> sumsAt(archive.now().plusSeconds(4))).hasMessageContaining("its moments are from");
        assertThat(Spans.of(archive.read())).anyMatch(line -> line.endsWith("nothing was saved"));
    }

    @Test
    void aMomentHoldsWhatALateGroupHadAcknowledged() {
        begin();
        Set<Integer> first = Set.of(0, 1, 2);
        stage.cluster.network().add(LinkFault.lag(Set.of(3, 4, 5), first, 300_000));
        List<Instant> acknowledged = new ArrayList<>();
        for (int key = 1; key < 60; key += 2) {
            stage.await(stage.startUpdate(3, "books.fill", "{'key':" + key + ",'amount':0}", null));
            acknowledged.add(archive.now());
        }
        for (Moment moment : archive.read().moments().reversed().subList(0, 4)) {
            assertThat(archive.rowsAt(moment, Selection.allOf("books", "texts")).size())
                    .isGreaterThanOrEqualTo((int) acknowledged.stream()
                            .filter(at -> at.toEpochMilli() < moment.askedMs())
                            .count());
        }
    }

    @Test
    void everyTimeCanBeRestoredThoughGroupsAreFarApart() {
        stage = new Stage(JAR, new Topology(3, 3), Limits.DEFAULTS.with(Limit.HOLD_MS, 1_500), 256 << 20, 1);
        for (int group = 0; group < 3; group++) {
            int own = group;
            stage.cluster
                    .network()
                    .add(LinkFault.lag(
                            stage.cluster.nodes(node -> node / 3 == own),
                            stage.cluster.nodes(node -> node / 3 > own),
                            450_000));
        }
        stage.runFor(10_000);
        archive = new SimulatedArchive(stage.cluster, 1, LONG, LONG);
        archive.start();
        awaitBases(1);
        stage.runFor(20_000);

        assertThat(Spans.of(archive.read()))
                .as("%s", archive.said())
                .filteredOn(line -> line.startsWith("restorable"))
                .hasSize(1);
        assertThat(sumsAt(archive.now())).isEmpty();
    }

    @Test
    void aRangeHasOnlyItsKeys() {
        begin();
        IntStream.range(0, 4).forEach(_ -> book());
        Moment last = archive.read().latest();

        assertThat(sumsAt(last, new Selection("books", "sums", null, "1", "10002")))
                .containsOnlyKeys(1, 2, 3, 10_001);
        assertThat(sumsAt(last, new Selection("books", "sums", "2", null, null)))
                .containsOnlyKeys(2);
        assertThat(sumsAt(last, new Selection("books", "sums", null, "3", "3"))).isEmpty();
        assertThatThrownBy(() -> sumsAt(last, new Selection("books", "sums", null, "3", "1")))
                .hasMessageContaining("start comes after its end");
        assertThatThrownBy(() -> sumsAt(last, new Selection("books", "sums", "two", null, null)))
                .hasMessageContaining("not the JSON of a key");
        assertThatThrownBy(() -> sumsAt(last, Selection.allOf("books", "none")))
                .hasMessageContaining("no table books.none");
    }

    @Test
    void itTurnsToOtherReplicasWhenItsOwnFallSilent() {
        begin();
        List.of(2, 5).forEach(node -> stage.cluster.machine(node).pause());
        stage.runFor(6_000);

        assertThat(sumsAt(book())).hasSize(3);
        assertThat(leastLagMs()).isLessThan(2_500);
    }

    @Test
    void aStalledArchiveShowsHoldsNoLogBackAndThenBeginsAgain() {
        begin(new Topology(1, 1), LONG, LONG);
        Moment before = archive.read().latest();
        archive.kill();
        for (int n = 0; n < 400; n++) {
            assertThat(stage.update(0, "books.fill", "{'key':1,'amount':" + n + "}")
                            .code())
                    .isEqualTo("ok");
        }
        assertThat(leastLagMs()).isGreaterThan(8_000);
        archive.start();
        awaitBases(2);

        assertThat(archive.said()).anyMatch(line -> line.contains("no longer reaches back"));
        assertThat(sumsAt(book())).hasSize(3);
        assertThatThrownBy(() -> archive.changesBetween(before, archive.read().latest(), SUMS))
                .hasMessageContaining("began a new series");
    }

    @Test
    void aNewSeriesDoesNotKeepBeginningAtAReplicaThatIsCutOffFromItsGroup() {
        begin(new Topology(2, 3), LONG, LONG);
        for (String shard : List.of("books-0", "books-1")) {
            stage.administer(0, 0, new Command.MoveShard(shard, 1)).body();
        }
        stage.runFor(3_000);
        archive.kill();
        stage.cluster.network().add(LinkFault.cut(Set.of(5), Set.of(3, 4)));
        for (int n = 0; n < 400; n++) {
            stage.update(0, "books.fill", "{'key':" + n % 8 + ",'amount':" + n + "}")
                    .body();
        }
        stage.runFor(15_000);

        archive.start();
        stage.runFor(20_000);

        assertThat(archive.said())
                .filteredOn(line -> line.contains("no longer reaches back"))
                .hasSize(1);
        assertThat(sumsAt(book())).hasSize(3);
    }

    @Test
    void failingBasesShowUntilOneSucceedsAndMomentsGoOn() {
        begin(new Topology(2, 3), LONG, Duration.ofSeconds(5));
        assertThat(failedBases()).isZero();
        archive.setRoomForBases(false);
        stage.runFor(12_000);

        assertThat(failedBases()).isPositive();
        assertThat(sumsAt(book())).hasSize(3);

        archive.setRoomForBases(true);
        awaitBases(2);
        stage.runFor(10_000);
        assertThat(failedBases()).isZero();
    }

    private long failedBases() {
        return stage.cluster.machines().stream()
                .mapToLong(machine -> machine.replica().status().gauges().get("archive_failed_bases"))
                .max()
                .orElseThrow();
    }

    @Test
    void itSavesMoreOftenIfReplicasKeepLessThanASecond() {
        Limits tight = Limits.DEFAULTS.with(Limit.SNAPSHOT_WINDOW_MS, 400).with(Limit.CHECKPOINT_BYTES, 1 << 10);
        stage = new Stage(JAR, new Topology(1, 1), tight, 256 << 20, 1);
        archive = new SimulatedArchive(stage.cluster, 1, LONG, LONG);
        archive.start();
        for (int n = 0; n < 600; n++) {
            assertThat(stage.update(0, "books.book", 0).code()).isEqualTo("ok");
        }

        assertThat(sumsAt(archive.now().minusSeconds(5))).hasSize(3);
        assertThat(archive.read().bases()).hasSizeLessThan(4);
    }

    @Test
    void aForcedElectionBeginsANewSeries() {
        begin();
        Instant before = book();
        stage.cluster.group(1).forEach(Machine::kill);
        stage.forceElectionOn(5);
        awaitBases(2);
        Instant after = book();

        assertThat(archive.said()).anyMatch(line -> line.contains("g1 may have lost updates"));
        assertThat(sumsAt(before)).hasSize(3);
        assertThat(sumsAt(after)).hasSize(6);
    }

    @Test
    void itLeavesAnotherClustersFolderAlone() {
        begin();
        archive.kill();
        List<String> files = archive.disk().list();
        var other = new Stage(JAR, 2);
        SimulatedArchive stranger = archive.turnedTo(other.cluster);
        stranger.start();
        other.runFor(5_000);

        assertThat(stranger.said()).anyMatch(line -> line.contains("another cluster"));
        assertThat(archive.disk().list())
                .filteredOn(name -> !name.startsWith(Archiver.DRAFT))
                .isEqualTo(files);
    }

    @Test
    void filesGoOnceTheyAreOldButNotWhenTheClockLeaps() {
        begin(new Topology(1, 1), Duration.ofSeconds(20), Duration.ofSeconds(3));
        Instant first = book();
        stage.runFor(5_000);
        archive.shiftClock(Duration.ofDays(400));
        stage.runFor(10_000);
        assertThat(sumsAt(first)).hasSize(3);

        stage.runFor(20_000);
        assertThatThrownBy(() -> sumsAt(first)).hasMessageContaining("its moments are from");
        assertThat(sumsAt(archive.now().minusSeconds(20))).hasSize(3);
        assertThat(archive.read().bases()).hasSizeLessThan(10);
    }

    @Test
    void aTimeThatTheClockShowedTwiceIsRefused() {
        begin();
        Instant twice = book();
        book();
        book();
        archive.shiftClock(Duration.ofSeconds(-8));
        book();

        assertThatThrownBy(() -> sumsAt(twice)).hasMessageContaining("set back");
    }

    @Test
    void anyMissingOrDamagedFileIsNamed() throws IOException {
        begin();
        book();
        archive.kill();
        Moment last = archive.read().latest();
        Archive.Way way = archive.read().wayTo(last);
        var random = new SplittableRandom(1);
        List<String> needed = Stream.concat(
                        Stream.of(way.base().fileOf(0), way.base().fileOf(1)),
                        way.files().stream().map(Moment::fileName))
                .toList();
        for (String name : needed) {
            DiskFile file = archive.disk().open(name);
            byte[] sound = new byte[(int) file.size()];
            file.read(0, sound, 0, sound.length);
            for (int tries = 0; tries < 6; tries++) {
                int at = random.nextInt(sound.length);
                if (tries % 2 == 0) {
                    file.truncate(at);
                } else {
                    file.write(at, new byte[] {(byte) ~sound[at]}, 0, 1);
                }
                assertThatThrownBy(() -> sumsAt(last, SUMS)).hasMessageContaining(name + " is damaged");
                file.write(0, sound, 0, sound.length);
            }
            if (!name.equals(last.fileName())) {
                archive.disk().rename(name, "elsewhere");
                assertThatThrownBy(() -> sumsAt(last, SUMS))
                        .hasMessageContaining(name.substring(0, 25))
                        .hasMessageContaining("is missing");
                archive.disk().rename("elsewhere", name);
            }
        }
        assertThat(sumsAt(last, SUMS)).hasSize(3);
    }
}
