package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A shard's timers and its time keep their promises, though its atomic updates commit in another order than they were first tried in. */
class AtomicTimeTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Back.class, Sink.class}) class Shop {}

            @Service(name = "front") class Front {
                static final Table<Integer, Boolean> RUNG = Table.of("rung", Integer.class, Boolean.class);
                static final Table<Integer, Long> LAST = Table.of("last", Integer.class, Long.class);

                @Exposed public static void flood(Update cx, int count) {
                    for (int i = 0; i < count; i++) { cx.sendAt(cx.now(), Sink::take, i); }
                }

                @Exposed public static void remind(Update cx, int n) {
                    cx.sendAt(cx.now(), Front::idle, n);
                    cx.sendAt(cx.now().plusSeconds(3600), Front::idle, n);
                }

                @Exposed @Atomic public static void order(Update cx, int n) {
                    cx.sendAt(cx.now().minusSeconds(1), Front::ring, n);
                    cx.update(Back::next, n);
                }

                public static void idle(Update cx, int n) {}

                public static void ring(Update cx, int n) { cx.put(RUNG, n, true); }

                @Exposed public static int rung(Read cx, int most) { return cx.scan(RUNG, null, null, most).size(); }

                @Exposed public static void clock(Update cx, int n) {
                    if (cx.now().toEpochMilli() < cx.get(LAST, 0).orElse(0L)) { throw new Rejected("the time went back"); }
                    cx.put(LAST, 0, cx.now().toEpochMilli());
                }

                @Exposed @Atomic public static void work(Update cx, int n) {
                    cx.update(Back::next, n);
                    clock(cx, n);
                }

                @Exposed @Atomic public static void chase(Update cx, int n) {
                    if (cx.get(LAST, 0).orElse(0L) % 3 == 0) { cx.call(Back::has, (long) n); }
                    clock(cx, n);
                }

                @Exposed @Atomic public static int due(Update cx, int n) { return cx.call(Back::due, n); }

                @Exposed public static List<Long> ask(Update cx, int n) {
                    cx.call(Back::echo, cx.call(Back::echo, n));
                    return List.of(cx.newId(), cx.now().toEpochMilli());
                }

                @Exposed @Atomic public static List<Long> share(Update cx, int n) {
                    List<Long> told = List.of(cx.newId(), cx.now().toEpochMilli());
                    cx.update(Sink::take, n);
                    return told;
                }
            }

            @Service(name = "back") class Back {
                static final Table<Long, Integer> QUEUE = Table.of("queue", Long.class, Integer.class);

                @Exposed public static void next(Update cx, int n) {
                    var first = cx.scan(QUEUE, null, null, 1);
                    long job = first.isEmpty() ? 1 : first.get(0).key();
                    cx.delete(QUEUE, job);
                    cx.put(QUEUE, job + 1, n);
                }

                public static int due(Read cx, int n) {
                    long now = cx.now().toEpochMilli();
                    return (n % 2 == 0 ? cx.scan(QUEUE, null, now, 9) : cx.scanBackward(QUEUE, null, now, 9)).size();
                }

                public static boolean has(Read cx, long job) { return cx.get(QUEUE, job).isPresent(); }

                public static int echo(Read cx, int n) { return cx.get(QUEUE, 0L).orElse(n + 1); }
            }

            @Service(name = "sink") class Sink {
                public static void take(Update cx, int n) { cx.now(); }

                @Exposed @Atomic public static void work(Update cx, int n) { cx.update(Back::next, n); }
            }
            """);

    private final Stage stage = new Stage(JAR, new Topology(3, 3).withReadersApart(1), Limits.DEFAULTS, 256 << 20, 1);

    @Test
    void itsTimersFireWhileOthersWaitForAGroupThatIsDown() {
        stage.cluster.group(2).forEach(Machine::kill);
        stage.runFor(3_000);
        for (int i = 0; i < 3; i++) {
            stage.update(0, "front.flood", 900).body();
        }

        var _ = race("front.order", "front.remind");
        stage.runFor(1_000);

        assertThat(stage.read(0, "front.rung", 100, Consistency.FRESH, false).outcome())
                .isEqualTo("20");
    }

    @Test
    void oneWhoseRowsKeepChangingIsToldThePresentTime() {
        var _ = race("front.work", "sink.work", "front.clock");
        var _ = race("front.chase", "front.clock");
    }

    @Test
    void aScanUpToThePresentTimeEnds() {
        stage.update(0, "back.next", 0).body();

        assertThat(stage.update(0, "front.due", 0).outcome()).isEqualTo("1");
        assertThat(stage.update(0, "front.due", 1).outcome()).isEqualTo("1");
        var _ = race("front.due", "sink.work", "back.next");
    }

    @Test
    void itsTimeBindsItsShardThoughACalleeAskedLast() {
        List<Long> timesByCommit = race("front.ask", "front.share").stream()
                .map(Stage.Reply::result)
                .sorted((one, other) ->
                        Long.compare(one.get(0).asLong(), other.get(0).asLong()))
                .map(told -> told.get(1).asLong())
                .toList();

        assertThat(timesByCommit).isSorted();
    }

    /** Starts each method twenty times, and returns their replies, which must all be answers. */
    private List<Stage.Reply> race(String... methods) {
        List<Stage.Reply> replies = new ArrayList<>();
        for (int n = 0; n < 20; n++) {
            for (String method : methods) {
                replies.add(stage.startUpdate(0, method, n, null));
                stage.runFor(2);
            }
        }
        replies.forEach(reply -> assertThat(stage.await(reply).code()).isEqualTo("ok"));
        return replies;
    }
}
