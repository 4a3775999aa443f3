package dev.stillframe.cli;

import dev.stillframe.client.CallException;
import dev.stillframe.client.StillframeClient;
import dev.stillframe.cluster.ClusterConfig;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** The demo's other shoppers and sellers. They trade what the shop's home page features, so that its visitor sees it change. */
final class DemoTraders {
    private static final Duration PAUSE = Duration.ofMillis(250);
    private static final Map<String, Integer> VISITOR = Map.of("user", 7, "session", 1);

    /** The shoppers are seeded users other than the visitor. */
    private static final int FIRST_SHOPPER = 100;

    private static final int SHOPPERS = 800;
    private static final int RESTOCKED_UNITS = 4;

    private record Card(int product, int base) {}

    private record Home(List<Card> featured) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final StillframeClient client;

    /** With their first prices, around which the later ones stay. */
    private List<Card> featured = List.of();

    private DemoTraders(StillframeClient client) {
        this.client = client;
    }

    /** They trade until the process ends. */
    static void start(ClusterConfig config) {
        List<String> urls = config.processes().stream()
                .map(node -> config.url(node).toString())
                .toList();
        Thread.startVirtualThread(new DemoTraders(StillframeClient.builder(urls).build())::run);
    }

    private void run() {
        while (true) {
            try {
                Thread.sleep(PAUSE);
                trade();
            } catch (CallException _) {
                // The demo invites its user to kill nodes.
            } catch (InterruptedException _) {
                return;
            }
        }
    }

    private void trade() {
        if (featured.isEmpty()) {
            featured = client.read("storefront", "home", VISITOR, Home.class)
                    .result()
                    .featured();
        }
        Card card = featured.get(random.nextInt(featured.size()));
        int cents = card.base() * random.nextInt(80, 121) / 100;
        client.update("pricing", "price", Map.of("product", card.product(), "cents", cents), Object.class);
        // On average, as many units come in as are bought.
        if (random.nextInt(RESTOCKED_UNITS + 1) == 0) {
            client.update(
                    "inventory", "restock", Map.of("product", card.product(), "units", RESTOCKED_UNITS), Object.class);
        } else {
            int shopper = FIRST_SHOPPER + random.nextInt(SHOPPERS);
            client.update(
                    "storefront", "add_to_cart", Map.of("user", shopper, "product", card.product()), Object.class);
            client.update(
                    "storefront",
                    "checkout",
                    Map.of("user", shopper, "session", 1, "product", card.product()),
                    Object.class);
        }
    }
}
