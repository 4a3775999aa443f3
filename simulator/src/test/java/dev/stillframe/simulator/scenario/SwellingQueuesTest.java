package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Handlers that turn small messages into large ones fill the queues' room, and still never wait for each other for good. */
class SwellingQueuesTest {

    /** It has 4 MiB for queues, and the messages come to 8 MB or more. */
    private static final long DISK_BYTES = 96 << 20;

    private static final long ROOM_BYTES = 4 << 20;
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "post", services = {Desk.class, Gate.class, Notary.class, Porter.class}) class Post {}

            @Service(name = "desk", shards = 12) class Desk {
                static final Table<Long, String> FILED = Table.of("filed", Long.class, String.class).perShard();
                record Job(@ShardKey int key, int next, int keep, String text) {}

                @Exposed public static void one(Update cx, @ShardKey int keep) { for (int i = 0; i < 300; i++) { cx.send(Desk::render, new Job(1, 2, i % 10 == 0 ? keep : 1, "")); } }
                @Exposed public static void many(Update cx, @ShardKey int keep) { for (int i = 0; i < 300; i++) { cx.send(Desk::render, new Job(i % 17, i, keep, "")); } }
                @Exposed public static void ask(Update cx, @ShardKey int keep) { for (int i = 0; i < 300; i++) { cx.send(Desk::print, 2, Desk::printed, keep); } }
                @Exposed public static void swell(Update cx, @ShardKey int keep) { for (int i = 0; i < 80; i++) { cx.send(Desk::draft, new Job(i % 17, i, keep, "")); } }
                @Exposed public static void muse(Update cx, @ShardKey int keep) { for (int i = 0; i < 700; i++) { cx.send(Desk::print, keep, Desk::printed, keep); } }
                @Exposed public static void breed(Update cx, Job job) { for (int i = 0; i < 2; i++) { cx.send(Desk::breed, new Job(0, 0, 0, "x".repeat(100_000))); } }
                public static void draft(Update cx, Job job) { cx.send(Notary::sign, new Job(job.next(), 0, 0, "x".repeat(100_000))); }
                public static void render(Update cx, Job job) { cx.send(Desk::file, new Job(job.next(), 0, job.keep(), "x".repeat(100_000))); }
                public static String print(Update cx, @ShardKey int key) { return "x".repeat(100_000); }
                public static void printed(Update cx, Integer keep, Outcome<String> outcome) { file(cx, new Job(0, 0, keep, "")); }
                public static void file(Update cx, Job job) { cx.call(Gate::open, 0); cx.put(FILED, cx.newId(), "x".repeat(job.keep())); }
                public static int here(Read cx, int unused) { return cx.scan(FILED, null, null, 1_000).size(); }
                @Exposed public static int count(Read cx, @ShardKey int unused) { return cx.askAll(Desk::here, 0).get().stream().mapToInt(n -> n).sum(); }
            }

            @Service(name = "notary", shards = 8) class Notary {
                public static void sign(Update cx, Desk.Job job) { cx.call(Gate::open, 0); cx.send(Porter::wrap, job.text() + "x".repeat(20_000)); }
                public static void keep(Update cx, Desk.Job job) { cx.send(Desk::file, new Desk.Job(0, 0, 1, "")); }
            }

            @Service(name = "porter") class Porter {
                @Exposed public static String greet(Update cx) { return "x".repeat(150_000); }
                public static void wrap(Update cx, String text) { cx.send(Notary::keep, new Desk.Job(0, 0, 0, text + "x".repeat(20_000))); }
            }

            @Service(name = "gate") class Gate {
                public static boolean open(Read cx, int unused) { return true; }
            }
            """);

    private Stage stage;

    /** The first keeps more of some messages than they held, and the second fills many queues that are all short. */
    @ParameterizedTest
    @CsvSource({"one, 150000, 0, 300", "many, 1, 0, 300", "ask, 1, 0, 300"})
    void allRunOnceTheirReceiversCan(String call, int keep, int notaryGroup, int messages) {
        begin(Limits.DEFAULTS, DISK_BYTES, notaryGroup);
        stage.cluster.group(1).forEach(Machine::kill);
        stage.update(0, "desk." + call, keep).result();
        stage.runFor(10_000);
        assertThat(stage.warnings())
                .anyMatch(text -> text.matches(".*(no room for more queued|queues of g0 are full).*"));
        assertThat(stage.warnings())
                .noneMatch(text -> text.contains("limit of data") || text.contains("g0 does not answer"));
        assertThat(gauge("state_bytes") - gauge("data_bytes")).isBetween(ROOM_BYTES / 4 * 3, ROOM_BYTES);
        assertThat(stage.update(0, "porter.greet", "{}").code()).isEqualTo("ok");

        stage.cluster.group(1).forEach(Machine::start);
        assertFiled(messages);
    }

    @Test
    void messagesThatFillManyQueuesAndThenGrowAllRun() {
        allRunOnceTheirReceiversCan("swell", 1, 0, 80);
    }

    @Test
    void soDoThoseThatJamTwoGroups() {
        allRunOnceTheirReceiversCan("swell", 1, 2, 80);
    }

    /** All 70 MB of outcomes lie behind the last request, and the limit of data leaves the queues 64 MiB. */
    @Test
    void aShardHearsMoreOutcomesFromItselfThanTheRoomHolds() {
        begin(Limits.DEFAULTS.with(Limit.DATA_MIB, 24), 1L << 40, 0);
        stage.cluster.group(1).forEach(Machine::kill);
        stage.update(0, "desk.muse", 1).result();
        stage.runFor(10_000);
        assertThat(gauge("state_bytes")).isGreaterThan(70_000_000);
        assertThat(stage.update(0, "porter.greet", "{}").code()).isEqualTo("ok");

        stage.cluster.group(1).forEach(Machine::start);
        assertFiled(700);
    }

    @Test
    void handlersThatMultiplyTheirMessagesGetNoMoreRoom() {
        begin(Limits.DEFAULTS.with(Limit.DATA_MIB, 24), 2L << 30, 0);
        stage.update(0, "desk.breed", "{'key': 0, 'next': 0, 'keep': 0, 'text': ''}")
                .result();
        stage.runFor(3_000);

        assertThat(gauge("state_bytes")).isBetween(47L << 20, 49L << 20);
    }

    private void begin(Limits limits, long diskBytes, int notaryGroup) {
        var cluster = new SimulatedCluster(new Topology(3, diskBytes > DISK_BYTES ? 1 : 3), limits, 48 << 20, 1);
        cluster.machines().forEach(machine -> machine.drive().resize(diskBytes));
        cluster.machines().forEach(Machine::start);
        cluster.awaitReady();
        cluster.deploy(JAR, 1);
        stage = new Stage(cluster);
        cluster.awaitLeader(0).replica().status().services().forEach((shard, group) -> {
            int home = shard.equals("gate") ? 1 : shard.startsWith("notary") ? notaryGroup : 0;
            if (group != home) {
                stage.administer(0, group, new Command.MoveShard(shard, home)).body();
                stage.runFor(200);
            }
        });
    }

    private void assertFiled(int count) {
        for (int second = 0; second < 20 && filed() < count; second++) {
            stage.runFor(1_000);
        }
        assertThat(filed()).as("%s", stage.warnings()).isEqualTo(count);
        assertThat(gauge("failed_messages")).isZero();
    }

    private int filed() {
        return stage.read(0, "desk.count", 0).result().asInt();
    }

    private long gauge(String name) {
        return stage.cluster.awaitLeader(0).replica().status().gauges().get(name);
    }
}
