package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.Machine;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Messages for later. */
class DelayedMessagesTest {
    private static final String SOURCE = """
            @Application(name = "clock", services = {Setter.class, Bell.class}) class Clock {}
            record Wish(int count, long afterMs) {}
            record Alarm(long number, Instant due) {}
            record Rung(long number, long lateMs) {}
            @Service(name = "setter") class Setter {
                static final Table<Long, Long> TIMERS = Table.of("timers", Long.class, Long.class);
                @Exposed public static void set(Update cx, Wish wish) {
                    Instant due = cx.now().plusMillis(wish.afterMs());
                    for (int i = 0; i < wish.count(); i++) {
                        long number = cx.newId();
                        cx.put(TIMERS, number, %s);
                    }
                }
                @Exposed public static boolean cancelLast(Update cx) {
                    var last = cx.scanBackward(TIMERS, null, null, 1).getFirst();
                    boolean cancelled = cx.cancel(last.value());
                    if (cancelled) { cx.delete(TIMERS, last.key()); }
                    return cancelled;
                }
                @Exposed public static void setAndThrow(Update cx) { set(cx, new Wish(1, 10)); throw new Rejected("no"); }
                @Exposed public static List<Long> numbers(Read cx) {
                    return cx.scan(TIMERS, null, null, 100_000).stream().map(Row::key).toList();
                }
            }
            @Service(name = "bell") class Bell {
                static final Table<Long, Rung> RUNG = Table.of("rung", Long.class, Rung.class);
                %s static void ring(Update cx, Alarm alarm) {
                    long lateMs = Math.floorDiv(Duration.between(alarm.due(), cx.now()).toNanos(), 1_000_000);
                    cx.put(RUNG, cx.newId(), new Rung(alarm.number(), lateMs));
                }
                @Exposed public static List<Rung> rung(Read cx) {
                    return cx.scan(RUNG, null, null, 100_000).stream().map(Row::value).toList();
                }
            }
            """;
    static final byte[] JAR =
            TestJars.compile(SOURCE.formatted("cx.sendAt(due, Bell::ring, new Alarm(number, due))", "public"));

    @Test
    void anIdleClusterRingsOnTimeUnlessItWasCancelled() {
        Stage stage = new Stage(JAR, 2);
        set(stage, 1, 7_123);
        set(stage, 1, -5);
        set(stage, 2, 3_050);
        assertThat(stage.update(0, "setter.cancel_last", "{}").outcome()).isEqualTo("true");
        assertThat(stage.update(0, "setter.set_and_throw", "{}").code()).isEqualTo("rejected");
        stage.runFor(9_000);

        assertThat(stage.update(0, "setter.cancel_last", "{}").outcome())
                .as("too late")
                .isEqualTo("false");
        assertEachRangOnce(stage, 3, 100);
    }

    /** A handler cannot tell, since it is shown no time before its timer's. */
    @Test
    void noneGoesEarlyWithAnother() {
        Stage stage = new Stage(JAR, 2);
        set(stage, 1, 1_000);
        set(stage, 1, 1_040);
        stage.cluster.timeline().runUntil(() -> stage.count(Counter.TIMERS_FIRED) > 0, 2_000_000);
        stage.runFor(40);

        assertThat(stage.count(Counter.TIMERS_FIRED)).isEqualTo(1);
    }

    @Test
    void eachRingsOnceAndWithinASecondWhileLeadersDie() {
        Stage stage = new Stage(JAR, 2, Limits.DEFAULTS.with(Limit.CHECKPOINT_BYTES, 20_000));
        SplittableRandom random = new SplittableRandom(1);
        for (int i = 0; i < 100; i++) {
            set(stage, 3, 3_000 + random.nextInt(20_000));
        }
        for (int round = 0; round < 12; round++) {
            Machine leader = stage.cluster.awaitLeader(round % 2);
            leader.cutPower();
            stage.runFor(1_000 + random.nextInt(500));
            leader.start();
            stage.runFor(1_000);
        }
        assertEachRangOnce(stage, 300, 999);
    }

    @Test
    void thoseThatFellDueDuringAnOutageRingAfterIt() {
        Stage stage = new Stage(JAR, 2, Limits.DEFAULTS.with(Limit.QUEUED_MESSAGES, 100));
        set(stage, 2_000, 1_000);
        stage.cluster.machines().forEach(Machine::cutPower);
        stage.runFor(5_000);
        stage.cluster.machines().forEach(Machine::start);
        stage.cluster.awaitReady();
        stage.runFor(2_000);

        assertEachRangOnce(stage, 2_000, 7_000);
    }

    @Test
    void waitingTimersAddNoBlocks() {
        Stage stage = new Stage(JAR, 2);
        long idle = blocksInTenSeconds(stage);
        set(stage, 20_000, 3_600_000);

        assertThat(blocksInTenSeconds(stage)).isLessThan(idle + idle / 10);
    }

    @Test
    void noVersionMayRemoveAHandlerThatATimerNeeds() {
        Stage stage = new Stage(JAR, 2);
        set(stage, 1, 3_600_000);
        stage.cluster.deploy(TestJars.compile(SOURCE.formatted("0L", "public")), 1);
        byte[] without = TestJars.compile(SOURCE.formatted("0L", ""));

        assertThatThrownBy(() -> stage.cluster.deploy(without, 1))
                .hasMessageContaining("bell.ring: was removed, but messages");
        stage.update(0, "setter.cancel_last", "{}").result();
        stage.cluster.deploy(without, 1);
    }

    private static long blocksInTenSeconds(Stage stage) {
        stage.runFor(2_000);
        long before = stage.count(Counter.BLOCKS_CERTIFIED);
        stage.runFor(10_000);
        return stage.count(Counter.BLOCKS_CERTIFIED) - before;
    }

    static void set(Stage stage, int count, long afterMs) {
        stage.update(0, "setter.set", "{'count':%d,'afterMs':%d}".formatted(count, afterMs))
                .result();
    }

    static void assertEachRangOnce(Stage stage, int count, long mostLateMs) {
        stage.assertUnharmed();
        JsonNode rung = stage.read(0, "bell.rung", "{}").result();
        assertThat(rung.valueStream().map(ring -> ring.get("number").asLong()).sorted())
                .hasSize(count)
                .isEqualTo(stage.read(0, "setter.numbers", "{}")
                        .result()
                        .valueStream()
                        .map(JsonNode::asLong)
                        .toList());
        assertThat(rung)
                .allSatisfy(ring -> assertThat(ring.get("lateMs").asLong()).isBetween(0L, mostLateMs));
    }
}
