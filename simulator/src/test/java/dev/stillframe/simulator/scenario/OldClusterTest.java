package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** All of a cluster's disks go back, so that no node remembers the lost updates. */
class OldClusterTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Price.class, Desk.class}) class Shop {}
            @Service(name = "price") class Price {
                static final Table<Boolean, String> TEXT = Table.of("text", Boolean.class, String.class);
                @Exposed public static long put(Update cx, String text) { cx.put(TEXT, true, text); return cx.newId(); }
                @Exposed public static String get(Read cx) { return cx.get(TEXT, true).orElse(""); }
                @Exposed public static long time(Read cx, int unused) { return cx.now().toEpochMilli(); }
            }
            @Service(name = "desk") class Desk {
                @Exposed public static long draw(Update cx) { return cx.newId(); }
                @Exposed public static boolean open(Read cx) { return true; }
                @Exposed public static long time(Read cx, int unused) { return cx.now().toEpochMilli() + cx.call(Price::time, 0); }
            }
            """);

    private Stage stage;
    private SimulatedCluster cluster;

    static Stream<Topology> shapes() {
        return Stream.of(
                new Topology(1, 1),
                new Topology(1, 3),
                new Topology(2, 1),
                new Topology(3, 3).onSharedNodes(3),
                new Topology(2, 3).withReadersApart(1));
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("outages", 10));
    }

    @ParameterizedTest
    @MethodSource("shapes")
    void p4ALostTokenIsRefusedFromTheFirstMomentAndNoIdRepeats(Topology shape) {
        begin(shape, 1);
        Stage.Reply kept = put("kept");
        List<MemoryDisk> copies = stopAndCopy();
        startAll();
        Stage.Reply lost = put("lost");
        putBack(copies);

        cluster.machines().forEach(each -> each.holder().start());
        List<Stage.Reply> early = new ArrayList<>();
        for (int step = 0; step < 200; step++) {
            early.add(stage.startRead(step % cluster.machines().size(), "price.get", "{}", tokenOf(lost)));
            stage.runFor(20);
        }
        assertThat(early).map(read -> stage.await(read).code()).doesNotContain("ok");
        cluster.awaitReady();
        assertRefused(lost);
        assertTaken(kept);
        assertThat(put("new").result().asLong()).isGreaterThan(lost.result().asLong());

        stopAndCopy();
        startAll();
        assertRefused(lost);
        assertTaken(kept);
        stage.assertUnharmed();
    }

    /** The copies are of running disks, and the lost history lasts for only two seconds. */
    @Test
    void soIsTheTokenOfARead() {
        begin(new Topology(2, 3), 1);
        List<MemoryDisk> copies = copyDisks();
        put("lost");
        stage.runFor(2_000);
        Stage.Reply read = stage.read(0, "desk.time", 0, Consistency.FRESH, false);
        putBack(copies);
        startAll();
        assertRefused(read);
    }

    /** The new history uses the lost one's stamps again, and is given the token only once it has passed them. */
    @ParameterizedTest
    @MethodSource("shapes")
    void soIsOneWhoseTimeTheClocksGoThroughAgain(Topology shape) {
        begin(shape, 1);
        Stage.Reply kept = putAndRead("kept");
        List<MemoryDisk> copies = stopAndCopy();
        long copiedAt = cluster.timeline().nowMicros();
        startAll();
        stage.runFor(5_000);
        Stage.Reply lost = putAndRead("lost");

        putBackWithClocks(copies, copiedAt);

        assertRefused(lost);
        assertTaken(kept);
    }

    /** Both histories then have the name that the token gives, but only the lost one had it for so long. */
    @ParameterizedTest
    @MethodSource("shapes")
    void alsoIfTheCopiesAreOfRunningDisks(Topology shape) {
        begin(shape, 1);
        Stage.Reply kept = putAndRead("kept");
        List<MemoryDisk> copies = copyDisks();
        long copiedAt = cluster.timeline().nowMicros();
        stage.runFor(8_000);
        put("lost");
        stage.runFor(300);
        Stage.Reply lost = putAndRead("lost too");

        putBackWithClocks(copies, copiedAt);

        assertRefused(lost);
        assertTaken(kept);
    }

    @ParameterizedTest
    @MethodSource("shapes")
    void aShortDeadlineLetsNoLostTokenPassForItsOwnCallOrAnother(Topology shape) {
        begin(shape, 1);
        List<MemoryDisk> copies = stopAndCopy();
        long copiedAt = cluster.timeline().nowMicros();
        startAll();
        stage.runFor(5_000);
        String lost = tokenOf(putAndRead("lost"));
        putBackWithClocks(copies, copiedAt);

        List<Stage.Reply> hasty = new ArrayList<>();
        List<Stage.Reply> patient = new ArrayList<>();
        for (int step = 0; step < 40; step++) {
            hasty.add(stage.startWithin(10, false, 0, "price.get", "{}", lost));
            hasty.add(stage.startWithin(10, true, 0, "price.put", "'no'", lost));
            patient.add(stage.startRead(0, "price.get", "{}", lost));
            stage.runFor(7);
        }
        assertThat(patient).map(call -> stage.await(call).code()).containsOnly("bad_token");
        assertThat(hasty).map(call -> stage.await(call).code()).isSubsetOf("bad_token", "deadline", "unavailable");
    }

    /** Groups that lose updates together leap only once, so the token has a frame from after the leap, and a name that is lost. */
    @Test
    void aTrueTokenFromBetweenTwoConsentsIsTaken() {
        begin(new Topology(5, 1), 1);
        List<MemoryDisk> copies = stopAndCopy();
        startAll();
        put("lost");
        stage.runFor(3_000);
        for (int node : List.of(0, 3)) {
            cluster.machine(node).kill();
            cluster.machine(node).drive().insert(copies.get(node));
        }
        List.of(0, 3).forEach(node -> cluster.machine(node).start());
        stage.runFor(12_000);
        cluster.machine(3).replica().forceElection();
        stage.runFor(6_000);
        String drawn = tokenOf(stage.update(1, "desk.draw", "{}"));
        String seen = tokenOf(stage.readAfter(drawn, 1, "desk.open", "{}"));
        cluster.machine(0).replica().forceElection();
        cluster.awaitReady();
        stage.runFor(3_000);

        stopAndCopy();
        startAll();

        assertThat(cluster.machines())
                .map(each ->
                        stage.readAfter(seen, each.node(), "desk.open", "{}").code())
                .containsOnly("ok");
    }

    @Test
    void p8ShortDeadlinesAloneFindThatAGroupIsSilent() {
        begin(new Topology(3, 3), 1);
        String kept = tokenOf(putAndRead("kept"));
        // After one restart, the nodes still hear the token's name.
        for (int restart = 0; restart < 2; restart++) {
            stopAndCopy();
            startAll();
        }
        cluster.group(0).forEach(Machine::kill);
        stage.runFor(3_000);

        List<String> codes = new ArrayList<>();
        for (int round = 0; round < 20; round++) {
            codes.add(stage.await(stage.startWithin(100, true, 3, "desk.draw", "{}", kept))
                    .code());
            stage.runFor(200);
        }
        assertThat(codes.getFirst()).isEqualTo("deadline");
        assertThat(codes.subList(1, codes.size())).containsOnly("ok");
    }

    @Test
    void p8ATokenThatNamesASilentGroupHoldsNoOtherUp() {
        begin(new Topology(3, 3), 1);
        Stage.Reply kept = putAndRead("kept");
        stopAndCopy();
        startAll();
        cluster.group(0).forEach(Machine::kill);
        stage.runFor(3_000);

        List<Long> waits = new ArrayList<>();
        for (int round = 0; round < 30; round++) {
            long sentAt = cluster.timeline().nowMicros();
            assertThat(stage.updateAfter(tokenOf(kept), 3, "desk.draw", "{}", null)
                            .code())
                    .isEqualTo("ok");
            waits.add(cluster.timeline().nowMicros() - sentAt);
            stage.runFor(100);
        }
        assertThat(waits).allMatch(micros -> micros < 300_000);
        assertThat(waits).filteredOn(micros -> micros > 100_000).hasSizeLessThan(2);
    }

    @Test
    void aTrueTokenOutlivesMoreNamesThanAGroupTells() {
        begin(new Topology(1, 1), 1);
        List<Stage.Reply> kept = new ArrayList<>();
        for (int restart = 0; restart < 140; restart++) {
            kept.add(putAndRead("kept"));
            cluster.machine(0).kill();
            cluster.machine(0).start();
            cluster.awaitReady();
        }
        kept.forEach(this::assertTaken);
    }

    /** Release 0.6.0 takes only the first version, and a retry must get the bytes of its first reply. */
    @ParameterizedTest
    @CsvSource({"6, 1", "7, 2"})
    void onlyAReadsTokenHasANameAndOnlyAfterTheUpgrade(int clusterVersion, byte tokenVersion) {
        cluster = new SimulatedCluster(new Topology(1, 3), Limits.DEFAULTS, 256 << 20, 1);
        cluster.machines().forEach(machine -> machine.beginAt(clusterVersion));
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();
        cluster.deploy(JAR, 1);
        stage = new Stage(cluster);

        assertThat(Base64.getUrlDecoder().decode(tokenOf(put("kept")))).startsWith(1);
        assertThat(Base64.getUrlDecoder().decode(tokenOf(putAndRead("kept")))).startsWith(tokenVersion);
    }

    @Test
    void soIsOneBeyondAllClocks() {
        begin(new Topology(2, 1), 1);
        List<MemoryDisk> copies = stopAndCopy();
        cluster.machines().forEach(each -> each.clocks().misset(3_600_000_000L));
        startAll();
        Stage.Reply lost = put("lost");
        putBack(copies);
        cluster.machines().forEach(each -> each.clocks().misset(0));
        startAll();
        assertRefused(lost);
    }

    @Test
    void soIsOneFromAfterTwoLeapsThatAreForgotten() {
        begin(new Topology(1, 3), 1);
        List<MemoryDisk> copies = copyDisks();
        for (int loss = 0; loss < 2; loss++) {
            cluster.machines().forEach(Machine::kill);
            stage.forceElectionOn(2);
        }
        Stage.Reply lost = put("lost");
        putBack(copies);
        startAll();
        assertRefused(lost);
    }

    @Test
    void aTokenOfTheOnlyGroupThatRanWaitsForThatGroup() {
        begin(new Topology(3, 3), 1);
        Stage.Reply alone = updateWhileOnlyOneGroupRuns();
        cluster.machines().forEach(Machine::kill);
        stage.runFor(3_000);
        List.of(0, 2).forEach(group -> cluster.group(group).forEach(Machine::start));
        stage.runFor(5_000);
        assertThat(stage.readAfter(tokenOf(alone), 0, "price.get", "{}").code()).isEqualTo("unavailable");
        startAll();
        assertTaken(alone);
    }

    @Test
    void andOutlivesIt() {
        begin(new Topology(3, 3), 1);
        Stage.Reply alone = updateWhileOnlyOneGroupRuns();
        startAll();
        removeSecondGroupAndRestart();
        assertThat(stage.readAfter(tokenOf(alone), 0, "price.get", "{}").code()).isEqualTo("ok");
    }

    @Test
    void aLostTokenIsStillRefusedAfterTheRemovalOfAGroup() {
        begin(new Topology(3, 3), 1);
        Stage.Reply lost = loseAnUpdate();
        removeSecondGroupAndRestart();
        assertThat(stage.readAfter(tokenOf(lost), 0, "price.get", "{}").code()).isEqualTo("bad_token");
    }

    @Test
    void andAfterManyRestarts() {
        begin(new Topology(1, 1), 1);
        Stage.Reply kept = put("kept");
        Stage.Reply lost = loseAnUpdate();
        for (int restart = 0; restart < 70; restart++) {
            cluster.machine(0).kill();
            stage.runFor(2_000);
            cluster.machine(0).start();
            cluster.awaitReady();
        }
        assertRefused(lost);
        assertTaken(kept);
    }

    /** Reads that ask for the time take frames that no block has, also while the groups are coming back. */
    @ParameterizedTest
    @MethodSource("seeds")
    void noTrueTokenIsRefused(long seed) {
        var random = new SplittableRandom(seed);
        begin(new Topology(random.nextInt(1, 4), random.nextBoolean() ? 1 : 3).withReadersApart(1), seed);
        List<Machine> all = cluster.machines();
        List<Stage.Reply> replies = new ArrayList<>();
        for (int outage = 0; outage < 3; outage++) {
            all.stream().filter(each -> cluster.topology().isVoter(each.node())).forEach(Machine::kill);
            int downSteps = random.nextInt(60, 200);
            for (int step = 0; step < downSteps + 150; step++) {
                Machine machine = all.get(random.nextInt(all.size()));
                if (step >= downSteps) {
                    machine.start();
                }
                if (machine.isRunning()) {
                    String call = random.nextBoolean() ? "price.time" : "desk.time";
                    replies.add(stage.startReadWithin(5_000, machine.node(), call, 0));
                }
                stage.runFor(20);
            }
            startAll();
        }
        stopAndCopy();
        startAll();
        List<String> tokens = replies.stream()
                .filter(reply -> reply.hasCome() && reply.code().equals("ok"))
                .map(OldClusterTest::tokenOf)
                .distinct()
                .toList();
        assertThat(tokens).isNotEmpty();
        assertThat(tokens)
                .map(token -> stage.readAfter(token, 0, "price.get", "{}").code())
                .containsOnly("ok");
    }

    @Test
    void idsStayExactInJavaScriptWhateverTheClocksSay() {
        begin(new Topology(1, 1), 1);
        for (long years = 10; years <= 100; years += 10) {
            stopAndCopy();
            cluster.machine(0).clocks().misset(years * 365 * 86_400_000_000L);
            startAll();
        }
        assertThat(put("late").result().asLong()).isBetween(1L << 32, 1L << 53);
    }

    private void begin(Topology topology, long seed) {
        stage = new Stage(JAR, topology, Limits.DEFAULTS, 256 << 20, seed);
        cluster = stage.cluster;
        stage.runFor(1_500);
    }

    private Stage.Reply updateWhileOnlyOneGroupRuns() {
        List.of(0, 2).forEach(group -> cluster.group(group).forEach(Machine::kill));
        stage.runFor(3_000);
        Stage.Reply reply = stage.update(3, "desk.draw", "{}");
        stage.runFor(3_000);
        return reply;
    }

    private Stage.Reply loseAnUpdate() {
        List<MemoryDisk> copies = stopAndCopy();
        startAll();
        Stage.Reply lost = put("lost");
        putBack(copies);
        startAll();
        return lost;
    }

    private void removeSecondGroupAndRestart() {
        stage.administer(0, 1, new Command.MoveShard("desk", 0)).body();
        stage.runFor(3_000);
        cluster.begin(NextEpoch.removeGroup(cluster.topology(), 1));
        cluster.machines().forEach(machine -> machine.hear(cluster.topology()));
        stage.runFor(1_000);
        cluster.machines().forEach(Machine::kill);
        List.of(0, 2).forEach(group -> cluster.group(group).forEach(Machine::start));
        stage.runFor(5_000);
    }

    private List<MemoryDisk> stopAndCopy() {
        cluster.machines().forEach(each -> each.holder().kill());
        stage.runFor(1_000);
        return copyDisks();
    }

    private List<MemoryDisk> copyDisks() {
        return cluster.machines().stream()
                .map(each -> each.drive().disk().copy())
                .toList();
    }

    private void putBack(List<MemoryDisk> copies) {
        cluster.machines().forEach(each -> each.holder().kill());
        for (int i = 0; i < copies.size(); i++) {
            cluster.machines().get(i).drive().insert(copies.get(i));
        }
        stage.runFor(300);
    }

    private void putBackWithClocks(List<MemoryDisk> copies, long copiedAt) {
        putBack(copies);
        cluster.machines()
                .forEach(each ->
                        each.clocks().misset(copiedAt - cluster.timeline().nowMicros()));
        startAll();
        stage.runFor(15_000);
    }

    private void startAll() {
        cluster.machines().forEach(each -> each.holder().start());
        stage.runFor(3_000);
        cluster.awaitReady();
    }

    private void assertRefused(Stage.Reply lost) {
        String token = tokenOf(lost);
        String both = tokenOf(stage.update(0, "desk.draw", "{}")) + "~" + token;
        for (Machine machine : cluster.machines()) {
            int node = machine.node();
            assertThat(List.of(
                            stage.readAfter(token, node, "price.get", "{}"),
                            stage.readAfter(both, node, "price.get", "{}"),
                            stage.updateAfter(token, node, "price.put", "'no'", null),
                            stage.export(node, (exports, done) -> exports.changes("price", "text", token, done))))
                    .map(Stage.Reply::code)
                    .containsOnly("bad_token");
        }
    }

    private void assertTaken(Stage.Reply reply) {
        assertThat(cluster.machines())
                .map(each -> stage.readAfter(tokenOf(reply), each.node(), "price.get", "{}")
                        .code())
                .containsOnly("ok");
    }

    private Stage.Reply put(String text) {
        return stage.update(0, "price.put", "'" + text + "'");
    }

    private Stage.Reply putAndRead(String text) {
        return stage.readAfter(tokenOf(put(text)), 0, "price.get", "{}");
    }

    private static String tokenOf(Stage.Reply reply) {
        return reply.body().get("token").asText();
    }
}
