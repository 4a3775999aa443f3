package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Handlers that turn small messages into large ones never wait for each other, however far the queues outgrow the room for rows. */
class SwellingQueuesTest {
    private static final int MESSAGES = 300;
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "post", services = {Desk.class, Gate.class}) class Post {}

            @Service(name = "desk", shards = 12) class Desk {
                static final Table<Long, String> FILED = Table.of("filed", Long.class, String.class).perShard();
                record Job(@ShardKey int key, int next, int keep, String text) {}

                @Exposed public static void one(Update cx, @ShardKey int keep) { for (int i = 0; i < 300; i++) { cx.send(Desk::render, new Job(1, 2, i % 10 == 0 ? keep : 1, "")); } }
                @Exposed public static void many(Update cx, @ShardKey int keep) { for (int i = 0; i < 300; i++) { cx.send(Desk::render, new Job(i % 17, i, keep, "")); } }
                @Exposed public static void ask(Update cx, @ShardKey int keep) { for (int i = 0; i < 300; i++) { cx.send(Desk::print, 2, Desk::printed, keep); } }
                public static void render(Update cx, Job job) { cx.send(Desk::file, new Job(job.next(), 0, job.keep(), "x".repeat(100_000))); }
                public static String print(Update cx, @ShardKey int key) { return "x".repeat(100_000); }
                public static void printed(Update cx, Integer keep, Outcome<String> outcome) { file(cx, new Job(0, 0, keep, "")); }
                public static void file(Update cx, Job job) { cx.call(Gate::open, 0); cx.put(FILED, cx.newId(), "x".repeat(job.keep())); }
                public static int here(Read cx, int unused) { return cx.scan(FILED, null, null, 1_000).size(); }
                @Exposed public static int count(Read cx, @ShardKey int unused) { return cx.askAll(Desk::here, 0).get().stream().mapToInt(n -> n).sum(); }
            }

            @Service(name = "gate") class Gate {
                public static boolean open(Read cx, int unused) { return true; }
            }
            """);

    private Stage stage;

    /** The first keeps more of some messages than they held, and the second fills many queues that are all short. */
    @ParameterizedTest
    @CsvSource({"one, 150000", "many, 1", "ask, 1"})
    void allRunOnceTheirReceiversCan(String call, int keep) {
        begin();
        stage.update(0, "desk." + call, keep).result();
        stage.runFor(10_000);
        assertThat(stage.warnings()).noneMatch(text -> text.contains("limit of data"));

        stage.cluster.group(1).forEach(Machine::start);
        stage.runFor(20_000);

        assertThat(stage.read(0, "desk.count", 0).result().asInt())
                .as("%s", stage.warnings())
                .isEqualTo(MESSAGES);
    }

    private void begin() {
        stage = Stage.cramped(JAR, 2, 48);
        stage.cluster.awaitLeader(0).replica().status().services().forEach((shard, group) -> {
            int home = shard.equals("gate") ? 1 : 0;
            if (group != home) {
                stage.administer(0, group, new Command.MoveShard(shard, home)).body();
                stage.runFor(1_000);
            }
        });
        stage.cluster.group(1).forEach(Machine::kill);
    }
}
