package dev.stillframe.core.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.InvalidApplication;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.TestJars;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardNumbersTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Prices.class, Other.class}) class Shop {}
            record Pair(int one, long other) {}
            @Service(name = "prices", shards = 2) class Prices {
                static final Table<Integer, Integer> CENTS = Table.of("cents", Integer.class, Integer.class);
                public static int count(Read cx, Pair pair) { return cx.scan(CENTS, null, null, 9).size(); }
                public static int hop(Read cx, int hops) { return cx.shard() + hops; }
                public static void clear(Update cx, int id) { cx.delete(CENTS, id); }
                %s
            }
            @Service(name = "other", shards = 2) class Other {
                public static int count(Read cx, Pair pair) { return 0; }
                %s
            }
            """;

    @Test
    void testsOfOwnershipAndReadsWithoutRowsAreHarmless() throws InvalidApplication {
        assertThat(uses("""
                public static void fill(Update cx, long from) {
                    int shard = cx.shard();
                    List.of(1, 2).forEach(id -> {
                        if (from > 0 && cx.shardOf(Prices.class, id) == shard) { cx.put(CENTS, id, cx.shards(Other.class)); }
                    });
                    if (cx.shardOf(Prices.class, 3) != cx.shard()) { cx.delete(CENTS, 3); }
                }
                """, """
                public static void ask(Update cx, int id) {
                    cx.askShard(cx.shard(), Prices::hop, id + 1);
                    cx.askShard(cx.shardOf(Other.class, id), Other::count, new Pair(id, id));
                    cx.askAll(Prices::count, new Pair(1, 2));
                }
                """)).isEmpty();
    }

    @Test
    void everyOtherUseIsFound() throws InvalidApplication {
        assertThat(uses("""
                public static void stored(Update cx, int id) { cx.put(CENTS, id, helped(cx)); }
                static int helped(Context cx) { return cx.shard(); }
                public static void captured(Update cx, int id) {
                    int shard = cx.shard();
                    List.of(1).forEach(each -> cx.put(CENTS, each, shard));
                }
                public static void referred(Update cx, int id) { cx.put(CENTS, id, Optional.<Integer>empty().orElseGet(cx::shard)); }
                """, """
                public static void asked(Update cx, int id) { cx.askShard(1, Prices::count, new Pair(id, 2)); }
                public static void either(Update cx, Pair pair) { cx.<Pair, Integer>askShard(1, pair.one() > 0 ? Prices::count : Other::count, pair); }
                public static void sent(Update cx, int id) { cx.sendToShard(1, Prices::clear, id); }
                public static int counted(Read cx, int id) { return cx.shards(Prices.class); }
                public static boolean fixed(Read cx, int id) { return cx.shardOf(Prices.class, id) == 1; }
                """))
                .map(use -> use.replaceAll(" at .*\\.(\\w+)\\(.*", " in $1"))
                .containsExactlyInAnyOrder(
                        "shard in helped",
                        "shard in captured",
                        "shard in referred",
                        "askShard in asked",
                        "askShard in either",
                        "sendToShard in sent",
                        "shards in counted",
                        "shardOf in fixed");
    }

    @Test
    void aTestOfOneServicesKeysAgainstAnothersShardIsAUseOfBoth() throws InvalidApplication {
        String direct =
                "public static boolean mine(Read cx, int id) { return cx.shardOf(%s.class, id) == cx.shard(); }";
        String helper =
                "static boolean owns(Read cx, Class<?> type, int id) { return cx.shardOf(type, id) == cx.shard(); }";
        String helped = "public static boolean mine(Read cx, int id) { return Prices.owns(cx, %s.class, id); }";

        assertThat(uses("", direct.formatted("Prices")))
                .singleElement()
                .asString()
                .contains("shardOf", "mine");
        assertThat(uses(direct.formatted("Other"), "")).hasSize(1);
        assertThat(uses(helper, helped.formatted("Prices"))).hasSize(1);
        assertThat(uses(helper + helped.formatted("Other"), "")).hasSize(1);
        assertThat(uses(helper, """
                enum Kind { ONE(Prices.class); final Class<?> keeper; Kind(Class<?> keeper) { this.keeper = keeper; } }
                public static boolean mine(Read cx, Kind kind) { return Prices.owns(cx, kind.keeper, 1); }
                """)).hasSize(1);
        assertThat(uses(helper + helped.formatted("Prices"), helped.formatted("Other")))
                .isEmpty();
    }

    private static List<String> uses(String inPrices, String inOther) throws InvalidApplication {
        byte[] jar = TestJars.compile(SOURCE.formatted(inPrices, inOther));
        Program program = Program.load(jar, 1);
        return program.usesOfShardNumbers(jar, program.services().getFirst());
    }
}
