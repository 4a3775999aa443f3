package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.across.message.TimerQuery;
import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Many timers at once: due together, in a resharding, and before an operator. */
class TimerBacklogTest {
    private static final String SOURCE = """
            @Application(name = "clock", services = {Setter.class, Bell.class, Horn.class}) class Clock {}
            record Wish(@ShardKey int key, int count, long afterMs, boolean horn) {}
            record Alarm(@ShardKey int key, long number) {}
            record Last(long number, long timer) {}
            @Service(name = "setter", shards = 2) class Setter {
                static final Table<Integer, Last> LAST = Table.of("last", Integer.class, Last.class).shardedByKey();
                @Exposed public static long set(Update cx, Wish wish) {
                    Last last = cx.get(LAST, wish.key()).orElse(new Last(0, 0));
                    for (int i = 0; i < wish.count(); i++) {
                        Instant due = cx.now().plusMillis(wish.afterMs());
                        last = new Last(last.number() + 1, wish.horn()
                                ? cx.sendAt(due, Horn::blow, 0)
                                : %s);
                    }
                    cx.put(LAST, wish.key(), last);
                    return last.timer();
                }
                @Exposed public static boolean cancel(Update cx, @ShardKey int key) {
                    return cx.cancel(cx.get(LAST, key).orElseThrow().timer());
                }
                @Exposed public static void knock(Update cx, @ShardKey int key) { cx.send(Bell::touch, key); }
            }
            @Service(name = "bell", shards = 2) class Bell {
                static final Table<Integer, Long> RUNG = Table.of("rung", Integer.class, Long.class).shardedByKey();
                static final Table<Integer, Long> TOUCHED = Table.of("touched", Integer.class, Long.class).shardedByKey();
                %s static void ring(Update cx, Alarm alarm) {
                    long before = cx.get(RUNG, alarm.key()).orElse(0L);
                    cx.put(RUNG, alarm.key(), before + 1 == alarm.number() ? alarm.number() : Long.MIN_VALUE);
                }
                public static void touch(Update cx, @ShardKey int key) { cx.put(TOUCHED, key, cx.get(RUNG, key).orElse(0L)); }
                @Exposed public static long rung(Read cx, @ShardKey int key) { return cx.get(RUNG, key).orElse(0L); }
                @Exposed public static long touched(Read cx, @ShardKey int key) { return cx.get(TOUCHED, key).orElse(-1L); }
            }
            @Service(name = "horn") class Horn {
                static final Table<Integer, Integer> BLOWN = Table.of("blown", Integer.class, Integer.class);
                public static void blow(Update cx, int key) { cx.put(BLOWN, key, cx.get(BLOWN, key).orElse(0) + 1); }
                @Exposed public static int blown(Read cx) { return cx.get(BLOWN, 0).orElse(0); }
            }
            """;
    private static final byte[] JAR = TestJars.compile(
            SOURCE.formatted("cx.sendAt(due, Bell::ring, new Alarm(wish.key(), last.number() + 1))", "public"));
    private static final long HOUR_MS = 3_600_000;

    /** The setter lies in g0 and g1, the bell in g2 and g3, and the horn in g0. */
    private final Stage stage = new Stage(JAR, new Topology(4, 1), Limits.DEFAULTS, 256 << 20, 1);

    @Test
    void aBacklogRefusesNoUpdateAndHoldsUpNoOtherAddressee() {
        IntStream.range(0, 3).forEach(_ -> set(1, 10_000, 1_000, false));
        set(1, 1, 1_000, true);
        List<Machine> bells = List.of(stage.cluster.machine(2), stage.cluster.machine(3));
        bells.forEach(Machine::cutPower);
        stage.runFor(3_000);

        assertThat(stage.update(0, "setter.knock", 1).code()).isEqualTo("ok");
        assertThat(stage.read(0, "horn.blown", "{}").outcome()).isEqualTo("1");
        set(1, 1, -HOUR_MS, true);
        stage.awaitOutcome(0, "horn.blown", "{}", "2");

        bells.forEach(Machine::start);
        stage.awaitOutcome(0, "bell.rung", 1, "30000");
        assertThat(stage.read(0, "bell.touched", 1).result().asLong())
                .as("timers that ran before the message")
                .isBetween(1L, 2_048L);
    }

    @Test
    void aQueueThatClientsKeepFullStillTakesTimers() {
        Stage small =
                new Stage(JAR, new Topology(4, 1), Limits.DEFAULTS.with(Limit.QUEUED_MESSAGES, 100), 256 << 20, 1);
        small.cluster.network().add(LinkFault.lag(Set.of(2, 3), Set.of(0, 1), 80_000));
        small.update(0, "setter.set", "{'key':1,'count':20,'afterMs':500,'horn':false}")
                .result();
        for (int ms = 0; ms < 1_500; ms++) {
            small.startUpdate(0, "setter.knock", 1, null);
            small.runFor(1);
        }

        assertThat(small.count(Counter.TIMERS_FIRED)).isEqualTo(20);
    }

    @Test
    void dueTimersGoThroughSplitsAndMergesOfBothEndsInOrder() {
        IntStream.range(0, 8).forEach(key -> set(key, 4_000, 100, false));
        reshard("bell", 8);
        reshard("setter", 4);

        IntStream.range(0, 8).forEach(key -> set(key, 1_000, 3_000, false));
        reshard("bell", 2);
        reshard("setter", 2);

        IntStream.range(0, 8).forEach(key -> stage.awaitOutcome(0, "bell.rung", key, "5000"));
        stage.cluster.await("the queues to empty", () -> stage.warnings().isEmpty());
    }

    @Test
    void aKeyCancelsItsTimerAtEveryMomentOfASplit() {
        IntStream.range(0, 200).forEach(key -> set(key, 100, HOUR_MS, false));
        List<Stage.Reply> cancels = new ArrayList<>();
        for (int key = 199; key >= 0; key--) {
            stage.cluster.administer(0, 0, new Command.ReshardService("setter", 8), _ -> {});
            cancels.add(stage.startUpdate(0, "setter.cancel", key, null));
            stage.runFor(4);
        }
        stage.runFor(1_000);

        assertThat(cancels).extracting(Stage.Reply::outcome).containsOnly("true");
        assertThat(stage.cluster.machine(0).replica().catalog().service("setter"))
                .hasSize(8);
    }

    @Test
    void aShardThatIsMergedAwayAndComesBackElsewhereGoesOnCounting() {
        reshard("bell", 4);
        IntStream.range(0, 20).forEach(key -> set(key, 1, 0, false));
        stage.runFor(500);
        reshard("bell", 2);
        stage.administer(0, 3, new Command.MoveShard("bell-1", 0)).body();
        stage.runFor(2_000);
        reshard("bell", 4);
        IntStream.range(0, 20).forEach(key -> set(key, 1, 0, false));

        IntStream.range(0, 20).forEach(key -> stage.awaitOutcome(0, "bell.rung", key, "2"));
    }

    @Test
    void noVersionMayRemoveTheHandlerOfATimerWhoseShardWasMergedAway() {
        reshard("bell", 4);
        int key = IntStream.range(0, 100)
                .filter(each -> stage.read(0, "bell-3.rung", each).code().equals("ok"))
                .findFirst()
                .orElseThrow();
        set(key, 1, HOUR_MS, false);
        stage.cluster.deploy(TestJars.compile(SOURCE.formatted("0L", "public")), 1);
        reshard("bell", 2);

        assertThatThrownBy(() -> stage.cluster.deploy(TestJars.compile(SOURCE.formatted("0L", "")), 1))
                .hasMessageContaining("bell.ring");
    }

    @Test
    void anOperatorListsAndCancelsThemAPageAtATime() {
        long first = set(1, 1, HOUR_MS, false);
        set(1, 5_000, 2 * HOUR_MS, true);
        set(1, 2, 3 * HOUR_MS, false);
        var all = new TimerQuery("", "", "", 0, Timer.Place.FIRST);

        assertThat(pages(Triage.Verb.LIST_TIMERS, all)).hasSizeGreaterThan(2).allMatch(count -> count <= 2_000);
        assertThat(sum(Triage.Verb.LIST_TIMERS, all)).isEqualTo(5_003);
        assertThat(sum(Triage.Verb.CANCEL_TIMERS, new TimerQuery("bell", "", "", 0, Timer.Place.FIRST)))
                .isZero();
        assertThat(sum(Triage.Verb.CANCEL_TIMERS, new TimerQuery("", "", "", first, Timer.Place.FIRST)))
                .isEqualTo(1);
        assertThat(sum(Triage.Verb.CANCEL_TIMERS, new TimerQuery("setter", "horn", "blow", 0, Timer.Place.FIRST)))
                .isEqualTo(5_000);
        assertThat(sum(Triage.Verb.LIST_TIMERS, all)).isEqualTo(2);
        assertThat(stage.administer(0, 0, new Command.Messages(new Triage(Triage.Verb.LIST_TIMERS, "x")))
                        .code())
                .isEqualTo("bad_request");
    }

    /** Otherwise a walk would never catch up with an application that sets a timer in each block. */
    @Test
    void aPageThatReachesTheLastTimerEndsTheWalk() {
        set(1, 3, HOUR_MS, false);

        assertThat(pages(Triage.Verb.LIST_TIMERS, new TimerQuery("", "", "", 0, Timer.Place.FIRST)))
                .containsExactlyInAnyOrder(3, 0, 0, 0);
    }

    private int sum(Triage.Verb verb, TimerQuery query) {
        return pages(verb, query).stream().mapToInt(Integer::intValue).sum();
    }

    private List<Integer> pages(Triage.Verb verb, TimerQuery query) {
        List<Integer> counts = new ArrayList<>();
        for (int group = 0; group < 4; group++) {
            for (TimerQuery next = query; next != null; ) {
                JsonNode page = stage.administer(0, group, new Command.Messages(new Triage(verb, next.toText())))
                        .body();
                counts.add(page.get("result").asInt());
                next = page.has("next_id")
                        ? query.startingAt(new Timer.Place(
                                page.get("next_due_micros").asLong(),
                                page.get("next_id").asLong()))
                        : null;
            }
        }
        return counts;
    }

    private void reshard(String service, int shards) {
        int group = stage.cluster.machine(0).replica().status().services().get(service + "-0");
        stage.cluster.await(service + " to have " + shards + " shards", () -> {
            Stage.Reply reply = stage.administer(0, group, new Command.ReshardService(service, shards));
            return reply.code().equals("ok")
                    && reply.body().get("stage").asText().equals("done");
        });
        stage.cluster.await(
                "every group to finish",
                () -> stage.warnings().stream().noneMatch(warning -> warning.contains("no longer needs")));
    }

    private long set(int key, int count, long afterMs, boolean horn) {
        String wish = "{'key':%d,'count':%d,'afterMs':%d,'horn':%s}".formatted(key, count, afterMs, horn);
        return stage.update(0, "setter.set", wish).result().asLong();
    }
}
