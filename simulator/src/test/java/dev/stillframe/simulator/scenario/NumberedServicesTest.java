package dev.stillframe.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.updates.submit.Command;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A service whose name ends as a shard's does has all of its own receipts, and no other's. */
class NumberedServicesTest {
    private Stage stage;

    @Test
    void everyShardOfItIsAskedForAReceipt() {
        stage = new Stage(jar("ledger-2027", 4), 1);
        assertThat(deposits("ledger-2027")).containsOnly("1");

        for (int id = 0; id < 10; id++) {
            Request settling = Request.update("ledger-2027", "deposit", new byte[0], "key " + id)
                    .asTryOf("c@:"
                            + stage.cluster.awaitLeader(0).replica().status().stamp())
                    .settling();
            assertThat(stage.cluster.call(0, settling)).asString().contains("has run with this idempotency key");
        }
    }

    @ParameterizedTest
    @CsvSource({"depot-1, depot-3", "depot-0, depot", "depot, depot-3"})
    void anAbsentServiceIsNotAnsweredFromItsReceipts(String deployed, String absent) {
        stage = new Stage(jar(deployed, 1), 1);
        assertThat(deposits(deployed)).containsOnly("1");
        assertThat(deposits(absent)).containsOnly("not_found");
    }

    @ParameterizedTest
    @CsvSource({"shop-0", "shop-20"})
    void noMoveOfAnotherShardTakesItsReceipts(String moved) {
        stage = new Stage(jar("shop", 2), 2);
        stage.cluster.deploy(jar("shop-20", 1), 1);
        stage.cluster.deploy(jar("shop-24", 1), 1);
        stage.administer(0, 0, new Command.ReshardService("shop", 4)).body();
        stage.runFor(5_000);
        assertThat(deposits("shop-24")).containsOnly("1");

        stage.administer(0, 0, new Command.MoveShard(moved, 1)).body();
        stage.runFor(5_000);

        assertThat(stage.cluster.machine(0).replica().status().services())
                .containsEntry(moved, 1)
                .containsEntry("shop-24", 0)
                .containsKey("shop-3");
        assertThat(deposits("shop-24")).containsOnly("1");
    }

    @Test
    void aCallerWhoMayOnlyNameAShardDoesNotReachIt() {
        stage = new Stage(jar("shop-24", 1), 1);
        byte[] id = "1".getBytes(UTF_8);
        var request = new Request(
                true,
                "shop-24",
                "deposit",
                id,
                null,
                0,
                Consistency.FRAME,
                null,
                false,
                false,
                "shop",
                false,
                null,
                null,
                false,
                true);
        assertThat(stage.cluster.call(0, request)).asString().contains("may not call the service shop-24");
    }

    private List<String> deposits(String service) {
        return IntStream.range(0, 10)
                .mapToObj(id -> stage.await(stage.startUpdate(0, service + ".deposit", id, "key " + id))
                        .outcome())
                .toList();
    }

    private static byte[] jar(String name, int shards) {
        return TestJars.compile("""
                @Application(name = "%1$s", services = Till.class) @Service(name = "%1$s", shards = %2$d) class Till {
                    static final Table<Integer, Integer> PAID = Table.of("paid", Integer.class, Integer.class).shardedByKey();

                    @Exposed public static int deposit(Update cx, @ShardKey int id) {
                        cx.put(PAID, id, cx.get(PAID, id).orElse(0) + 1);
                        return cx.get(PAID, id).orElseThrow();
                    }
                }
                """.formatted(name, shards));
    }
}
