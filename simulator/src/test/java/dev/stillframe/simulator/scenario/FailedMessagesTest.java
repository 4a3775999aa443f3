package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Messages whose handler fails, and messages that a full group has no room for. */
class FailedMessagesTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Front.class, Back.class}) class Shop {}
            record Batch(int from, int to, int bytes) {}
            record Item(int key, int bytes) {}
            @Service(name = "front") class Front {
                @Exposed public static void pay(Update cx, Batch batch) {
                    for (int key = batch.from(); key < batch.to(); key++) {
                        cx.send(Back::paid, new Item(key, batch.bytes()));
                    }
                }
                @Exposed public static void ask(Update cx, int key) {
                    cx.send(Back::paid, new Item(key, 0), Front::answered, key);
                }
                public static void answered(Update cx, int key, Outcome<Integer> outcome) {
                    if (%1$s) { throw new IllegalStateException("a bug in the callback"); }
                    cx.send(Back::paid, new Item(2 * key, 0));
                }
                @Exposed public static void forget(Update cx, int key) { cx.send(Back::remove, key); }
            }
            @Service(name = "back") class Back {
                static final Table<Integer, String> ROWS = Table.of("rows", Integer.class, String.class);
                static final Table<Long, Integer> ORDER = Table.of("order", Long.class, Integer.class);
                @Exposed public static int paid(Update cx, Item item) {
                    if (item.key() < 0) { throw new Rejected("negative"); }
                    if (%1$s && item.key() %% 2 == 1) { throw new IllegalStateException("a bug"); }
                    cx.put(ROWS, item.key(), "x".repeat(item.bytes()));
                    cx.put(ORDER, cx.newId(), item.key());
                    return 0;
                }
                @Exposed public static void remove(Update cx, int key) { cx.delete(ROWS, key); }
                @Exposed public static boolean has(Read cx, int key) { return cx.get(ROWS, key).isPresent(); }
                @Exposed public static List<Integer> order(Read cx) {
                    return cx.scan(ORDER, null, null, 100_000).stream().map(Row::value).toList();
                }
            }
            """;
    private static final byte[] BUGGY = TestJars.compile(SOURCE.formatted("true"));
    private static final byte[] FIXED = TestJars.compile(SOURCE.formatted("false"));
    private static final long SMALL_HEAP_BYTES = 32 << 20;

    @Test
    void aFailedMessageOutlivesAPowerCutAndRunsOnceAfterTheFix() {
        Stage stage = new Stage(BUGGY, 2);
        pay(stage, 0, 5, 0);
        stage.awaitOutcome(0, "back.order", "{}", "[0,2,4]");
        stage.cluster.machines().forEach(Machine::cutPower);
        stage.cluster.machines().forEach(Machine::start);
        stage.cluster.awaitReady();

        assertThat(list(stage, 1).get("failed"))
                .map(failed -> failed.get("id").asText())
                .containsExactly("front:back:2", "front:back:4");
        assertThat(list(stage, 1).at("/failed/0/cause").asText()).contains("a bug");
        assertThat(stage.warnings()).anyMatch(warning -> warning.startsWith("it keeps 2 failed messages"));
        assertThat(triage(stage, 1, Triage.Verb.RETRY, "")).isEqualTo(2);
        stage.runFor(500);
        assertThat(list(stage, 1).get("failed")).as("failed again").hasSize(2);

        stage.cluster.deploy(FIXED, 1);
        assertThat(triage(stage, 1, Triage.Verb.RETRY, "")).isEqualTo(2);
        assertThat(triage(stage, 1, Triage.Verb.RETRY, "")).isZero();
        stage.awaitOutcome(0, "back.order", "{}", "[0,2,4,1,3]");
        stage.assertUnharmed();
        assertThat(stage.warnings()).isEmpty();
    }

    @Test
    void aFailedCallbackIsKeptButNotTheFailureThatItWasToldOf() {
        Stage stage = new Stage(BUGGY, 2);
        stage.update(0, "front.ask", 3).result();
        stage.update(0, "front.ask", 5).result();
        stage.runFor(500);

        assertThat(list(stage, 1).get("failed")).isEmpty();
        assertThat(list(stage, 0).get("failed"))
                .map(failed -> failed.get("method").asText())
                .containsExactly("answered", "answered");
        assertThat(triage(stage, 0, Triage.Verb.DROP, "back:front:1")).isEqualTo(1);
        assertThat(triage(stage, 0, Triage.Verb.DROP, "back:front:1")).isZero();
        stage.cluster.deploy(FIXED, 1);
        assertThat(triage(stage, 0, Triage.Verb.RETRY, "back:front:2")).isEqualTo(1);
        stage.awaitOutcome(0, "back.order", "{}", "[10]");
    }

    @Test
    void pastItsBoundAFailureWaitsInItsQueueAndNoneIsLost() {
        Stage stage =
                new Stage(BUGGY, 2, Limits.DEFAULTS.with(Limit.FAILED_MESSAGE_HEAP_PERCENT, 1), SMALL_HEAP_BYTES, 1);
        pay(stage, 0, 6000, 0);
        stage.runFor(3_000);

        assertThat(list(stage, 1).get("failed_count").asInt()).isBetween(500, 2_900);
        assertThat(list(stage, 0).at("/waiting/0/cause").asText())
                .contains("no room for more failed messages", "a bug");
        stage.cluster.deploy(FIXED, 1);
        stage.runFor(2_000);
        triage(stage, 1, Triage.Verb.RETRY, "");
        stage.runFor(2_000);

        assertThat(stage.read(0, "back.order", "{}").result())
                .map(JsonNode::asInt)
                .hasSize(6000)
                .doesNotHaveDuplicates();
        assertThat(stage.warnings()).isEmpty();
    }

    @Test
    void rejectionsThatFindNoRoomHoldTheirSenderBackAndNoneIsLost() {
        Limits limits = Limits.DEFAULTS.with(Limit.FAILED_MESSAGE_HEAP_PERCENT, 1);
        Stage stage = new Stage(BUGGY, 2, limits.with(Limit.QUEUED_MESSAGES, 3000), SMALL_HEAP_BYTES, 1);
        pay(stage, -2999, 1, 0);
        stage.runFor(3_000);

        assertThat(list(stage, 0).at("/waiting/0/cause").asText())
                .contains("no room for more failed messages", "negative");
        assertThat(stage.update(0, "front.pay", "{'from':-2999,'to':0,'bytes':0}")
                        .code())
                .isEqualTo("overloaded");
        triage(stage, 1, Triage.Verb.RETRY, "");
        stage.runFor(3_000);
        assertThat(stage.warnings()).anyMatch(warning -> warning.contains("no room for more failed messages"));

        long dropped = 0;
        for (int round = 0; round < 10; round++) {
            dropped += triage(stage, 1, Triage.Verb.DROP, "");
            stage.runFor(1_000);
        }
        assertThat(dropped).isEqualTo(2999);
        assertThat(stage.read(0, "back.order", "{}").outcome()).isEqualTo("[0]");
        assertThat(stage.warnings()).isEmpty();
    }

    @Test
    void aFullGroupKeepsItsQueueInOrderAndSaysWhyItWaits() {
        Stage stage = full();
        pay(stage, 1000, 1003, 200_000);
        stage.runFor(15_000);

        assertThat(stage.warnings())
                .anyMatch(
                        warning -> warning.matches(
                                "the queue from front to back holds 3 messages, and paid has waited 1\\d s: g1 is at its limit of data.*"));
        assertThat(list(stage, 1).get("failed")).isEmpty();

        stage.update(0, "front.forget", 0).result();
        stage.awaitOutcome(0, "back.has", 0, "false");
        assertThat(stage.read(0, "back.order", "{}").result())
                .map(JsonNode::asInt)
                .endsWith(1000, 1001, 1002);
        assertThat(list(stage, 1).get("failed")).isEmpty();
    }

    @Test
    void aDeleteRunsBehindMoreThanTheWindowHolds() {
        Stage stage = full();
        pay(stage, 1000, 4000, 200);
        stage.update(0, "front.forget", 0).result();

        stage.awaitOutcome(0, "back.has", 0, "false");
        assertThat(ranFrom(stage, 1000))
                .isEqualTo(IntStream.range(1000, 4000).boxed().toList());
        assertThat(list(stage, 1).get("failed")).isEmpty();
    }

    @Test
    void messagesThatOutgrowTheReserveWaitAndNoneOvertakesThem() {
        Stage stage = full();
        pay(stage, 1000, 4000, 2_000);
        stage.update(0, "front.forget", 0).result();
        stage.runFor(15_000);

        assertThat(ranFrom(stage, 1000)).hasSizeBetween(500, 1000);
        assertThat(list(stage, 1).get("failed_count").asLong()).isZero();
        assertThat(list(stage, 0).at("/waiting/0/cause").asText()).contains("limit of data");
        assertThat(stage.read(0, "back.has", 0).outcome()).isEqualTo("true");

        IntStream.range(1, 40)
                .forEach(key -> stage.update(0, "back.remove", key).result());
        stage.awaitOutcome(0, "back.has", 0, "false");
        assertThat(ranFrom(stage, 1000))
                .isEqualTo(IntStream.range(1000, 4000).boxed().toList());
        stage.assertUnharmed();
    }

    @Test
    void anOperatorCanFreeAQueueThatFailedMessagesBlock() {
        Stage stage =
                new Stage(BUGGY, 2, Limits.DEFAULTS.with(Limit.FAILED_MESSAGE_HEAP_PERCENT, 1), SMALL_HEAP_BYTES, 1);
        pay(stage, 0, 6000, 0);
        stage.runFor(3_000);

        assertThat(triage(stage, 1, Triage.Verb.SKIP, "front:back")).isPositive();
        stage.runFor(3_000);

        assertThat(list(stage, 0).get("waiting")).isEmpty();
        assertThat(list(stage, 1).get("failed_count").asInt()).isEqualTo(3000);
        assertThat(ranFrom(stage, 0)).hasSize(3000);
    }

    @Test
    void anOperatorCanFreeAStalledQueue() {
        Stage stage = full();
        assertThat(triage(stage, 1, Triage.Verb.SKIP, "front:back")).isZero();
        pay(stage, 1000, 1003, 200_000);
        stage.runFor(1_000);

        assertThat(triage(stage, 1, Triage.Verb.SKIP, "front:back")).isEqualTo(3);
        stage.runFor(1_000);
        assertThat(list(stage, 0).get("waiting")).isEmpty();
        assertThat(list(stage, 1).get("failed")).hasSize(3);
    }

    @Test
    void aQueueToAGroupThatIsDownSaysSo() {
        Stage stage = new Stage(FIXED, 2);
        stage.cluster.group(1).forEach(Machine::kill);
        pay(stage, 0, 2, 0);
        stage.runFor(3_000);

        assertThat(list(stage, 0).at("/waiting/0/depth").asInt()).isEqualTo(2);
        assertThat(list(stage, 0).at("/waiting/0/cause").asText()).isEqualTo("g1 does not answer");
    }

    private static Stage full() {
        Stage stage = Stage.cramped(FIXED, 2, 32);
        int key = 0;
        while (stage.update(0, "back.paid", "{'key':" + key + ",'bytes':200000}")
                .code()
                .equals("ok")) {
            assertThat(++key).isLessThan(1000);
        }
        return stage;
    }

    private static List<Integer> ranFrom(Stage stage, int firstKey) {
        return stage.read(0, "back.order", "{}")
                .result()
                .valueStream()
                .map(JsonNode::asInt)
                .filter(key -> key >= firstKey)
                .toList();
    }

    private static void pay(Stage stage, int from, int to, int bytes) {
        stage.update(0, "front.pay", "{'from':%d,'to':%d,'bytes':%d}".formatted(from, to, bytes))
                .result();
    }

    private static JsonNode list(Stage stage, int group) {
        return stage.administer(0, group, new Command.Messages(new Triage(Triage.Verb.LIST, "")))
                .body();
    }

    private static int triage(Stage stage, int group, Triage.Verb verb, String name) {
        return stage.administer(0, group, new Command.Messages(new Triage(verb, name)))
                .result()
                .asInt();
    }
}
