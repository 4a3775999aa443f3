package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.Observer;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What is bounded for each shard or queue is also bounded for all of them together. */
class ManyQueuesTest {
    private static final int SHARDS = 32;

    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Back.class, Clerk.class}) class Shop {}
            @Service(name = "front") class Front {
                @Exposed public static void load(Update cx, int shard) {
                    for (int i = 0; i < 10; i++) { cx.sendToShard(shard, Clerk::file, "x".repeat(100_000)); }
                }
            }
            @Service(name = "back") class Back {
                static final Table<Integer, Integer> DONE = Table.of("done", Integer.class, Integer.class);

                public static void hear(Update cx, String text) { cx.put(DONE, 0, done(cx) + 1); }
                @Exposed public static int count(Read cx) { return cx.get(DONE, 0).orElse(0); }
                static int done(Update cx) { return cx.get(DONE, 0).orElse(0); }
                public static int zero(Read cx, int unused) { return 0; }
            }
            @Service(name = "clerk", shards = 32) class Clerk {
                @Exposed public static void plan(Update cx, long atMillis) {
                    for (int i = 0; i < 10; i++) { cx.sendAt(Instant.ofEpochMilli(atMillis), Back::hear, "x".repeat(50_000)); }
                }
                @Exposed public static long now(Update cx) { return cx.now().toEpochMilli(); }
                public static void file(Update cx, String text) {
                    cx.send(Back::hear, "" + cx.call(Back::zero, 0));
                }
            }
            """);

    private long mostFired;
    private long mostForgotten;

    @Test
    void timersOfManyShardsThatFallDueTogetherTakeManyBlocks() {
        Stage stage = new Stage(JAR, 1, Limits.DEFAULTS, 256 << 20, 1);
        long due = stage.update(0, "clerk-0.now", "{}").result().asLong() + 5_000;
        IntStream.range(0, SHARDS)
                .forEach(shard ->
                        stage.update(0, "clerk-" + shard + ".plan", due).result());
        stage.cluster.observe(new Observer() {
            private long fired;

            @Override
            public void turned(Machine machine) {
                long now = stage.count(Counter.TIMERS_FIRED);
                mostFired = Math.max(mostFired, now - fired);
                fired = now;
            }
        });

        stage.awaitOutcome(0, "back.count", "{}", "" + 10 * SHARDS);
        assertThat(mostFired * 50_000).as("bytes of timers in one block").isBetween(1L, 2L << 20);
        stage.assertUnharmed();
    }

    @Test
    void manyQueuesThatAreAcknowledgedAtOnceAreForgottenInSeveralBlocks() {
        byte[] jar = TestJars.compile("""
                @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}
                @Service(name = "front") class Front {
                    @Exposed public static void load(Update cx, int shard) {
                        for (int i = 0; i < 1_000; i++) { cx.sendToShard(shard, Back::hear, 0); }
                    }
                }
                @Service(name = "back", shards = 96) class Back {
                    public static void hear(Update cx, int unused) {}
                }
                """);
        Stage stage = new Stage(jar, new Topology(2, 1), Limits.DEFAULTS, 256 << 20, 1);
        Machine sender = stage.cluster.machine(0);
        stage.cluster.network().add(LinkFault.cutOneWay(Set.of(1), Set.of(0)));
        IntStream.range(0, 48).forEach(i -> stage.update(0, "front.load", 2 * i).result());
        stage.cluster.await("every message to be handled", () -> stage.count(Counter.MESSAGES_HANDLED) == 48_000);
        long full = stateBytes(sender);
        // It parses the call, and then is cutting its block when the acknowledgements come, so all wait for the next.
        sender.processor().slowJobsBy(800_000);
        stage.startUpdate(0, "front.load", 1, null);
        stage.runFor(900);
        sender.processor().slowJobsBy(0);
        stage.cluster.network().heal();

        stage.cluster.observe(new Observer() {
            private long before = full;

            @Override
            public void turned(Machine machine) {
                long now = stateBytes(sender);
                mostForgotten = Math.max(mostForgotten, before - now);
                before = now;
            }
        });

        stage.cluster.await("all to be forgotten", () -> stateBytes(sender) < full / 10);
        assertThat(mostForgotten).isBetween(full / 4, full / 2);
    }

    private static long stateBytes(Machine machine) {
        return machine.replica().status().gauges().get("state_bytes");
    }

    @Test
    void inboxesThatWaitHoldLittleTogetherAndAreWorkedOff() {
        Stage stage = new Stage(JAR, 3, Limits.DEFAULTS, 256 << 20, 1);
        Machine receiver = stage.cluster.awaitLeader(2);
        int[] shards = IntStream.range(0, SHARDS)
                .filter(shard -> receiver.replica().status().services().get("clerk-" + shard) == 2)
                .toArray();
        stage.cluster.group(1).forEach(Machine::kill);
        for (int round = 0; round < 3; round++) {
            IntStream.of(shards)
                    .forEach(shard -> stage.update(0, "front.load", shard).result());
        }
        stage.runFor(2_000);

        assertThat(HeldArrays.bytesOf(receiver)).isLessThan(16 << 20);
        stage.cluster.group(1).forEach(Machine::start);
        stage.awaitOutcome(0, "back.count", "{}", "" + 30 * shards.length);
    }
}
