package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.updates.submit.Command;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a rollback, a hidden field stays with its record, or else the update is refused. Nothing is guessed. */
class HiddenFieldsTest {
    private static final String SOURCE = """
            sealed interface Item {}
            record Line(int number, String sku, String size /*2 , int prepaid 2*/) implements Item {}
            record Sold(String sku /*2 , int prepaid 2*/) implements Item {}
            record Board(List<List<Item>> columns) {}
            @Application(name = "shop", services = Shop.class) @Service(name = "shop") class Shop {
                static final Table<Integer, Board> BOARDS = Table.of("boards", Integer.class, Board.class);
                static final Table<Integer, Line> LINES = Table.of("lines", Integer.class, Line.class);
                static final Table<Integer, Item> ITEMS = Table.of("items", Integer.class, Item.class);
                static final Table<Integer, Line> DRAFTS = Table.of("drafts", Integer.class, Line.class);
                record Lines(List<Line> all) {}
                static final Table<Integer, Lines> LISTS = Table.of("lists", Integer.class, Lines.class);
                record Cart(List<Line> lines, List<Line> undo) {}
                static final Table<Integer, Cart> CARTS = Table.of("carts", Integer.class, Cart.class);
                record Named(Map<String, List<Line>> lists) {}
                static final Table<Integer, Named> NAMED = Table.of("named", Integer.class, Named.class);
                static Line line(int number, String sku, String size, int prepaid) { return new Line(number, sku, size /*2 , prepaid 2*/); }
                @Exposed public static void fill(Update cx) {
                    List<Line> all = List.of(line(1, "shirt", "M", 10), line(2, "shirt", "L", 500), line(2, "hat", "L", 30));
                    cx.put(LISTS, 1, new Lines(all));
                    cx.put(LISTS, 2, new Lines(List.of(line(1, "tv", "", 900), line(2, "lamp", "", 40))));
                    cx.put(LINES, 1, line(7, "pen", "", 2));
                    cx.put(LINES, 3, line(9, "keg", "", 0));
                    cx.put(DRAFTS, 1, line(1, "pen", "", 0));
                    cx.put(DRAFTS, 2, line(2, "cup", "", 2));
                    cx.put(LISTS, 5, new Lines(List.of(line(1, "cup", "", 4), line(2, "jug", "", 4))));
                    cx.put(LISTS, 4, new Lines(List.of(line(2, "cup", "", 2))));
                    cx.put(LISTS, 6, new Lines(List.of(line(1, "cup", "", 0), line(2, "jug", "", 4))));
                    cx.sendAt(cx.now().plusSeconds(60), Shop::bill, new Bill(1 /*2 , 5 2*/));
                    cx.put(NAMED, 1, new Named(Map.of("live", List.of(line(1, "urn", "", 700)))));
                    cx.put(CARTS, 1, new Cart(List.of(line(1, "keg", "", 600)), List.of()));
                    cx.put(ITEMS, 1, line(8, "ink", "", 3));
                    cx.put(BOARDS, 1, new Board(List.of(List.of(all.get(0)), List.of(all.get(1)))));
                }
                @Exposed public static void run(Update cx, String what) {
                    List<Line> all = what.matches("renumber|rename|rekey|undo|keep|stack|reuse|sell|stage|restage|count|mail|fresh|add|ship|draft|note|timed|echo|early|twin|pay|alike|file|share|beside|along|among|slide|bounce") ? null : cx.get(LISTS, 1).orElseThrow().all();
                    List<List<Item>> columns = what.matches("stack|add") ? cx.get(BOARDS, 1).orElseThrow().columns() : null;
                    switch (what) {
                        case "renumber" -> cx.put(LISTS, 2, new Lines(List.of(line(1, "lamp", "", 0), line(2, "mug", "", 0))));
                        case "move" -> cx.put(LISTS, 1, new Lines(List.of(all.get(0), all.get(2), line(1, "shirt", "L", 0))));
                        case "archive" -> {
                            cx.delete(LINES, 1);
                            cx.put(LISTS, 1, new Lines(List.of(all.get(0), all.get(1), all.get(2), line(7, "pen", "old", 0))));
                        }
                        case "rename" -> { cx.delete(LINES, 1); cx.put(LINES, 2, line(9, "quill", "S", 0)); }
                        case "history" -> { cx.put(LISTS, 3, new Lines(all)); cx.put(LISTS, 1, new Lines(List.of(line(5, "shirt", "M", 0)))); }
                        case "tell" -> {
                            cx.send(Shop::hear, all.get(0));
                            cx.put(LISTS, 1, new Lines(List.of(line(5, "shirt", "M", 0), all.get(1), all.get(2))));
                        }
                        case "rekey" -> {
                            cx.put(ITEMS, 2, cx.get(LINES, 1).orElseThrow());
                            cx.delete(LINES, 1);
                            cx.put(LINES, 2, line(8, "pen", "", 0));
                        }
                        case "undo" -> cx.put(CARTS, 1, new Cart(List.of(line(2, "keg", "", 0)), cx.get(CARTS, 1).orElseThrow().lines()));
                        case "keep" -> cx.put(NAMED, 1, new Named(Map.of(
                                "live", List.of(line(2, "urn", "", 0)), "undo", cx.get(NAMED, 1).orElseThrow().lists().get("live"))));
                        case "shift" -> cx.put(LISTS, 1, new Lines(List.of(line(5, "shirt", "M", 0), all.get(0), all.get(1), all.get(2))));
                        case "stack" -> cx.put(BOARDS, 1, new Board(List.of(List.of(line(5, "shirt", "M", 0)), columns.get(0), columns.get(1))));
                        case "reuse" -> { cx.put(ITEMS, 2, cx.get(LINES, 1).orElseThrow()); cx.put(LINES, 1, line(1, "mug", "", 0)); }
                        case "ship" -> {
                            cx.put(CARTS, 1, new Cart(List.of(), cx.get(CARTS, 1).orElseThrow().lines()));
                            cx.put(LINES, 3, line(8, "keg", "", 0));
                        }
                        case "confirm" -> { cx.put(LINES, 1, cx.get(LINES, 3).orElseThrow()); cx.delete(LINES, 3); }
                        case "audit" -> { cx.put(LINES, 4, cx.get(LINES, 1).orElseThrow()); cx.put(LINES, 1, cx.get(LINES, 3).orElseThrow()); }
                        case "promote" -> { cx.delete(LINES, 1); cx.put(LINES, 5, cx.get(LINES, 3).orElseThrow()); }
                        case "restock" -> cx.put(CARTS, 1, new Cart(List.of(cx.get(LINES, 3).orElseThrow()), cx.get(CARTS, 1).orElseThrow().lines()));
                        case "stage" -> cx.put(LINES, 4, line(cx.get(LINES, 1).orElseThrow().number(), "quill", "", 0));
                        case "restage" -> cx.put(ITEMS, 1, line(cx.get(LINES, 1).orElseThrow().number(), "quill", "", 0));
                        case "count" -> {
                            Line next = line(cx.get(LINES, 1).orElseThrow().number() + 1, "pen", "", 0);
                            cx.put(LINES, 1, next);
                            cx.send(Shop::hear, next);
                        }
                        case "draft", "note", "timed", "echo", "early", "twin" -> {
                            Line next = line(cx.get(LINES, 1).orElseThrow().number() + 1, "pen", "", 0);
                            Line copy = line(next.number(), "quill", "", 0);
                            if (what.equals("early")) cx.send(Shop::hear, next);
                            cx.put(LINES, 1, next);
                            if (what.equals("draft")) { cx.get(ITEMS, 1); cx.put(ITEMS, 1, copy); }
                            if (what.equals("note")) cx.put(LINES, 3, copy);
                            if (what.equals("timed")) cx.sendAt(cx.now().plusSeconds(5), Shop::store, copy);
                            if (what.equals("twin")) { cx.get(LINES, 3); cx.put(LINES, 3, next); }
                            if (what.matches("echo|twin")) cx.sendAt(cx.now().plusSeconds(5), Shop::store, next);
                        }
                        case "alike" -> {
                            cx.get(DRAFTS, 1);
                            cx.get(DRAFTS, 2);
                            cx.put(DRAFTS, 1, line(cx.get(LINES, 1).orElseThrow().number(), "quill", "", 0));
                        }
                        case "beside" -> cx.put(LISTS, 4, new Lines(List.of(
                                cx.get(LISTS, 4).orElseThrow().all().get(0), line(cx.get(LINES, 1).orElseThrow().number(), "quill", "", 0))));
                        case "along" -> {
                            cx.put(DRAFTS, 3, cx.get(DRAFTS, 2).orElseThrow());
                            cx.delete(DRAFTS, 2);
                            cx.put(DRAFTS, 1, line(cx.get(LINES, 1).orElseThrow().number(), "quill", "", 0));
                        }
                        case "among" -> {
                            List<Line> both = cx.get(LISTS, 5).orElseThrow().all();
                            cx.put(LISTS, 5, new Lines(both.subList(0, 1)));
                            cx.put(DRAFTS, 3, both.get(1));
                            cx.put(DRAFTS, 1, line(both.get(0).number(), "quill", "", 0));
                        }
                        case "slide" -> {
                            List<Line> both = cx.get(LISTS, 6).orElseThrow().all();
                            cx.put(LISTS, 6, new Lines(both.subList(1, 2)));
                            cx.put(DRAFTS, 1, line(both.get(1).number(), "quill", "", 0));
                        }
                        case "bounce" -> {
                            Lines both = cx.get(LISTS, 6).orElseThrow();
                            cx.put(LISTS, 6, new Lines(List.of()));
                            cx.put(LISTS, 6, both);
                            cx.put(DRAFTS, 1, line(both.all().get(1).number(), "quill", "", 0));
                        }
                        case "share" -> {
                            Line fresh = line(3, "nib", "", 0);
                            cx.put(ITEMS, 1, fresh);
                            cx.send(Shop::store, fresh);
                        }
                        case "file" -> cx.send(Shop::file, cx.get(LINES, 1).orElseThrow());
                        case "pay" -> {
                            for (int key : List.of(1, 3, 1, 3)) {
                                Line next = line(cx.get(LINES, key).orElseThrow().number() + 1, "pen", "", 0);
                                cx.put(LINES, key, next);
                                cx.send(Shop::hear, next);
                            }
                        }
                        case "mail" -> cx.send(Shop::hear, line(cx.scan(LINES, null, null, 1).getFirst().value().number(), "quill", "", 0));
                        case "fresh" -> cx.put(LINES, 4, line(cx.get(LINES, 3).orElseThrow().number(), "quill", "", 0));
                        case "append" -> cx.put(LISTS, 1, new Lines(List.of(all.get(0), all.get(1), all.get(2), line(4, "cap", "", 0))));
                        case "shrink" -> cx.put(LISTS, 1, new Lines(all.subList(1, all.size())));
                        case "refile" -> { cx.delete(LISTS, 1); cx.put(LISTS, 9, new Lines(all)); }
                        case "sell" -> cx.put(ITEMS, 1, new Sold("ink" /*2 , 0 2*/));
                        case "send" -> { cx.send(Shop::remake, cx.get(LINES, 1).orElseThrow()); cx.delete(LINES, 1); }
                        default -> cx.put(BOARDS, 1, new Board(List.of(
                                List.of(columns.get(0).get(0), line(3, "cap", "S", 0)), columns.get(1))));
                    }
                }
                record Bill(int month /*2 , int discount 2*/) {}
                public static void bill(Update cx, Bill bill) { cx.sendAt(cx.now().plusSeconds(600), Shop::bill, new Bill(bill.month() + 1 /*2 , bill.discount() 2*/)); }
                @Exposed public static Cart cart(Read cx) { return cx.get(CARTS, 1).orElseThrow(); }
                public static void store(Update cx, Line line) { cx.put(LINES, 1, line); }
                @Exposed public static Line first(Read cx) { return cx.get(LINES, 1).orElseThrow(); }
                public static void file(Update cx, Line line) {
                    cx.put(LINES, 6, line);
                    cx.put(DRAFTS, 1, line(cx.get(LINES, 1).orElseThrow().number(), "quill", "", 0));
                }
                public static void hear(Update cx, Line line) {}
                public static void remake(Update cx, Line old) { cx.put(LINES, 2, line(old.number() + 1, old.sku(), "", 0)); }
                @Exposed public static Board board(Read cx) { return cx.get(BOARDS, 1).orElseThrow(); }
            }
            """;

    private static final byte[] FIRST = TestJars.compile(SOURCE);
    private static final byte[] SECOND =
            TestJars.compile(SOURCE.replace("/*2", "").replace("2*/", ""));

    private final Stage stage = new Stage(FIRST, 1);

    @BeforeEach
    void rollBack() {
        stage.cluster.deploy(SECOND, 1);
        stage.update(0, "shop.fill", "{}").result();
        stage.cluster.deploy(FIRST, 1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "renumber",
                "move",
                "archive",
                "rename",
                "sell",
                "history",
                "tell",
                "rekey",
                "undo",
                "keep",
                "shift",
                "stack",
                "reuse"
            })
    void aRecordThatMayBeAnOldOneRemadeIsRefused(String what) {
        Stage.Reply reply = stage.update(0, "shop.run", "'" + what + "'");

        assertThat(reply.code()).isEqualTo("service_error");
        assertThat(reply.message()).contains("fields of a version that was rolled back");
        stage.assertUnharmed();
    }

    /** Line 3 has no hidden field, so the old version may have made it from another in an earlier update. */
    @ParameterizedTest
    @ValueSource(strings = {"confirm", "audit", "promote", "restock"})
    void soIsOneThatMayHaveBeenRemadeEarlier(String what) {
        aRecordThatMayBeAnOldOneRemadeIsRefused(what);
    }

    /** A later update may put it in the old one's place, also when the newer version is back. */
    @ParameterizedTest
    @ValueSource(strings = {"stage", "restage", "mail"})
    void soIsOneThatMayBeACopyForLater(String what) {
        aRecordThatMayBeAnOldOneRemadeIsRefused(what);
    }

    @Test
    void aRowMayBeChangedAndTheNewRecordSent() {
        stage.update(0, "shop.run", "'count'").result();
    }

    /** One successor in the old record's place does not account for a second copy. */
    @ParameterizedTest
    @ValueSource(
            strings = {"draft", "note", "timed", "early", "twin", "alike", "beside", "along", "among", "slide", "bounce"
            })
    void aCopyIsRefusedEvenIfTheRowIsChangedToo(String what) {
        aRecordThatMayBeAnOldOneRemadeIsRefused(what);
    }

    @Test
    void anEqualValueInAMessageExcusesNoCopy() {
        stage.update(0, "shop.run", "'file'").result();
        stage.runFor(500);

        assertThat(stage.count(Counter.MESSAGES_FAILED)).isOne();
    }

    @Test
    void aRecordThatWasPutIsSentWithTheFieldsThatItTookOver() {
        stage.update(0, "shop.run", "'echo'").result();
        stage.cluster.deploy(SECOND, 1);
        stage.runFor(6_000);

        assertThat(stage.count(Counter.MESSAGES_FAILED)).isZero();
        assertThat(stage.read(0, "shop.first", "{}").result().toString()).contains("\"number\":8", "\"prepaid\":2");
    }

    @Test
    void butNotWithThoseOfARowThatWasNotRead() {
        stage.update(0, "shop.run", "'share'").result();
        stage.runFor(500);
        stage.cluster.deploy(SECOND, 1);
        stage.runFor(100);

        assertThat(stage.read(0, "shop.first", "{}").result().toString()).contains("nib", "\"prepaid\":2");
    }

    @Test
    void rowsOfOneTableMayBeChangedTogether() {
        stage.update(0, "shop.run", "'pay'").result();
    }

    @Test
    void aCopyOfOneThatHasNoneIsTaken() {
        stage.update(0, "shop.run", "'fresh'").result();
    }

    @Test
    void recordsWithAndWithoutThemMayShareAListThatShrinksOrMoves() {
        stage.update(0, "shop.run", "'append'").result();
        stage.update(0, "shop.run", "'shrink'").result();
        stage.update(0, "shop.run", "'refile'").result();
    }

    @Test
    void aMessageThatWouldLoseOneIsKept() {
        stage.update(0, "shop.run", "'send'").result();
        stage.runFor(500);

        assertThat(stage.count(Counter.MESSAGES_FAILED)).isOne();
    }

    @Test
    void soIsOneOfATypeThatNoTableHas() {
        stage.runFor(61_000);

        assertThat(stage.count(Counter.MESSAGES_FAILED)).isOne();
    }

    @Test
    void aRecordMayMoveWhileAnotherIsChangedInItsPlace() {
        stage.update(0, "shop.run", "'ship'").result();
        stage.cluster.deploy(SECOND, 1);
        stage.runFor(100);

        assertThat(stage.read(0, "shop.cart", "{}").result().get("undo").findValuesAsText("prepaid"))
                .containsExactly("600");
    }

    @Test
    void aGroupThatNeverRanTheNewerVersionRefusesToo() {
        var two = new Stage(FIRST, 2);
        two.upgradeAllBut(1, SECOND);
        two.update(0, "shop.fill", "{}").result();
        two.cluster.deploy(FIRST, 1);
        two.administer(0, 0, new Command.MoveShard("shop", 1)).body();
        two.runFor(2_000);

        assertThat(two.update(0, "shop.run", "'renumber'").message()).contains("rolled back");
    }

    @Test
    void aListInsideAListCanGrow() {
        stage.update(0, "shop.run", "'add'").result();
        stage.cluster.deploy(SECOND, 1);
        stage.runFor(100);

        assertThat(stage.read(0, "shop.board", "{}").result().findValuesAsText("prepaid"))
                .containsExactly("10", "0", "500");
    }
}
