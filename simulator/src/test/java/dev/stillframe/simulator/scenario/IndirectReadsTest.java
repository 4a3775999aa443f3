package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table that declares nothing is held to its reads' shard key, also if they take a detour. */
class IndirectReadsTest {
    private static final String SOURCE = """
            record Batch(@ShardKey long first, int count) {}
            record Loan(long member, long book) {
                Loan(long member) { this(member, 7); }
                Loan(int book, long member) { this(member, book); }
                Loan(long member, boolean halved) { this(member / 2, 7); }
                Loan(long member, String any) { this(new Loan(member, any).book(), 7); }
                static Loan of(long member) { return new Loan(member); }
                static Loan next(long member) { return of(member + 1); }
                static Loan either(long member, boolean own) { if (own) { return of(member); } return of(3); }
            }
            class Rows {
                static <K, V> boolean has(Context cx, Table<K, V> table, K key) { return cx.get(table, key).isPresent(); }
                static <K, V> void put(Update cx, Table<K, V> table, K key, V value) { cx.put(table, key, value); }
                static boolean any(Table<Loan, String> table, long member, Read cx) {
                    return Stream.of(6, 7).anyMatch(book -> has(cx, table, new Loan(book, member)));
                }
                static boolean all(Read cx, Table<Loan, String> table, long member) {
                    return has(cx, table, Loan.of(member)) || !cx.scan(table, null, null, 1).isEmpty();
                }
                static boolean from(Read cx, Table<Loan, String> table, long member) {
                    return has(cx, table, Loan.of(member)) || from(cx, table, member + 1);
                }
                static Table<Loan, String> same(Table<Loan, String> table) { return table; }
                static boolean cast(Read cx, Object table) { return !cx.scan((Table<?, ?>) table, null, null, 1).isEmpty(); }
                static boolean swapped(Read cx, Table<Loan, String> table, Table<Loan, String> other) {
                    other = table;
                    return !cx.scan(other, null, null, 1).isEmpty();
                }
            }
            @Application(name = "shop", services = Items.class) @Service(name = "items", shards = 4) class Items {
                static final Table<Loan, String> LOANS = Table.of("loans", Loan.class, String.class);
                @Exposed public static void load(Update cx, Batch batch) {
                    for (long id = batch.first(); id < batch.first() + batch.count(); id++) { Rows.put(cx, LOANS, new Loan(id), ""); }
                }
                @Exposed public static boolean has(Read cx, @ShardKey long id) { return cx.get(LOANS, new Loan(id, 7L)).isPresent(); }
                @Exposed public static boolean find(Read cx, @ShardKey long id) { %s; }
            }
            """;

    private static final String FINDER =
            "record Finder(Read cx) { boolean has(long member) { return cx.get(LOANS, Loan.of(member)).isPresent(); } } ";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "return Rows.has(cx, LOANS, new Loan(id, 7L))",
                "return Rows.any(LOANS, id, cx)",
                "return cx.get(LOANS, new Loan(id)).isPresent()",
                "return cx.get(LOANS, new Loan(7, id)).isPresent()",
                "return cx.get(LOANS, Loan.of(id)).isPresent()",
                FINDER + "return new Finder(cx).has(id)"
            })
    void aRowThatNoneCouldFindIsRefused(String finder) {
        var stage = new Stage(TestJars.compile(SOURCE.formatted(finder)), 1);

        assertThat(stage.update(0, "items.load", "{'first':0,'count':100}").message())
                .contains("could never be found");
        for (int id = 0; id < 8; id++) {
            stage.update(0, "items.load", "{'first':" + id + ",'count':1}").result();
            assertThat(stage.read(0, "items.find", id).outcome()).isEqualTo("true");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "return Rows.has(cx, LOANS, new Loan(id + 1))",
                "return Rows.all(cx, LOANS, id)",
                "return Rows.from(cx, LOANS, id)",
                "return Rows.all(cx, Rows.same(LOANS), id)",
                "return Rows.cast(cx, LOANS)",
                "return Rows.swapped(cx, LOANS, null)",
                "return cx.get(LOANS, new Loan(id, true)).isPresent()",
                "return cx.get(LOANS, new Loan(id, \"\")).isPresent()",
                "return cx.get(LOANS, Loan.next(id)).isPresent()",
                "return cx.get(LOANS, Loan.either(id, id > 0)).isPresent()",
                "return Stream.of(Loan.of(3)).map(loan -> cx.get(LOANS, loan)).findAny().isPresent()",
                FINDER + "return new Finder(cx).has(id) || new Finder(cx).has(3)",
                FINDER + "return new Finder(cx).has(id) || Stream.of(3L).anyMatch(new Finder(cx)::has)",
                "record Test(Read cx) implements java.util.function.LongPredicate {"
                        + " public boolean test(long member) { return cx.get(LOANS, Loan.of(member)).isPresent(); } }"
                        + " return new Test(cx).test(id) || java.util.stream.LongStream.of(3).anyMatch(new Test(cx))",
                "class Base { Read cx; public boolean test(long member) { return cx.get(LOANS, Loan.of(member)).isPresent(); } }"
                        + " class Heir extends Base implements java.util.function.LongPredicate {}"
                        + " var heir = new Heir(); heir.cx = cx; return java.util.stream.LongStream.of(3).anyMatch(heir)",
                "record Named(Read cx, Loan loan) { public boolean equals(Object other) { return cx.get(LOANS, loan()).isPresent(); } }"
                        + " return List.of(1).contains(new Named(cx, Loan.of(3)))"
            })
    void aRowThatOneMayFindIsPutAsBefore(String finder) {
        var stage = new Stage(TestJars.compile(SOURCE.formatted(finder)), 1);

        stage.update(0, "items.load", "{'first':0,'count':100}").result();
    }
}
