package dev.stillframe.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.updates.submit.Command;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node has chosen an update's shard by a resharding that a forced election has lost, so that the leader knows of none. */
class LostLayoutTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Bank.class}) class Shop {}
            @Service(name = "bank", shards = 4) class Bank {
                @Exposed public static int pay(Update cx, @ShardKey int from) { return cx.shard(); }
                @Exposed public static void audit(Update cx, int unused) {}
            }
            """);

    private final Stage stage = new Stage(JAR, 1);

    /** A split would have made the first, and a merge would have given the key to the second. */
    @ParameterizedTest
    @ValueSource(strings = {"bank-6", "bank-0"})
    void theClientIsToldToTryAgainUnlessItNamedThatShard(String shard) {
        int key = IntStream.range(0, 100)
                .filter(each -> stage.update(0, "bank.pay", each).result().asInt() == 2)
                .findFirst()
                .orElseThrow();

        assertThat(forward(shard, "pay", key, false)).isEqualTo("unavailable");
        assertThat(forward(shard, "pay", key, true)).isIn("not_found", "bad_request");
    }

    @Test
    void anUpdateForTheWholeServiceDoesNotRunInOneShardOfMany() {
        assertThat(forward("bank-0", "audit", 0, false)).isEqualTo("bad_request");
        assertThat(forward("bank-0", "audit", 0, true)).isEqualTo("ok");
    }

    private String forward(String shard, String method, int key, boolean namesShard) {
        var request = Request.update(shard, method, Integer.toString(key).getBytes(UTF_8), null);
        return stage.administer(0, 0, new Command.Call(request, null, namesShard))
                .code();
    }
}
