package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A group's room is a part of its disks. Rows and queues each have their own, and a table may declare less. */
class DiskRoomTest {
    /** It has 8 MiB for rows, and 2 MiB for queues and kept replies. */
    private static final long SMALL_DISK_BYTES = 48 << 20;

    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}
            record Taken(int key, String text) {}
            @Service(name = "front") class Front {
                static final Table<Integer, String> ROWS = Table.of("rows", Integer.class, String.class);
                static final Table<Integer, String> AUDIT = Table.of("audit", Integer.class, String.class).limitedTo(1 << 20);
                @Exposed public static void add(Update cx, int key) {
                    for (int i = 0; i < 40; i++) { cx.put(ROWS, 40 * key + i, "x".repeat(5_000)); }
                }
                @Exposed public static void audit(Update cx, int key) { cx.put(AUDIT, key, "x".repeat(10_000)); }
                @Exposed public static void forget(Update cx, int key) { cx.delete(AUDIT, key); cx.delete(AUDIT, key + 1); }
                @Exposed public static int audited(Read cx) { return cx.scan(AUDIT, null, null, 1_000).size(); }
                @Exposed public static String talk(Update cx, int turn) { return "x".repeat(40_000); }
                @Exposed public static Taken take(Update cx, int key) {
                    String text = cx.get(ROWS, key).orElseThrow();
                    cx.delete(ROWS, key);
                    return new Taken(key, text + "x".repeat(200));
                }
                @Exposed public static void post(Update cx, int turn) { cx.send(Back::hear, "x".repeat(50_000)); }
                @Exposed public static void later(Update cx) { cx.sendAt(cx.now().plusSeconds(5), Front::post, 0); }
                @Exposed public static void flood(Update cx) { for (int i = 0; i < 100; i++) { cx.send(Front::post, i); } }
            }
            @Service(name = "back") class Back {
                static final Table<Integer, String> ROWS = Table.of("rows", Integer.class, String.class);
                @Exposed public static void add(Update cx, int key) { cx.put(ROWS, key, "x".repeat(100_000)); }
                static final Table<Integer, Integer> HEARD = Table.of("heard", Integer.class, Integer.class);
                public static void hear(Update cx, String text) { cx.put(HEARD, 0, cx.get(HEARD, 0).orElse(0) + 1); }
                @Exposed public static int heard(Read cx) { return cx.get(HEARD, 0).orElse(0); }
            }
            """);

    @Test
    void aFullDiskRefusesGrowthSaysSoAndTakesDeletesThatReturnTheirRows() {
        Stage stage = onDisksOf(SMALL_DISK_BYTES);
        assertThat(repeatUntilRefused(stage, "front.add")).contains("limit of data (8 MiB, a third of the disk)");
        assertThat(gauge(stage, "refuses_for_room")).isOne();
        assertThat(keyed(stage, "front.talk", 70)).startsWith("ok").endsWith("overloaded");
        assertThat(gauge(stage, "state_bytes")).isLessThan(10L << 20);

        assertThat(keyed(stage, "front.take", 100)).containsOnly("ok");
        stage.runFor(10_000);
        assertThat(gauge(stage, "refuses_for_room")).isZero();
    }

    @Test
    void groupsOnSharedNodesDivideOneRoomAndAFullOneLeavesTheOtherAPart() {
        Stage stage = onDisksOf(SMALL_DISK_BYTES, new Topology(2, 3).onSharedNodes(3));
        assertThat(repeatUntilRefused(stage, "front.add")).contains("(6 MiB, its part of a third of the disk)");
        stage.runFor(2_000);
        assertThat(stage.update(0, "back.add", 0).code()).isEqualTo("ok");
        assertThat(repeatUntilRefused(stage, "back.add")).contains("(2 MiB, its part of a third of the disk)");
    }

    @Test
    void theDisksOfAMajorityCountAndThatOfOneFollowerDoesNot() {
        Stage stage = onDisksOf(1L << 40);
        Machine leader = stage.cluster.awaitLeader(0);
        List<Machine> followers = stage.cluster.group(0).stream()
                .filter(machine -> machine != leader)
                .toList();
        followers.getFirst().drive().resize(0);
        stage.runFor(2_000);
        assertThat(stage.update(0, "front.add", 0).code()).isEqualTo("ok");
        followers.getLast().drive().resize(0);
        stage.runFor(2_000);
        assertThat(stage.update(0, "front.add", 1).code()).isEqualTo("overloaded");
        assertThat(stage.update(0, "front.take", 1).code()).isEqualTo("ok");
        followers.getLast().drive().resize(1L << 40);
        stage.runFor(5_000);
        assertThat(stage.update(0, "front.add", 1).code()).isEqualTo("ok");
    }

    @Test
    void messagesForAGroupThatIsDownHoldBackTheirClientsAndLeaveTheRoomForRows() {
        Stage stage = onDisksOf(SMALL_DISK_BYTES);
        stage.cluster.group(1).forEach(Machine::kill);
        assertThat(repeatUntilRefused(stage, "front.post")).contains("the queues of g0 are full");
        repeatUntilRefused(stage, "front.add");
        assertThat(gauge(stage, "data_bytes")).isBetween((8L << 20) - 210_000, 8L << 20);
    }

    @Test
    void handlersThatSendToAGroupThatIsDownWaitAndLeaveRoomForClients() {
        Stage stage = floodedDuringAnOutage();
        assertThat(gauge(stage, "failed_messages")).isZero();
        assertThat(gauge(stage, "stalled_inboxes")).isOne();
        assertThat(gauge(stage, "queued_message_bytes")).isBetween(1_520_000L, 1_630_000L);
        assertThat(keyed(stage, "front.talk", 5)).containsOnly("ok");

        stage.cluster.group(1).forEach(Machine::start);
        stage.runFor(8_000);
        assertThat(stage.read(0, "back.heard", "{}").result().asInt()).isEqualTo(100);
    }

    @Test
    void anOperatorCanFailTheMessagesThatWaitForRoom() {
        Stage stage = floodedDuringAnOutage();
        stage.administer(0, 0, new Command.Messages(new Triage(Triage.Verb.SKIP, "front:front")))
                .body();
        stage.runFor(2_000);
        assertThat(gauge(stage, "failed_messages")).isPositive();
        assertThat(gauge(stage, "failed_messages") + gauge(stage, "waiting_messages"))
                .isEqualTo(100);
        assertThat(gauge(stage, "stalled_inboxes")).isZero();
    }

    @Test
    void aBurstOfLongRepliesStopsAtTheRoomAndGivesItBack() {
        Stage stage = onDisksOf(SMALL_DISK_BYTES);
        List<Stage.Reply> replies = IntStream.range(0, 200)
                .mapToObj(turn -> stage.startUpdate(0, "front.talk", turn, null))
                .toList();

        assertThat(replies).map(reply -> stage.await(reply).code()).containsOnly("ok", "overloaded");
        // Two replies come first. The others share a row, which counts for whole pages of 2 MiB.
        assertThat(gauge(stage, "state_bytes")).isBetween(2L << 20, (2L << 20) + 90_000);
        assertThat(replies).filteredOn(reply -> reply.code().equals("ok")).hasSizeBetween(26, 52);
        stage.runFor(10_000);
        assertThat(stage.update(0, "front.talk", 0).code()).isEqualTo("ok");
    }

    @Test
    void aTimerWaitsWhileKeptRepliesFillTheRoom() {
        Stage stage = onDisksOf(SMALL_DISK_BYTES);
        stage.update(0, "front.later", "{}").body();
        assertThat(keyed(stage, "front.talk", 70)).endsWith("overloaded");
        stage.runFor(8_000);
        assertThat(gauge(stage, "failed_messages")).isZero();
        assertThat(stage.read(0, "back.heard", "{}").result().asInt()).isZero();

        stage.cluster.machines().forEach(machine -> machine.drive().resize(2 * SMALL_DISK_BYTES));
        stage.runFor(3_000);
        assertThat(stage.read(0, "back.heard", "{}").result().asInt()).isOne();
    }

    @Test
    void aTableStopsAtItsLimitEvictsNothingAndStopsNoOther() {
        Stage stage = new Stage(JAR, 2);
        IntStream.range(0, 6).forEach(key -> stage.update(0, "front.audit", key).body());
        List<Stage.Reply> burst = IntStream.range(6, 300)
                .mapToObj(key -> stage.startUpdate(0, "front.audit", key, null))
                .toList();
        long taken = 6
                + burst.stream()
                        .filter(reply -> stage.await(reply).code().equals("ok"))
                        .count();
        assertThat(taken).isBetween(103L, 104L);
        assertThat(stage.update(0, "front.audit", 300).message()).contains("the table front.audit is at its limit");
        assertThat(gauge(stage, "refuses_for_room")).isOne();
        assertThat(stage.read(0, "front.audited", "{}").result().asLong()).isEqualTo(taken);

        assertThat(stage.update(0, "front.add", 0).code()).isEqualTo("ok");
        assertThat(stage.update(0, "front.audit", 5).code()).as("no larger").isEqualTo("ok");
        assertThat(stage.update(0, "front.forget", 0).code()).isEqualTo("ok");
        assertThat(stage.update(0, "front.audit", 300).code()).isEqualTo("ok");
    }

    private static Stage floodedDuringAnOutage() {
        Stage stage = onDisksOf(SMALL_DISK_BYTES);
        stage.cluster.group(1).forEach(Machine::kill);
        stage.update(0, "front.flood", "{}").body();
        stage.runFor(4_000);
        return stage;
    }

    private static Stage onDisksOf(long bytes) {
        return onDisksOf(bytes, new Topology(2, 3));
    }

    private static Stage onDisksOf(long bytes, Topology topology) {
        var cluster = new SimulatedCluster(topology, Limits.DEFAULTS, 64 << 20, 1);
        cluster.machines().forEach(machine -> machine.drive().resize(bytes));
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();
        cluster.deploy(JAR, 1);
        return new Stage(cluster);
    }

    private static String repeatUntilRefused(Stage stage, String call) {
        return IntStream.range(0, 400)
                .mapToObj(turn -> stage.update(0, call, turn))
                .filter(reply -> !reply.code().equals("ok"))
                .findFirst()
                .orElseThrow()
                .message();
    }

    private static List<String> keyed(Stage stage, String call, int times) {
        return IntStream.range(0, times)
                .mapToObj(turn -> stage.await(stage.startUpdate(0, call, turn, call + turn))
                        .code())
                .toList();
    }

    private static long gauge(Stage stage, String name) {
        return stage.cluster.awaitLeader(0).replica().status().gauges().get(name);
    }
}
