package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No update commits a row or a message that its own version could not read. */
class UnreadableWritesTest {
    private static final byte[] JAR = TestJars.compile("""
            record Cart(List<String> items) { Cart { items = new ArrayList<>(items); } }
            record Few(List<String> items) { Few { if (items.size() > 1) throw new Rejected("too many"); } }
            record Name(String text) { Name { if (text.contains(":")) throw new Rejected("no colons"); text = "user:" + text; } }
            sealed interface Receipt {} record Paid(int cents) implements Receipt {}
            @Application(name = "shop", services = Shop.class) @Service(name = "shop") class Shop {
                static final Table<Integer, Cart> CARTS = Table.of("carts", Integer.class, Cart.class);
                static final Table<Integer, Few> FEW = Table.of("few", Integer.class, Few.class);
                static final Table<Name, Integer> NAMES = Table.of("names", Name.class, Integer.class);
                static final Table<Integer, String> HEARD = Table.of("heard", Integer.class, String.class);
                @Exposed public static void run(Update cx, String what) {
                    var items = new ArrayList<>(List.of("pear"));
                    Few few = new Few(items);
                    switch (what) {
                        case "row" -> cx.put(CARTS, 1, new Cart(items));
                        case "changed" -> { items.add("plum"); cx.put(FEW, 1, few); }
                        case "key" -> cx.put(NAMES, new Name("ann"), 1);
                        case "message" -> cx.send(Shop::take, new Cart(items));
                        case "timer" -> cx.sendAt(cx.now(), Shop::take, new Cart(items));
                        case "context" -> cx.send(Shop::count, 1, Shop::countedFor, new Cart(items));
                        case "result" -> cx.send(Shop::fill, 1, Shop::filled, 1);
                        case "subtype" -> cx.send(Shop::charge, 5, Shop::settled, 1);
                        default -> { cx.put(FEW, 1, few); cx.send(Shop::count, 1, Shop::counted, 1); }
                    }
                }
                public static void take(Update cx, Cart cart) {}
                public static int count(Update cx, int n) { return n; }
                public static Cart fill(Update cx, int n) { return new Cart(List.of()); }
                public static Paid charge(Update cx, int cents) { return new Paid(cents); }
                public static void countedFor(Update cx, Cart cart, Outcome<Integer> outcome) {}
                public static void counted(Update cx, int n, Outcome<Integer> outcome) { cx.put(HEARD, 1, "" + outcome); }
                public static void filled(Update cx, int n, Outcome<Cart> outcome) {
                    cx.put(HEARD, 1, outcome instanceof Outcome.Failed<Cart> failed ? failed.code() : "done");
                }
                public static void settled(Update cx, int n, Outcome<Receipt> outcome) {}
                @Exposed public static String heard(Read cx) { return cx.get(HEARD, 1).orElse(null); }
            }
            """);

    private final Stage stage = new Stage(JAR, 1);

    @ParameterizedTest
    @ValueSource(strings = {"row", "changed", "key", "message", "timer", "context"})
    void whatAConstructorWouldRefuseIsNotCommitted(String what) {
        Stage.Reply reply = stage.update(0, "shop.run", "'" + what + "'");

        assertThat(reply.code()).isEqualTo("service_error");
        assertThat(reply.message()).contains("could never be read");
        stage.assertUnharmed();
    }

    @Test
    void aHandlerWithSuchAResultFailsAndItsCallbackHearsThat() {
        stage.update(0, "shop.run", "'result'").result();

        stage.awaitOutcome(0, "shop.heard", "{}", "'service_error'");
    }

    @Test
    void aCallbackMustTakeWhatItsHandlerReturns() {
        assertThat(stage.update(0, "shop.run", "'subtype'").code()).isEqualTo("service_error");

        stage.update(0, "shop.run", "'sound'").result();
        stage.awaitOutcome(0, "shop.heard", "{}", "'Done[value=1]'");
        stage.assertUnharmed();
    }
}
