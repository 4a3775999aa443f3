package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.app.ApplicationJar;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.LinkFault;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import dev.stillframe.simulator.plainpurses.PlainPurses;
import dev.stillframe.simulator.purses.Purses;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** P12, on three groups. The owners {@code a}, {@code b} and {@code c} lie in the groups 0, 1 and 2. */
class AtomicUpdateTest {
    private static final byte[] JAR = ApplicationJar.of(Purses.class);
    private static final byte[] PLAIN_JAR = ApplicationJar.of(PlainPurses.class);
    private static final int READER = 9;

    private final Stage stage = upgradedStage();
    private final SimulatedCluster cluster = stage.cluster;
    private final List<Integer> owners =
            fresh("owners", 0).result().valueStream().map(JsonNode::asInt).toList();
    private final int a = owners.get(0);
    private final int b = owners.get(1);
    private final int c = owners.get(2);
    private final int besideB = owners.get(4);

    @Test
    void shardsOfOneGroupNeedNoLoan() {
        move("purse-1", 1, 0);

        assertThat(update("pay", pair(a, b)).outcome()).isEqualTo("1");
        assertThat(fresh("both", pair(a, b)).outcome()).isEqualTo("[-1,1]");
        assertThat(stage.count(Counter.LOANS_GRANTED)).isZero();
        stage.assertUnharmed();
    }

    @Test
    void aHandlerMayBeAtomic() {
        assertThat(update("pay_later", pair(a, b)).code()).isEqualTo("ok");

        stage.awaitOutcome(READER, "purse.both", pair(a, b), "[-1,1]");
    }

    @Test
    void aCalleeThatThrowsIsUndoneAndItsCallerMayGoOn() {
        assertThat(update("dare", filing(a, b, 0, 0, 0)).outcome()).contains("IllegalStateException: oops");
        assertThat(update("dare", filing(a, b, 0, 5, 0)).outcome()).contains("ClassCastException");

        assertThat(fresh("both", pair(a, b)).outcome()).isEqualTo("[-2,2]");
        stage.assertUnharmed();
    }

    @Test
    void aRefusalAnywhereCannotBeCaughtAndLeavesNothing() {
        assertThat(update("unmarked", pair(a, b)).message()).contains("must be marked @Atomic");
        assertThat(update("dare", filing(a, b, 0, 1, 0)).message())
                .contains("purse-0.dare > purse-1.misbehave calls cx.send");
        assertThat(update("dare", filing(a, b, 0, 2, 0)).code()).isEqualTo("too_deep");
        assertThat(update("dare", filing(a, b, 0, 3, 0)).message()).contains("steps");
        assertThat(update("dare", filing(a, b, 0, 4, 0)).message()).contains("wrong shard");
        assertThat(update("file_for", filing(a, b, 0, 20_001, 0)).message()).contains("of other groups");

        assertThat(fresh("both", pair(a, b)).outcome()).isEqualTo("[0,0]");
        awaitNoLoans();
        stage.assertUnharmed();
    }

    @Test
    void anUpdateThatAsksForTooMuchIsRefusedBeforeAllOfItHasCome() {
        IntStream.range(0, 50)
                .forEach(i -> update("archive", "{'owner':%d,'number':%d}".formatted(b, i))
                        .body());

        assertThat(update("weigh", filing(a, b, 0, 50, 0)).message()).contains("of other groups");
        assertThat(stage.count(Counter.LOANS_GRANTED)).isLessThan(35);
        assertThat(update("weigh", filing(a, b, 0, 10, 0)).outcome()).isEqualTo("4000000");
    }

    @Test
    void aScanSeesItsOwnWritesAndMoreRowsThanOneLoanHolds() {
        assertThat(update("file", notes(b, 0, 9_000, 0)).code()).isEqualTo("ok");

        assertThat(update("file_for", filing(a, b, 8_998, 5, 0)).outcome()).isEqualTo("9003");
        assertThat(update("file_for", filing(a, b, 0, 4, -1)).outcome()).isEqualTo("8999");
        assertThat(fresh("count", b).outcome()).isEqualTo("8999");
    }

    @Test
    void aFullTableOfAnotherGroupTakesOnlyDeletes() {
        assertThat(update("file_for", filing(a, b, 0, 70, 50_000)).outcome()).isEqualTo("70");
        awaitNoLoans();

        assertThat(update("file_for", filing(a, b, 70, 1, 10)).message()).contains("is at its limit");
        assertThat(update("file", notes(b, 70, 1, 10)).message()).contains("is at its limit");
        assertThat(update("file_for", filing(a, b, 0, 4, -1)).outcome()).isEqualTo("66");
    }

    @Test
    void whileABorrowerIsDownOnlyItsRowsWait() {
        payAndLoseTheBorrower();
        Stage.Reply blocked = stage.startUpdate(3, "purse.add", coins(b), null);
        Stage.Reply stuck = stage.startUpdate(6, "purse.pay", pair(c, b), null);
        stage.runFor(2_500);

        for (Stage.Reply free :
                List.of(update("add", coins(besideB)), update("pay", pair(besideB, c)), fresh("coins", besideB))) {
            assertThat(free.code()).isEqualTo("ok");
            assertThat(free.tookMicros()).isLessThan(300_000);
        }
        assertThat(fresh("coins", b).code()).isIn("unavailable", "deadline");
        assertThat(stage.warnings())
                .anyMatch(warning -> warning.contains("atomic updates of g0 are using some of its rows"));
        assertThat(stage.await(blocked).message()).contains("rows that atomic updates of g0 were using");
        assertThat(stage.await(stuck).message()).contains("rows of purse-1, in g1");

        cluster.group(0).forEach(Machine::start);
        awaitNoLoans();
        assertThat(fresh("both", pair(a, b)).outcome()).isEqualTo("[-1,1]");
    }

    @Test
    void anUpdateThatWaitsForADeadLenderHoldsNoOtherRow() {
        cluster.group(2).forEach(Machine::kill);
        stage.runFor(2_000);
        Stage.Reply stuck = stage.startUpdate(0, "purse.pay_all", a, null);
        stage.runFor(1_000);

        assertThat(update("add", coins(b)).outcome()).isEqualTo("1");
        assertThat(stuck.hasCome()).isFalse();
        cluster.group(2).forEach(Machine::start);
        assertThat(stage.await(stuck).code()).isEqualTo("ok");
    }

    @Test
    void aShardStaysUntilItsRowsAreBackAndTakesUpdatesMeanwhile() {
        payAndLoseTheBorrower();
        stage.runFor(2_000);
        stage.administer(3, 1, new Command.MoveShard("purse-1", 2));
        stage.runFor(1_000);

        assertThat(update("add", coins(besideB)).body().path("heights").has("g1"))
                .isTrue();
        cluster.group(0).forEach(Machine::start);
        move("purse-1", 1, 2);
        assertThat(fresh("both", pair(a, b)).outcome()).isEqualTo("[-1,1]");
    }

    @Test
    void aBorrowerThatLosesItsUpdateWithItsMajorityGivesTheRowBackUnchanged() {
        cluster.machine(2).kill();
        stage.runFor(500);
        payAndLoseTheBorrower();
        stage.forceElectionOn(2);

        awaitNoLoans();
        assertThat(fresh("both", pair(a, b)).outcome()).isEqualTo("[0,0]");
        assertThat(tornAt(3)).isEqualTo("{complete:true,rows:[]}");
        assertThat(update("pay", pair(a, b)).outcome()).isEqualTo("1");
    }

    @Test
    void aLenderThatGoesBackToAnEndedLoanGetsItsRowFree() {
        payAndLoseTheBorrower();
        stage.runFor(500);
        cluster.machine(5).kill();
        cluster.group(0).forEach(Machine::start);
        awaitNoLoans();
        cluster.group(1).stream().filter(Machine::isUp).forEach(Machine::kill);
        stage.forceElectionOn(5);

        awaitNoLoans();
        assertThat(update("pay", pair(c, b)).outcome())
                .as("the first payment is among what the group lost")
                .isEqualTo("1");
    }

    @Test
    void theOtherGroupsNameTheRowsOfTheUpdatesThatAForcedElectionTore() {
        update("pay", pair(a, besideB));
        stage.runFor(1_000);
        cluster.machine(2).kill();
        stage.runFor(1_000);
        update("pay", pair(a, b));
        update("pay", pair(c, a));
        update("pay", pair(c, besideB));
        awaitNoLoans();
        cluster.group(0).forEach(Machine::kill);
        stage.forceElectionOn(2);
        update("pay", pair(a, besideB));
        awaitNoLoans();

        assertThat(fresh("both", pair(b, c)).outcome()).isEqualTo("[1,-2]");
        for (int replica = 0; replica < 3; replica++) {
            assertThat(tornAt(3 + replica)).isEqualTo(torn("purse-1", b, "kept"));
            assertThat(tornAt(6 + replica)).isEqualTo(torn("purse-0", a, "lost"));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theyStillDoAfterARestart(boolean checkpoints) {
        if (checkpoints) {
            stage.shortenLogs();
        }
        update("pay", pair(a, besideB));
        stage.runFor(1_000);
        cluster.machine(2).kill();
        stage.runFor(1_000);
        update("pay", pair(a, b));
        update("pay", pair(c, a));
        awaitNoLoans();
        cluster.group(0).forEach(Machine::kill);
        stage.runFor(30_000);
        stage.forceElectionOn(2);

        for (int restart = 0; restart < 2; restart++) {
            stage.runFor(30_000);
            cluster.machines().forEach(Machine::cutPower);
            cluster.machines().forEach(Machine::start);
            cluster.awaitReady();
            stage.runFor(1_000);

            for (int replica = 0; replica < 3; replica++) {
                assertThat(tornAt(3 + replica)).isEqualTo(torn("purse-1", b, "kept"));
                assertThat(tornAt(6 + replica)).isEqualTo(torn("purse-0", a, "lost"));
            }
        }
    }

    @Test
    void theyCannotNameTheRowsOfAShardThatLeftInTheLostTime() {
        move("purse-1", 1, 0);
        cluster.machine(2).kill();
        stage.runFor(2_000);
        update("pay", pair(a, b));
        move("purse-1", 0, 1);
        move("purse-2", 2, 1);
        cluster.group(0).forEach(Machine::kill);
        stage.forceElectionOn(2);

        assertThat(fresh("both", pair(a, b)).outcome()).isEqualTo("[0,1]");
        assertThat(tornAt(3)).isEqualTo("{complete:false,moved:[purse-1],rows:[]}");
        assertThat(tornAt(6)).isEqualTo("{complete:true,rows:[]}");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void norThoseOfAGroupThatWasRemovedAfterThatTimeBegan(boolean after) {
        if (after) {
            cluster.machine(2).kill();
            stage.runFor(2_000);
        }
        update("pay", pair(a, c));
        move("purse-2", 2, 1);
        List<Machine> leaving = cluster.group(2);
        cluster.begin(NextEpoch.removeGroup(cluster.topology(), 2));
        leaving.forEach(Machine::kill);
        cluster.machines().stream().filter(Machine::isUp).forEach(machine -> machine.hear(cluster.topology()));
        stage.runFor(3_000);
        cluster.group(0).forEach(Machine::kill);
        stage.forceElectionOn(2);

        assertThat(tornAt(3)).isEqualTo(after ? "{complete:false,removed:[g2],rows:[]}" : "{complete:true,rows:[]}");
    }

    @Test
    void aDeploymentWaitsForLentRows() {
        payWithNoWayBack(0, b, 1);
        cluster.network().loseEvery(Tag.LOAN);

        cluster.submitDeployment(READER, PLAIN_JAR, 1, _ -> {});
        stage.runFor(1_500);
        assertThat(fresh("coins", b).outcome()).isEqualTo("1");
        assertThat(versionIn(1)).isEqualTo(Release.versionOf(JAR));
        cluster.network().heal();
        cluster.network().loseEvery(null);
        cluster.await("the deployment", () -> versionIn(1).equals(Release.versionOf(PLAIN_JAR)));
        assertThat(fresh("coins", b).outcome()).isEqualTo("1");
    }

    @Test
    void aReshardingWaitsForLentRows() {
        payWithNoWayBack(2, b, 1);

        stage.administer(0, 0, new Command.ReshardService("purse", 6));
        stage.runFor(1_500);
        cluster.network().heal();
        cluster.await(
                "the resharding",
                () -> cluster.machine(READER).replica().status().services().size() == 6);
        assertThat(fresh("both", pair(c, b)).outcome()).isEqualTo("[-1,1]");
    }

    @Test
    void aLentRowDoesNotExpire() {
        update("stamp", b);
        stage.startUpdate(0, "purse.check_stamp", pair(a, b), null);
        awaitNext(Counter.LOANS_GRANTED);
        stage.runFor(1);
        cluster.group(0).forEach(Machine::kill);
        stage.runFor(4_000);

        assertThat(fresh("stamped", b).outcome()).isEqualTo("true");
        cluster.group(0).forEach(Machine::start);
        stage.awaitOutcome(3, "purse.stamped", b, "false");
    }

    @Test
    void updatesThatOnlyReadARowDoNotTakeTurns() {
        List<Stage.Reply> replies =
                crowd(300, i -> stage.startUpdate(0, "purse.peek", pair(i % 2 == 0 ? a : c, b), null));

        assertThat(replies).allMatch(reply -> reply.tookMicros() < 80_000);
        assertThat(stage.count(Counter.LOANS_RECALLED)).isZero();
    }

    @Test
    void hotRowsAreSharedByManyUpdatesAndNoneStarves() {
        var random = new SplittableRandom(1);
        crowd(
                        1_500,
                        i -> i % 10 == 0
                                ? stage.startUpdate(0, "purse.add", coins(b), null)
                                : stage.startUpdate(
                                        0,
                                        "purse.pay",
                                        pair(owners.get(random.nextInt(3)), owners.get(random.nextInt(3))),
                                        null))
                .forEach(reply -> assertThat(reply.tookMicros()).isLessThan(500_000));

        assertThat(stage.count(Counter.LOANS_GRANTED)).isLessThan(300);
        assertThat(Stream.of(a, b, c)
                        .mapToLong(owner -> fresh("coins", owner).result().asLong())
                        .sum())
                .isEqualTo(150);
    }

    @Test
    void aPlainUpdateThatCallsAReadGetsItsTurnAtARowThatKeepsBeingLent() {
        cluster.network()
                .add(LinkFault.lag(
                        cluster.nodes(node -> node / 3 == 2), cluster.nodes(node -> node / 3 != 2), 150_000));
        Stage.Reply slow = stage.startUpdate(3, "purse.add_after_asking", pair(b, c), null);
        while (!slow.hasCome()) {
            update("pay", pair(a, b)).body();
        }

        assertThat(slow.code()).isEqualTo("ok");
    }

    @Test
    void lendersThatAreHeardLateStillLend() {
        cluster.network()
                .add(LinkFault.lag(cluster.nodes(node -> node / 3 == 1), cluster.nodes(node -> node < 3), 700_000));
        cluster.network()
                .add(LinkFault.lag(cluster.nodes(node -> node / 3 == 2), cluster.nodes(node -> node < 3), 900_000));
        stage.runFor(3_000);

        assertThat(update("pay_all", a).code()).isEqualTo("ok");
    }

    @Test
    void theyGoOnThroughAMoveAReshardingAndADeployment() {
        byte[] next = Arrays.copyOf(JAR, JAR.length + 1);
        crowd(3_000, i -> {
                    switch (i) {
                        case 200 -> cluster.administer(3, 1, new Command.MoveShard("purse-1", 2), _ -> {});
                        case 1_000 -> cluster.administer(0, 0, new Command.ReshardService("purse", 6), _ -> {});
                        case 2_500 -> cluster.submitDeployment(READER, next, 1, _ -> {});
                        default -> {}
                    }
                    return stage.startUpdate(
                            READER, i % 20 == 0 ? "purse.pay_later" : "purse.pay", pair(i % 30, i / 30), null);
                })
                .forEach(reply -> assertThat(reply.tookMicros()).isLessThan(1_500_000));

        assertThat(cluster.machine(READER).replica().status().services())
                .hasSize(6)
                .containsEntry("purse-1", 2);
        assertThat(versionIn(2)).isEqualTo(Release.versionOf(next));
        IntStream.range(0, 100)
                .forEach(owner -> stage.awaitOutcome(READER, "purse.coins", owner, owner < 30 ? "-70" : "30"));
    }

    @Test
    void rowsThatDependOnIdsTheTimeOrABusyRowAreReached() {
        List<String> methods = List.of("file_by_id", "file_by_id", "file_by_time", "file_by_coins");
        crowd(
                        1_000,
                        i -> i % 25 == 0
                                ? stage.startUpdate(
                                        0, "purse." + methods.get(i / 25 % methods.size()), pair(a, b), null)
                                : stage.startUpdate(
                                        0,
                                        i % 2 == 0 ? "purse.add" : "purse.file_by_id",
                                        i % 2 == 0 ? coins(a) : pair(a, c),
                                        null))
                .forEach(reply -> assertThat(reply.tookMicros()).isLessThan(300_000));

        assertThat(fresh("count", b).outcome()).isEqualTo("40");
        assertThat(fresh("count", c).outcome()).isEqualTo("480");
    }

    @Test
    void aKeptResultEndsWhenItsRowIsLent() {
        int last = IntStream.range(0, 15)
                .filter(owner ->
                        update("add", coins(owner)).body().path("heights").has("g1"))
                .max()
                .orElseThrow();
        long wealth = fresh("wealth", b).result().asLong();
        // At first a method is watched, and finds each row by its bytes. Its results also depend on all marks alike.
        for (int other = 15; other < 100; other++) {
            update("pay", pair(a, other));
            fresh("wealth", other);
            fresh("wealth", b);
        }
        update("pay", pair(b, last));
        stage.runFor(500);
        stage.repeat(READER, "purse.wealth", b, Long.toString(wealth));

        assertThat(stage.count(Counter.CALLS_REUSED)).isPositive();

        payWithNoWayBack(0, last, 3);
        stage.runFor(500);
        stage.repeat(READER, "purse.wealth", b, Long.toString(wealth + 1));
    }

    @Test
    void aReaderNeedsNoFetchToFindThatNothingIsLent() {
        update("pay", pair(a, b));
        stage.runFor(500);
        stage.repeat(READER, "purse.both", pair(a, b), "[-1,1]");
        stage.repeat(READER, "purse.count", b, "0");
        long fetched = stage.count(Counter.ROWS_FETCHED);

        stage.repeat(READER, "purse.count", besideB, "0");
        stage.repeat(READER, "purse.coins", besideB, "0");
        assertThat(stage.count(Counter.ROWS_FETCHED)).isEqualTo(fetched);
    }

    private static Stage upgradedStage() {
        Stage stage = new Stage(PLAIN_JAR, new Topology(3, 3).withReadersApart(1), Limits.DEFAULTS, 256 << 20, 1);
        stage.cluster.deploy(JAR, 1);
        return stage;
    }

    /** The payment is acknowledged, and its group dies before the payee's has heard of it. */
    private void payAndLoseTheBorrower() {
        payWithNoWayBack(0, b, 1);
        cluster.group(0).forEach(Machine::kill);
        cluster.network().heal();
    }

    private void payWithNoWayBack(int group, int payee, long balance) {
        Stage.Reply paid = stage.startUpdate(3 * group, "purse.pay", pair(owners.get(group), payee), null);
        awaitNext(Counter.ATOMIC_UPDATES);
        cluster.network()
                .add(LinkFault.cutOneWay(
                        Set.of(cluster.awaitLeader(group).node()),
                        Set.of(cluster.awaitLeader(1).node())));
        assertThat(stage.await(paid).outcome()).isEqualTo(Long.toString(balance));
    }

    /** What a replica says of the time that group 0 has lost, with no quotes. */
    private String tornAt(int node) {
        LostTime lost =
                LostTime.own(cluster.awaitLeader(0).replica().catalog().lost()).getLast();
        List<Response> heard = new ArrayList<>();
        cluster.machine(node).replica().tornRows().list(0, lost, heard::add);
        cluster.await("the torn rows", () -> !heard.isEmpty());
        return new String(((Answer) heard.getFirst()).json(), StandardCharsets.UTF_8).replaceAll("[\"\\\\]", "");
    }

    private static String torn(String shard, int owner, String write) {
        return "{complete:true,rows:[{shard:%s,table:coins,key:%d,write:%s}]}".formatted(shard, owner, write);
    }

    private String versionIn(int group) {
        return cluster.awaitLeader(group).replica().status().applications().get("purses");
    }

    private void awaitNext(Counter counter) {
        long before = stage.count(counter);
        assertThat(cluster.timeline().runUntil(() -> stage.count(counter) > before, 1_000_000))
                .isTrue();
    }

    /** Starts an update each millisecond, and returns their replies, which must all be answers. */
    private List<Stage.Reply> crowd(int count, IntFunction<Stage.Reply> start) {
        List<Stage.Reply> replies = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            replies.add(start.apply(i));
            stage.runFor(1);
        }
        replies.forEach(reply -> assertThat(stage.await(reply).code()).isEqualTo("ok"));
        return replies;
    }

    private void move(String shard, int from, int to) {
        stage.administer(3 * from, from, new Command.MoveShard(shard, to));
        cluster.await(
                "the move",
                () -> cluster.machine(READER).replica().status().services().get(shard) == to);
        stage.runFor(1_000);
    }

    private void awaitNoLoans() {
        stage.runFor(100);
        for (int group = 0; group < 3; group++) {
            Machine leader = cluster.awaitLeader(group);
            cluster.await(
                    "every loan to come back",
                    () -> leader.replica().status().gauges().get("loans") == 0);
        }
        stage.runFor(100);
    }

    private Stage.Reply update(String method, Object argument) {
        return stage.update(READER, "purse." + method, argument);
    }

    private Stage.Reply fresh(String method, Object argument) {
        return stage.read(READER, "purse." + method, argument, Consistency.FRESH, false);
    }

    private static String pair(int owner, int other) {
        return "{'owner':%d,'other':%d}".formatted(owner, other);
    }

    private static String coins(int owner) {
        return "{'owner':%d,'amount':1}".formatted(owner);
    }

    private static String notes(int owner, int first, int count, int bytes) {
        return "{'owner':%d,'first':%d,'count':%d,'bytes':%d}".formatted(owner, first, count, bytes);
    }

    private static String filing(int home, int owner, int first, int count, int bytes) {
        return "{'home':%d,'notes':%s}".formatted(home, notes(owner, first, count, bytes));
    }
}
