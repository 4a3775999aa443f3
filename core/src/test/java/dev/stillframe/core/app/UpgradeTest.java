package dev.stillframe.core.app;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UpgradeTest {
    private static final String SHOP = """
            @Application(name = "shop", services = {Prices.class, Tax.class, Spare.class}) class Shop {}
            record Price(long cents) {}
            record Offer(long cents, String seller) {}
            record Ask(@ShardKey int product, int region) {}
            record Region(int code, String name) {}
            @Service(name = "prices", shards = 2) class Prices {
                static final Table<Integer, Offer> OFFERS = Table.of("offers", Integer.class, Offer.class).perShard();
                public static String quote(Read cx, Ask ask) { return "" + cx.call(Tax::rate, null); }
            }
            @Service(name = "tax") class Tax {
                public static int rate(Read cx, Region region) { return cx.call(Tax::base, 1); }
                public static int base(Read cx, int n) { return 1; }
                @Exposed public static int report(Read cx, int year) { return 1; }
                // more
            }
            @Service(name = "spare") class Spare {}
            """;

    private static Program deployed;

    @BeforeAll
    static void deploy() throws InvalidApplication {
        deployed = Program.load(TestJars.compile(SHOP), 1);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            String seller      | String seller, Optional<String> note
            String name        | String name, Optional<String> note
            // more            | static final Table<Long, Price> NEW = Table.of("a", Long.class, Price.class);
            // more            | @Exposed public static void added(Update cx) {}
            int year           | String year
            """)
    void aSafeChangeCanBeDeployedAndRolledBack(String before, String after) throws InvalidApplication {
        Program next = changed(before, after);
        assertThat(next.incompatibilities(deployed, false)).isEmpty();
        assertThat(deployed.incompatibilities(next, true)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            String seller                     | boolean seller                    | prices.offers: cannot read stored values
            <Integer, Offer> OFFERS = Table.of("offers", Integer | <String, Offer> OFFERS = Table.of("offers", String | prices.offers: cannot read stored keys
            offers                            | bids                              | prices: removes the tables [offers] and adds [bids]
            shards = 2                        | shards = 3                        | prices: would go from 2 to 3 shards
            @ShardKey int product, int region | int product, @ShardKey int region | prices.quote: has another shard key
            Prices.class, Tax.class           | Tax.class, Prices.class           | prices: moved
            ', Spare.class'                   | ''                                | spare: was removed
            rate                              | levy                              | tax.rate: was removed
            String name                       | boolean name                      | tax.rate: when the deployed version calls the other, the argument
            base                              | floor                             | tax.base: was removed
            int base(Read cx, int n)          | Integer base(Read cx, int n)      | tax.base: when the deployed version calls the other, the result
            int rate                          | long rate                         | tax.rate: when the deployed version calls the other, the result
            """)
    void anUnsafeChangeIsExplained(String before, String after, String reason) throws InvalidApplication {
        List<String> reasons = changed(before, after).incompatibilities(deployed, false);
        assertThat(reasons).anyMatch(found -> found.startsWith(reason));
    }

    @Test
    void aServiceCanBeAddedAtTheEnd() throws InvalidApplication {
        assertThat(deployed.incompatibilities(changed(", Spare.class", ""), false))
                .isEmpty();
    }

    @Test
    void aRollbackMayRemoveAServiceAndAReadThatOthersCall() throws InvalidApplication {
        assertThat(changed(", Spare.class", "").incompatibilities(deployed, true))
                .isEmpty();
        assertThat(changed("rate", "levy").incompatibilities(deployed, true)).isEmpty();
    }

    @Test
    void onlyARollbackMayRemoveAHandlerOfAServiceThatStays() throws InvalidApplication {
        Program sending = changed("// more", "public static void again(Update cx, int n) { cx.send(Tax::again, n); }");

        assertThat(deployed.incompatibilities(sending, true)).isEmpty();
        assertThat(deployed.incompatibilities(sending, false)).hasSize(1);
    }

    @Test
    void waitingMessagesAreReadIfAHandlersResultChanges() throws InvalidApplication {
        Program before = changed("// more", "public static int charge(Update cx, int n) { return n; }");

        assertThat(before.mayRefuseMessagesOf(before)).isFalse();
        assertThat(changed("// more", "public static double charge(Update cx, int n) { return n; }")
                        .mayRefuseMessagesOf(before))
                .isTrue();
    }

    @Test
    void theSpreadCannotChange() throws InvalidApplication {
        assertThat(Program.load(TestJars.compile(SHOP), 2).incompatibilities(deployed, false))
                .containsExactly(
                        "prices: would go from 2 to 4 shards, but a deployment moves no rows; keep its @Service and --spread as they were, and use `stillframe reshard`");
    }

    private static Program changed(String before, String after) throws InvalidApplication {
        assertThat(SHOP).contains(before);
        return Program.load(TestJars.compile(SHOP.replace(before, after)), 1);
    }
}
