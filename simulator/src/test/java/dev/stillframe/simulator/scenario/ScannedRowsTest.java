package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table that declares nothing is read within its methods' shard keys, so a row in any other shard could never be found. */
class ScannedRowsTest {
    private static final String SOURCE = """
            record Batch(@ShardKey long first, int count) {}
            record Query(@ShardKey long member, long book) {}
            record Loan(long member, long book) {}
            record Folded(long member, long book) { Folded { member /= 2; } }
            @Application(name = "shop", services = Items.class) @Service(name = "items", shards = 4) class Items {
                static final Table<Long, String> NAMES = Table.of("names", Long.class, String.class);
                static final Table<Loan, String> LOANS = Table.of("loans", Loan.class, String.class);
                static final Table<Folded, String> FOLDED = Table.of("folded", Folded.class, String.class);
                @Exposed public static void load(Update cx, Batch batch) {
                    for (long id = batch.first(); id < batch.first() + batch.count(); id++) {
                        cx.put(NAMES, id, "");
                        cx.put(LOANS, new Loan(id, 7), "");
                        cx.put(FOLDED, new Folded(1, id), "");
                    }
                }
                @Exposed public static int find(Read cx, Query query) { long id = query.member(); %s; }
                HELPERS
            }
            """;

    private static final String HELPERS = """
            static int count(Context cx, long member, int depth) { return depth > 0 ? count(cx, member, depth - 1) : cx.scanPrefix(LOANS, 9, member).size(); }
            static int count(Read cx, Loan loan) { return cx.get(LOANS, loan).isPresent() ? 1 : 0; }
            static int count(Query query, Read cx) { return count(cx, query.member(), 0); }
            """;

    private static Stage stageWith(String finder) {
        String helpers = finder.startsWith("return count") ? HELPERS : "";
        return new Stage(TestJars.compile(SOURCE.formatted(finder).replace("HELPERS", helpers)), 1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "return cx.scan(LOANS, new Loan(id, 0), new Loan(id + 1, 0), 10).size()",
                "return (int) Stream.of(6, 7).filter(book -> cx.get(LOANS, new Loan(id, book)).isPresent()).count()",
                "return count(cx, id, 2)",
                "return count(cx, new Loan(id, 7))",
                "return count(query, cx)",
                "class Namesake { static int find(Read cx, Query query) { return 0; } } return Namesake.find(cx, query) + cx.scanPrefix(LOANS, 10, id).size()",
                "return cx.scan(NAMES, id, id + 1, 1).size()",
                "return cx.scanPrefix(LOANS, 10, id).size()",
                "return cx.scanPrefix(LOANS, 10, query.member(), query.book()).size()",
                "return cx.scanBackward(LOANS, new Loan(id, 0), new Loan(id, Long.MAX_VALUE), 10).size()",
                "var loan = new Loan(id, query.book()); return cx.get(LOANS, loan).isPresent() ? 1 : cx.scanPrefix(LOANS, 1, id).size()"
            })
    void aRowThatNoScanCouldFindIsRefused(String finder) {
        var stage = stageWith(finder);

        assertThat(stage.update(0, "items.load", "{'first':0,'count':100}").message())
                .contains("could never be found");
        for (int id = 0; id < 8; id++) {
            stage.update(0, "items.load", "{'first':" + id + ",'count':1}").result();
            assertThat(stage.read(0, "items.find", "{'member':" + id + ",'book':7}")
                            .outcome())
                    .isEqualTo("1");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "return cx.scan(LOANS, new Loan(id, 12), new Loan(id + 1, 12), 10).size()",
                "return (int) Stream.of(6L, id).filter(member -> cx.get(LOANS, new Loan(member, 7)).isPresent()).count()",
                "return count(cx, id, 0) + count(cx, query.book(), 0)",
                "return count(cx, new Loan(id + 1, 7))",
                "return count(new Query(1, 1), cx)",
                "class All { static int of(Read cx, long member) { return cx.scanPrefix(LOANS, 9, member).size() + of(cx, member + 1); } } return All.of(cx, id)",
                "return cx.scan(NAMES, id, id + 2, 2).size()",
                "return cx.scan(NAMES, id, null, 2).size()",
                "return cx.scan(NAMES, query.book(), id + 1, 2).size()",
                "return cx.scanPrefix(LOANS, 10).size()",
                "return cx.scanPrefix(LOANS, 10, query.book(), id).size()",
                "return cx.scanPrefix(LOANS, 10, query.book() > 0 ? id : 0L).size()",
                "Object[] prefix = {id}; java.util.Arrays.fill(prefix, 3L); return cx.scanPrefix(LOANS, 10, prefix).size()",
                "return cx.scan(LOANS, new Loan(id, 0), new Loan(id + 5, 0), 10).size()",
                "return cx.scan(LOANS, new Loan(0, id), new Loan(9, id), 10).size()",
                "int n = 0; for (int i = 0; i < 3; i++, id++) { n += cx.get(LOANS, new Loan(id, 7)).isPresent() ? 1 : 0; } return n",
                "return cx.scanPrefix(LOANS, 10, id).size() + cx.scan(id > 0 ? LOANS : null, null, null, 1).size()",
                "return cx.get(FOLDED, new Folded(id, 7)).isPresent() ? 1 : 0"
            })
    void aRowThatSomeScanMayFindIsPutAsBefore(String finder) {
        var stage = stageWith(finder);

        stage.update(0, "items.load", "{'first':0,'count':100}").result();
    }
}
