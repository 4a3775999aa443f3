package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.runtime.time.ClusterClock;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Whatever the wall clocks say, nothing of a lost history passes for the present one. */
class LostHistoryTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Price.class, Desk.class}) class Shop {}
            @Service(name = "price") class Price {
                static final Table<Boolean, String> TEXT = Table.of("text", Boolean.class, String.class);
                @Exposed public static long put(Update cx, String text) { cx.put(TEXT, true, text); return cx.newId(); }
                @Exposed public static String get(Read cx) { return cx.get(TEXT, true).orElse(""); }
            }
            @Service(name = "desk") class Desk {
                static final Table<Boolean, Boolean> RUNG = Table.of("rung", Boolean.class, Boolean.class);
                @Exposed public static void set(Update cx) { cx.sendAt(cx.now().plusSeconds(864_000), Desk::ring, 0); }
                public static void ring(Update cx, int unused) { cx.put(RUNG, true, true); }
                @Exposed public static boolean rang(Read cx) { return cx.get(RUNG, true).isPresent(); }
                @Exposed public static long time(Read cx) { return cx.now().toEpochMilli(); }
            }
            """);
    private static final long HOUR_MICROS = 3_600_000_000L;

    private Stage stage;
    private SimulatedCluster cluster;

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("histories", 16));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void forcedElectionsWithWrongClocks(long seed) {
        var random = new SplittableRandom(seed);
        var plain = new Topology(random.nextInt(1, 4), 3);
        begin((random.nextBoolean() ? plain.onSharedNodes(3) : plain).withReadersApart(1), seed);
        stage.update(reader(), "desk.set", "{}").body();
        List<Stage.Reply> lost = new ArrayList<>();

        for (int round = 1; round <= 2; round++) {
            int survivor = random.nextInt(3);
            lost.add(loseAllBut(survivor, random.nextInt(2_000, 12_000)));
            if (random.nextBoolean()) {
                cluster.machines().stream()
                        .filter(each -> each.node() != reader())
                        .forEach(each -> each.holder().kill());
            }
            cluster.isolate(node -> node == reader());
            int wrong = (survivor + random.nextInt(2)) % 3;
            host(wrong).clocks().misset(random.nextLong(-24 * HOUR_MICROS, 4 * HOUR_MICROS));
            force(survivor);
            put(survivor, "new");

            assertReaderNeverShowsTheLostValue();
            host(wrong).clocks().misset(0);
            startAll();
            lost.forEach(this::assertTold);
        }

        assertThat(stage.read(reader(), "desk.rang", "{}").outcome()).isEqualTo("false");
        assertThat(stage.read(reader(), "desk.time", "{}", Consistency.FRESH, false)
                        .result()
                        .asLong())
                .isCloseTo(host(0).clocks().trueWallMicros() / 1000, within(1_000L));
        stage.assertUnharmed();
    }

    @Test
    void aNodeThatStartsAloneTellsHowFarItsLogGoes() {
        begin(new Topology(1, 3), 1);
        long frame = frameOf(put(0, "last"));
        stage.runFor(1_000);
        cluster.machines().forEach(Machine::kill);

        host(0).start();
        stage.runFor(3_000);

        assertThat(host(0).replica().status().gauges().get("last_logged_stamp")).isGreaterThanOrEqualTo(frame);
    }

    @Test
    void everyClockMayBeSlow() {
        begin(new Topology(2, 3).onSharedNodes(3).withReadersApart(1), 1);
        Stage.Reply lost = loseAllBut(0, 30_000);
        cluster.isolate(node -> node == reader());
        slowAllClocks();

        force(0);
        Stage.Reply first = put(0, "new");

        assertReaderNeverShowsTheLostValue();
        startAll();
        assertTold(lost);
        assertThat(frameOf(first) - frameOf(lost)).as("two groups leap once").isLessThan(ClusterClock.HISTORY_MICROS);
    }

    /** g0's survivor is from before two losses of g1, and no running node remembers the time. */
    @Test
    void theLostHistoryMayItselfHaveLeapt() {
        begin(new Topology(2, 3), 1);
        host(0).kill();
        for (int loss = 0; loss < 2; loss++) {
            cluster.group(1).forEach(Machine::kill);
            stage.forceElectionOn(5);
        }
        cluster.group(1).forEach(Machine::kill);
        Stage.Reply lost = loseAllBut(0, 60_000);
        slowAllClocks();

        startAll();

        assertTold(lost);
    }

    /** Both leaps begin at the same block, so only the wall clocks can put the second beyond the first. */
    @Test
    void oneSlowClockHidesNoLossThatGoesBackBeyondAnEarlierOne() {
        begin(new Topology(1, 3), 1);
        host(0).kill();
        MemoryDisk copy = host(0).drive().disk().copy();
        loseAllBut(0, 2_000);
        startAll();
        Stage.Reply lost = loseAllBut(0, 30_000);
        host(0).drive().insert(copy);
        host(1).clocks().misset(-HOUR_MICROS);

        force(0);
        startAll();

        assertTold(lost);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "3, false", "1, true", "3, true"})
    void aGroupOnOldDisksLearnsFromAnotherWhatItHasLost(int replicas, boolean slowClocks) {
        begin(new Topology(2, replicas), 1);
        Stage.Reply lost = goBackToOldDisks();
        cluster.group(0).forEach(each -> each.clocks().misset(slowClocks ? -HOUR_MICROS : 0));

        cluster.group(0).forEach(Machine::start);
        List<Stage.Reply> reads = new ArrayList<>();
        for (int step = 0; step < 400; step++) {
            reads.add(stage.startRead(step % (2 * replicas), "price.get", "{}", tokenOf(lost)));
            stage.runFor(5);
        }
        startAll();

        assertThat(reads).map(read -> stage.await(read).code()).doesNotContain("ok");
        assertTold(lost);
    }

    @ParameterizedTest
    @CsvSource({"1, false", "3, false", "1, true", "3, true"})
    void soDoesOneThatHasServedAloneMeanwhile(int replicas, boolean slowClocks) {
        begin(new Topology(2, replicas), 1);
        Stage.Reply lost = goBackToOldDisks();
        cluster.group(0).forEach(each -> each.clocks().misset(slowClocks ? -HOUR_MICROS : 0));

        cluster.isolate(node -> node < replicas);
        startAlone();
        stage.runFor(1_000);
        put(0, "alone");
        cluster.network().heal();
        startAll();

        assertThat(stage.read(0, "price.get", "{}").outcome()).isEqualTo("'alone'");
        assertTold(lost);
    }

    /** Its clocks are so slow that its stamps go on without a gap, and pass the lost ones. */
    @ParameterizedTest
    @CsvSource({"1, 0", "3, 0", "1, 1", "1, 4", "3, 4"})
    void evenIfItHasUsedTheLostStampsAgain(int replicas, int lostRestarts) {
        begin(new Topology(3, replicas), 1);
        Stage.Reply kept = put(0, "kept");
        Stage.Reply lost = goBackToOldDisks(lostRestarts);
        serveAloneWithSlowClocks(45_000);

        cluster.network().heal();
        startAll();

        assertTold(lost);
        if (replicas == 1 && lostRestarts < 2) {
            stage.readAfter(tokenOf(kept), 0, "price.get", "{}").body();
        }
    }

    /** The lost update lies before the end of the log that the group last started on. */
    @ParameterizedTest
    @CsvSource({"1, 1", "3, 1", "1, 4"})
    void orSomeOfThemBeforeItRestarted(int replicas, int lostRestarts) {
        begin(new Topology(3, replicas), 1);
        Stage.Reply lost = goBackToOldDisks(lostRestarts);
        serveAloneWithSlowClocks(19_000);

        cluster.group(0).forEach(Machine::kill);
        cluster.network().heal();
        startAll();

        assertTold(lost);
    }

    @Test
    void evenIfAnEarlierLossReachedBackToItsFirstBlock() {
        begin(new Topology(3, 1), 1);
        goBackToOldDisks(4);
        startAll();
        Stage.Reply lost = goBackToOldDisks(4);
        cluster.isolate(node -> node == 0);
        startAlone();
        stage.runFor(3_000);

        cluster.network().heal();
        startAll();

        assertTold(lost);
    }

    @Test
    void evenIfItHasRestartedFromALaterCheckpoint() {
        stage = new Stage(JAR, new Topology(2, 1), Limits.DEFAULTS.with(Limit.CHECKPOINT_BYTES, 1 << 10), 256 << 20, 1)
                .consentingToLosses();
        cluster = stage.cluster;
        Stage.Reply lost = goBackToOldDisks();
        cluster.isolate(node -> node == 0);
        for (int start = 0; start < 2; start++) {
            host(0).kill();
            startAlone();
            stage.runFor(57_000);
        }

        cluster.network().heal();
        startAll();

        assertTold(lost);
    }

    @ParameterizedTest
    @CsvSource({"1", "3"})
    void orHasPausedOftenSince(int replicas) {
        begin(new Topology(2, replicas), 1);
        Stage.Reply lost = goBackToOldDisks();
        cluster.isolate(node -> node < replicas);
        startAlone();
        for (int pause = 0; pause < 24; pause++) {
            stage.runFor(4_000);
            cluster.group(0).forEach(Machine::pause);
            stage.runFor(2_000);
            cluster.group(0).forEach(Machine::resume);
        }

        cluster.network().heal();
        startAll();

        assertTold(lost);
    }

    @ParameterizedTest
    @CsvSource({"63", "64", "140"})
    void orHasHeldAnyNumberOfElections(int elections) {
        begin(new Topology(2, 1), 1);
        Stage.Reply kept = put(0, "kept");
        Stage.Reply lost = goBackToOldDisks();
        cluster.isolate(node -> node == 0);
        restartOften(elections);

        cluster.network().heal();
        startAll();

        assertTold(lost);
        stage.readAfter(tokenOf(kept), 0, "price.get", "{}").body();
    }

    @Test
    void orIfOnlyAReaderThatWasAwayRemembers() {
        for (long seed = 1; seed <= 8; seed++) {
            begin(new Topology(3, 1).withReadersApart(1), seed);
            Stage.Reply lost = goBackToOldDisks();
            cluster.isolate(node -> node == reader());
            List.of(1, 2).forEach(node -> cluster.machine(node).kill());
            cluster.machines().forEach(Machine::start);
            stage.runFor(12_000);

            cluster.network().heal();
            startAll();

            assertTold(lost);
        }
    }

    @ParameterizedTest
    @CsvSource({"0", "62", "70"})
    void soManyElectionsAloneAreNoLoss(int before) {
        begin(new Topology(2, 1), 1);
        restartOften(before);
        cluster.isolate(node -> node == 0);
        restartOften(140);
        Stage.Reply alone = put(0, "alone");

        cluster.network().heal();
        startAll();

        assertThat(frameOf(put(0, "later")) - frameOf(alone)).isLessThan(HOUR_MICROS);
    }

    @Test
    void aLostTokenIsRefusedAndNoIdRepeatedThoughEveryNodeHasRestarted() {
        begin(new Topology(2, 1), 1);
        Stage.Reply lost = goBackToOldDisks();
        cluster.machines().forEach(Machine::kill);

        startAll();

        assertTold(lost);
    }

    private void begin(Topology topology, long seed) {
        stage = new Stage(JAR, topology, Limits.DEFAULTS, 256 << 20, seed).consentingToLosses();
        cluster = stage.cluster;
        put(0, "kept");
        stage.runFor(1_500);
    }

    /** Returns the reply to an update that only the other two machines of g0 had. */
    private Stage.Reply loseAllBut(int survivor, long behindMs) {
        host(survivor).kill();
        stage.runFor(behindMs);
        Stage.Reply lost = put((survivor + 1) % 3, "lost");
        stage.runFor(1_000);
        for (Machine host : List.of(host((survivor + 1) % 3), host((survivor + 2) % 3))) {
            host.kill();
            host.housemates().forEach(seat -> seat.drive().insert(new MemoryDisk()));
        }
        return lost;
    }

    private void restartOften(int times) {
        for (int start = 0; start < times; start++) {
            host(0).kill();
            stage.runFor(1_500);
            startAlone();
            cluster.awaitLeader(0);
            stage.runFor(1_500);
        }
    }

    private void serveAloneWithSlowClocks(long forMs) {
        List<Machine> group = cluster.group(0);
        group.forEach(each -> each.clocks().misset(-HOUR_MICROS));
        cluster.isolate(node -> node < group.size());
        startAlone();
        stage.runFor(forMs - 3_000);
    }

    /** If g0 reaches no witness, an operator wrongly vouches for its disks. */
    private void startAlone() {
        cluster.group(0).forEach(Machine::start);
        stage.forgoWitnessesAfter(3_000);
    }

    private Stage.Reply goBackToOldDisks() {
        return goBackToOldDisks(0);
    }

    private Stage.Reply goBackToOldDisks(int lostRestarts) {
        List<Machine> group = cluster.group(0);
        group.forEach(Machine::kill);
        List<MemoryDisk> copies =
                group.stream().map(each -> each.drive().disk().copy()).toList();
        startAll();
        stage.runFor(10_000);
        Stage.Reply lost = put(0, "lost");
        stage.runFor(1_000);
        for (int restart = 0; restart < lostRestarts; restart++) {
            group.forEach(Machine::kill);
            startAll();
        }
        group.forEach(Machine::kill);
        group.forEach(each -> each.drive().insert(copies.get(each.node())));
        return lost;
    }

    private void force(int survivor) {
        cluster.machines().stream()
                .map(Machine::holder)
                .filter(each -> !each.equals(host((survivor + 2) % 3)))
                .forEach(Machine::start);
        stage.runFor(2_000);
        host(survivor).housemates().stream()
                .filter(seat -> cluster.topology().isVoter(seat.node()))
                .forEach(seat -> seat.replica().forceElection());
        stage.runFor(6_000);
    }

    private void startAll() {
        cluster.machines().forEach(each -> each.holder().start());
        stage.runFor(6_000);
        cluster.awaitReady();
    }

    private void slowAllClocks() {
        cluster.machines().forEach(each -> each.clocks().misset(-HOUR_MICROS));
    }

    /** Its links return once the new value is older than the staleness limit. */
    private void assertReaderNeverShowsTheLostValue() {
        stage.runFor(2_500);
        List<Stage.Reply> reads = new ArrayList<>();
        for (int step = 0; step < 300; step++) {
            reads.add(stage.startRead(reader(), "price.get", "{}"));
            stage.runFor(3);
            if (step == 20) {
                cluster.network().heal();
            }
        }
        assertThat(reads).map(read -> stage.await(read).outcome()).doesNotContain("'lost'", "'kept'");
    }

    /** Every node refuses the lost update's token and takes a new one, and the update's id is not given again. */
    private void assertTold(Stage.Reply lost) {
        Stage.Reply later = put(0, "later");
        for (Machine machine : cluster.machines()) {
            assertThat(stage.readAfter(tokenOf(lost), machine.node(), "price.get", "{}")
                            .outcome())
                    .isEqualTo("bad_token");
            assertThat(stage.readAfter(tokenOf(later), machine.node(), "price.get", "{}")
                            .outcome())
                    .isEqualTo("'later'");
        }
        assertThat(stage.updateAfter(tokenOf(lost), 0, "price.put", "\"no\"", null)
                        .code())
                .isEqualTo("bad_token");
        assertThat(later.result().asLong()).isNotCloseTo(lost.result().asLong(), within(1_000L));
    }

    private Stage.Reply put(int node, String text) {
        Stage.Reply reply = stage.update(node, "price.put", '"' + text + '"');
        reply.body();
        return reply;
    }

    /** The machine of one of g0's replicas. */
    private Machine host(int replica) {
        return cluster.machine(replica).holder();
    }

    private int reader() {
        return cluster.nodes(cluster.topology()::isNonVoting).iterator().next();
    }

    private static String tokenOf(Stage.Reply reply) {
        return reply.body().get("token").asText();
    }

    private static long frameOf(Stage.Reply reply) {
        return reply.body().get("frame").asLong();
    }
}
