package dev.stillframe.core.app;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A service must say that it can be resharded if any code of its application may use the numbers of its shards. */
class ReshardableTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            shard       | cx.shard();
            shard       | java.util.function.IntSupplier later = cx::shard;
            shards      | ((Context) cx).shards(Prices.class);
            shardOf     | new Object() { int of() { return cx.shardOf(Prices.class, 1); } }.of();
            askShard    | cx.askShard(0, Prices::price, 1);
            sendToShard | cx.sendToShard(0, Prices::raise, 1);
            shards      | Class<?> any = Front.class; cx.shards(any);
            shardOf     | cx.shardOf(cx.newId() > 0 ? Front.class : Prices.class, Front.class);
            """)
    void eachUseCountsWhereverItStands(String call, String code) throws InvalidApplication {
        assertThat(prices("", code).whyNotResharded()).contains(call + " at ", "reshardable = true");
        assertThat(prices(", reshardable = true", code).whyNotResharded()).isNull();
    }

    @Test
    void codeThatFindsShardsByKeyOrAsksAllSaysNothing() throws InvalidApplication {
        String code = "cx.askAll(Prices::price, 1); cx.send(Prices::raise, 1); cx.sendAt(cx.now(), Prices::raise, 1);";

        assertThat(prices("", code).whyNotResharded()).isNull();
        assertThat(prices("", code).mayMisplaceTimerIds(false)).isFalse();
    }

    @Test
    void aCallThatNamesAnotherServiceBindsOnlyThat() throws InvalidApplication {
        String code =
                "cx.sendToShard(cx.shardOf(Front.class, cx.newId() > 0 ? 1 : 2) % cx.shards(Front.class), Front::idle, 1);";

        assertThat(prices("", code).whyNotResharded()).isNull();
    }

    @Test
    void onlyATimerWithNoShardKeyMayBePartedFromItsId() throws InvalidApplication {
        ServiceType prices = prices("", "long id = cx.sendAt(cx.now(), Prices::raise, 1);");

        assertThat(prices.mayMisplaceTimerIds(false)).isTrue();
        assertThat(prices.mayMisplaceTimerIds(true)).isFalse();
    }

    private static ServiceType prices(String declaration, String code) throws InvalidApplication {
        byte[] jar = TestJars.compile("""
                @Application(name = "shop", services = {Prices.class, Front.class}) class Shop {}
                @Service(name = "prices", shards = 2%s) class Prices {
                    public static int price(Read cx, @ShardKey int product) { return 0; }
                    public static void raise(Update cx, @ShardKey int product) {}
                }
                @Service(name = "front") class Front {
                    @Exposed public static void run(Update cx) { %s }
                    public static void idle(Update cx, int unused) {}
                }
                """.formatted(declaration, code));
        return Objects.requireNonNull(Program.load(jar, 1).service("prices"));
    }
}
