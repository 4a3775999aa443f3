package dev.stillframe.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.updates.block.Fingerprint;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.history.Json;
import dev.stillframe.simulator.scenario.Stage.Reply;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A key answers only its own call's retries, and takes no room that another service needs. */
class IdempotencyKeysTest {
    private static final long HEAP_BYTES = 32 << 20;
    private static final Limits SMALL_ROOM = Limits.DEFAULTS.with(Limit.IDEMPOTENCY_HEAP_PERCENT, 1);
    private static final long ROOM_BYTES = HEAP_BYTES / 100;

    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "shop", services = {Till.class, A.class, B.class, C.class, D.class}) class Shop {}
            @Service(name = "till") class Till {
                static final Table<Integer, Integer> ROWS = Table.of("rows", Integer.class, Integer.class);

                @Exposed(admin = true) public static String secret(Update cx, int unused) { return "1234"; }
                @Exposed(users = true) public static int add(Update cx, int key) {
                    int count = cx.get(ROWS, key).orElse(0) + 1;
                    cx.put(ROWS, key, count);
                    return count;
                }
                @Exposed public static void remove(Update cx, int key) { cx.delete(ROWS, key); }
            }
            @Service(name = "a") class A { @Exposed public static int add(Update cx, int key) { return key; } }
            @Service(name = "b") class B { @Exposed public static int add(Update cx, int key) { return key; } }
            @Service(name = "c") class C { @Exposed public static int add(Update cx, int key) { return key; } }
            @Service(name = "d") class D { @Exposed public static int add(Update cx, int key) { return key; } }
            """);

    private static final byte[] SHARDED_JAR = TestJars.compile("""
            @Application(name = "bank", services = Accounts.class) class Bank {}
            @Service(name = "accounts", shards = 2) class Accounts {
                static final Table<String, Integer> COUNTS = Table.of("counts", String.class, Integer.class).shardedByKey();

                @Exposed public static int add(Update cx, @ShardKey String name) {
                    int count = cx.get(COUNTS, name).orElse(0) + 1;
                    cx.put(COUNTS, name, count);
                    return count;
                }
                @Exposed public static long id(Update cx) { return cx.newId(); }
            }
            """);

    private Stage stage;
    private int sent;

    @Test
    void aCallThatWasChosenToCollideIsRefused() {
        stage = new Stage(JAR, 1);

        List<Request> twoCallers = collision(n -> call("admin", "secret", n, "k"), n -> call("app", "add", n, "k"));
        assertThat(outcome(twoCallers.getFirst())).isEqualTo("1234");
        assertThat(outcome(twoCallers.getLast())).isEqualTo("bad_request");

        List<Request> twoArguments = collision(n -> call("app", "add", n, "l"), n -> call("app", "add", -n, "l"));
        assertThat(outcome(twoArguments.getFirst())).isEqualTo("1");
        assertThat(outcome(twoArguments.getLast())).isEqualTo("bad_request");
    }

    @Test
    void onlyTheSameCallersSameMethodIsARetry() {
        stage = new Stage(JAR, 1);
        assertThat(outcome(call("app", "add", 1, "k"))).isEqualTo("1");
        stage.cluster.awaitLeader(0).drain();
        stage.runFor(2_000);
        stage.cluster.machines().forEach(machine -> machine.start());
        stage.cluster.awaitReady();

        assertThat(outcome(call("other", "add", 1, "k"))).isEqualTo("bad_request");
        assertThat(outcome(call("app", "remove", 1, "k"))).isEqualTo("bad_request");
        assertThat(outcome(call("app", "add", 1, "k"))).isEqualTo("1");
        assertThat(outcome(call("app", "add", " 1 ", "k"))).isEqualTo("1");
    }

    @Test
    void aServiceThatFillsItsShareCanStillDeleteAndLeavesRoomForTheOthers() {
        stage = new Stage(JAR, 1, SMALL_ROOM, HEAP_BYTES, 1);
        assertThat(outcome(call("app", "add", -1, "first"))).isEqualTo("1");
        burst("till");
        assertThat(keyBytes()).isGreaterThan(ROOM_BYTES * 3 / 4);

        assertThat(outcome(call("app", "add", -1, "first"))).isEqualTo("1");
        assertThat(outcome(call("app", "remove", -1, "delete"))).isEqualTo("null");
        assertThat(burst("a")).isGreaterThan(500);
    }

    @Test
    void aGroupBorrowsRoomOnItsSharedNodesAndTheOthersKeepTheirOwn() {
        stage = new Stage(JAR, new Topology(5, 3).onSharedNodes(3), SMALL_ROOM, HEAP_BYTES, 1);

        burst("till");
        assertThat(keyBytesOfAllGroups().max().orElseThrow()).isBetween(2 * ROOM_BYTES, 3 * ROOM_BYTES);

        List.of("a", "b", "c", "d").forEach(this::burst);
        assertThat(keyBytesOfAllGroups().min().orElseThrow()).isGreaterThan(ROOM_BYTES * 3 / 4);
        assertThat(keyBytesOfAllGroups().sum()).isLessThan(7 * ROOM_BYTES);
    }

    @Test
    void aUserWhoTakesTooMuchIsRefusedAloneUntilTheirKeysExpire() {
        stage = new Stage(JAR, 1, SMALL_ROOM.with(Limit.IDEMPOTENCY_MS, 20_000), HEAP_BYTES, 1);
        assertThat(addUntilRefused(n -> "web?greedy&login=" + n)).isGreaterThan(20);

        assertThat(outcome(call("web?greedy", "add", 0, "key 0"))).isEqualTo("1");
        assertThat(outcome(call("web?ann", "add", 1, "k"))).isEqualTo("1");
        assertThat(outcome(call("app", "add", 1, "k"))).isEqualTo("2");
        stage.runFor(25_000);
        assertThat(outcome(call("web?greedy", "add", 1, "k"))).isEqualTo("3");
    }

    @Test
    void allUsersTogetherLeaveRoomForPrograms() {
        stage = new Stage(JAR, 1, SMALL_ROOM, HEAP_BYTES, 1);
        addUntilRefused(n -> "web?user" + n);

        assertThat(keyBytes()).isBetween(ROOM_BYTES / 2, ROOM_BYTES * 3 / 4);
        assertThat(burst("till")).isGreaterThan(100);
    }

    private int addUntilRefused(IntFunction<String> caller) {
        for (int n = 0; ; n++) {
            String outcome = outcome(call(caller.apply(n), "add", 0, "key " + n));
            if (outcome.equals("overloaded")) {
                return n;
            }
            assertThat(outcome).isEqualTo("" + (n + 1));
            assertThat(n).isLessThan(5_000);
        }
    }

    @Test
    void aQuietServiceHasRoomAfterEveryOtherHasHadABurst() {
        stage = new Stage(JAR, 1, SMALL_ROOM, HEAP_BYTES, 1);
        List.of("a", "b", "c", "d").forEach(this::burst);

        for (int i = 1; i <= 10; i++) {
            assertThat(outcome(call("app", "add", 0, "quiet " + i))).isEqualTo("" + i);
        }
        assertThat(keyBytes()).isLessThan(ROOM_BYTES);
    }

    @Test
    void eachKeyGoesToOneShardThroughSplitsAndMergesAndKeepsItsTime() {
        stage = new Stage(SHARDED_JAR, 1, Limits.DEFAULTS.with(Limit.IDEMPOTENCY_MS, 20_000), HEAP_BYTES, 1);
        String id = stage.await(stage.startUpdate(0, "accounts-1.id", "{}", "unsharded"))
                .outcome();
        assertThat(addToEveryAccount()).containsOnly("1");
        long before = keyBytes();
        stage.runFor(8_000);

        for (int shards : List.of(10, 2, 4, 2)) {
            var command = new Command.ReshardService("accounts", shards);
            stage.cluster.await(
                    "the resharding",
                    () -> stage.administer(0, 0, command)
                            .body()
                            .get("stage")
                            .asText()
                            .equals("done"));
            stage.cluster.await("its end", () -> stage.warnings().isEmpty());

            assertThat(addToEveryAccount()).containsOnly("1");
            assertThat(stage.await(stage.startUpdate(0, "accounts-1.id", "{}", "unsharded"))
                            .outcome())
                    .isEqualTo(id);
            assertThat(keyBytes()).isLessThan(before * 3 / 2);
        }
        stage.runFor(14_000);
        assertThat(keyBytes()).isZero();
        stage.assertUnharmed();
    }

    @Test
    void aReshardingEndsWhileNewKeysKeepComing() {
        stage = new Stage(SHARDED_JAR, 1, Limits.DEFAULTS.with(Limit.CHECKPOINT_BYTES, 1024));
        for (int n = 0; n < 20; n++) {
            stage.update(0, "accounts.add", "'user " + n + "'");
            stage.startUpdate(0, "accounts.add", "'user " + n + "'", "old " + n);
        }
        stage.administer(0, 0, new Command.ReshardService("accounts", 4)).body();
        stage.cluster.await(
                "the switch",
                () -> stage.cluster
                                .machine(0)
                                .replica()
                                .catalog()
                                .service("accounts")
                                .size()
                        == 4);
        assertThat(stage.warnings()).isNotEmpty();
        for (int millis = 0; millis < 1_000; millis++) {
            for (int n = 0; n < 8; n++) {
                stage.startUpdate(0, "accounts.add", "'user " + ++sent % 64 + "'", "key " + sent);
            }
            stage.runFor(1);
        }

        assertThat(stage.warnings()).isEmpty();
    }

    @Test
    void aKeyThatTwoMergedShardsKnewAnswersBothItsCalls() {
        stage = new Stage(SHARDED_JAR, 1);
        List<String> names = IntStream.range(0, 8)
                .mapToObj(n -> "'user " + n + "'")
                .filter(name -> addWithOneKey(name).equals("1"))
                .toList();

        stage.administer(0, 0, new Command.ReshardService("accounts", 1)).body();
        stage.runFor(5_000);

        assertThat(stage.cluster.machine(0).replica().catalog().service("accounts"))
                .hasSize(1);
        assertThat(names).map(this::addWithOneKey).containsExactly("1", "1");
        assertThat(addWithOneKey("'another'")).isEqualTo("bad_request");
    }

    private String addWithOneKey(String name) {
        return stage.await(stage.startUpdate(0, "accounts.add", name, "one")).outcome();
    }

    private List<String> addToEveryAccount() {
        List<Reply> replies = IntStream.range(0, 1_500)
                .mapToObj(n -> stage.startUpdate(0, "accounts.add", "'user " + n + "'", "key " + n))
                .toList();
        return replies.stream().map(reply -> stage.await(reply).outcome()).toList();
    }

    /** Sends updates with new keys until they are refused, and returns how many were not. */
    private long burst(String service) {
        for (long taken = 0; ; ) {
            List<Reply> replies = IntStream.range(0, 50)
                    .mapToObj(_ -> stage.startUpdate(0, service + ".add", ++sent, "burst " + sent))
                    .toList();
            replies.forEach(stage::await);
            taken += replies.stream().filter(reply -> reply.code().equals("ok")).count();
            if (!replies.getLast().code().equals("ok")) {
                assertThat(replies.getLast().message()).startsWith(service + " holds too many idempotency keys");
                return taken;
            }
        }
    }

    private LongStream keyBytesOfAllGroups() {
        return stage.cluster.topology().groupNumbers().stream().mapToLong(this::keyBytesOf);
    }

    private long keyBytes() {
        return keyBytesOf(0);
    }

    private long keyBytesOf(int group) {
        return stage.cluster.awaitLeader(group).replica().status().gauges().get("idempotency_bytes");
    }

    /** One call of each kind, which release 0.2.0 took for the same. */
    private static List<Request> collision(IntFunction<Request> one, IntFunction<Request> other) {
        Map<Integer, Request> seen = new HashMap<>();
        for (int n = 1; ; n++) {
            seen.put(shortHash(one.apply(n)), one.apply(n));
            Request match = seen.get(shortHash(other.apply(n)));
            if (match != null) {
                return List.of(match, other.apply(n));
            }
        }
    }

    private static int shortHash(Request request) {
        return (int) Fingerprint.hash(Fingerprint.UNSALTED, request, request.argument());
    }

    private static Request call(String caller, String method, Object argument, String key) {
        byte[] json = argument.toString().getBytes(UTF_8);
        boolean admin = caller.equals("admin");
        return new Request(true, "till", method, json, null, 0, Consistency.FRAME, key, false, false, caller, admin);
    }

    private String outcome(Request request) {
        return switch (stage.cluster.call(0, request)) {
            case Answer answer -> Json.parse(answer.json()).get("result").asText();
            case Failure failure -> failure.code().label();
        };
    }
}
