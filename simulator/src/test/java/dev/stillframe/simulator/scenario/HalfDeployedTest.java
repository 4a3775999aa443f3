package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.metrics.Counter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Values that the code of one group cannot decode, while another group runs another version. */
class HalfDeployedTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Front.class, Orders.class}) class Shop {}

            record Name(String text) {
                Name { if ("REFUSED".equals(text)) { throw new IllegalArgumentException("no"); } }
            }

            @Service(name = "front") class Front {
                static String attempt(Context cx, String what) {
                    try {
                        return what.equals("argument") ? cx.call(Orders::take, new Name("VERSION")) : cx.call(Orders::give, 0).text();
                    } catch (Throwable e) {
                        return "caught";
                    }
                }

                @Exposed public static String look(Read cx, String what) { return attempt(cx, what); }

                @Exposed public static String change(Update cx, String what) { return attempt(cx, what); }

                @Exposed public static String page(Read cx, int id) { return cx.call(Orders::describe, id); }
            }

            @Service(name = "orders") class Orders {
                enum Status { STATES }

                record Order(Status status, int customer) {}

                static final Table<Integer, Order> ORDERS = Table.of("orders", Integer.class, Order.class);
                static final Table<Integer, String> CUSTOMERS = Table.of("customers", Integer.class, String.class);
                static final Table<Status, String> LABELS = Table.of("labels", Status.class, String.class);

                public static String take(Read cx, Name name) { return name.text(); }

                public static Name give(Read cx, int unused) { return new Name("VERSION"); }

                @Exposed public static void advance(Update cx, int id) {
                    cx.put(ORDERS, id, new Order(Status.values()[Status.values().length - 1], id + 100));
                }

                public static String describe(Read cx, int id) {
                    Order order = cx.get(ORDERS, id).orElseThrow();
                    return cx.get(CUSTOMERS, order.customer()).orElse("") + cx.get(LABELS, order.status()).orElse(order.status().name());
                }
            }
            """;

    private static final byte[] OLD = jar(SOURCE, "old", "new", "PLACED");
    private static final byte[] NEW = jar(SOURCE, "new", "old", "PLACED, SENT");

    private final Stage stage = new Stage(OLD, 2);

    @ParameterizedTest
    @ValueSource(strings = {"'argument'", "'answer'"})
    void oneThatCannotBeDecodedRefusesAReadAndAnUpdateAlike(String what) {
        assertThat(stage.update(0, "front.change", what).outcome()).isEqualTo("'old'");
        stage.upgradeAllBut(0, NEW);

        assertThat(stage.read(0, "front.look", what).outcome()).isEqualTo("service_error");
        assertThat(stage.update(0, "front.change", what).outcome()).isEqualTo("service_error");
    }

    @ParameterizedTest
    @ValueSource(strings = {"'argument'", "'answer'"})
    void soDoesOneWhoseConstructorThrowsAnError(String what) {
        String source = SOURCE.replace("IllegalArgumentException", "AssertionError");
        Stage strict = new Stage(jar(source, "old", "new", "PLACED"), 2);
        strict.upgradeAllBut(0, jar(source, "new", "old", "PLACED"));

        assertThat(strict.read(0, "front.look", what).outcome()).isEqualTo("service_error");
        assertThat(strict.update(0, "front.change", what).outcome()).isEqualTo("service_error");
    }

    @Test
    void aRowThatTheOlderCodeCannotFollowIsOnlyNotReadied() {
        stage.update(0, "orders.advance", 1).result();
        for (int node = 0; node < 3; node++) {
            stage.repeat(node, "front.page", 1, "'PLACED'");
        }
        stage.upgradeAllBut(0, NEW);
        stage.update(3, "orders.advance", 1).result();
        long readied = stage.count(Counter.ROWS_READIED);

        for (int node = 0; node < 3; node++) {
            stage.repeat(node, "front.page", 1, "'SENT'");
        }
        assertThat(stage.count(Counter.ROWS_READIED)).isGreaterThan(readied);
        stage.assertUnharmed();
    }

    private static byte[] jar(String source, String version, String refused, String states) {
        return TestJars.compile(
                source.replace("VERSION", version).replace("REFUSED", refused).replace("STATES", states));
    }
}
