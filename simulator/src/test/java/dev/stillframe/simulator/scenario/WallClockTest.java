package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What wrong wall clocks do to {@code cx.now()} and to timers. */
class WallClockTest {
    private static final long HOUR_MICROS = 3_600_000_000L;
    private static final long TOLERANCE_MS = 600;
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "watch", services = {Near.class, Far.class}) class Watch {}
            @Service(name = "near") class Near {
                static final Table<Integer, Integer> RUNG = Table.of("rung", Integer.class, Integer.class);
                @Exposed public static long see(Read cx, int unused) { return cx.now().toEpochMilli(); }
                @Exposed public static long relay(Read cx, int unused) { return cx.call(Far::see, 0); }
                @Exposed public static long touch(Update cx, int calls) {
                    if (calls > 0) { cx.call(Far::see, 0); }
                    return cx.now().toEpochMilli();
                }
                @Exposed public static long set(Update cx, int millis) {
                    return cx.sendAt(cx.now().plusMillis(millis), Near::ring, millis);
                }
                @Exposed public static void tell(Update cx, int door) { cx.send(Near::note, door); }
                public static void note(Update cx, int door) { cx.put(RUNG, door, cx.now().getNano()); }
                public static void ring(Update cx, int millis) { cx.put(RUNG, millis, 1); }
                @Exposed public static boolean rang(Read cx, int millis) { return cx.get(RUNG, millis).isPresent(); }
            }
            @Service(name = "far") class Far {
                public static long see(Read cx, int unused) { return cx.now().toEpochMilli(); }
            }
            """);

    private Stage stage;

    @Test
    void noMinoritySetsTheTimeThroughRestartsAndJumps() {
        for (int seed = 1; seed <= 12; seed++) {
            var random = new SplittableRandom(seed);
            int replicas = seed % 4 == 0 ? 5 : 3;
            begin(new Topology(1 + seed % 2, replicas).withReadersApart(seed % 3 == 0 ? 1 : 0), seed);
            stage.update(0, "near.set", 3_600_000);
            for (int round = 0; round < 4; round++) {
                boolean restart = random.nextBoolean();
                if (restart) {
                    machines().forEach(Machine::kill);
                    stage.runFor(random.nextInt(60_000));
                }
                int first = random.nextInt(replicas);
                long errorMicros = (random.nextInt(3) == 0 ? -8 : 8) * HOUR_MICROS;
                machines().forEach(machine -> machine.clocks().misset(0));
                for (int group : stage.cluster.topology().groupNumbers()) {
                    for (int i = 0; i < replicas / 2; i++) {
                        stage.cluster
                                .group(group)
                                .get((first + i) % replicas)
                                .clocks()
                                .misset(errorMicros);
                    }
                }
                machines().forEach(Machine::start);
                stage.cluster.awaitReady();
                assertRightTime();
                stage.runFor(1_500);
                assertRightTime();
                assertThat(stage.read(0, "near.rang", 3_600_000).outcome()).isEqualTo("false");
                assertThat(stage.warnings()).anyMatch(text -> text.matches("the wall clock of .* is 28(799|800) s .*"));
            }
            assertTimersAreOnTime();
        }
    }

    @Test
    void aTimeThatAMajorityPutAheadComesRightAndStaysSo() {
        begin(new Topology(2, 3).withReadersApart(1), 1);
        restartWithAllClocksAt(8 * HOUR_MICROS);
        long frame = stage.update(0, "near.touch", 0).body().get("frame").asLong();

        machines().forEach(machine -> machine.clocks().misset(0));
        stage.runFor(2_000);
        assertRightTime();
        restartWithAllClocksAt(0);

        assertRightTime();
        assertTimersAreOnTime();
        assertThat(stage.update(0, "near.touch", 0).body().get("frame").asLong())
                .isBetween(frame, frame + HOUR_MICROS);
        assertThat(stage.warnings()).isEmpty();
    }

    @Test
    void anotherGroupsWrongMajorityMovesNoTimeHere() {
        begin(new Topology(2, 3), 1);
        stage.update(0, "near.set", 3_600_000);
        int near = stage.cluster.machine(0).replica().status().services().get("near");
        List<Machine> others = stage.cluster.group(1 - near);
        var cut = LinkFault.cut(
                stage.cluster.nodes(node -> node / 3 == near), stage.cluster.nodes(node -> node / 3 != near));
        stage.cluster.network().add(cut);
        others.forEach(Machine::kill);
        others.forEach(machine -> machine.clocks().misset(8 * HOUR_MICROS));
        others.forEach(Machine::start);
        stage.runFor(3_000);
        stage.cluster.network().heal();
        stage.runFor(2_000);

        assertRight(stage.update(3 * near, "near.touch", 0));
        assertThat(stage.read(0, "near.rang", 3_600_000).outcome()).isEqualTo("false");
    }

    @Test
    void withOneNodeDownAndOneAheadNoTimerIsEarlyAndTheDoubtIsShown() {
        for (int wrong = 0; wrong < 2; wrong++) {
            begin(new Topology(1, 3), 1);
            stage.update(0, "near.set", 3_600_000);
            Machine leader = stage.cluster.awaitLeader(0);
            int door = (leader.node() + 1 + wrong) % 3;
            stage.cluster.machine(door).clocks().misset(8 * HOUR_MICROS);
            leader.kill();
            stage.runFor(4_000);

            assertRight(stage.update(door, "near.touch", 0));
            assertThat(stage.read(door, "near.rang", 3_600_000).outcome()).isEqualTo("false");
            assertThat(stage.warnings()).anyMatch(text -> text.startsWith("no majority of wall clocks agrees"));
        }
    }

    /** The first error is there from the start, and the second comes of the gain alone. */
    @ParameterizedTest
    @ValueSource(longs = {5_000_000, 0})
    void norIsOneEarlyIfThatClockLeadsAndGains(long errorMicros) {
        begin(new Topology(1, 3), 1);
        Machine leader = stage.cluster.awaitLeader(0);
        leader.clocks().misset(errorMicros);
        stage.runFor(2_500);
        stage.cluster.machine((leader.node() + 1) % 3).kill();
        for (int i = 1; i <= 40; i++) {
            leader.clocks().gain(50_000);
            leader.clocks().misset(errorMicros + i * 50_000L);
            stage.runFor(1_000);
        }

        long nowMs = stage.update(leader.node(), "near.touch", 0).result().asLong();
        assertThat(nowMs).isLessThan(trueMs() + TOLERANCE_MS);
        assertRingsWithin(leader.node(), nowMs + 3_000, 500);
    }

    @Test
    void norDoesAClockThatFallsBehindStopTheTimers() {
        begin(new Topology(1, 3), 1);
        int leader = stage.cluster.awaitLeader(0).node();
        stage.cluster.machine((leader + 1) % 3).kill();
        stage.cluster.machine((leader + 2) % 3).clocks().misset(-8 * HOUR_MICROS);
        stage.runFor(5_000);

        assertRingsWithin(leader, stage.update(leader, "near.touch", 0).result().asLong() + 3_000, 2_500);
    }

    @ParameterizedTest
    @ValueSource(longs = {-HOUR_MICROS, -1_500_000})
    void norDoesOneThatWasBehindAllAlongTurnTheTimeBack(long errorMicros) {
        begin(new Topology(1, 3), 1);
        int leader = stage.cluster.awaitLeader(0).node();
        stage.cluster.machine((leader + 2) % 3).clocks().misset(errorMicros);
        stage.runFor(2_500);
        stage.cluster.machine((leader + 1) % 3).kill();

        long last = 0;
        for (int i = 0; i < 100; i++) {
            long now = stage.update(leader, "near.touch", 0).result().asLong();
            assertThat(now).isGreaterThanOrEqualTo(last).isCloseTo(trueMs(), within(TOLERANCE_MS));
            last = now;
            stage.runFor(50);
        }
        assertRingsWithin(leader, stage.update(leader, "near.touch", 0).result().asLong() + 3_000, 500);
    }

    @Test
    void norDoTwoOfFiveMakeOneEarly() {
        begin(new Topology(1, 5), 1);
        Machine leader = stage.cluster.awaitLeader(0);
        leader.clocks().misset(5_000_000);
        stage.cluster.machine((leader.node() + 1) % 5).clocks().misset(5_000_000);
        stage.runFor(2_500);
        stage.cluster.machine((leader.node() + 2) % 5).kill();

        for (int millis = 1_500; millis < 1_540; millis++) {
            leader.clocks().gain(20_000);
            long dueMs = stage.update(leader.node(), "near.touch", 0).result().asLong() + millis;
            stage.update(leader.node(), "near.set", millis);
            stage.runFor(dueMs - trueMs() - 30);
            assertThat(stage.read(leader.node(), "near.rang", millis).outcome()).isEqualTo("false");
            stage.awaitOutcome(leader.node(), "near.rang", millis, "true");
        }
    }

    @Test
    void aFollowersLeapOfUnderASecondShowsInNoUpdate() {
        begin(new Topology(1, 3), 1);
        int leader = stage.cluster.awaitLeader(0).node();
        stage.runFor(1_500);
        stage.cluster.machine((leader + 1) % 3).clocks().gain(900_000);

        for (int i = 0; i < 30; i++) {
            assertThat(stage.update(leader, "near.touch", 0).result().asLong()).isCloseTo(trueMs(), within(300L));
            stage.runFor(20);
        }
    }

    /** The last block's time is ahead, as that of a majority was. It says nothing against the clock that has been set right. */
    @Test
    void aNewLeadersGuessPassesOverNoRightClock() {
        begin(new Topology(1, 3), 1);
        restartWithAllClocksAt(1_400_000);
        int leader = stage.cluster.awaitLeader(0).node();
        int door = (leader + 1) % 3;
        long dueMs = stage.update(door, "near.touch", 0).result().asLong() + 2_000;
        stage.update(door, "near.set", 2_000);
        stage.cluster.machine(leader).kill();
        stage.cluster.machine(door).clocks().misset(0);
        stage.cluster.machine((leader + 2) % 3).clocks().misset(5_000_000);

        stage.runFor(dueMs - trueMs() - 50);
        assertThat(stage.read(door, "near.rang", 2_000).outcome()).isEqualTo("false");
        stage.awaitOutcome(door, "near.rang", 2_000, "true");
    }

    private void assertRingsWithin(int door, long dueMs, long lateMs) {
        stage.update(door, "near.set", 3_000);
        stage.runFor(dueMs - trueMs() - 50);
        assertThat(stage.read(door, "near.rang", 3_000).outcome()).isEqualTo("false");
        stage.runFor(lateMs);
        assertThat(stage.read(door, "near.rang", 3_000).outcome()).isEqualTo("true");
    }

    @Test
    void aGroupOfOneGoesByTheOtherGroups() {
        begin(new Topology(3, 1), 1);
        stage.update(0, "near.set", 3_600_000);
        int near = stage.cluster.machine(0).replica().status().services().get("near");
        stage.cluster.machine(near).clocks().misset(8 * HOUR_MICROS);
        stage.runFor(2_500);
        assertRightTime();
        machines().forEach(Machine::kill);
        machines().forEach(Machine::start);
        stage.cluster.awaitReady();

        assertRightTime();
        assertThat(stage.read(0, "near.rang", 3_600_000).outcome()).isEqualTo("false");
    }

    /** A second start must not trust the time in the blocks of the first. */
    @ParameterizedTest
    @CsvSource({"2, 1", "3, 1", "5, 2"})
    void groupsOfOneThatStartAloneWithFastClocksFireNoTimerEarly(int groups, int fast) {
        begin(new Topology(groups, 1), 1);
        stage.update(0, "near.set", 3_600_000);
        int near = stage.cluster.machine(0).replica().status().services().get("near");
        for (int start = 0; start < 2; start++) {
            machines().forEach(Machine::kill);
            for (int i = 0; i < fast; i++) {
                stage.cluster.machine((near + i) % groups).clocks().misset(2 * HOUR_MICROS);
                stage.cluster.machine((near + i) % groups).start();
            }
            stage.forgoWitnessesAfter(2_500);
            stage.runFor(2_500);
            assertThat(stage.update(near, "near.touch", 0).code()).isEqualTo("unavailable");
            assertThat(stage.read(near, "near.see", 0).code()).isEqualTo("unavailable");
            assertThat(stage.read(near, "near.rang", 3_600_000).outcome()).isEqualTo("false");
            assertThat(stage.warnings()).anyMatch(text -> text.contains("timers and expiry may be"));
        }

        for (Machine machine : machines()) {
            machine.start();
            stage.runFor(3_000);
        }
        stage.cluster.awaitReady();
        assertThat(stage.read(near, "near.rang", 3_600_000).outcome()).isEqualTo("false");
        machines().forEach(machine -> machine.clocks().misset(0));
        stage.runFor(2_500);
        assertRightTime();
        assertTimersAreOnTime();
    }

    @Test
    void aGroupOfOneThatStartsAloneWithASlowClockSetsNoTimerInThePast() {
        begin(new Topology(3, 1), 1);
        int near = stage.cluster.machine(0).replica().status().services().get("near");
        machines().forEach(Machine::kill);
        stage.cluster.machine(near).clocks().misset(-2 * HOUR_MICROS);
        stage.cluster.machine(near).start();
        stage.runFor(5_000);
        assertThat(stage.update(near, "near.set", 3_600_000).code()).isEqualTo("unavailable");

        machines().forEach(Machine::start);
        stage.cluster.awaitReady();
        stage.runFor(200);
        assertThat(stage.update(near, "near.set", 3_600_000).code()).isEqualTo("ok");
        stage.runFor(10_000);
        assertThat(stage.read(near, "near.rang", 3_600_000).outcome()).isEqualTo("false");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aSharedNodesClockCountsOnce(int fast) {
        begin(new Topology(7, 1).onSharedNodes(3), 1);
        Topology topology = stage.cluster.topology();
        stage.cluster.machine(topology.sharedNodes().get(fast)).clocks().misset(2 * HOUR_MICROS);
        stage.runFor(10_000);
        assertThat(stage.warnings())
                .anyMatch(text -> text.contains("ahead of the time"))
                .noneMatch(text -> text.contains("behind the time"));
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 10})
    void theNodesOfOneHostInThreeOutvoteNoGroupOfOne(int groups) {
        begin(new Topology(groups, 1), 1);
        machines().stream()
                .filter(machine -> machine.node() % 3 == 0)
                .forEach(machine -> machine.clocks().misset(2 * HOUR_MICROS));
        stage.runFor(10_000);
        assertThat(stage.warnings())
                .anyMatch(text -> text.contains("ahead of the time"))
                .noneMatch(text -> text.contains("behind the time"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"aaaaabbcc", "aaaaaaaaaaaabc", "abacadaeaa"})
    void aHostWithMostOfTheNodesHasNoMoreSayInTheTimeThanAnother(String hosts) {
        begin(new Topology(hosts.length(), 1), 1);
        stage.cluster.nameHosts(node -> hosts.substring(node, node + 1));
        stage.runFor(2_000);
        machines().stream()
                .filter(machine -> hosts.charAt(machine.node()) == 'a')
                .forEach(machine -> machine.clocks().misset(2 * HOUR_MICROS));
        stage.runFor(10_000);
        assertThat(stage.warnings())
                .anyMatch(text -> text.contains("ahead of the time"))
                .noneMatch(text -> text.contains("behind the time"));
    }

    @Test
    void theTimersOfAGroupOfOneThatStartsAloneAreLateByItsDowntimeUntilOthersAnswer() {
        begin(new Topology(3, 1), 1);
        int near = stage.cluster.machine(0).replica().status().services().get("near");
        stage.update(near, "near.set", 3_000);
        stage.update(near, "near.set", 30_000);
        machines().forEach(Machine::kill);
        stage.runFor(60_000);
        stage.cluster.machine(near).start();
        stage.forgoWitnessesAfter(2_500);
        stage.cluster.awaitLeader(near);
        stage.runFor(5_000);

        assertThat(stage.update(near, "near.touch", 0).code()).isEqualTo("unavailable");
        assertThat(stage.read(near, "near.rang", 3_000).outcome()).isEqualTo("true");
        assertThat(stage.read(near, "near.rang", 30_000).outcome()).isEqualTo("false");
        stage.cluster.machine((near + 1) % 3).start();
        stage.runFor(2_000);
        assertThat(stage.read(near, "near.rang", 30_000).outcome()).isEqualTo("true");
        assertRight(stage.update(near, "near.touch", 0));
    }

    @Test
    void andAHandlerThatAsksForTheTimeWaitsUntilThen() {
        begin(new Topology(3, 1), 1);
        int near = stage.cluster.machine(0).replica().status().services().get("near");
        machines().forEach(Machine::kill);
        stage.cluster.machine(near).start();
        stage.forgoWitnessesAfter(2_500);
        stage.runFor(500);
        stage.update(near, "near.tell", 7).body();
        stage.runFor(20_000);
        assertThat(stage.read(near, "near.rang", 7).outcome()).isEqualTo("false");

        machines().forEach(Machine::start);
        stage.awaitOutcome(near, "near.rang", 7, "true");
    }

    @Test
    void oneFastClockMakesNoTimerEarlyAndNeverTurnsTheTimeBack() {
        begin(new Topology(1, 3), 1);
        stage.cluster.awaitLeader(0).clocks().drift(10_000);
        long dueMs = trueMs() + 20_000;
        stage.update(0, "near.set", 20_000);
        long last = 0;
        for (int i = 0; i < 600; i++) {
            long now = stage.update(0, "near.touch", 0).result().asLong();
            assertThat(now).isGreaterThanOrEqualTo(last).isCloseTo(trueMs(), within(TOLERANCE_MS));
            last = now;
            stage.runFor(50);
            if (stage.read(0, "near.rang", 20_000).result().asBoolean()) {
                assertThat(trueMs()).isGreaterThan(dueMs - 20);
            }
        }
        assertThat(stage.read(0, "near.rang", 20_000).outcome()).isEqualTo("true");
    }

    @Test
    void aLeaderWhoseClocksLeapBetweenPollsFiresNoTimerEarly() {
        for (int replicas : List.of(1, 3, 5)) {
            begin(new Topology(1, replicas), 1);
            for (int millis = 600; millis < 606; millis++) {
                long dueMs = stage.update(0, "near.touch", 0).result().asLong() + millis;
                stage.update(0, "near.set", millis);
                Machine leader = stage.cluster.awaitLeader(0);
                stage.runFor(dueMs - trueMs() - 100);
                leader.clocks().gain(90_000);
                leader.clocks().misset(replicas == 1 ? 0 : 90_000);
                stage.runFor(80);
                assertThat(stage.read(0, "near.rang", millis).outcome()).isEqualTo("false");
                stage.runFor(400);
                assertThat(stage.read(0, "near.rang", millis).outcome()).isEqualTo("true");
                leader.clocks().misset(0);
            }
        }
    }

    @Test
    void aGroupOfOneThatHearsNoOtherDoesNotRunAheadWithItsMonotonicClock() {
        begin(new Topology(3, 1), 1);
        int near = stage.cluster.machine(0).replica().status().services().get("near");
        stage.cluster.isolate(node -> node == near);
        stage.runFor(1_500);

        for (int i = 0; i < 10; i++) {
            stage.cluster.machine(near).clocks().gain(200_000);
            stage.runFor(500);
            assertRight(stage.update(near, "near.touch", 0));
        }
    }

    private void begin(Topology topology, long seed) {
        stage = new Stage(JAR, topology, Limits.DEFAULTS, 256 << 20, seed);
    }

    private List<Machine> machines() {
        return stage.cluster.machines();
    }

    private void restartWithAllClocksAt(long errorMicros) {
        machines().forEach(Machine::kill);
        machines().forEach(machine -> machine.clocks().misset(errorMicros));
        machines().forEach(Machine::start);
        stage.cluster.awaitReady();
    }

    private void assertRightTime() {
        assertRight(stage.update(0, "near.touch", 0));
        assertRight(stage.update(0, "near.touch", 1));
        for (Machine machine : machines()) {
            assertRight(stage.read(machine.node(), "near.see", 0, Consistency.FRESH, false));
            assertRight(stage.read(machine.node(), "near.relay", 0, Consistency.FRESH, true));
        }
    }

    private void assertRight(Stage.Reply time) {
        assertThat(time.result().asLong()).isCloseTo(trueMs(), within(TOLERANCE_MS));
    }

    private void assertTimersAreOnTime() {
        stage.update(0, "near.set", 2_000);
        stage.runFor(1_700);
        assertThat(stage.read(0, "near.rang", 2_000).outcome()).isEqualTo("false");
        stage.runFor(800);
        assertThat(stage.read(0, "near.rang", 2_000).outcome()).isEqualTo("true");
    }

    private long trueMs() {
        return stage.cluster.machine(0).clocks().trueWallMicros() / 1000;
    }
}
