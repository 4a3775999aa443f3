package dev.stillframe.core.reads.chain;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.reads.reuse.Reuse;
import dev.stillframe.core.reads.store.Cursor;
import dev.stillframe.core.reads.store.GroupRows;
import dev.stillframe.core.reads.store.Store;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.host.ServiceLog;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.Counters;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The rare reasons not to reuse a result, which {@link CompiledReadsTest} seldom comes upon. */
class ReuserTest {
    private static final long HEAP_BYTES = 1 << 30;
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}
            record Way(int from, int to) { Way(int from, int to) { this.from = to; this.to = from; } }
            @Service(name = "front") class Front {
                @Exposed public static int plain(Read cx, int n) { return cx.call(Front::middle, 0); }
                @Exposed public static int round(Read cx, int n) { return n <= 0 ? 7 : cx.call(Front::middle, 0); }
                public static int middle(Read cx, int n) { return cx.call(Front::round, 0); }
                @Exposed public static int everywhere(Read cx, int n) { return cx.askAll(Back::peek, n).get().size(); }
                @Exposed public static int keyed(Read cx, int n) { return n < 0 ? 0 : cx.call(Back::peek, n); }
                static final String TEXT = "a".repeat(90_000);
                @Exposed public static int search(Read cx, int n) { return TEXT.indexOf('a', n); }
                @Exposed public static int large(Read cx, int n) { return cx.call(Front::text, Math.abs(n)).length(); }
                @Exposed public static String text(Read cx, int n) { return TEXT.substring(0, n); }
                static final Table<Integer, Long> STOPS = Table.of("stops", Integer.class, Long.class);
                @Exposed public static int start(Read cx, int n) { return cx.call(Front::way, 2).from(); }
                public static Way way(Read cx, int to) {
                    for (int stop = 0; stop < 50; stop++) cx.get(STOPS, stop);
                    return new Way(1, to);
                }
                static final List<String> NOVEL = Collections.nCopies(600, "a".repeat(1000));
                @Exposed public static int each(Read cx, int n) {
                    cx.caller();
                    return cx.askEach(Front::measure, List.of(List.of("a"), n == 0 ? List.of("b") : NOVEL)).get().getLast();
                }
                public static int measure(Read cx, List<String> pages) {
                    for (int stop = 0; stop < 50; stop++) cx.get(STOPS, stop);
                    return pages.size();
                }
                @Exposed public static int count(Read cx, int n) { for (int i = 0; i < 200; i++) cx.get(STOPS, 1); return n; }
                @Exposed public static boolean has(Read cx, int n) { return cx.get(STOPS, n).isPresent(); }
            }
            @Service(name = "back", shards = 2) class Back {
                static final Table<Integer, Long> OWNED = Table.of("owned", Integer.class, Long.class).shardedByKey();
                public static int peek(Read cx, @ShardKey int n) {
                    for (int key = 0; key < 9; key++) cx.get(OWNED, key);
                    return n;
                }
            }
            """);

    private final Counters counters = new Counters();
    private final Store store = new Store(64 << 20, HEAP_BYTES);
    private final Chains chains;
    private long frame = 1;

    ReuserTest() throws InvalidApplication {
        var catalog =
                new Catalog(List.of(new Placement(new Release("shop", "", 1), Program.load(JAR, 1), 1)), Homes.NONE);
        GroupRows held = store.group(0);
        held.startAt(1, 1);
        for (Shard shard : catalog.shards()) {
            for (TableType table : shard.service().tables()) {
                long id = shard.prefixOf(table);
                held.fill(store.piece(id, held.table(id).unfilledFrom()).finish(null), 1, List.of());
            }
        }
        var settings = new Settings(new Topology(1, 1), 0, Limits.DEFAULTS, new byte[32], new byte[32], HEAP_BYTES);
        Source source = new LendingSource(new StoreSource(store.cursor(), catalog, true, new Reuse(store)));
        chains = new Chains(settings, source, new Memory(settings), counters, () -> 0, ServiceLog.STANDARD);
    }

    @Test
    void aResultThatWouldCloseACycleIsNotReused() throws Refusal {
        for (int n = 0; n < 50; n++) {
            assertThat(read("plain", n)).isEqualTo("{\"result\":7}");
        }
        assertThat(counters.get(Counter.CALLS_REUSED)).isPositive();

        for (int n = 1; n < 100; n++) {
            // Only a read that ends is learnt from, and only once that is over does it reuse its callees.
            read("round", -n);
            assertThat(read("round", n)).isEqualTo("cycle");
        }
    }

    @Test
    void aCallByKeyIsRefusedWhatACallByNumberWasLetOff() throws Refusal {
        for (int n = 1; n < 100; n++) {
            read("keyed", -n);
            assertThat(read("everywhere", n)).isEqualTo("{\"result\":2}");
            assertThat(read("keyed", n)).doesNotContain("result");
        }
    }

    @Test
    void aSearchThatCouldNotBePaidForIsRefusedThoughItWasKept() throws Refusal {
        assertThat(read("search", 1)).isEqualTo("{\"result\":1}");
        assertThat(counters.get(Counter.RESULTS_KEPT)).isOne();

        assertThat(read("search", 1, new Budget(9, 1000, 1 << 20))).isEqualTo("over_budget");
    }

    @Test
    void resultsOfEverySizeAroundTheLargestThatIsKeptAreWhole() throws Refusal {
        for (int n = 32_550; n < 32_800; n++) {
            for (int time = 0; time < 2; time++) {
                assertThat(read("text", n)).isEqualTo("{\"result\":\"" + "a".repeat(n) + "\"}");
                assertThat(read("large", time == 0 ? n : -n)).isEqualTo("{\"result\":" + n + "}");
            }
        }
        assertThat(counters.get(Counter.CALLS_REUSED)).isBetween(150L, 350L);
    }

    @Test
    void aLongAnswerIsKeptOnlyOnceItsCallHasComeAgain() throws Refusal {
        for (int n = 0; n < 3_000; n++) {
            read("text", 20_000 + n % 8);
        }
        long kept = counters.get(Counter.RESULTS_KEPT);
        for (int more : new int[] {0, 1, 1}) {
            assertThat(read("text", 9_999)).hasSize(9_999 + "{\"result\":\"\"}".length());
            assertThat(counters.get(Counter.RESULTS_KEPT)).isEqualTo(kept + more);
        }
    }

    @Test
    void aShortAnswerThatTookMuchWorkIsKeptAtOnce() throws Refusal {
        for (int n = 0; n < 3_000; n++) {
            read("count", n % 8);
        }
        long kept = counters.get(Counter.RESULTS_KEPT);
        assertThat(read("count", 9)).isEqualTo("{\"result\":9}");
        assertThat(counters.get(Counter.RESULTS_KEPT)).isEqualTo(kept + 1);
    }

    @Test
    void aRecordWhoseConstructorCrossesItsArgumentsIsNotBuiltTwice() throws Refusal {
        for (int n = 0; n < 100; n++) {
            assertThat(read("start", n)).isEqualTo("{\"result\":2}");
        }
    }

    @Test
    void aResultFromLentStateIsNotKeptSinceTheFeedHasNotStampedIt() throws Refusal {
        frame = LendingSource.LENT_FRAME;
        assertThat(read("has", 7)).isEqualTo("{\"result\":true}");
        assertThat(counters.get(Counter.READS_COMPILED)).isOne();

        frame = 1;
        assertThat(read("has", 7)).isEqualTo("{\"result\":false}");
    }

    @Test
    void noKeyIsMadeOfAnArgumentThatIsTooLargeToHaveAKeptResult() throws Refusal {
        for (int i = 0; i < 2_000; i++) {
            assertThat(read("each", 0)).isEqualTo("{\"result\":1}");
        }
        assertThat(counters.get(Counter.CALLS_REUSED)).isPositive();
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long before = threads.getCurrentThreadAllocatedBytes();

        assertThat(read("each", 1)).isEqualTo("{\"result\":600}");

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(600_000);
    }

    private String read(String method, int argument) throws Refusal {
        return read(method, argument, Budget.of(Limits.DEFAULTS));
    }

    private String read(String method, int argument, Budget budget) throws Refusal {
        Request request =
                Request.read("front", method, Integer.toString(argument).getBytes(UTF_8), null);
        Terms terms = new Terms(frame, Long.MAX_VALUE, Trail.outside(""), budget);
        Chain chain =
                chains.start(terms, Extras.NONE, code -> Arguments.bind(request, code, Limits.DEFAULTS, 0), () -> {});
        chain.advance();
        String outcome =
                chain.failure() != null ? chain.failure().code().label() : new String(chain.toJson(_ -> {}), UTF_8);
        chain.close();
        return outcome;
    }

    /** A store, and a replica that is ahead of it and lends a state in which every row is there. */
    private static final class LendingSource implements Source {
        static final long LENT_FRAME = 2;
        private static final byte[] ZERO = {1};

        private final StoreSource store;
        private long lentLookups;

        LendingSource(StoreSource store) {
            this.store = store;
        }

        @Override
        public GroupState stateOf(int group, long frame) {
            return new GroupState(frame, likelyCatalog());
        }

        @Override
        public Decoder find(int group, byte[] key, int length, long frame) {
            if (frame != LENT_FRAME) {
                return store.find(group, key, length, frame);
            }
            lentLookups++;
            return new Decoder(ZERO);
        }

        @Override
        public long lentLookups() {
            return lentLookups;
        }

        @Override
        public boolean scan(int group, Range range, long frame, long maxBytes, ScannedRows into) {
            throw new AssertionError("nothing scans");
        }

        @Override
        public Cursor cursor() {
            return store.cursor();
        }

        @Override
        public Reuse reuse() {
            return store.reuse();
        }

        @Override
        public Catalog likelyCatalog() {
            return store.likelyCatalog();
        }

        @Override
        public Catalog catalog(byte[] deployment) {
            return store.catalog(deployment);
        }

        @Override
        public void fetch(Lookup lookup) {
            store.fetch(lookup);
        }

        @Override
        public void load(byte[] deployment, long deadlineAt, Runnable lacking, Runnable loaded) {
            store.load(deployment, deadlineAt, lacking, loaded);
        }

        @Override
        public void move(int group, Question question, Terms terms, Extras extras, Consumer<Conclusion> done) {
            store.move(group, question, terms, extras, done);
        }

        @Override
        public String trouble(int group) {
            return store.trouble(group);
        }
    }
}
