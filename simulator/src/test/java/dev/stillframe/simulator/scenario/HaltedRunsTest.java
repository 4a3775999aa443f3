package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Code that the JDK has called returns zeros once it lacks a row or an answer. Nothing that is done with those counts. */
class HaltedRunsTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Cart.class, Tax.class, Orders.class}) class Shop {}

            @Service(name = "cart") class Cart {
                record Line(int cents, String note) {}

                static final Table<Integer, Line> LINES = Table.of("lines", Integer.class, Line.class);

                /** The last is too large for any store. */
                @Exposed public static void fill(Update cx) {
                    for (int id = 1; id <= 5; id++) { cx.put(LINES, id, new Line(600 - 100 * id, "x".repeat(id == 5 ? 70_000 : 1))); }
                }

                static Iterator<Integer> cents(Read cx) {
                    return new Iterator<>() {
                        int id;
                        int cents;
                        public boolean hasNext() { cents = cx.get(LINES, ++id).map(Line::cents).orElse(0); return cents > 0; }
                        public Integer next() { return cents; }
                    };
                }

                @Exposed public static int total(Read cx, Void none) {
                    int sum = 0;
                    for (var cents = cents(cx); cents.hasNext(); ) { sum += cents.next(); }
                    return cx.call(Tax::gross, sum);
                }

                @Exposed public static int each(Read cx, Void none) {
                    int sum = 0;
                    for (var cents = cents(cx); cents.hasNext(); ) { sum += cents.next(); }
                    return cx.askEach(Tax::gross, List.of(sum, sum)).get().getLast();
                }

                @Exposed public static int all(Read cx, Void none) {
                    int sum = 0;
                    for (var cents = cents(cx); cents.hasNext(); ) { sum += cents.next(); }
                    return cx.askAll(Tax::gross, sum).get().getLast();
                }

                @Exposed public static int cheapest(Read cx, Void none) {
                    var byPrice = new TreeSet<Integer>(Comparator.comparingInt(id -> cx.get(LINES, id).orElseThrow().cents()));
                    byPrice.addAll(List.of(1, 2, 3, 4, 5));
                    return cx.call(Tax::gross, 100 * byPrice.first());
                }
            }

            @Service(name = "tax") class Tax {
                public static int gross(Read cx, int cents) { return cents + cents / 5; }

                public static int back(Read cx, int cents) { return cx.call(Orders::count, cents); }
            }

            @Service(name = "orders") class Orders {
                public static int count(Read cx, int cents) { return 0; }

                @Exposed public static int checkout(Update cx) { return cx.call(Cart::total, null); }

                /** Only a zero would lead it into a cycle. */
                @Exposed public static int checked(Update cx) {
                    Iterator<Integer> prices = new Iterator<>() {
                        public boolean hasNext() { return cx.call(Tax::gross, 100) > 0; }
                        public Integer next() { return 1; }
                    };
                    return prices.hasNext() ? 1 : cx.call(Tax::back, 0);
                }
            }
            """);

    private final Stage stage = new Stage(JAR, 3);

    @ParameterizedTest
    @CsvSource({"total, 1800", "each, 1800", "all, 1800", "cheapest, 600"})
    void aReadMakesNoCallWithWhatItHadWhenARowWasMissing(String method, String right) {
        stage.update(0, "cart.fill", "{}").result();

        for (int node = 0; node < 9; node++) {
            assertThat(stage.read(node, "cart." + method, "null").outcome()).isEqualTo(right);
        }
    }

    @Test
    void soAnUpdateGetsTheRightAnswer() {
        stage.update(0, "cart.fill", "{}").result();

        assertThat(stage.update(0, "orders.checkout", "{}").outcome()).isEqualTo("1800");
    }

    @Test
    void anUpdateIsNotRefusedForACallThatItMadeForWantOfAnAnswer() {
        assertThat(stage.update(0, "orders.checked", "{}").outcome()).isEqualTo("1");
    }
}
