package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.reads.feed.Blocks;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.Counters;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import dev.stillframe.simulator.ScratchQuirks;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower of the first group is a reader, and the rows are the second group's. */
class FeedTest {
    private static final int READER = 2;

    /** The follower after the second group's preferred leader. */
    private static final int SOURCE = 5;

    private static final int WRITER = 4;
    private static final int ROWS = 3_000;
    private static final int WINDOW_MS = 2_000;

    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Rates.class}) class Shop {}

            @Service(name = "front") class Front {
                @Exposed public static int rate(Read cx, int key) { return cx.call(Rates::rate, key); }
            }

            @Service(name = "rates") class Rates {
                static final Table<Integer, Integer> RATES = Table.of("rates", Integer.class, Integer.class);
                static final Table<Integer, String> NOTES = Table.of("notes", Integer.class, String.class);

                @Exposed public static void fill(Update cx, int rows) {
                    for (int key = 0; key < rows; key++) { cx.put(RATES, key, 1); }
                }

                @Exposed public static void note(Update cx, int thousand) {
                    for (int key = 0; key < 1000; key++) { cx.put(NOTES, 1000 * thousand + key, "x".repeat(500)); }
                }

                @Exposed public static void raise(Update cx, int key) { cx.put(RATES, key, cx.get(RATES, key).orElse(0) + 1); }

                @Exposed public static int length(Read cx, int key) { return cx.get(NOTES, key).orElse("").length(); }

                public static int rate(Read cx, int key) { return cx.get(RATES, key).orElse(0); }
            }
            """);

    private final Stage stage = new Stage(
            JAR,
            new Topology(2, 3).withReaders(List.of(READER)),
            Limits.DEFAULTS.with(Limit.SNAPSHOT_WINDOW_MS, WINDOW_MS),
            256 << 20,
            1);
    private final SplittableRandom random = new SplittableRandom(1);
    private final Machine reader = stage.cluster.machine(READER);

    @Test
    void aReaderThatStartsIsReadyOnlyOnceItHoldsEveryTable() {
        stage.update(WRITER, "rates.fill", ROWS).result();
        Stage.killWithItsRows(reader);
        reader.start();
        stage.cluster.awaitReady();

        assertThat(count(Counter.ROWS_COPIED)).isGreaterThanOrEqualTo(ROWS);
        assertThat(gauge("store_other_tables")).isZero();
        assertThat(count(Counter.FEED_REJECTIONS)).isZero();
        assertThat(fetchesOfReading(READER, 100)).isZero();
    }

    @Test
    void aNodeThatIsNoReaderFollowsAGroupOnlyWhileItReadsItAndCopiesWhatPays() {
        Machine voter = stage.cluster.machine(1);
        reader.kill();
        stage.update(WRITER, "rates.fill", ROWS).result();
        stage.update(WRITER, "rates.note", 0).result();

        assertThat(fetchesOfReading(voter.node(), 2_000)).isPositive();
        assertThat(fetchesOfReading(voter.node(), 500)).isZero();
        assertThat(voter.replica().counters().get(Counter.ROWS_COPIED)).isBetween((long) ROWS, ROWS + 2L);

        stage.runFor(10_000);
        assertThat(gauge(voter, "feed_groups")).isZero();
        assertThat(gauge(voter, "store_heap_bytes")).isZero();
    }

    @Test
    void aCalmFeedKeepsItsSourceAndNoOtherNodeFollowsAnything() {
        long moves = count(Counter.FEED_MOVES);
        stage.runFor(5_000);
        long settled = count(Counter.FEED_MOVES);
        longestStallMs(2_000);

        assertThat(settled - moves).isLessThanOrEqualTo(2);
        assertThat(count(Counter.FEED_MOVES)).isEqualTo(settled);
        assertThat(stage.cluster.machines().stream().mapToLong(machine -> gauge(machine, "feed_subscribers")))
                .containsExactly(0L, 0L, 1L, 0L, 0L, 1L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"dies", "freezes", "is cut off", "lags"})
    void aSourceThatFailsIsLeftWithinATenthOfASecondAndLaterTakenBack(String fault) {
        Machine source = stage.cluster.machine(SOURCE);
        longestStallMs(5_000);
        switch (fault) {
            case "dies" -> source.kill();
            case "freezes" -> source.pause();
            case "lags" -> stage.cluster.network().add(LinkFault.lag(Set.of(SOURCE), Set.of(READER), 200_000));
            default -> stage.cluster.network().add(LinkFault.cut(Set.of(SOURCE), Set.of(READER)));
        }

        assertThat(longestStallMs(3_000)).isLessThan(100);

        stage.cluster.network().heal();
        if (source.isPaused()) {
            source.resume();
        } else if (!source.isUp()) {
            source.start();
        }
        longestStallMs(8_000);
        assertThat(gauge(source, "feed_subscribers")).isEqualTo(1);
        assertThat(count(Counter.FEED_RESTARTS)).isZero();
    }

    @Test
    void anElectionCostsNoRows() {
        stage.cluster.awaitLeader(1).kill();
        stage.runFor(3_000);

        assertThat(count(Counter.FEED_RESTARTS)).isZero();
        assertThat(gauge("feed_lag_ms")).isLessThan(500);
    }

    @Test
    void lostAndReorderedBatchesCostNoRows() {
        stage.cluster
                .network()
                .add(new LinkFault(
                        stage.cluster.nodes(node -> node > READER), Set.of(READER), true, 0.2, 0.2, 0, 20_000));
        longestStallMs(3_000);

        assertThat(count(Counter.FEED_RESTARTS)).isZero();
        assertThat(count(Counter.FEED_REJECTIONS)).isZero();
    }

    @Test
    void aBlockWhoseChangesAreNotItsHeadersIsRefused() {
        stage.update(WRITER, "rates.fill", 1).result();
        stage.runFor(1_000);
        List<Blocks.Block> withheld = new ArrayList<>();
        stage.cluster.observe(new Observer() {
            @Override
            public void sent(Machine machine, int to, byte[] batch) {
                for (Decoder in = new Decoder(batch, Long.BYTES, batch.length - Long.BYTES); in.remaining() > 0; ) {
                    Tag tag = in.oneOf(Tag.values());
                    Decoder body = new Decoder(in.bytes());
                    if (tag == Tag.BLOCKS && machine.node() == SOURCE) {
                        withheld.addAll(Blocks.read(body).blocks());
                    }
                }
            }
        });
        stage.cluster.network().add(LinkFault.cut(stage.cluster.nodes(node -> node > READER), Set.of(READER)));
        stage.update(WRITER, "rates.raise", 0).result();

        Encoder emptied = new Encoder();
        new Blocks(
                        null,
                        withheld.stream()
                                .map(block -> new Blocks.Block(block.header(), Changes.NONE))
                                .toList())
                .write(emptied);
        byte[] batch = new Encoder()
                .i64(0)
                .u8(Tag.BLOCKS.ordinal())
                .bytes(emptied.toBytes())
                .toBytes();
        reader.replica().receive(SOURCE, batch, 0, batch.length);
        stage.cluster.network().heal();
        stage.runFor(1_000);

        assertThat(count(Counter.FEED_REJECTIONS)).isPositive();
        assertThat(count(Counter.FEED_RESTARTS)).isZero();
        assertThat(stage.read(READER, "front.rate", 0).outcome()).isEqualTo("2");
    }

    @Test
    void aReaderThatHasMissedMoreThanTheWindowCatchesUpFromTheLog() {
        stage.update(WRITER, "rates.fill", ROWS).result();
        stage.runFor(1_000);
        long copied = count(Counter.ROWS_COPIED);
        reader.pause();
        stage.runFor(2_000);
        stage.update(WRITER, "rates.raise", 7).result();
        stage.runFor(2 * WINDOW_MS);
        reader.resume();
        stage.runFor(3_000);

        assertThat(count(Counter.FEED_RESTARTS)).isZero();
        assertThat(count(Counter.ROWS_COPIED)).isEqualTo(copied);
        assertThat(gauge("feed_lag_ms")).isLessThan(500);
        assertThat(stage.read(READER, "front.rate", 7).outcome()).isEqualTo("2");
    }

    @Test
    void aReaderThatHasMissedMoreThanTheWindowAndTheLogFillsAgain() {
        stage.shortenLogs();
        stage.update(WRITER, "rates.fill", ROWS).result();
        stage.runFor(1_000);
        long copied = count(Counter.ROWS_COPIED);
        reader.pause();
        stage.runFor(2_000);
        stage.update(WRITER, "rates.raise", 7).result();
        stage.runFor(10 * WINDOW_MS);
        reader.resume();
        stage.runFor(3_000);

        assertThat(count(Counter.FEED_RESTARTS)).isPositive();
        assertThat(count(Counter.ROWS_COPIED) - copied).isGreaterThanOrEqualTo(ROWS);
        assertThat(stage.read(READER, "front.rate", 7).outcome()).isEqualTo("2");
    }

    @Test
    void aTableThatOutgrowsTheStoreIsDroppedAndTheOthersStay() {
        stage.cluster.setScratchQuirks(ScratchQuirks.FULL);
        stage.update(WRITER, "rates.fill", ROWS).result();
        for (int thousand = 0; thousand < 12; thousand++) {
            stage.update(WRITER, "rates.note", thousand).result();
            stage.runFor(300);
            assertThat(gauge("store_bytes")).isLessThanOrEqualTo(gauge("store_capacity_bytes"));
        }
        stage.runFor(1_000);

        assertThat(gauge("store_other_tables")).isEqualTo(1);
        assertThat(gauge("store_unfilled_bytes")).isZero();
        assertThat(fetchesOfReading(READER, 100)).isZero();

        long fetched = count(Counter.ROWS_FETCHED);
        for (int read = 0; read < 50; read++) {
            assertThat(stage.read(READER, "rates.length", 11_999).outcome()).isEqualTo("500");
        }
        assertThat(count(Counter.ROWS_FETCHED) - fetched)
                .as("fetches of a hot row")
                .isBetween(1L, 3L);

        long copied = count(Counter.ROWS_COPIED);
        for (int second = 0; second < 70; second++) {
            stage.read(READER, "rates.length", second).result();
            fetchesOfReading(READER, 2);
            stage.runFor(1_000);
        }
        assertThat(count(Counter.ROWS_COPIED))
                .as("rows copied once it has settled")
                .isEqualTo(copied);
    }

    /** Reads rows that are seldom the same, and returns how many the node had to fetch. */
    private long fetchesOfReading(int node, int reads) {
        Counters counters = stage.cluster.machine(node).replica().counters();
        long before = counters.get(Counter.ROWS_FETCHED);
        for (int read = 0; read < reads; read++) {
            assertThat(stage.read(node, "front.rate", random.nextInt(ROWS)).outcome())
                    .isEqualTo("1");
        }
        return counters.get(Counter.ROWS_FETCHED) - before;
    }

    /** Updates and reads for a while, and returns the most by which the reader's store trailed its groups. */
    private long longestStallMs(int millis) {
        long longest = 0;
        for (int step = 0; step < millis / 5; step++) {
            stage.startUpdate(WRITER, "rates.raise", step, null);
            stage.startRead(READER, "front.rate", step);
            stage.runFor(5);
            longest = Math.max(longest, gauge("feed_lag_ms"));
        }
        return longest;
    }

    private long count(Counter counter) {
        return reader.replica().counters().get(counter);
    }

    private long gauge(String name) {
        return gauge(reader, name);
    }

    private static long gauge(Machine machine, String name) {
        return machine.replica().status().gauges().get(name);
    }
}
