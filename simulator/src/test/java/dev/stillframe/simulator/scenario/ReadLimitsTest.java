package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.runtime.metrics.Counter;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A read meets a limit at the very same point, whether its calls were run here, shared, cached or moved. */
class ReadLimitsTest {
    private static final int NEAR = 3;
    private static final int FAR = 0;

    /** {@code front} is in g0 and {@code back} in g1. A call of {@code back} that chases rows moves there. */
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}

            record Ask(boolean chase, String what, int n) {}

            record Costly(int rounds) {
                Costly { Back.spin(rounds); }
            }

            record Parcel(List<Integer> items, int rounds) {
                Parcel { Back.spin(rounds); }
            }

            @Service(name = "front") class Front {
                static final Table<Integer, Integer> ROWS = Table.of("rows", Integer.class, Integer.class);

                public static int row(Read cx, int key) { return cx.scan(ROWS, key, null, 1).size(); }

                public static int parcel(Read cx, Parcel parcel) { return row(cx, 0); }

                @Exposed public static int go(Read cx, Ask ask) { return cx.call(Back::work, ask); }

                @Exposed public static int stubborn(Read cx, Ask ask) {
                    try {
                        return cx.call(Back::work, ask);
                    } catch (Throwable e) {
                        return -1;
                    }
                }

                @SuppressWarnings("finally")
                @Exposed public static int last(Read cx, Ask ask) {
                    try {
                        cx.call(Back::work, ask);
                    } finally {
                        return -1;
                    }
                }

                @Exposed public static int heedless(Read cx, Ask ask) {
                    cx.ask(Back::work, ask);
                    return -1;
                }

                @Exposed @ReadsOwnService public static int record(Update cx, Ask ask) {
                    try {
                        return cx.call(Back::work, ask);
                    } catch (Throwable e) {
                        return -1;
                    }
                }

                @Recursive public static int down(Read cx, int n) { return n == 0 ? 0 : 1 + cx.call(Front::down, n - 1); }
            }

            @Service(name = "back") class Back {
                static final Table<Integer, Costly> COSTLY = Table.of("costly", Integer.class, Costly.class);
                static final Table<Integer, String> TEXTS = Table.of("texts", Integer.class, String.class);

                @Exposed public static void fill(Update cx) {
                    cx.put(COSTLY, 0, new Costly(100));
                    cx.put(TEXTS, 0, "x".repeat(1000));
                }

                static void spin(int rounds) { for (int i = 0; i < rounds; i++) {} }

                public static int one(Read cx, int any) { return 1; }

                public static String text(Read cx, int n) { return "x".repeat(n); }

                public static int work(Read cx, Ask ask) {
                    for (int i = 0; ask.chase() && i < 5; i++) {
                        cx.scan(TEXTS, -i - 2, -i - 1, 1);
                    }
                    int n = ask.n();
                    switch (ask.what()) {
                        case "calls" -> cx.askEach(Back::one, Collections.nCopies(n, 0)).get();
                        case "depth" -> cx.call(Front::down, n);
                        case "value" -> cx.call(Back::text, n);
                        case "steps" -> spin(n);
                        case "rows" -> { for (int i = 0; i < n; i++) { cx.get(TEXTS, 0); } }
                        case "constructors" -> { cx.get(COSTLY, 0); cx.scan(COSTLY, null, null, 1); cx.call(Front::row, 0); spin(n); }
                        case "arguments" -> { cx.call(Front::parcel, new Parcel(new ArrayList<>(List.of(1)), 100)); spin(n); }
                        case "cycle" -> { if (n > 0) { cx.call(Front::go, new Ask(false, "", 0)); } }
                        default -> {}
                    }
                    return n;
                }
            }
            """);

    private static final Limits LIMITS = Limits.DEFAULTS
            .with(Limit.SUB_READS, 50)
            .with(Limit.STEPS, 100_000)
            .with(Limit.ALLOCATION_BYTES, 200_000)
            .with(Limit.VALUE_BYTES, 5_000);

    private static final Stage STAGE = new Stage(JAR, 2, LIMITS);

    @BeforeAll
    static void fill() {
        STAGE.update(NEAR, "back.fill", "{}").result();
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "calls, over_budget, sub_reads = 50",
        "depth, too_deep, call_depth = 16",
        "value, over_budget, value_bytes = 5000",
        "steps, over_budget, steps = 100000",
        "rows, over_budget, allocation_bytes = 200000",
        "constructors, over_budget, steps = 100000",
        "arguments, over_budget, steps = 100000",
        "cycle, cycle, front.go > back.work > front.go",
    })
    void theLastReadThatFitsIsTheSameOnEveryRoute(String what, String code, String message) {
        for (boolean chase : List.of(false, true)) {
            int most = mostThatFits(what, chase);
            // A node that has read a group enough follows it for a while, and no call need move then.
            STAGE.cluster.await(
                    "FAR to follow no group",
                    () -> STAGE.cluster.machine(FAR).replica().status().gauges().get("feed_groups") == 0);
            long moved = STAGE.count(Counter.CALLS_MOVED);
            for (int node : List.of(NEAR, FAR, FAR)) {
                // These run together, at one frame, and share their rows. The second time, FAR has them cached.
                Stage.Reply first = STAGE.startRead(node, "front.go", ask(chase, what, most + 1));
                Stage.Reply fits = STAGE.startRead(node, "front.go", ask(chase, what, most));
                Stage.Reply over = STAGE.startRead(node, "front.go", ask(chase, what, most + 1));

                assertThat(STAGE.await(fits).outcome()).isEqualTo("" + most);
                assertThat(STAGE.await(first).outcome()).isEqualTo(code);
                assertThat(STAGE.await(over).outcome()).isEqualTo(code);
                assertThat(over.message()).contains(message);
                STAGE.runFor(300);
            }
            if (chase) {
                assertThat(STAGE.count(Counter.CALLS_MOVED)).isGreaterThan(moved);
            }
        }
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "calls, 60, over_budget",
        "depth, 20, too_deep",
        "value, 6000, over_budget",
        "steps, 999999, over_budget",
        "rows, 300, over_budget"
    })
    void noCatchOrFinallyTurnsARefusalIntoAnAnswer(String what, int n, String code) {
        for (boolean chase : List.of(false, true)) {
            for (int node : List.of(NEAR, FAR)) {
                for (String method : List.of("stubborn", "last", "heedless")) {
                    assertThat(STAGE.read(node, "front." + method, ask(chase, what, n))
                                    .outcome())
                            .as(method)
                            .isEqualTo(code);
                }
            }
            assertThat(STAGE.update(FAR, "front.record", ask(chase, what, n)).outcome())
                    .isEqualTo(code);
        }
    }

    @Test
    void aMovedCallCountsTheSameSubReads() {
        for (int node : List.of(NEAR, FAR)) {
            assertThat(STAGE.read(node, "front.go", ask(true, "calls", 7))
                            .body()
                            .get("sub_reads")
                            .asInt())
                    .isEqualTo(2 + 7);
        }
    }

    /** By bisection, on a node that has the rows, each time at a new frame. */
    private static int mostThatFits(String what, boolean chase) {
        int fits = 0;
        for (int over = 1 << 17; over - fits > 1; ) {
            int middle = (fits + over) / 2;
            STAGE.runFor(260);
            if (STAGE.read(NEAR, "front.go", ask(chase, what, middle)).code().equals("ok")) {
                fits = middle;
            } else {
                over = middle;
            }
        }
        return fits;
    }

    private static String ask(boolean chase, String what, int n) {
        return "{'chase': " + chase + ", 'what': '" + what + "', 'n': " + n + "}";
    }
}
