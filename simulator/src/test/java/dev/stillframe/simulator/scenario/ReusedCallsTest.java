package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.call.Consistency;
import dev.stillframe.core.cluster.Limit;
import dev.stillframe.core.cluster.Limits;
import dev.stillframe.core.metrics.Counter;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Neither a client nor service code can tell whether a call ran or was reused. */
class ReusedCallsTest {
    /** {@code front} and {@code leaf} are in g0, and {@code back} is in g1. */
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Back.class, Leaf.class}) class Shop {}

            record Checked(int n) { Checked { Front.burn(20); } }

            record Costly(int n) { Costly { Front.burn(1_000); } }

            record Growing(int n) { Growing { n += Integer.parseInt("1"); } }

            record Copies(List<Integer> list, Set<Integer> set, Map<String, Integer> map) {
                Copies { list = List.copyOf(list); set = Set.copyOf(set); map = Map.copyOf(map); }
            }

            record Blob(byte[] bytes) {}

            /** Whoever goes through its items runs service code. */
            record Lazy(Set<Integer> items) {
                Lazy {
                    var sorted = new TreeSet<Integer>((a, b) -> a - b + Front.burn(100));
                    sorted.addAll(items);
                    items = Collections.unmodifiableSet(sorted.headSet(10));
                }
            }

            @Service(name = "front") class Front {
                static int burn(int rounds) {
                    int sum = 0;
                    for (int i = 0; i < rounds; i++) { sum += i; }
                    return sum & 0;
                }

                @Exposed public static int go(Read cx, int key) { return cx.call(Back::sum, key); }

                @Exposed public static int loop(Read cx, int key) { return cx.call(Leaf::row, key); }

                @Exposed @Recursive public static int down(Read cx, int levels) {
                    return levels == 0 ? cx.call(Back::sum, 1) : cx.call(Front::down, levels - 1);
                }

                @Exposed public static int many(Read cx, int calls) {
                    for (int i = 0; i < calls; i++) { cx.call(Back::sum, 1); }
                    return 0;
                }

                @Exposed public static int steps(Read cx, int rounds) { return cx.call(Back::checked, 1).n() + burn(rounds); }

                @Exposed public static int bytes(Read cx, int length) {
                    return cx.call(Back::checked, 1).n() + (new byte[length].length & 0);
                }

                @Exposed public static int lazySteps(Read cx, int rounds) {
                    return cx.call(Back::takeLazy, new Lazy(Set.of(1, 2))) + cx.call(Back::lazy, 1).items().size() + burn(rounds);
                }

                @Exposed public static String lazy(Read cx) { return "" + cx.call(Back::lazy, 1); }

                @Exposed public static int costly(Read cx) { return cx.call(Back::costly, 1).size(); }

                @Exposed public static int growing(Read cx) { return cx.call(Back::growing, 1).n(); }

                @Exposed public static String copies(Read cx) {
                    return "" + cx.call(Back::copies, new Copies(List.of(2, 1), Set.of(2, 1), Map.of("b", 2, "a", 1)));
                }

                @Exposed public static int scribble(Read cx) { return cx.call(Back::blob, 1).bytes()[0]++; }

                @Exposed public static String odd(Read cx, String how) { return cx.call(Back::odd, how); }
            }

            @Service(name = "back") class Back {
                static final Table<Integer, Integer> ROWS = Table.of("rows", Integer.class, Integer.class);

                public static int sum(Read cx, int key) { return cx.scan(ROWS, key, null, 9).size() + cx.call(Leaf::row, key); }

                public static Checked checked(Read cx, int key) {
                    return new Checked(cx.call(Back::sum, key) + Front.burn(500) + (new int[500].length & 0));
                }

                public static Lazy lazy(Read cx, int key) { return new Lazy(Set.of(sum(cx, key))); }

                public static int takeLazy(Read cx, Lazy keys) { return sum(cx, keys.items().size()); }

                public static List<Costly> costly(Read cx, int key) { return Collections.nCopies(10, new Costly(sum(cx, key))); }

                public static Growing growing(Read cx, int key) { return new Growing(sum(cx, key)); }

                public static Copies copies(Read cx, Copies given) {
                    return new Copies(List.of(sum(cx, 1)), given.set(), given.map());
                }

                public static Blob blob(Read cx, int key) { return new Blob(new byte[] {(byte) sum(cx, key)}); }

                public static String odd(Read cx, String how) {
                    cx.scan(ROWS, null, null, 1);
                    if (how.equals("unawaited")) {
                        cx.ask(Leaf::odd, "far");
                        return how;
                    }
                    try {
                        return cx.call(Leaf::odd, how);
                    } catch (Rejected e) {
                        return "caught";
                    }
                }
            }

            @Service(name = "leaf") class Leaf {
                static final Table<Integer, Integer> ROWS = Table.of("rows", Integer.class, Integer.class);

                @Exposed public static void put(Update cx, int key) { cx.put(ROWS, key, 1); }

                public static int row(Read cx, int key) { return key < 0 ? cx.call(Back::sum, 1) : cx.get(ROWS, key).orElse(0); }

                public static String odd(Read cx, String how) {
                    switch (how) {
                        case "now": return "" + cx.now();
                        case "caller": return "" + cx.caller();
                        case "log": cx.log("here"); return how;
                        case "throw": throw new Rejected("no");
                        case "far": cx.log("" + cx.scan(ROWS, null, null, 1)); return how;
                        case "move":
                            int rows = 0;
                            for (int i = 0; i < 5; i++) { rows += cx.scan(ROWS, i, null, 1).size(); }
                            return "" + rows;
                        default: return how;
                    }
                }
            }
            """);

    private static final int NODE = 3;

    /** A run within this many steps is never put off, and so ends in the run that made its calls. */
    private static final int STEPS = 200_000;

    private final Stage stage = new Stage(
            JAR,
            2,
            Limits.DEFAULTS
                    .with(Limit.CALL_DEPTH, 5)
                    .with(Limit.SUB_READS, 12)
                    .with(Limit.STEPS, STEPS)
                    .with(Limit.ALLOCATION_BYTES, 1 << 20));

    @Test
    void aCycleThroughAReusedCallIsRefused() {
        assertThat(stage.repeat(NODE, "front.go", 1, "0")).isPositive();

        assertThat(stage.repeat(NODE, "front.loop", -1, "cycle")).isZero();
    }

    @Test
    void theCallsBelowAReusedOneCountTowardsTheDepth() {
        assertThat(stage.repeat(NODE, "front.down", 2, "0")).isPositive();

        assertThat(stage.repeat(NODE, "front.down", 3, "too_deep")).isZero();
    }

    @Test
    void andTowardsTheSubReads() {
        assertThat(stage.repeat(NODE, "front.many", 5, "0")).isPositive();

        assertThat(stage.repeat(NODE, "front.many", 6, "over_budget")).isPositive();
    }

    @ParameterizedTest
    @ValueSource(strings = {"front.steps", "front.bytes"})
    void stepsAndAllocationRunOutAtTheSamePoint(String call) {
        int most = mostThatFits(call);

        assertThat(stage.repeat(NODE, call, most, "0")).isPositive();
        assertThat(stage.repeat(NODE, call, most + 1, "over_budget")).isPositive();
    }

    @Test
    void aCallerDoesNotPayForTheSearchOrForKeepingAResult() {
        int most = mostThatFits("front.lazy_steps");

        for (int node : new int[] {0, NODE}) {
            assertThat(stage.repeat(node, "front.lazy_steps", most, "1")).isZero();
            assertThat(stage.repeat(node, "front.lazy_steps", most + 1, "over_budget"))
                    .isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, NODE})
    void aResultThatRunsServiceCodeWhenItIsWrittenHarmsNobody(int node) {
        assertThat(stage.repeat(node, "front.lazy", "{}", "'Lazy[items=[0]]'")).isZero();
        stage.assertUnharmed();
    }

    /** Its one record would be built ten times over, and no read would pay for that. */
    @Test
    void aResultThatCostsMoreToReadBackThanToComputeIsComputed() {
        assertThat(stage.repeat(NODE, "front.costly", "{}", "10")).isZero();
    }

    @Test
    void soIsOneWhoseConstructorWouldChangeIt() {
        assertThat(stage.repeat(NODE, "front.growing", "{}", "1")).isZero();
    }

    @Test
    void recordsThatCopyTheirCollectionsAreReusedInTheSameOrder() {
        assertThat(stage.repeat(NODE, "front.copies", "{}", "'Copies[list=[0], set=[2, 1], map={b=2, a=1}]'"))
                .isPositive();
    }

    @Test
    void eachCallerGetsItsOwnBytes() {
        assertThat(stage.repeat(NODE, "front.scribble", "{}", "0")).isPositive();
    }

    @Test
    void aCallAboveOneThatReadsTheTimeAlwaysRuns() {
        assertThat(stage.repeat(NODE, "front.odd", "'plain'", "'plain'")).isPositive();
        Set<String> times = new HashSet<>();

        long reused = stage.repeat(() -> times.add(
                stage.read(NODE, "front.odd", "'now'", Consistency.FRESH, false).outcome()));

        assertThat(reused).isZero();
        assertThat(times).hasSize(60);
    }

    @ParameterizedTest
    @ValueSource(strings = {"'caller'", "'log'", "'throw'", "'unawaited'"})
    void soDoesOneAboveACallThatIsNotAPlainFunctionOrHasNotEnded(String how) {
        String outcome = stage.read(NODE, "front.odd", how).result().toString().replace('"', '\'');

        assertThat(stage.repeat(NODE, "front.odd", how, outcome)).isZero();
    }

    @Test
    void andOneAboveACallThatMoved() {
        assertThat(stage.repeat(NODE, "front.odd", "'move'", "'0'")).isZero();
        assertThat(stage.count(Counter.CALLS_MOVED)).isPositive();

        stage.update(NODE, "leaf.put", 0).result();

        assertThat(stage.repeat(NODE, "front.odd", "'move'", "'1'")).isZero();
    }

    /** The largest argument that a read answers when it runs every call, as a traced one does. */
    private int mostThatFits(String call) {
        int fits = 0;
        int over = 2 << 20;
        while (over - fits > 1) {
            int middle = (fits + over) / 2;
            String code = stage.read(NODE, call, middle, Consistency.FRAME, false, true)
                    .code();
            assertThat(code).isIn("ok", "over_budget");
            if (code.equals("ok")) {
                fits = middle;
            } else {
                over = middle;
            }
        }
        return fits;
    }
}
