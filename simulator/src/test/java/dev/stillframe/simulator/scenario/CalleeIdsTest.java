package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An id is unique whichever group runs the method that makes it. Each service lies in a group of its own. */
class CalleeIdsTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Carts.class, Gifts.class, Orders.class}) class Shop {}
            @Service(name = "carts") class Carts {
                @Exposed @Atomic public static void buy(Update cx, int item) { cx.update(Orders::place, item); }
                @Exposed public static void later(Update cx, int item) { cx.send(Carts::buy, item); }
            }
            @Service(name = "gifts") class Gifts {
                @Exposed @Atomic public static void give(Update cx, int item) { cx.update(Carts::buy, item); }
            }
            @Service(name = "orders") class Orders {
                static final Table<Long, Integer> ALL = Table.of("all", Long.class, Integer.class);
                @Exposed public static void place(Update cx, int item) { cx.put(ALL, cx.newId(), item); }
                @Exposed public static int count(Read cx) { return cx.scan(ALL, null, null, 100).size(); }
            }
            """);

    private final Stage stage = new Stage(JAR, 3);

    @ParameterizedTest
    @ValueSource(strings = {"carts.buy", "carts.later", "gifts.give"})
    void noOrderIsOverwrittenByOneThatAnotherGroupPlaces(String fromAfar) {
        assertThat(stage.cluster.awaitLeader(0).replica().status().services().values())
                .containsExactlyInAnyOrder(0, 1, 2);

        for (String call : List.of("orders.place", fromAfar)) {
            for (int item = 0; item < 5; item++) {
                assertThat(stage.update(0, call, item).code()).isEqualTo("ok");
            }
        }
        stage.runFor(3_000);

        assertThat(stage.read(0, "orders.count", "null").outcome()).isEqualTo("10");
        stage.assertUnharmed();
    }
}
