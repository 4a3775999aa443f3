package dev.stillframe.core.reads.chain;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.Skew;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.group.run.Tables;
import dev.stillframe.core.reads.reuse.Reuse;
import dev.stillframe.core.reads.store.GroupRows;
import dev.stillframe.core.reads.store.Piece;
import dev.stillframe.core.reads.store.Store;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.host.ServiceLog;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.metrics.Counters;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Compiled code and reuse against the general engine, on random applications whose rows keep changing. {@code -Dapplications=N} runs more. */
class CompiledReadsTest {
    private static final int APPLICATIONS = Integer.getInteger("applications", 12);
    private static final int READS = 1200;
    private static final int GROUPS = 5;
    private static final long HEAP_BYTES = 1 << 30;

    private final Counters counters = new Counters();

    /** All that a caller can tell of a read. */
    private record Seen(String answer, String heights, long subReads, long steps, long bytes, List<String> log) {}

    @Test
    void resultsHeightsRefusalsAndBudgetsAreThoseOfTheGeneralEngine() throws InvalidApplication, Refusal {
        for (int seed = 0; seed < APPLICATIONS; seed++) {
            new Comparison(seed).run();
        }

        assertThat(counters.get(Counter.READS_COMPILED)).isGreaterThan(APPLICATIONS * READS / 2);
        assertThat(counters.get(Counter.CALLS_REUSED)).isGreaterThan(APPLICATIONS * READS / 4);
        assertThat(List.of(
                        Counter.RESULTS_OUTDATED,
                        Counter.GENERAL_READS_LIMIT,
                        Counter.GENERAL_READS_EXCEPTION,
                        Counter.GENERAL_READS_FEATURE))
                .allMatch(counter -> counters.get(counter) > 0);
    }

    private final class Comparison implements ServiceLog {
        private final int seed;
        private final SplittableRandom random;
        private final Store store;
        private final Catalog catalog;
        private final Chains general;
        private final List<Chains> lanes;
        private final List<Request> sent = new ArrayList<>();
        private final Limits limits;
        private final List<String> log = new ArrayList<>();
        private long oldest = 1;
        private long newest = 1;

        Comparison(int seed) throws InvalidApplication {
            this.seed = seed;
            this.random = new SplittableRandom(seed);
            // One lies on the heap, and the other is mapped.
            this.store = new Store(seed % 2 == 0 ? 4 << 20 : 64 << 20, HEAP_BYTES);
            Program program = Program.load(TestJars.compile(new RandomApplication(seed).source()), 1);
            this.catalog = new Catalog(List.of(new Placement(new Release("shop", "", 1), program, GROUPS)), Homes.NONE);
            this.limits = Limits.DEFAULTS.with(Limit.CALL_DEPTH, 4 + seed % 3 * 3);
            this.general = chains(false, null, new Counters());
            // Some reuse nothing, some all that they can, and the others keep changing their minds.
            Reuse reuse = seed % 6 == 5 ? null : new Reuse(store, seed % 6 < 3 ? Integer.MAX_VALUE : 2 + seed);
            this.lanes = List.of(chains(true, reuse, counters), chains(true, reuse, counters));
        }

        void run() throws Refusal {
            follow();
            for (int read = 0; read < READS; read++) {
                if (read % 400 == 399) {
                    follow();
                } else if (read % 100 == 50) {
                    store.hashIndexes().buildAll();
                } else if (random.nextInt(8) == 0) {
                    change();
                }
                compare();
            }
        }

        /** Half repeat a recent one. */
        private Request anyRequest() {
            if (!sent.isEmpty() && random.nextBoolean()) {
                return sent.get(sent.size() - 1 - random.nextInt(Math.min(sent.size(), 6)));
            }
            int method = 2 * random.nextInt(RandomApplication.METHODS / 2);
            int key = random.nextInt(1 + random.nextInt(RandomApplication.KEYS));
            sent.add(Request.read("s" + method % RandomApplication.SERVICES, "m" + method, json(key), null));
            return sent.getLast();
        }

        private void compare() throws Refusal {
            Request request = anyRequest();
            long frame = Math.max(oldest, newest - random.nextInt(1 + random.nextInt(6)));
            Trail trail = anyTrail();

            Seen expected = compare(request, frame, trail, Budget.of(limits));
            if (random.nextInt(6) == 0) {
                // Just enough, or one too few of something.
                int lacking = random.nextInt(5);
                compare(
                        request,
                        frame,
                        trail,
                        new Budget(
                                expected.subReads() - (lacking == 0 ? 1 : 0),
                                expected.steps() - (lacking == 1 ? 1 : 0),
                                expected.bytes() - (lacking == 2 ? 1 : 0)));
            }
        }

        private Seen compare(Request request, long frame, Trail trail, Budget budget) throws Refusal {
            Seen expected = see(general, request, new Terms(frame, Long.MAX_VALUE, trail, budget.copy()));
            assertThat(see(
                            lanes.get(random.nextInt(4) / 3),
                            request,
                            new Terms(frame, Long.MAX_VALUE, trail, budget.copy())))
                    .as(() -> "%s(%s) of application %d"
                            .formatted(request.method(), new String(request.argument(), UTF_8), seed))
                    .isEqualTo(expected);
            return expected;
        }

        private Trail anyTrail() {
            if (random.nextInt(8) > 0) {
                return Trail.outside("key " + random.nextInt(2));
            }
            Shard own = catalog.shards().stream()
                    .skip(random.nextInt(catalog.shards().size()))
                    .findFirst()
                    .orElseThrow();
            return new Trail(
                    own.asCaller(),
                    List.of(new Question(own.name(), "update", new byte[0])),
                    random.nextBoolean() ? own.name() : null,
                    true);
        }

        private Seen see(Chains engine, Request request, Terms terms) throws Refusal {
            Budget before = terms.budget().copy();
            Chain chain = engine.start(terms, Extras.NONE, code -> Arguments.bind(request, code, limits, 0), () -> {});
            assertThat(chain.advance()).isEqualTo(Chain.Progress.ENDED);
            String answer =
                    chain.failure() != null ? chain.failure().toString() : new String(chain.toJson(_ -> {}), UTF_8);
            String heights =
                    Json.text(chain.heights()::writeJson) + chain.readings().size();
            log.clear();
            chain.close();
            Budget left = terms.budget();
            return new Seen(
                    answer,
                    heights,
                    before.subReads() - left.subReads(),
                    before.steps() - left.steps(),
                    before.bytes() - left.bytes(),
                    List.copyOf(log));
        }

        /** Follows every group anew, as after a gap in its feed, during which all of its rows have changed. */
        private void follow() {
            oldest = ++newest;
            for (int group = 0; group < GROUPS; group++) {
                store.group(group).startAt(newest, newest);
                store.offer(group, Skew.key(), null, newest);
            }
            for (Shard shard : catalog.shards()) {
                for (TableType table : shard.service().tables()) {
                    GroupRows held = store.group(shard.group());
                    Piece piece = store.piece(
                            shard.prefixOf(table),
                            held.table(shard.prefixOf(table)).unfilledFrom());
                    Map<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
                    for (int row = 0; row < RandomApplication.KEYS; row++) {
                        rows.put(anyKey(shard, table), anyValue(table));
                    }
                    rows.forEach((key, value) -> piece.row(key, key.length, value, 0, value.length));
                    assertThat(held.fill(piece.finish(null), newest, List.of())).isTrue();
                }
            }
        }

        /** Applies a block in every group. */
        private void change() {
            newest++;
            for (int group = 0; group < GROUPS; group++) {
                Map<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
                for (Shard shard : catalog.shards()) {
                    if (shard.group() == group) {
                        List<TableType> tables = shard.service().tables();
                        TableType table = tables.get(random.nextInt(tables.size()));
                        rows.put(anyKey(shard, table), random.nextInt(4) == 0 ? null : anyValue(table));
                    }
                }
                var changes = new Changes.Builder();
                rows.forEach((key, value) -> {
                    var _ = value == null ? changes.delete(key) : changes.put(key, value);
                });
                store.group(group).apply(newest, changes.build());
            }
        }

        private byte[] anyKey(Shard shard, TableType table) {
            int number = random.nextInt(RandomApplication.KEYS);
            Object key = switch (table.name()) {
                case "pairs" -> "{'a':" + number + ",'b':" + 300 * random.nextInt(2) + "}";
                case "texts" -> "'a long key " + number + "'";
                default -> number;
            };
            return Tables.keyOf(shard, table, table.key().asValue().fromJson(json(key)));
        }

        private byte[] anyValue(TableType table) {
            int number = random.nextInt() >> random.nextInt(Integer.SIZE);
            Object value = switch (table.name()) {
                case "items" ->
                    "{'name':'item " + number + "','next':" + number + ",'numbers':[0,null," + number + "]}";
                case "notes" ->
                    "{'kind':'%s','at':'%s','item':%s,'pair':{'a':%d,'b':%d},'items':[{'name':'é','next':0,'numbers':[%4$d,1]}]}"
                            .formatted(
                                    number % 2 == 0 ? "NEW" : "IN_PROGRESS",
                                    Instant.ofEpochMilli(number),
                                    number % 3 == 0 ? null : "{'next':5}",
                                    number,
                                    number % 4);
                case "texts" -> "'" + "word ".repeat(random.nextInt(40)) + "!'";
                default -> number;
            };
            return table.value().toBytes(table.value().fromJson(json(value)));
        }

        private Chains chains(boolean compiles, Reuse reuse, Counters counts) {
            var settings = new Settings(new Topology(GROUPS, 1), 0, limits, new byte[32], new byte[32], HEAP_BYTES);
            Source source = new StoreSource(store.cursor(), catalog, compiles, reuse);
            return new Chains(settings, source, new Memory(settings), counts, () -> 0, this);
        }

        @Override
        public void line(String method, String text) {
            log.add(method + ": " + text);
        }

        @Override
        public void unheard(String method, Failure failure) {
            throw new AssertionError("a read sends no messages");
        }
    }

    private static byte[] json(Object text) {
        return text.toString().replace('\'', '"').getBytes(UTF_8);
    }
}
