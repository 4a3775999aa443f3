package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A constructor must keep a shard key as a client gave it. */
class KeptKeysTest {
    private static final String SOURCE = """
            record Name(String text) { Name { text = text.toLowerCase(Locale.ROOT); } }
            record Lowered(@ShardKey String buyer) { Lowered { buyer = buyer == null ? "guest" : buyer.toLowerCase(Locale.ROOT); } }
            record Nested(@ShardKey Name buyer) {}
            record Rounded(@ShardKey int buyer) { Rounded { buyer -= buyer %% 10; } }
            record Rebuilt(@ShardKey Name buyer, String note) { Rebuilt { buyer = new Name(new String(buyer.text())); note = note.strip(); } }
            record Unsteady(@ShardKey String buyer, int round) { Unsteady { buyer = round++ == 0 ? buyer : buyer + "!"; } }
            @Application(name = "shop", services = Shop.class) @Service(name = "shop", shards = %d) class Shop {
                @Exposed public static void lowered(Update cx, Lowered order) {}
                @Exposed public static void nested(Update cx, Nested order) {}
                @Exposed public static void rounded(Update cx, Rounded order) {}
                @Exposed public static void whole(Update cx, @ShardKey Name buyer) {}
                @Exposed public static void load(Update cx, List<Lowered> orders) {}
                @Exposed public static void unsteady(Update cx, Unsteady order) {}
                @Exposed public static String rebuilt(Update cx, Rebuilt order) { return order.note(); }
                @Exposed public static String look(Read cx, Lowered order) { return order.buyer(); }
                @Exposed public static String relay(Read cx, @ShardKey String buyer) { return cx.call(Shop::look, new Lowered(buyer)); }
            }
            """;
    private static final byte[] SHARDED = TestJars.compile(SOURCE.formatted(4));

    private final Stage stage = new Stage(SHARDED, 1);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            shop.lowered | {'buyer':'Ann'}          | {'buyer':'ann'}
            shop.lowered | {}                       | {'buyer':'guest'}
            shop.nested  | {'buyer':{'text':'Ann'}} | {'buyer':{'text':'ann'}}
            shop.rounded | {'buyer':1234}           | {'buyer':1230}
            shop.whole   | {'text':'Ann'}           | {'text':'ann'}
            shop-0.load  | [{'buyer':'Ann'}]        | [{'buyer':'ann'}]
            """)
    void anUpdateIsTakenOnlyWithItsKeyInItsFinalForm(String call, String altered, String kept) {
        Stage.Reply refused = stage.update(0, call, altered);

        assertThat(refused.code()).isEqualTo("bad_request");
        assertThat(refused.message()).contains("changes this shard key", "Send the key in its final form");
        assertThat(stage.update(0, call, kept).code()).isEqualTo("ok");
    }

    @Test
    void soIsARead() {
        assertThat(stage.read(0, "shop.look", "{'buyer':'Ann'}").outcome()).isEqualTo("bad_request");
        assertThat(stage.read(0, "shop.look", "{'buyer':'ann'}").outcome()).isEqualTo("'ann'");
    }

    @Test
    void aConstructorMayCopyTheKeyAndAlterOtherFields() {
        assertThat(stage.update(0, "shop.rebuilt", "{'buyer':{'text':'ann'},'note':' hi '}")
                        .outcome())
                .isEqualTo("'hi'");
    }

    @Test
    void itMayAlterWhatServiceCodeGivesItAndWhatPicksNoShard() {
        assertThat(stage.read(0, "shop.relay", "'Ann'").outcome()).isEqualTo("'ann'");
        var unsharded = new Stage(TestJars.compile(SOURCE.formatted(1)), 1);
        assertThat(unsharded.read(0, "shop.look", "{'buyer':'Ann'}").outcome()).isEqualTo("'ann'");
    }

    @Test
    void aKeyThatChangesWhenItsRecordIsRebuiltIsRefused() {
        assertThat(stage.update(0, "shop.unsteady", "{'buyer':'ann','round':0}").message())
                .contains("the constructor of Unsteady changes a value that it has itself made");
    }
}
