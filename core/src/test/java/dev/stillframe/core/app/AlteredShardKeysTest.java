package dev.stillframe.core.app;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An update's argument must pick the same shard in each version, or its retry would run again in another. */
class AlteredShardKeysTest {
    private static final String SHOP = """
            @Application(name = "shop", services = Orders.class) class Shop {}
            record Order(@ShardKey String buyer, String seller) { Order { ORDER } }
            record Tenant(String name) { Tenant { TENANT } }
            class Names {
                static String checked(String name) { if (name.isEmpty()) { throw new IllegalArgumentException(); } return name; }
                static String lower(String name) { return checked(name).toLowerCase(Locale.ROOT); }
                static String upper(String name) { return name.toUpperCase(Locale.ROOT); }
            }
            @Service(name = "orders", shards = 2) class Orders {
                @Exposed public static void place(Update cx, Order order) {}
                @Exposed public static void join(Update cx, @ShardKey Tenant tenant) {}
            }
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ORDER  | ''                             | buyer = buyer.toLowerCase(Locale.ROOT); | orders.place
            ORDER  | buyer = buyer.strip();         | ''                                      | orders.place
            ORDER  | buyer = Names.lower(buyer);    | buyer = Names.upper(buyer);             | orders.place
            ORDER  | buyer = buyer.substring(0, 2); | buyer = buyer.substring(0, 3);          | orders.place
            ORDER  | ''                             | if (buyer == null) { buyer = seller; }  | orders.place
            TENANT | ''                             | name = Names.lower(name);               | orders.join
            """)
    void aConstructorMayNotMakeAnotherKey(String where, String before, String after, String method)
            throws InvalidApplication {
        assertThat(obstacles(where, before, after))
                .singleElement()
                .asString()
                .startsWith(method + ": has a constructor that makes another shard key");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                                      | seller = seller.strip();
            ''                                      | buyer = Objects.requireNonNull(buyer, "a buyer");
            ''                                      | buyer = Names.checked(buyer);
            buyer = buyer.strip();                  | Names.checked(seller); seller = seller.trim(); buyer = buyer.strip();
            buyer = buyer.toLowerCase(Locale.ROOT); | buyer = Names.lower(buyer);
            """)
    void itMayChangeAllElse(String before, String after) throws InvalidApplication {
        assertThat(obstacles("ORDER", before, after)).isEmpty();
    }

    private static List<String> obstacles(String where, String before, String after) throws InvalidApplication {
        return load(where, after).incompatibilities(load(where, before), false, true);
    }

    private static Program load(String where, String body) throws InvalidApplication {
        return Program.load(TestJars.compile(SHOP.replace(where, body).replaceAll("ORDER|TENANT", "")), 1);
    }
}
