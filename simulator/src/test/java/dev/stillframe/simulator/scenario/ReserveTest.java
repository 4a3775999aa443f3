package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.simulator.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Receipts and queued messages count as a group's data, and have a reserve above its limit. */
class ReserveTest {
    private static final long HEAP_BYTES = 16 << 20;
    private static final long LIMIT_BYTES = HEAP_BYTES / 2;

    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}
            record Taken(int key, String text) {}
            @Service(name = "front") class Front {
                static final Table<Integer, String> ROWS = Table.of("rows", Integer.class, String.class);

                @Exposed public static void add(Update cx, int key) {
                    for (int i = 0; i < 10; i++) { cx.put(ROWS, 10 * key + i, "x".repeat(5_000)); }
                }
                @Exposed public static String talk(Update cx, int turn) { return "x".repeat(4_000); }
                @Exposed public static Taken take(Update cx, int key) {
                    String text = cx.get(ROWS, key).orElseThrow();
                    cx.delete(ROWS, key);
                    return new Taken(key, text + "x".repeat(200));
                }
                @Exposed public static void post(Update cx, int turn) { cx.send(Back::hear, "x".repeat(50_000)); }
            }
            @Service(name = "back") class Back {
                public static void hear(Update cx, String text) {}
            }
            """);

    @Test
    void keysStopAtTheReserve() {
        Stage stage = stage();
        repeatUntilRefused(stage, "front.add");

        assertThat(keyed(stage, "front.talk", 600)).startsWith("ok").endsWith("overloaded");
        assertThat(stateBytes(stage)).isLessThan(LIMIT_BYTES * 107 / 100);
    }

    @Test
    void aFullGroupTakesDeletesThatReturnTheirRows() {
        Stage stage = stage();
        repeatUntilRefused(stage, "front.add");
        keyed(stage, "front.talk", 200);

        assertThat(keyed(stage, "front.take", 100)).containsOnly("ok");
    }

    @Test
    void messagesForAGroupThatIsDownCountAsData() {
        Stage stage = stage();
        stage.cluster.group(1).forEach(Machine::kill);

        assertThat(repeatUntilRefused(stage, "front.post")).contains("memory limit");
        assertThat(stateBytes(stage)).isLessThan(LIMIT_BYTES * 107 / 100);
    }

    @Test
    void longQueuesTogetherLeaveRoomForRows() {
        byte[] sharded = TestJars.compile("""
                @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}
                @Service(name = "front") class Front {
                    static final Table<Integer, String> ROWS = Table.of("rows", Integer.class, String.class);

                    @Exposed public static void add(Update cx) { cx.put(ROWS, 0, "x".repeat(500_000)); }
                    @Exposed public static void post(Update cx, int turn) {
                        cx.sendToShard(2 * (turn % 16), Back::hear, "x".repeat(50_000));
                    }
                }
                @Service(name = "back", shards = 32) class Back {
                    public static void hear(Update cx, String text) {}
                }
                """);
        Stage stage = new Stage(sharded, 2, Limits.DEFAULTS.with(Limit.QUEUED_MESSAGE_BYTES, 1 << 20), HEAP_BYTES, 1);
        stage.cluster.group(1).forEach(Machine::kill);

        assertThat(repeatUntilRefused(stage, "front.post")).contains("the queues of g0 are full");
        assertThat(stage.update(0, "front.add", "{}").code()).isEqualTo("ok");
    }

    private static Stage stage() {
        return new Stage(JAR, 2, Limits.DEFAULTS, HEAP_BYTES, 1);
    }

    private static String repeatUntilRefused(Stage stage, String call) {
        return IntStream.range(0, 400)
                .mapToObj(turn -> stage.update(0, call, turn))
                .filter(reply -> !reply.code().equals("ok"))
                .findFirst()
                .orElseThrow()
                .message();
    }

    private static List<String> keyed(Stage stage, String call, int times) {
        return IntStream.range(0, times)
                .mapToObj(turn -> stage.await(stage.startUpdate(0, call, turn, call + turn))
                        .code())
                .toList();
    }

    private static long stateBytes(Stage stage) {
        return stage.cluster.awaitLeader(0).replica().status().gauges().get("state_bytes");
    }
}
