package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.host.ServiceLog;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.simulator.Machine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither a client nor service code can tell whether a call ran once with its rows at hand, or halted and ran again. */
class RunAgainTest {
    private static final int READER = 6;

    /** {@code front} is in g0 and {@code back} in g1. No store holds a row of 100,000 bytes, so each is a wait. */
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}

            record Growing(int n) { Growing { n += Integer.parseInt("1"); } }

            record Blob(byte[] bytes) {}

            /** Whoever goes through its items runs service code. */
            record Lazy(Set<Integer> items) {
                Lazy {
                    var sorted = new TreeSet<Integer>((a, b) -> a - b + Front.burn(100));
                    sorted.addAll(items);
                    items = Collections.unmodifiableSet(sorted.headSet(10));
                }
            }

            record Ask(int key, int rounds) {}

            @Service(name = "front") class Front {
                static int burn(int rounds) {
                    for (int i = 0; i < rounds; i++) {}
                    return 0;
                }

                @Exposed public static int steps(Read cx, Ask ask) {
                    int before = cx.call(Back::take, new Lazy(Set.of(1, 2))) + cx.call(Back::lazy, 0).items().size();
                    return before + cx.call(Back::row, ask.key()) + burn(ask.rounds());
                }

                @Exposed public static int growing(Read cx, int key) {
                    return cx.call(Back::growing, 0).n() + cx.call(Back::row, key);
                }

                @Exposed public static int scribble(Read cx, int key) {
                    return cx.call(Back::blob, 0).bytes()[0]++ + cx.call(Back::row, key);
                }

                @Exposed public static int heedless(Read cx, int key) {
                    cx.ask(Back::row, key);
                    return 0;
                }

                @Exposed public static int chatty(Read cx, int key) {
                    cx.log("once");
                    return cx.call(Back::growing, 0).n() + cx.call(Back::row, key) + cx.call(Back::row, key + 2);
                }

                @Exposed public static int nag(Read cx, Ask ask) {
                    for (int i = 0; i < 40; i++) {
                        cx.call(Back::toil, ask.key());
                    }
                    return burn(ask.rounds());
                }

                @Exposed public static String who(Read cx) {
                    return cx.call(Back::who, 0) + " " + cx.call(Back::indirect, 0);
                }

                @Exposed public static int walk(Read cx, int hops) {
                    int key = 1_000;
                    for (int hop = 0; hop < hops; hop++) {
                        key = cx.call(Back::next, key);
                    }
                    return key;
                }
            }

            @Service(name = "back") class Back {
                static final Table<Integer, String> ROWS = Table.of("rows", Integer.class, String.class);

                static final Table<Integer, Integer> LINKS = Table.of("links", Integer.class, Integer.class);

                @Exposed public static void fill(Update cx) {
                    for (int key = 0; key < 4; key++) {
                        cx.put(ROWS, key, "x".repeat(key % 2 * 100_000));
                    }
                    for (int key = 1_000; key < 6_000; key++) {
                        cx.put(LINKS, key, key + 1);
                    }
                }

                public static int row(Read cx, int key) { return cx.get(ROWS, key).isPresent() ? 0 : -1; }

                public static int next(Read cx, int key) { return cx.get(LINKS, key).get(); }

                public static int toil(Read cx, int key) { return row(cx, key) + Front.burn(100); }

                public static String who(Read cx, int unused) { return "" + cx.caller(); }

                public static String indirect(Read cx, int unused) { return cx.call(Back::who, 0); }

                public static int take(Read cx, Lazy keys) { return keys.items().size(); }

                public static Lazy lazy(Read cx, int unused) { return new Lazy(Set.of(3)); }

                public static Growing growing(Read cx, int unused) { return new Growing(0); }

                public static Blob blob(Read cx, int unused) { return new Blob(new byte[] {5}); }
            }
            """);

    private final Stage stage = new Stage(
            JAR, new Topology(2, 3).withReadersApart(1), Limits.DEFAULTS.with(Limit.STEPS, 400_000), 256 << 20, 1);

    @BeforeEach
    void fill() {
        stage.update(0, "back.fill", "{}").result();
    }

    @Test
    void stepsRunOutAtTheSamePoint() {
        stage.repeat(READER, "front.steps", ask(0, 0), "3");
        long fetched = stage.count(Counter.ROWS_FETCHED);
        int fits = mostThatFits("front.steps", false);
        assertThat(stage.count(Counter.ROWS_FETCHED)).isEqualTo(fetched);

        assertThat(stage.read(READER, "front.steps", ask(1, fits)).outcome()).isEqualTo("3");
        assertThat(stage.read(READER, "front.steps", ask(1, fits + 1)).outcome())
                .isEqualTo("over_budget");
        assertThat(stage.count(Counter.ROWS_FETCHED)).isGreaterThan(fetched);
    }

    @Test
    void aRepeatedCallIsChargedAsIfItHadRun() {
        stage.repeat(READER, "front.nag", ask(0, 0), "0");
        long rows = stage.count(Counter.ROWS_READ);

        assertThat(stage.read(READER, "front.nag", ask(0, 1))
                        .body()
                        .get("sub_reads")
                        .asInt())
                .isEqualTo(41);

        assertThat(stage.count(Counter.ROWS_READ) - rows).isOne();
        assertThat(mostThatFits("front.nag", false)).isEqualTo(mostThatFits("front.nag", true));
    }

    @Test
    void aCallThatAsksWhoCalledIsNeverTakenForARepeat() {
        stage.repeat(READER, "front.who", "{}", "'Inside[service=front] Inside[service=back]'");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aResultIsBuiltOnceAndEachRunGetsItsOwnBytes(int key) {
        stage.repeat(READER, "front.growing", key, "1");
        stage.repeat(READER, "front.scribble", key, "5");
    }

    @Test
    void aCallThatNobodyAwaitsStillCountsAndNamesItsGroup() {
        JsonNode answer = stage.read(READER, "front.heedless", 1).body();

        assertThat(answer.get("sub_reads").asInt()).isEqualTo(2);
        assertThat(answer.get("heights")).hasSize(2);
    }

    @Test
    void aCalleeThatHasFinishedDoesNotRunAgainAndALineIsLoggedOnce() {
        List<String> lines = new ArrayList<>();
        stage.cluster.logServicesTo(new ServiceLog() {
            @Override
            public void line(String method, String text) {
                lines.add(method + ": " + text);
            }

            @Override
            public void unheard(String method, Failure failure) {}
        });
        Machine reader = stage.cluster.machine(READER);
        reader.kill();
        reader.start();
        stage.cluster.awaitReady();
        stage.repeat(READER, "front.growing", 0, "1");
        long before = reader.replica().status().serviceCalls().get("back");

        assertThat(stage.read(READER, "front.chatty", 1).body().get("sub_reads").asInt())
                .isEqualTo(4);

        assertThat(reader.replica().status().serviceCalls().get("back") - before)
                .isEqualTo(3);
        assertThat(lines).containsExactly("front.chatty: once");
    }

    @Test
    void aCallerWhoseCalleesEachWaitForOneGroupMovesThere() {
        stage.cluster.machine(READER).kill();

        Stage.Reply walk = stage.read(0, "front.walk", 5_000, Consistency.FRESH, false);

        assertThat(walk.outcome()).isEqualTo("6000");
        assertThat(walk.body().get("sub_reads").asInt()).isEqualTo(5_001);
        assertThat(stage.count(Counter.CALLS_MOVED)).isOne();
        assertThat(stage.count(Counter.ROWS_FETCHED)).isLessThan(20);
    }

    /** By bisection. A read that is traced runs every call. */
    private int mostThatFits(String call, boolean traced) {
        int fits = 0;
        for (int over = 1 << 19; over - fits > 1; ) {
            int middle = (fits + over) / 2;
            if (stage.read(READER, call, ask(0, middle), Consistency.FRAME, false, traced)
                    .code()
                    .equals("ok")) {
                fits = middle;
            } else {
                over = middle;
            }
        }
        return fits;
    }

    private static String ask(int key, int rounds) {
        return "{'key': " + key + ", 'rounds': " + rounds + "}";
    }
}
