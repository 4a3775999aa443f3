package dev.stillframe.simulator.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.updates.block.Tombstone;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.history.Json;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedBackup;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Once a call is settled as not run, no try of it runs, whatever changes before the try arrives. */
class SettlementTest {
    private static final String NOT_RUN = "not run";
    private static final String BARRED = "barred";
    private static final int CALLS = 12;

    private static final byte[] BY_USER = jar("", "add");

    private static final byte[] OTHER = TestJars.compile("""
            @Application(name = "other", services = Other.class) class App {}
            @Service(name = "other") class Other { @Exposed public static void run(Update cx) {} }
            """);

    private final Map<Stage, Long> dates = new HashMap<>();
    private Stage stage;

    private static byte[] jar(String constructor, String method) {
        return TestJars.compile("""
                @Application(name = "shop", services = Till.class) class Shop {}
                @Service(name = "till", shards = 2, reshardable = true) class Till {
                    public record Sale(@ShardKey int user, int item) { %s }
                    @Exposed public static long %s(Update cx, Sale sale) {
                        if (sale.user() < 0) throw new Rejected("no");
                        return cx.newId();
                    }
                    @Exposed public static int slow(Update cx, @ShardKey int user) {
                        int sum = 0;
                        for (int i = 0; i < 300_000; i++) sum += i;
                        return sum;
                    }
                }
                """.formatted(constructor, method));
    }

    @Test
    void aCallThatRanGivesItsReplyAndOneThatDidNotIsBarred() {
        stage = new Stage(BY_USER, 2);
        String first = outcome(call(1));
        assertThat(List.of(settle(call(1)), settle(call(1)))).containsOnly(first);
        assertThat(List.of(outcome(call(-1)), settle(call(-1)))).containsOnly("rejected");

        assertThat(List.of(settle(call(2)), settle(call(2)))).containsOnly(NOT_RUN);
        stage.cluster.machines().forEach(Machine::kill);
        stage.cluster.machines().forEach(Machine::start);
        stage.cluster.awaitReady();
        stage.runFor(120_000);
        assertThat(outcome(call(2))).isEqualTo(BARRED);

        String again = outcome(call(2).asTryOf(named("again")));
        assertThat(again).containsOnlyDigits();
        assertThat(List.of(outcome(call(2)), outcome(call(2).asTryOf(named("third")))))
                .containsOnly(again);
        stage.assertUnharmed();
    }

    @Test
    void aTryCannotOutlastItsBar() {
        stage = new Stage(BY_USER, 1, Limits.DEFAULTS.with(Limit.IDEMPOTENCY_MS, 305_000));
        Request held = call(1).asTryOf("held@:" + clock());
        assertThat(settle(held)).isEqualTo(NOT_RUN);
        assertThat(settle(call(2).asTryOf("early@:" + (clock() + 60_000_000)))).isEqualTo("unavailable");

        stage.runFor(280_000);
        for (int second = 0; second < 40; second++) {
            assertThat(outcome(held)).isIn(BARRED, "conflict");
            stage.runFor(1_000);
        }

        assertThat(outcome(renamedAsTold(held))).containsOnlyDigits();
    }

    @Test
    void norDoesItRunOnceAForcedElectionHasLostItsBar() {
        stage = new Stage(BY_USER, 1);
        stage.runFor(1_500);
        stage.cluster.machine(2).kill();
        Request held = renamedAsTold(call(1).asTryOf("held@:1"));
        assertThat(settle(held)).isEqualTo(NOT_RUN);
        stage.cluster.machines().forEach(each -> each.kill());

        stage.forceElectionOn(2);

        assertThat(outcome(held)).isEqualTo("conflict");
    }

    @Test
    void aCallWhoseReceiptMayBeGoneIsNotDenied() {
        stage = new Stage(BY_USER, 1, Limits.DEFAULTS.with(Limit.IDEMPOTENCY_MS, 305_000));
        String name = "late@:" + clock();
        Request ran = call(1).asTryOf(name);
        Request barred = call(2).asTryOf(name);
        String reply = outcome(ran);
        stage.runFor(290_000);
        assertThat(List.of(settle(ran), settle(barred))).containsExactly(reply, NOT_RUN);

        stage.runFor(60_000);

        assertStaysUnknown(ran);
        assertStaysUnknown(call("app", "add", "", "key 1").asTryOf(name));
        assertThat(settle(barred)).isEqualTo(NOT_RUN);
    }

    @Test
    void norIsOneThatIsDatedAhead() {
        stage = new Stage(BY_USER, 1, Limits.DEFAULTS.with(Limit.IDEMPOTENCY_MS, 305_000));
        Request early = call(1).asTryOf("early@:" + (clock() + 200_000_000));
        String first = outcome(early);
        assertThat(outcome(renamedAsTold(call(2).asTryOf(early.callId())))).containsOnlyDigits();

        stage.runFor(350_000);

        assertThat(List.of(first, settle(early))).containsExactly("conflict", NOT_RUN);
    }

    @Test
    void norIsOneWithNoDate() {
        stage = new Stage(BY_USER, 1, Limits.DEFAULTS.with(Limit.IDEMPOTENCY_MS, 305_000));
        assertThat(outcome(undated(call(1)))).containsOnlyDigits();
        stage.runFor(350_000);
        List.of(call(1), call("app", "add", "", "key 1"), call("none", "add", "1", "key 1"))
                .forEach(each -> assertStaysUnknown(undated(each)));
        for (int user = 2; user < CALLS; user++) {
            String reply = outcome(undated(call(user)));
            assertThat(settle(undated(call(user)))).containsOnlyDigits().isEqualTo(reply);
            assertThat(settle(undated(call("app", "add", "", "key " + user))))
                    .as("one group's receipt outranks another's refusal")
                    .isEqualTo("outcome_unknown");
        }
    }

    @Test
    void notEvenInAGroupThatHasHardlyRun() {
        stage = new Stage(BY_USER, 2, Limits.DEFAULTS.with(Limit.IDEMPOTENCY_MS, 305_000));
        stage.administer(0, 1, new Command.MoveShard("till-1", 0)).body();
        stage.runFor(2_000);
        stage.cluster.group(1).forEach(Machine::kill);
        assertThat(outcome(undated(call(1)))).containsOnlyDigits();
        stage.runFor(350_000);
        stage.cluster.group(1).forEach(Machine::start);
        stage.cluster.awaitReady();
        for (String shard : List.of("till-0", "till-1")) {
            stage.administer(0, 0, new Command.MoveShard(shard, 1)).body();
            stage.runFor(2_000);
        }

        assertThat(stage.cluster.machine(0).replica().catalog().service("till")).allMatch(shard -> shard.group() == 1);
        assertStaysUnknown(undated(call(1)));
    }

    /** Its tries are taken for ever, so they would outlast any bar. */
    @Test
    void aCallWithNoDateIsNeverSaidNotToRun() {
        stage = new Stage(BY_USER, 1);
        assertStaysUnknown(undated(call(1)));
        assertThat(outcome(undated(call(1)))).containsOnlyDigits();
    }

    @Test
    void norDoesItRunInAClusterThatWasRestoredFromBeforeItsBar() {
        stage = new Stage(BY_USER, 2);
        Request ran = call(0).asTryOf("ran@:" + clock());
        String reply = outcome(ran);
        var backup = new SimulatedBackup(stage.cluster, stage.cluster.machines());
        stage.cluster.await("the backup", backup::isFinished);
        List<Request> held = List.of(call(1).asTryOf("held@:" + clock()), renamedAsTold(call(2).asTryOf("old@:0")));
        assertThat(held).map(this::settle).containsOnly(NOT_RUN);

        stage = new Stage(backup.restore(3, 2));

        assertThat(held).map(this::outcome).containsOnly("conflict");
        assertThat(outcome(ran)).containsOnlyDigits().isEqualTo(reply);
        assertThat(outcome(renamedAsTold(held.getFirst()))).containsOnlyDigits();
    }

    @Test
    void aTryInTheSameBlockIsBarredOrAnswered() {
        stage = new Stage(BY_USER, 1);
        List<String> pairs = together(100, n -> n % 2 == 0 ? call(n / 2).settling() : call(n / 2));
        for (int n = 0; n < pairs.size(); n += 2) {
            assertThat(pairs.get(n + 1)).isEqualTo(pairs.get(n).replace(NOT_RUN, BARRED));
        }
        assertThat(pairs).contains(BARRED).anyMatch(each -> each.matches("\\d+"));
    }

    @Test
    void aShardsFirstReceiptIsFoundInItsOwnBlock() {
        for (int laterMs = 0; laterMs < 5; laterMs++) {
            stage = new Stage(BY_USER, 1);
            List<String> tried = new ArrayList<>();
            stage.cluster.submit(0, call(1), response -> tried.add(outcomeOf(response)));
            stage.runFor(laterMs);
            String settled = settle(call("app", "add", "", "key 1"));
            stage.runFor(100);
            assertThat(settled).isEqualTo(tried.getFirst().equals(BARRED) ? NOT_RUN : "outcome_unknown");
        }
    }

    @Test
    void nobodyCanBarAnothersCall() {
        stage = new Stage(BY_USER, 1);
        assertThat(settle(call("other", "add", sale(1), "key 1"))).isEqualTo(NOT_RUN);
        assertThat(outcome(call(1))).containsOnlyDigits();
        assertThat(settle(call("other", "add", sale(1), "key 1"))).isEqualTo(NOT_RUN);
    }

    @Test
    void aBarOutlastsTheOtherCallThatHadItsKey() {
        stage = new Stage(BY_USER, 1, Limits.DEFAULTS.with(Limit.IDEMPOTENCY_MS, 20_000));
        assertThat(outcome(call("app", "add", "{\"user\": 1, \"item\": 9}", "key 1")
                        .asTryOf(named("other"))))
                .containsOnlyDigits();
        stage.runFor(15_000);
        assertThat(List.of(outcome(call(1)), settle(call(1)))).containsExactly("bad_request", NOT_RUN);
        stage.runFor(10_000);
        assertThat(outcome(call(1))).isEqualTo(BARRED);
        stage.runFor(12_000);
        assertThat(keyBytes()).isZero();
    }

    @Test
    void barsFollowTheirShardsThroughDeploymentsMovesAndReshardings() {
        stage = new Stage(BY_USER, 3);
        assertThat(together(CALLS, n -> call(n).settling())).containsOnly(NOT_RUN);
        stage.cluster.deploy(jar("public Sale { if (item < 0) throw new Rejected(\"no\"); }", "add"), 1);
        rearrange();
        assertThat(together(CALLS, this::call)).containsOnly(BARRED);
        stage.assertUnharmed();
    }

    @Test
    void aCallThatTodaysCodeRefusesStaysBarredUnderTomorrows() {
        stage = new Stage(jar("", "former"), 3);
        assertThat(together(CALLS, this::call)).containsOnly("not_found");
        assertThat(together(CALLS, n -> call(n).settling())).containsOnly(NOT_RUN);
        stage.cluster.deploy(BY_USER, 1);
        rearrange();
        assertThat(together(CALLS, this::call)).containsOnly(BARRED);
        stage.assertUnharmed();
    }

    @Test
    void reshardingsDoNotMultiplyTheBarsOfEveryShard() {
        stage = new Stage(BY_USER, 1);
        assertThat(together(CALLS, n -> call("app", "add", "", "key " + n).settling()))
                .containsOnly(NOT_RUN);
        long before = keyBytes();
        for (int shards : List.of(8, 1, 4, 2)) {
            stage.administer(0, 0, new Command.ReshardService("till", shards)).body();
            stage.runFor(3_000);
            assertThat(keyBytes()).isEqualTo(before / 2 * shards);
        }
        assertThat(together(CALLS, this::call)).containsOnly(BARRED);
    }

    @Test
    void aCallOfAServiceThatIsNotDeployedYetStaysBarred() {
        stage = new Stage(OTHER, 2);
        assertThat(together(CALLS, n -> call(n).settling())).containsOnly(NOT_RUN);
        stage.cluster.deploy(BY_USER, 1);
        assertThat(together(CALLS, this::call)).containsOnly(BARRED);
        stage.assertUnharmed();
    }

    @Test
    void alsoInAGroupThatIsAddedLater() {
        int batches = 11;
        stage = new Stage(OTHER, 1);
        SimulatedCluster cluster = stage.cluster;
        IntStream.range(0, batches)
                .forEach(batch -> assertThat(
                                together(100, n -> call(100 * batch + n).settling()))
                        .containsOnly(NOT_RUN));
        cluster.deploy(BY_USER, 1);
        cluster.foundGroupsFrom(cluster.machine(0));
        cluster.begin(NextEpoch.addGroups(cluster.topology(), 1)).forEach(Machine::start);
        cluster.machines().forEach(machine -> machine.hear(cluster.topology()));
        cluster.awaitReady();
        stage.runFor(3_000);
        for (String shard : List.of("till-0", "till-1")) {
            stage.administer(0, 0, new Command.MoveShard(shard, 1)).body();
            stage.runFor(1_000);
        }

        assertThat(cluster.machine(0).replica().catalog().service("till")).allMatch(shard -> shard.group() == 1);
        assertThat(together(batches, batch -> call(100 * batch + 99))).containsOnly(BARRED);
        assertThat(outcome(call(100 * batches))).containsOnlyDigits();
        stage.assertUnharmed();
    }

    @Test
    void aMethodThatIsGoneStillGivesItsReplyAndAMissingArgumentDeniesNothing() {
        stage = new Stage(BY_USER, 2);
        String first = outcome(call(1));
        assertThat(settle(call("app", "add", "", "key 1"))).isEqualTo("outcome_unknown");
        assertThat(List.of(settle(call("app", "add", "", "key 2")), outcome(call(2))))
                .containsExactly(NOT_RUN, BARRED);
        stage.cluster.deploy(jar("", "later"), 1);
        assertThat(settle(call(1))).isEqualTo(first);
    }

    @Test
    void aShardThatMovesMeanwhileTakesItsBarsAlong() {
        stage = new Stage(BY_USER, 2);
        List<Integer> barred = new ArrayList<>();
        int group = stage.cluster
                .machine(0)
                .replica()
                .catalog()
                .service("till")
                .getFirst()
                .group();
        stage.cluster.administer(0, group, new Command.MoveShard("till-0", 1 - group), _ -> {});
        for (int n = 0; n < 400; n++) {
            int user = n;
            stage.cluster.submit(n % 6, call("app", "add", "", "key " + n).settling(), response -> {
                if (outcomeOf(response).equals(NOT_RUN)) {
                    barred.add(user);
                }
            });
            stage.runFor(1);
        }
        stage.runFor(3_000);
        assertThat(barred).hasSizeGreaterThan(100);
        assertThat(together(barred.size(), n -> call(barred.get(n)))).containsOnly(BARRED);
    }

    @Test
    void aFullRoomStillSettlesSomeCallsAndIsNotKeptFullByThem() {
        long heapBytes = 32 << 20;
        Limits small = Limits.DEFAULTS.with(Limit.IDEMPOTENCY_HEAP_PERCENT, 1);
        stage = new Stage(BY_USER, 1, small, heapBytes, 1);
        int sent = 0;
        for (boolean full = false; !full; sent += 50) {
            int from = sent;
            full = together(50, n -> call(from + n)).contains("overloaded");
        }
        long before = keyBytes();
        int from = sent;
        assertThat(together(500, n -> call(from + n).settling())).containsOnly(NOT_RUN, "overloaded");
        assertThat(keyBytes() - before).isLessThan(heapBytes / 100 / 32);
    }

    @Test
    void aLeaderThatShedsUpdatesSettlesItsRefusals() {
        stage = new Stage(BY_USER, 1);
        List<String> settled = new ArrayList<>();
        for (int n = 0; n < 3_000; n++) {
            Request call = call("app", "slow", "" + n, "key " + n);
            stage.cluster.submit(n % 3, call, response -> {
                if (outcomeOf(response).equals("overloaded")) {
                    stage.cluster.submit(0, call.settling(), reply -> settled.add(outcomeOf(reply)));
                }
            });
            stage.runFor(1);
        }
        stage.runFor(10_000);
        assertThat(settled).hasSizeGreaterThan(300);
        assertThat(Collections.frequency(settled, NOT_RUN)).isEqualTo(settled.size());
    }

    @Test
    void aBarThatReachedOnlySomeShardsDoesNotStandInForTheCallsOwn() {
        stage = new Stage(BY_USER, 2);
        var shards = stage.cluster.machine(0).replica().catalog().service("till");
        int first = shards.get(0).group();
        int second = shards.get(1).group();
        int node = stage.cluster.group(second).getFirst().node();
        List<Request> bodiless = IntStream.range(0, CALLS)
                .mapToObj(user -> call("app", "add", "", "key " + user).settling())
                .toList();
        stage.cluster.group(first).forEach(Machine::kill);
        for (Request each : bodiless) {
            assertThat(outcomeOf(stage.cluster.call(node, each))).isNotEqualTo(NOT_RUN);
        }
        stage.cluster.group(first).forEach(Machine::start);
        stage.cluster.awaitReady();
        assertThat(together(CALLS, user -> call(user).settling())).containsOnly(NOT_RUN);

        stage.administer(0, second, new Command.MoveShard("till-1", first)).body();
        stage.runFor(1_000);
        stage.administer(0, first, new Command.ReshardService("till", 1)).body();
        stage.runFor(3_000);

        assertThat(stage.cluster.machine(0).replica().catalog().service("till")).hasSize(1);
        assertThat(together(CALLS, this::call)).containsOnly(BARRED);
    }

    private void rearrange() {
        for (int shards : List.of(6, 3)) {
            for (var shard : stage.cluster.machine(0).replica().catalog().service("till")) {
                stage.administer(0, shard.group(), new Command.MoveShard(shard.name(), shards == 6 ? 2 : 0))
                        .body();
                stage.runFor(1_000);
            }
            stage.administer(0, shards == 6 ? 2 : 0, new Command.ReshardService("till", shards))
                    .body();
            stage.runFor(3_000);
            assertThat(stage.cluster.machine(0).replica().catalog().service("till"))
                    .hasSize(shards);
        }
    }

    /** No client retries that code, and none takes those words for the call's outcome. */
    private void assertStaysUnknown(Request call) {
        assertThat(stage.cluster.call(0, call.settling())).isInstanceOfSatisfying(Failure.class, failure -> {
            assertThat(failure.code().label()).isEqualTo("bad_request");
            assertThat(failure.message()).startsWith("the outcome stays unknown");
        });
    }

    private static Request undated(Request call) {
        return call.asTryOf("undated");
    }

    private long clock() {
        return stage.cluster.awaitLeader(0).replica().status().stamp();
    }

    private Request renamedAsTold(Request outdated) {
        String advice = ((Failure) stage.cluster.call(0, outdated)).message();
        return outdated.asTryOf("anew" + advice.substring(advice.indexOf('@')));
    }

    private long keyBytes() {
        return stage.cluster.awaitLeader(0).replica().status().gauges().get("idempotency_bytes");
    }

    private static String sale(int user) {
        return "{\"user\": " + user + ", \"item\": " + user / 3 + "}";
    }

    private Request call(int user) {
        return call("app", "add", sale(user), "key " + user);
    }

    private Request call(String caller, String method, String argument, String key) {
        byte[] json = argument.getBytes(UTF_8);
        return new Request(true, "till", method, json, null, 0, Consistency.FRAME, key, false, false, caller, false)
                .asTryOf(named("first"));
    }

    /** Every such name has the date of a stage's first. */
    private String named(String name) {
        return name + "@:" + dates.computeIfAbsent(stage, _ -> clock() - 1_000_000);
    }

    private List<String> together(int count, IntFunction<Request> requests) {
        String[] outcomes = new String[count];
        IntStream.range(0, count)
                .forEach(
                        n -> stage.cluster.submit(0, requests.apply(n), response -> outcomes[n] = outcomeOf(response)));
        stage.cluster.await("the replies", () -> IntStream.range(0, count).allMatch(n -> outcomes[n] != null));
        return List.of(outcomes);
    }

    private String settle(Request call) {
        return outcome(call.settling());
    }

    private String outcome(Request request) {
        return outcomeOf(stage.cluster.call(0, request));
    }

    private static String outcomeOf(Response response) {
        return switch (response) {
            case Answer answer -> Json.parse(answer.json()).path("result").asText(NOT_RUN);
            case Failure failure ->
                failure.equals(Tombstone.REFUSAL) ? BARRED : failure.code().label();
        };
    }
}
