package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.simulator.LinkFault;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** One basket that many fill and pay for at once. What a payment asks of another group depends on the basket. */
class HotAccountTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Baskets.class, Prices.class}) class Shop {}
            @Service(name = "baskets") class Baskets {
                static final Table<Integer, Integer> ITEMS = Table.of("items", Integer.class, Integer.class);
                @Exposed public static int add(Update cx, int user) {
                    cx.put(ITEMS, user, cx.get(ITEMS, user).orElse(0) + 1);
                    return 0;
                }
                @Exposed public static int pay(Update cx, int user) {
                    int price = cx.call(Prices::of, cx.get(ITEMS, user).orElse(0));
                    cx.put(ITEMS, user, 0);
                    return price;
                }
            }
            @Service(name = "prices") class Prices {
                static final Table<Integer, Integer> OFFERS = Table.of("offers", Integer.class, Integer.class);
                public static int of(Read cx, int items) { return cx.get(OFFERS, items).orElse(items); }
            }
            """);

    private final Stage stage = new Stage(JAR, 3);

    @Test
    void nobodyWaitsLongAndEachItemIsPaidForOnce() {
        var all = stage.cluster.nodes(_ -> true);
        stage.cluster.network().add(LinkFault.lag(all, all, 1_500));
        var random = new SplittableRandom(1);
        List<Stage.Reply> hot = new ArrayList<>();
        int added = 0;
        for (int i = 0; i < 4_000; i++) {
            if (random.nextInt(2) == 0) {
                boolean pays = random.nextInt(5) == 0;
                added += pays ? 0 : 1;
                hot.add(stage.startUpdate(i % 9, pays ? "baskets.pay" : "baskets.add", 0, null));
            } else {
                stage.startUpdate(i % 9, "baskets.add", 1 + i, null);
            }
            stage.runFor(1);
        }
        hot.forEach(stage::await);

        int paid = hot.stream().mapToInt(reply -> reply.result().asInt()).sum();
        assertThat(paid + stage.update(0, "baskets.pay", 0).result().asInt()).isEqualTo(added);
        assertThat(hot).map(Stage.Reply::tookMicros).allMatch(micros -> micros < 250_000);
    }
}
