package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.FreePorts;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Failed messages, a full group and timers, as an operator meets them. */
class KeptMessagesTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Payments.class, Orders.class}) class Shop {}
            record Order(String id, int bytes) {}
            @Service(name = "payments") class Payments {
                @Exposed public static void pay(Update cx, Order order) { cx.send(Orders::paid, order); }
                @Exposed public static void refund(Update cx, String id) { cx.send(Orders::remove, id); }
                @Exposed public static long payLater(Update cx, Order order) {
                    return cx.sendAt(cx.now().plusSeconds(5), Orders::paid, order);
                }
                @Exposed public static void changeMind(Update cx, Order order) { cx.cancel(payLater(cx, order)); }
            }
            @Service(name = "orders") class Orders {
                static final Table<String, String> ORDERS = Table.of("orders", String.class, String.class);
                @Exposed public static void paid(Update cx, Order order) {
                    if (order.id().startsWith("%s")) { throw new IllegalStateException("a bug"); }
                    cx.put(ORDERS, order.id(), cx.get(ORDERS, order.id()).orElse("") + "x".repeat(order.bytes()));
                }
                public static void remove(Update cx, String id) { cx.delete(ORDERS, id); }
                @Exposed public static int bytes(Read cx, String id) { return cx.get(ORDERS, id).orElse("").length(); }
            }
            """;

    @TempDir
    static Path dir;

    private static TestCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.start(
                TestCluster.plan(2, 1).withLimits(Limits.DEFAULTS.with(Limit.DATA_MIB, 10)), dir.resolve("cluster"));
        cluster.admin().deploy(TestJars.compile(SOURCE.formatted("unlucky")), 1);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    @Test
    void aHandlersBugLosesNoMessage() throws IOException {
        update("payments/pay", order("unlucky-1", 7));
        update("payments/pay", order("unlucky-2", 7));
        eventually("both have failed", () -> metrics(1).contains("stillframe_failed_messages 2"));
        restart();

        assertThat(stillframe("status").output()).contains("g1: degraded", "it keeps 2 failed messages");
        String listed = stillframe("messages", "list").output();
        assertThat(listed).contains("orders.paid", "a bug");
        String second = listed.lines()
                .filter(line -> line.startsWith("failed"))
                .toList()
                .get(1)
                .split(" +", -1)[1];
        assertThat(stillframe("messages", "drop").complaint()).contains("--all");
        assertThat(stillframe("messages", "drop", "a:b:1").complaint()).contains("no failed message is named a:b:1");
        assertThat(stillframe("messages", "drop", second).output()).contains("dropped " + second);

        cluster.admin().deploy(TestJars.compile(SOURCE.formatted("nothing")), 1);
        assertThat(stillframe("messages", "retry", "--all").output()).contains("retried 1 message");
        eventually("the order has heard", () -> bytes("unlucky-1") == 7);
        assertThat(bytes("unlucky-2")).isZero();
        assertThat(stillframe("messages", "list").output()).doesNotContain("failed  ");
    }

    @Test
    void aFullGroupSaysWhatWaitsAndADeleteBehindItRuns() {
        int rows = 0;
        while (!cluster.call(0, "update/orders/paid", order("row-" + rows, 100_000))
                .message()
                .contains("limit of data")) {
            assertThat(++rows).isLessThan(1000);
        }
        update("payments/pay", order("grown", 200_000));
        eventually("the queue has stalled", () -> metrics(1).contains("stillframe_stalled_inboxes 1"));

        assertThat(stillframe("status").output())
                .doesNotContain("healthy")
                .contains("holds 1 message, and paid has waited", "g1 is at its limit of data");
        assertThat(stillframe("messages", "list").output())
                .contains("payments:orders", "depth 1: g1 is at its limit of data");

        for (int row = 0; row < 10; row++) {
            update("payments/refund", "\"row-" + row + "\"");
        }
        eventually("the deletes have run", () -> bytes("row-9") == 0);
        assertThat(bytes("grown")).isEqualTo(200_000);
    }

    @Test
    void aTimerOutlivesAKillAndABackupAndRunsOnceInEach() {
        update("payments/change_mind", order("cancelled", 1));
        update("payments/pay_later", order("later", 1));
        stillframe("backup", dir.resolve("backup")).output();
        restart();
        assertTheTimerRunsOnceIn(cluster);

        Cli.run("restore", dir.resolve("backup"), "--dir", dir.resolve("restored"), "--port", FreePorts.find(8))
                .output();
        try (TestCluster restored = TestCluster.start(ClusterFolder.open(dir.resolve("restored")))) {
            assertTheTimerRunsOnceIn(restored);
        }
    }

    private static void assertTheTimerRunsOnceIn(TestCluster running) {
        eventually("the timer has run", () -> bytes(running, "later") > 0);
        assertThat(List.of(bytes(running, "later"), bytes(running, "cancelled")))
                .containsExactly(1, 0);
    }

    private static void restart() {
        List.of(0, 1).forEach(cluster.nodes::kill);
        List.of(0, 1).forEach(cluster.nodes::start);
        cluster.nodes.awaitReady(TestCluster.PATIENCE);
    }

    private static String order(String id, int bytes) {
        return "{\"id\":\"" + id + "\",\"bytes\":" + bytes + "}";
    }

    private static void update(String call, String argument) {
        cluster.succeed(
                0,
                "update/" + call,
                argument,
                "Idempotency-Key",
                UUID.randomUUID().toString());
    }

    private static int bytes(String id) {
        return bytes(cluster, id);
    }

    private static int bytes(TestCluster running, String id) {
        return running.succeed(0, "read/orders/bytes", "\"" + id + "\"", TwoGroups.FRESH)
                .body()
                .path("result")
                .asInt();
    }

    private static String metrics(int node) {
        return new String(
                cluster.get(
                                node,
                                "/metrics",
                                "Authorization",
                                "Bearer " + cluster.folder().adminKey())
                        .body(),
                UTF_8);
    }

    private static Cli stillframe(Object... arguments) {
        return Cli.run(Stream.concat(
                        Stream.of(arguments),
                        Stream.of("--cluster", cluster.folder().path()))
                .toArray());
    }
}
