package dev.stillframe.core.app;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An update's argument must pick the same shard in each version, or it would miss its rows. */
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

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            buyer = Optional.of(buyer).map(name -> name.%s()).get();                                         | trim | strip
            buyer = Optional.of(buyer).map(String::%s).get();                                                | trim | strip
            class Rule { String of(String name) { return name.%s(); } } buyer = new Rule().of(buyer);        | trim | strip
            enum Rule { A; String of(String name) { return name.%s(); } } buyer = Rule.A.of(buyer);          | trim | strip
            class Rule { static final String END = " x".%s(); } buyer = buyer + Rule.END;                    | trim | strip
            class Rule { static final String A = " x".%s(), B = "".trim(), END = A + B; } buyer += Rule.END; | trim | strip
            buyer += B; } static final String A, B; static { B = A = " x".%s();                              | trim | strip
            buyer += B; } static final String A, B; static { var x = " x".%s(); A = ""; B = x;               | trim | strip
            enum Rule { A("%s"); final String end; Rule(String end) { this.end = end; } } buyer += Rule.A.end; | x | y
            var text = new StringBuilder(); text.append(%s); buyer = text.toString();                        | buyer | seller
            char[] letters = buyer.toCharArray(); letters[0] = %s; buyer = String.valueOf(letters);          | 65 | 66
            if (buyer.length() > %s) { buyer = buyer.substring(0, 2); }                                      | 3 | 4
            buyer = buyer.%s;                                               | trim().substring(1) | substring(1).trim()
            """)
    void theChangeIsSeenWhereverItLies(String body, String before, String after) throws InvalidApplication {
        assertThat(obstacles("ORDER", body.formatted(before), body.formatted(before)))
                .isEmpty();
        aConstructorMayNotMakeAnotherKey("ORDER", body.formatted(before), body.formatted(after), "orders.place");
    }

    @Test
    void aRecordWhoseKeyComesFromALambdaMayGainAField() throws InvalidApplication {
        String body =
                "String given = buyer; buyer = Optional.ofNullable(given).map(name -> name.trim()).orElse(seller);";
        String wider = SHOP.replace("record Order(", "record Order(long cents, ")
                .replace("ORDER", body)
                .replace("TENANT", "");

        assertThat(Program.load(TestJars.compile(wider), 1).incompatibilities(load("ORDER", body), false, true))
                .isEmpty();
    }

    @Test
    void aClassWhoseConstantItUsesMayGainAnother() throws InvalidApplication {
        String body =
                "enum Tier { A %s } class Rule { static final String END = \" x\".trim() %s; } buyer += Rule.END + Tier.A;";

        assertThat(obstacles("ORDER", body.formatted("", ""), body.formatted(", B", ", MORE = END.trim()")))
                .isEmpty();
    }

    private static List<String> obstacles(String where, String before, String after) throws InvalidApplication {
        return load(where, after).incompatibilities(load(where, before), false, true);
    }

    private static Program load(String where, String body) throws InvalidApplication {
        return Program.load(TestJars.compile(SHOP.replace(where, body).replaceAll("ORDER|TENANT", "")), 1);
    }
}
