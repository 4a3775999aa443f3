package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.frame.Seals;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Four groups of three, and three readers with no vote, of which the first is the relay. */
class FeedRelayTest {
    private static final int GROUPS = 4;
    private static final int RELAY = 12;
    private static final int READER = 13;
    private static final int WRITER = 0;

    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Notes.class}) class Shop {}

            @Service(name = "notes") class Notes {
                static final Table<Integer, String> NOTES = Table.of("notes", Integer.class, String.class);

                @Exposed public static void load(Update cx, int thousand) {
                    for (int key = 0; key < 1000; key++) { cx.put(NOTES, 1000 * thousand + key, "x".repeat(500)); }
                }

                @Exposed public static void essay(Update cx, int key) { cx.put(NOTES, key % 8, key + "x".repeat(15_000)); }

                @Exposed public static void note(Update cx, int key) { cx.put(NOTES, key, "x"); }

                @Exposed public static int length(Read cx, int key) { return cx.get(NOTES, key).orElse("").length(); }
            }
            """);

    private final Stage stage =
            new Stage(JAR, new Topology(GROUPS, 3).withReadersApart(3), Limits.DEFAULTS, 1 << 30, 1);
    private final Machine relay = stage.cluster.machine(RELAY);
    private final Machine reader = stage.cluster.machine(READER);
    private long batches;

    @Test
    void aReaderHearsEachRoundInOneBatch() {
        longestStallMs(5_000);
        stage.cluster.observe(new Observer() {
            @Override
            public void sent(Machine machine, int to, byte[] batch) {
                batches += machine.node() == RELAY && to == READER ? 1 : 0;
            }
        });
        long blocks = count(reader, Counter.FEED_BLOCKS);
        longestStallMs(2_000);
        long rounds = (count(reader, Counter.FEED_BLOCKS) - blocks) / GROUPS;

        assertThat(batches).isBetween(rounds * 9 / 10, rounds * 5 / 4);
        assertThat(gauge(relay, "feed_relayed")).isEqualTo(2 * GROUPS);
        assertThat(directSubscriptions()).isEqualTo(GROUPS);
    }

    @Test
    void anIdleGroupsSealsReachTheReadersAtOnce() {
        stage.runFor(5_000);
        long longest = 0;
        for (int step = 0; step < 200; step++) {
            stage.runFor(5);
            longest = Math.max(longest, gauge(reader, "feed_lag_ms"));
        }

        assertThat(longest).isLessThan(Seals.IDLE_MICROS / 1000 + 25);
    }

    @ParameterizedTest
    @ValueSource(strings = {"dies", "freezes", "is cut off", "lags", "hears late"})
    void aRelayThatFailsIsLeftWithinATenthOfASecondAndLaterTakenBack(String fault) {
        longestStallMs(5_000);
        Set<Integer> voters = stage.cluster.nodes(node -> node < RELAY);
        switch (fault) {
            case "dies" -> relay.kill();
            case "freezes" -> relay.pause();
            case "lags" -> stage.cluster.network().add(LinkFault.lag(Set.of(RELAY), Set.of(READER), 200_000));
            case "hears late" -> stage.cluster.network().add(LinkFault.lag(voters, Set.of(RELAY), 200_000));
            default -> stage.cluster.network().add(LinkFault.cut(Set.of(RELAY), Set.of(READER)));
        }

        assertThat(longestStallMs(3_000)).isLessThan(100);

        stage.cluster.network().heal();
        if (relay.isPaused()) {
            relay.resume();
        } else if (!relay.isUp()) {
            relay.start();
        }
        longestStallMs(10_000);
        assertThat(directSubscriptions()).isEqualTo(GROUPS);
        assertThat(count(reader, Counter.FEED_RESTARTS)).isZero();
    }

    @Test
    void aSealedBlockThatHasNotComeIsSoonAskedOfASecondSource() {
        longestStallMs(5_000);
        stage.cluster.network().add(LinkFault.lag(Set.of(RELAY), Set.of(READER), 200_000));

        longestStallMs(35);

        assertThat(directSubscriptions()).isGreaterThan(GROUPS);
    }

    @Test
    void aHeavyGroupIsPassedOnToFewerReadersUntilItIsLightAgain() {
        longestStallMs(3_000);
        for (int step = 0; step < 600; step++) {
            stage.startUpdate(WRITER, "notes.essay", step, null);
            stage.runFor(10);
        }

        assertThat(relayedSubscriptions()).isEqualTo(2 * GROUPS - 1);
        assertThat(directSubscriptions()).isEqualTo(GROUPS + 1);
        assertThat(stage.read(READER, "notes.length", 0).outcome()).isEqualTo("15003");

        stage.runFor(15_000);
        assertThat(gauge(relay, "feed_relayed")).isEqualTo(2 * GROUPS);
        assertThat(count(reader, Counter.FEED_RESTARTS)).isZero();
    }

    @Test
    void aBulkLoadGoesAroundTheRelay() {
        longestStallMs(5_000);
        long before = count(relay, Counter.FEED_BYTES_SENT);
        long fetched = count(reader, Counter.ROWS_FETCHED);
        for (int thousand = 0; thousand < 20; thousand++) {
            stage.update(WRITER, "notes.load", thousand).result();
        }
        stage.runFor(100);

        assertThat(count(relay, Counter.FEED_BYTES_SENT) - before).isLessThan(4 << 20);
        assertThat(stage.read(READER, "notes.length", 19_999).outcome()).isEqualTo("500");
        assertThat(count(reader, Counter.ROWS_FETCHED)).isEqualTo(fetched);
        assertThat(count(reader, Counter.FEED_RESTARTS)).isZero();
    }

    @Test
    void aRelayThatIsStillFillingTakesNoSubscribers() {
        for (int thousand = 0; thousand < 8; thousand++) {
            stage.update(WRITER, "notes.load", thousand).result();
        }
        Stage.killWithItsRows(relay);
        Stage.killWithItsRows(reader);
        stage.cluster.network().add(LinkFault.lag(stage.cluster.nodes(node -> node < RELAY), Set.of(RELAY), 300_000));
        relay.start();
        stage.runFor(2_000);
        reader.start();
        stage.runFor(200);

        assertThat(gauge(relay, "store_unfilled_bytes")).isGreaterThan(1 << 20);
        assertThat(gauge(relay, "feed_relayed")).isZero();

        stage.cluster.network().heal();
        longestStallMs(10_000);
        assertThat(gauge(relay, "feed_relayed")).isEqualTo(2 * GROUPS);
    }

    @Test
    void aReaderFillsThoughItCannotReachTheRelaysReplicas() {
        stage.update(WRITER, "notes.load", 0).result();
        longestStallMs(5_000);
        Set<Integer> sources =
                stage.cluster.nodes(node -> node < RELAY && gauge(stage.cluster.machine(node), "feed_subscribers") > 0);
        Stage.killWithItsRows(reader);
        stage.cluster.network().add(LinkFault.cut(sources, Set.of(READER)));
        reader.start();
        stage.runFor(3_000);

        assertThat(count(reader, Counter.ROWS_COPIED)).isGreaterThanOrEqualTo(1000);
    }

    /** Updates and reads for a while, and returns the most by which the reader's store trailed its groups. */
    private long longestStallMs(int millis) {
        long longest = 0;
        for (int step = 0; step < millis / 5; step++) {
            stage.startUpdate(WRITER, "notes.note", step, null);
            stage.startRead(READER, "notes.length", step);
            stage.runFor(5);
            longest = Math.max(longest, gauge(reader, "feed_lag_ms"));
        }
        return longest;
    }

    private long relayedSubscriptions() {
        return stage.cluster.machines().stream()
                .mapToLong(machine -> gauge(machine, "feed_relayed"))
                .sum();
    }

    private long directSubscriptions() {
        return stage.cluster.machines().stream()
                .filter(machine -> machine.node() < RELAY)
                .mapToLong(machine -> gauge(machine, "feed_subscribers"))
                .sum();
    }

    private static long count(Machine machine, Counter counter) {
        return machine.replica().counters().get(counter);
    }

    private static long gauge(Machine machine, String name) {
        return machine.replica().status().gauges().get(name);
    }
}
