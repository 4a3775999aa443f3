package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.across.message.TimerQuery;
import dev.stillframe.core.across.message.Triage;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.Reservation;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.host.MemoryDisk;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A group loses two of its three disks, and the third is behind. Nothing that is confirmed afterwards may be lost. */
class LostMajorityTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Orders.class, Stock.class, Audit.class, Counts.class}) class Shop {}
            @Service(name = "orders") class Orders {
                static final Table<Integer, Boolean> SENT = Table.of("sent", Integer.class, Boolean.class);
                @Exposed public static void send(Update cx, int n) { cx.put(SENT, n, true); cx.send(Stock::take, n); }
                @Exposed public static void count(Update cx, int key) { cx.send(Counts::add, key); }
                @Exposed public static long id(Update cx) { return cx.newId(); }
                @Exposed public static int version(Read cx) { return %d; }
            }
            @Service(name = "stock") class Stock {
                static final Table<Integer, Boolean> GOT = Table.of("got", Integer.class, Boolean.class);
                public static void take(Update cx, int n) { cx.put(GOT, n, true); }
                @Exposed public static List<Integer> got(Read cx) { return cx.scan(GOT, null, null, 100).stream().map(Row::key).toList(); }
            }
            @Service(name = "audit") class Audit {
                static final Table<Boolean, Integer> ALL = Table.of("all", Boolean.class, Integer.class);
                @Exposed public static int add(Update cx) { int n = cx.get(ALL, true).orElse(0) + 1; cx.put(ALL, true, n); return n; }
                @Exposed public static int get(Read cx) { return cx.get(ALL, true).orElse(0); }
            }
            @Service(name = "counts", shards = 2) class Counts {
                static final Table<Integer, Integer> N = Table.of("n", Integer.class, Integer.class).shardedByKey();
                @Exposed public static void add(Update cx, @ShardKey int key) { cx.put(N, key, cx.get(N, key).orElse(0) + 1); }
                @Exposed public static void later(Update cx, @ShardKey int key) { cx.sendAt(cx.now().plusSeconds(40), Counts::add, key); }
                @Exposed public static int get(Read cx, @ShardKey int key) { return cx.get(N, key).orElse(0); }
            }
            """;
    private static final byte[] JAR = TestJars.compile(SOURCE.formatted(1));
    private static final int KEYS = 12;

    /** It is in g2, which holds only audit, and which few tests harm. */
    private static final int CALLER = 6;

    /** g0 has orders and counts-0, and g1 has stock and counts-1. */
    private final Stage stage = new Stage(JAR, 3).consentingToLosses();

    private final SimulatedCluster cluster = stage.cluster;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSendersNewMessagesAreNotTakenForThoseThatItLost(boolean forced) {
        send(1);
        lose(() -> send(2, 3, 4), 0);
        if (forced) {
            force(0);
        }
        startAll();

        send(11, 12);

        assertThat(fresh(CALLER, "stock.got", "{}")).isEqualTo("[1,2,3,4,11,12]");
        stage.assertUnharmed();
    }

    @Test
    void aReceiverGoesOnAfterTheMessagesThatItLost() {
        send(1);
        lose(() -> send(2, 3), 1);
        send(4);
        force(1);
        startAll();

        send(11);

        assertThat(fresh(CALLER, "stock.got", "{}")).isEqualTo("[1,4,11]");
        assertThat(stage.warnings())
                .singleElement()
                .asString()
                .contains("stock has lost updates", "2 to 3 from orders");
    }

    @Test
    void aShardThatLeftStaysWhereItWentAndBringsNoOldRowBack() {
        update("audit.add", "{}");
        lose(() -> move("audit", 2, 0), 2);
        assertThat(stage.update(0, "audit.add", "{}").outcome()).isEqualTo("2");
        force(2);
        startAll();

        assertOneCounter(2);
        move("audit", 0, 2);
        assertOneCounter(11);
    }

    @Test
    void aShardThatArrivedIsServedThoughItsRowsAreLost() {
        send(1);
        lose(() -> move("stock", 1, 0), 0);
        force(0);
        startAll();

        send(11);

        assertThat(fresh(CALLER, "stock.got", "{}")).isEqualTo("[11]");
    }

    @Test
    void aShardKeepsItsRowsIfBothEndsOfItsMoveHaveLostIt() {
        send(1);
        lose(() -> move("stock", 1, 0), 0, 1);
        startAll();

        send(11);

        assertThat(fresh(CALLER, "stock.got", "{}")).isEqualTo("[1,11]");
    }

    @ParameterizedTest
    @CsvSource({"0, 4, 4", "1, 4, 4", "0, 4, 8", "1, 4, 2"})
    void aLostReshardingIsRepeated(int group, int first, int second) {
        forEachKey("orders.count");
        forEachKey("counts.later");
        lose(() -> List.of(first, second).forEach(this::reshard), group);
        force(group);
        startAll();

        forEachKey("orders.count");
        stage.runFor(40_000);

        assertThat(counts()).containsOnly("3");
        assertThat(stage.warnings()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 4})
    void soIsOneThatALostDeleteHadMadeWayFor(int shards) {
        cluster.deploy(TestJars.compile(SOURCE.formatted(1).replace("class Counts {", """
                class Counts {
                    static final Table<Integer, Integer> OWN = Table.of("own", Integer.class, Integer.class).perShard();
                    @Exposed public static void note(Update cx, @ShardKey int key) { cx.put(OWN, 0, 7); }
                    @Exposed public static void tidy(Update cx, @ShardKey int key) { cx.delete(OWN, 0); }
                    @Exposed public static int noted(Read cx) { return cx.get(OWN, 0).orElse(0); }
                """)), 1);
        move("counts-1", 1, 0);
        forEachKey("counts.add");
        forEachKey("counts.note");
        lose(
                () -> {
                    forEachKey("counts.tidy");
                    IntStream.of(shards == 3 ? 6 : shards, shards).distinct().forEach(this::reshard);
                },
                0);
        force(0);
        startAll();

        assertThat(counts()).containsOnly("1");
        assertThat(fresh(CALLER, "counts-0.noted", "{}")).isEqualTo("7");
        assertThat(stage.warnings()).singleElement().asString().contains("had deleted may be back in counts.own.");
    }

    /** g1 has lost nothing, or only the resharding, but is apart as well. */
    @ParameterizedTest
    @CsvSource({"4, false", "1, false", "4, true", "1, true"})
    void aRepeatedReshardingDoesNotWinBackAShardThatLeft(int shards, boolean bothRepeat) {
        forEachKey("orders.count");
        lose(
                () -> {
                    move("counts-0", 0, 1);
                    forEachKey("counts.add");
                    stage.runFor(1_500);
                    if (bothRepeat) {
                        cluster.machine(3).kill();
                        stage.runFor(1_500);
                    }
                    reshard(1, shards);
                },
                0);
        cluster.group(1).stream()
                .filter(Machine::isUp)
                .forEach(bothRepeat ? LostMajorityTest::loseDisk : Machine::kill);
        force(1);
        force(0);
        startAll();

        assertThat(counts()).containsOnly("2");
        forEachKey("counts.add");
        assertThat(counts()).containsOnly("3");
        assertThat(stage.warnings()).isEmpty();
    }

    /** Each holds a part of the rows, and only g2 remembers. {@code killMs} is when a leader dies as they rejoin, if ever. */
    @ParameterizedTest
    @CsvSource({"0, 1, 0, 0", "1, 1, 0, 0", "0, 3, 0, 0", "0, 1, 0, 30", "0, 1, 1, 30", "0, 1, 0, 55", "0, 1, 1, 55"})
    void twoGroupsThatLostOneMergeKeepEveryRow(int mergedIn, int shards, int victim, int killMs) {
        forEachKey("orders.count");
        forEachKey("counts.later");
        lose(
                () -> {
                    move("counts-" + (1 - mergedIn), 1 - mergedIn, mergedIn);
                    reshard(mergedIn, 1);
                    reshard(mergedIn, shards);
                },
                0,
                1);
        if (killMs > 0) {
            cluster.machines().stream().filter(machine -> !machine.isUp()).forEach(Machine::start);
            cluster.timeline()
                    .runUntil(
                            () -> stage.warnings().stream().anyMatch(text -> text.contains("brought together")),
                            20_000_000);
            stage.runFor(killMs - 30);
            cluster.awaitLeader(victim).kill();
            stage.runFor(1_000);
        }
        startAll();

        forEachKey("orders.count");
        stage.runFor(45_000);

        assertThat(counts()).containsOnly("3");
        assertThat(stage.warnings()).isEmpty();
        stage.assertUnharmed();
    }

    @Test
    void aGroupThatIsApartGivesUpAMoveToADeadOne() {
        move("audit", 2, 0);
        cluster.group(2).forEach(Machine::kill);
        stage.administer(0, 0, new Command.MoveShard("audit", 2)).body();
        lose(() -> {}, 0);
        force(0);

        assertThat(stage.administer(
                                0, 0, new Command.WriteOff(2, cluster.topology().epoch(), true))
                        .body()
                        .get("waiting"))
                .isEmpty();
    }

    /** Release 0.2.0 removed a group in which a removed service with no rows had lain. */
    @Test
    void aRemovedServiceWhoseGroupIsGoneKeepsNoGroupApart() {
        move("audit", 2, 0);
        cluster.deploy(largerJar(), 1);
        cluster.deploy(JAR, 1);
        List<Machine> leaving = cluster.group(2);
        cluster.begin(NextEpoch.removeGroup(cluster.topology(), 2));
        leaving.forEach(Machine::kill);
        cluster.machines().stream().filter(Machine::isUp).forEach(machine -> machine.hear(cluster.topology()));
        lose(() -> {}, 0);
        force(0);
        stage.runFor(3_000);

        assertThat(stage.update(0, "audit.add", "{}").outcome()).isEqualTo("1");
    }

    /** Only the lost entries say where audit went. */
    @ParameterizedTest
    @CsvSource({"0, false", "1, false", "1, true"})
    void aShardWhoseLastKnownGroupIsGoneGetsOneHome(int target, boolean bothLose) {
        cluster.machine(0).kill();
        cluster.machine(3).kill();
        stage.runFor(1_500);
        move("audit", 2, target);
        List<Machine> leaving = cluster.group(2);
        cluster.begin(NextEpoch.removeGroup(cluster.topology(), 2));
        leaving.forEach(Machine::kill);
        cluster.machines().stream().filter(Machine::isUp).forEach(machine -> machine.hear(cluster.topology()));
        stage.runFor(1_500);
        IntStream.of(1, 2, 4, 5)
                .filter(node -> bothLose || node / 3 == target)
                .mapToObj(cluster::machine)
                .forEach(LostMajorityTest::loseDisk);
        IntStream.range(0, 6)
                .mapToObj(cluster::machine)
                .filter(machine -> !machine.isUp())
                .forEach(Machine::start);
        stage.runFor(10_000);

        for (int node = 0; node < 6; node++) {
            assertThat(stage.update(node, "audit.add", "{}").outcome()).isEqualTo(String.valueOf(node + 1));
        }
    }

    @Test
    void aLostDropThatStandsInTheWayOfALostMergeCanBeRepeated() {
        String old = "Table.of(\"old\", Integer.class, Integer.class).shardedByKey();";
        String add = "@Exposed public static void add(Update cx, @ShardKey int key) {";
        cluster.deploy(
                TestJars.compile(SOURCE.formatted(1)
                        .replace(
                                add,
                                "static final Table<Integer, Integer> OLD = " + old + add + " cx.put(OLD, key, 1);")),
                1);
        forEachKey("counts.add");
        cluster.deploy(JAR, 1);
        lose(
                () -> {
                    assertThat(drop("counts.old")).isInstanceOf(Answer.class);
                    move("counts-1", 1, 0);
                    reshard(1);
                },
                0,
                1);
        cluster.machines().stream().filter(machine -> !machine.isUp()).forEach(Machine::start);
        cluster.await(
                "the advice",
                () -> stage.warnings().stream().anyMatch(text -> text.contains("`stillframe drop counts.old`")));

        assertThat(drop("counts.old")).isInstanceOf(Answer.class);

        startAll();
        assertThat(counts()).containsOnly("1");
        assertThat(stage.warnings()).isEmpty();
    }

    /** The shard's timers go to g0, which must then stand for the drop even if it had not heard of it. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anUnfinishedDropGoesAlongWithTheShardsOfALostMerge(boolean targetHeard) {
        cluster.deploy(largerJar(), 1);
        cluster.deploy(JAR, 1);
        forEachKey("counts.add");
        var spare = new Leftovers(List.of(), List.of(new Leftovers.Service("spare", List.of("spare"), 1, false)));
        for (int group : targetHeard ? List.of(0, 1) : List.of(1)) {
            stage.administer(CALLER, group, new Command.Reserve(Reservation.holderOfDrop("spare")));
            stage.administer(CALLER, group, new Command.Condemn("spare", spare)).body();
        }
        stage.runFor(5_000);
        lose(
                () -> {
                    assertThat(drop("spare")).isInstanceOf(Answer.class);
                    move("counts-1", 1, 0);
                    reshard(1);
                },
                0,
                1);

        startAll();

        assertThat(counts()).containsOnly("1");
        var move = new Command.MoveShard("orders", 2);
        assertThat(stage.administer(CALLER, 0, move).message()).contains("`stillframe drop spare`");
        assertThat(drop("spare")).isInstanceOf(Answer.class);
        assertThat(stage.administer(CALLER, 0, move).code()).isEqualTo("ok");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aRemovedServiceHasOneHomeWhenItReturns(int group) {
        byte[] larger = largerJar();
        cluster.deploy(larger, 1);
        move("spare", 2, 1);
        update("spare.add", "{}");
        lose(
                () -> {
                    move("spare", 1, 0);
                    update("spare.add", "{}");
                    cluster.deploy(JAR, 1);
                },
                group);
        force(group);
        assertThat(cluster.tryDeploy(CALLER, JAR, 1)).isInstanceOf(Answer.class);
        startAll();
        cluster.deploy(larger, 1);

        assertOneCounter("spare", group == 0 ? 0 : 2);
        move("spare", 0, 1);
        assertOneCounter("spare", group == 0 ? 9 : 11);
        assertThat(stage.warnings()).isEmpty();
    }

    @Test
    void aGroupThatKeepsPartOfARemovedServiceNeedsNoneOfItsCode() {
        byte[] larger = largerJar();
        cluster.deploy(larger, 1);
        move("pair-0", 0, 1);
        forEachKey("pair.add");
        lose(
                () -> {
                    move("pair-0", 1, 0);
                    forEachKey("pair.add");
                    cluster.deploy(JAR, 1);
                },
                1);
        force(1);
        assertThat(cluster.tryDeploy(CALLER, JAR, 1)).isInstanceOf(Answer.class);
        stage.runFor(5_000);
        assertThat(stage.warnings()).noneMatch(warning -> warning.contains("may have lost updates"));
        startAll();

        cluster.deploy(larger, 1);
        assertThat(counts("pair")).containsOnly("1", "2");
        forEachKey("pair.forget");
        move("pair-0", 0, 1);
        assertThat(counts("pair")).as("no row of the old copy returns").containsOnly("0");
        assertThat(stage.warnings()).isEmpty();
    }

    @Test
    void aGroupThatIsApartCanDoWithoutADeadOneThatHoldsNoShard() {
        send(1);
        move("audit", 2, 0);
        cluster.group(2).forEach(Machine::kill);
        lose(() -> {}, 0);
        force(0);
        assertThat(stage.warnings()).anyMatch(warning -> warning.contains("waits to hear from the leader of g2"));
        long epoch = cluster.topology().epoch();

        assertThat(stage.administer(0, 0, new Command.WriteOff(1, epoch)).message())
                .contains("g1 holds");
        assertThat(stage.administer(0, 0, new Command.WriteOff(2, epoch)).message())
                .contains("--drop-messages");
        assertThat(stage.administer(0, 0, new Command.WriteOff(2, epoch, true))
                        .body()
                        .get("waiting"))
                .isEmpty();
    }

    @Test
    void timersThatStandInTheWayOfALostReshardingCanBeCancelledAgain() {
        cluster.deploy(largerJar(), 1);
        forEachKey("pair.order");
        var cancel = new Command.Messages(
                new Triage(Triage.Verb.CANCEL_TIMERS, new TimerQuery("pair", "", "", 0, Timer.Place.FIRST).toText()));
        lose(
                () -> {
                    List.of(0, 1)
                            .forEach(group ->
                                    stage.administer(CALLER, group, cancel).body());
                    stage.administer(CALLER, 0, new Command.ReshardService("pair", 4))
                            .body();
                    stage.runFor(3_000);
                },
                0);
        force(0);
        stage.runFor(5_000);
        assertThat(stage.warnings()).anyMatch(warning -> warning.contains("it has timers"));

        stage.administer(CALLER, 0, cancel).body();
        startAll();

        assertThat(counts("pair")).containsOnly("1");
        assertThat(stage.warnings()).isEmpty();
    }

    /** The survivor stops at one moment of the change, and the disks go a little or a lot later. */
    @ParameterizedTest
    @CsvSource({
        "true, 0, 8, 30",
        "true, 0, 16, 12",
        "true, 0, 24, 1000",
        "true, 0, 42, 30",
        "true, 1, 8, 30",
        "true, 1, 16, 12",
        "true, 1, 24, 1000",
        "true, 1, 42, 30",
        "false, 0, 8, 30",
        "false, 0, 16, 12",
        "false, 0, 24, 1000",
        "false, 0, 42, 30",
        "false, 1, 8, 30",
        "false, 1, 16, 12",
        "false, 1, 24, 1000",
        "false, 1, 42, 30"
    })
    void aMoveOrAReshardingThatIsCutAnywhereLeavesOneHomeForEachKey(boolean moves, int group, int stopMs, int lossMs) {
        forEachKey("orders.count");
        stage.runFor(1_500);
        cluster.administer(
                CALLER,
                0,
                moves ? new Command.MoveShard("counts-0", 1) : new Command.ReshardService("counts", 4),
                _ -> {});
        stage.runFor(stopMs);
        int survivor = 3 * group + (cluster.awaitLeader(group).node() + 1) % 3;
        cluster.machine(survivor).kill();
        stage.runFor(lossMs);
        cluster.group(group).stream().filter(Machine::isUp).forEach(LostMajorityTest::loseDisk);
        startAll();
        cluster.await("every change to end", () -> stage.warnings().isEmpty());
        List<String> kept = counts();

        forEachKey("orders.count");
        stage.runFor(1_000);

        // Only rows that had moved to the group can be lost with it.
        assertThat(kept).isSubsetOf(moves && group == 1 ? List.of("0", "1") : List.of("1"));
        assertThat(counts())
                .isEqualTo(kept.stream()
                        .map(count -> String.valueOf(Integer.parseInt(count) + 1))
                        .toList());
        stage.assertUnharmed();
    }

    @Test
    void aGroupThatLostADeploymentRefusesCallsUntilItIsGivenThatAgain() {
        byte[] second = TestJars.compile(SOURCE.formatted(2));
        lose(() -> cluster.deploy(second, 1), 0);
        force(0);
        stage.runFor(5_000);

        assertThat(stage.warnings()).anyMatch(warning -> warning.contains("`stillframe deploy` each application"));
        assertThat(stage.update(CALLER, "orders.send", 1).message()).contains("g0 lost its majority");
        assertThat(List.of(1, CALLER))
                .allSatisfy(
                        node -> assertThat(fresh(node, "orders.version", "{}")).isEqualTo("unavailable"));
        update("audit.add", "{}");

        assertThat(cluster.tryDeploy(CALLER, second, 1)).isInstanceOf(Answer.class);
        startAll();
        assertThat(fresh(CALLER, "orders.version", "{}")).isEqualTo("2");
    }

    @Test
    void noIdIsIssuedAgain() {
        long[] lost = new long[1];
        lose(() -> lost[0] = update("orders.id", "{}").asLong(), 0);
        force(0);
        startAll();

        assertThat(update("orders.id", "{}").asLong()).isGreaterThan(lost[0]);
    }

    @Test
    void aFollowerThatHoldsLostRowsIsToldToBeginAgain() {
        String[] token = new String[1];
        lose(
                () -> {
                    send(1);
                    token[0] = changesSince(null).body().get("token").asText();
                },
                0);
        force(0);
        startAll();

        assertThat(changesSince(token[0]).code()).isEqualTo("bad_token");
        String anew = changesSince(null).body().get("token").asText();
        send(2);
        assertThat(changesSince(anew).body().get("changes")).hasSize(1);
    }

    @Test
    void aReadOfTheGroupRefusesATokenOfItsLostHistoryAndNoOther() {
        String earlier = tokenOf("orders.send");
        String[] lost = new String[1];
        lose(() -> lost[0] = tokenOf("orders.send"), 0);
        force(0);
        startAll();
        String later = tokenOf("orders.send");

        for (int node = 0; node < 9; node++) {
            assertThat(stage.readAfter(lost[0], node, "orders.version", "{}").code())
                    .isEqualTo("bad_token");
            assertThat(stage.readAfter(lost[0], node, "audit.get", "{}").code()).isEqualTo("ok");
            assertThat(stage.readAfter(earlier, node, "orders.version", "{}").code())
                    .isEqualTo("ok");
            assertThat(stage.readAfter(later, node, "orders.version", "{}").code())
                    .isEqualTo("ok");
        }
    }

    /** g1 stays down for a while, so g2 hears of the loss long before it. */
    @Test
    void soDoesEveryTokenThatOtherGroupsGiveForItHoweverOftenItsClientCallsThem() {
        String earlier = tokenOf("orders.send");
        String[] token = new String[1];
        lose(() -> token[0] = tokenOf("orders.send"), 0);
        cluster.group(1).forEach(Machine::kill);
        cluster.group(0).forEach(Machine::start);
        for (int calls = 0; calls < 400; calls++) {
            if (calls == 200) {
                cluster.machines().stream().filter(machine -> !machine.isUp()).forEach(Machine::start);
            }
            Stage.Reply reply = calls % 2 == 0 || calls < 200
                    ? stage.updateAfter(token[0], CALLER, "audit.add", "{}", null)
                    : stage.readAfter(token[0], CALLER, "stock.got", "{}");
            token[0] = reply.code().equals("ok") ? reply.body().get("token").asText() : token[0];
            stage.runFor(25);
        }
        cluster.awaitReady();

        assertThat(stage.readAfter(token[0], CALLER, "audit.get", "{}").code()).isEqualTo("ok");
        assertThat(stage.readAfter(token[0], CALLER, "orders.version", "{}").code())
                .isEqualTo("bad_token");
        assertThat(stage.updateAfter(token[0], CALLER, "orders.id", "{}", null).code())
                .isEqualTo("bad_token");
        assertThat(codeOfOrdersAfter(earlier, "audit.get")).isEqualTo("ok");
    }

    @Test
    void soDoesALaterTokenFromElsewhereWithTheClientsOwnBehindIt() {
        String[] lost = new String[1];
        lose(() -> lost[0] = tokenOf("orders.send"), 0);
        force(0);
        cluster.awaitReady();
        String honest = tokenOf("orders.send");
        String later = tokenOf("orders.send");

        assertThat(stage.readAfter(later + "~" + lost[0], CALLER, "orders.version", "{}")
                        .code())
                .isEqualTo("bad_token");
        assertThat(codeOfOrdersAfter(later + "~" + lost[0], "audit.get")).isEqualTo("bad_token");
        assertThat(stage.updateAfter(later + "~" + honest, CALLER, "orders.id", "{}", null)
                        .body()
                        .get("token")
                        .asText())
                .hasSameSizeAs(honest);
    }

    @Test
    void soDoesOneFromAGroupThatWasLateToHearOfTheLoss() {
        String[] lost = new String[1];
        lose(() -> lost[0] = tokenOf("orders.send"), 0);
        cluster.group(1).forEach(Machine::kill);
        force(0);
        stage.runFor(3_000);
        startAll();
        stage.runFor(3_000);

        assertThat(codeOfOrdersAfter(lost[0], "stock.got")).isEqualTo("bad_token");
        assertThat(codeOfOrdersAfter(tokenOf("orders.send"), "stock.got")).isEqualTo("ok");
    }

    @Test
    void aNodeOfThatGroupRefusesAnotherGroupsUnknownReadForWhatItIs() {
        String lost = loseTokenOfOrders();

        assertThat(stage.readAfter(lost, 0, "audit.add", "{}").code())
                .isEqualTo(stage.readAfter(lost, CALLER, "audit.add", "{}").code())
                .isNotEqualTo("bad_token");
    }

    @Test
    void soDoesOneFromAGroupThatWasAddedSince() {
        String lost = loseTokenOfOrders();
        cluster.foundGroupsFrom(cluster.machine(CALLER));
        cluster.begin(NextEpoch.addGroups(cluster.topology(), 1)).forEach(Machine::start);
        cluster.machines().forEach(machine -> machine.hear(cluster.topology()));
        stage.runFor(5_000);
        move("audit", 2, 3);

        assertThat(codeOfOrdersAfter(lost, "audit.get")).isEqualTo("bad_token");
    }

    /** What g0 says to the token that a read of another group gives for this one. */
    private String codeOfOrdersAfter(String token, String read) {
        String next =
                stage.readAfter(token, CALLER, read, "{}").body().get("token").asText();
        return stage.readAfter(next, CALLER, "orders.version", "{}").code();
    }

    @Test
    void soDoesAnUpdateUnlessItHasRun() {
        stage.await(stage.startUpdate(CALLER, "orders.send", 1, "kept")).body();
        String lost = loseTokenOfOrders();

        assertThat(stage.updateAfter(lost, CALLER, "orders.send", 2, "new").code())
                .isEqualTo("bad_token");
        assertThat(stage.updateAfter(lost, CALLER, "orders.send", 1, "kept").code())
                .isEqualTo("ok");
        assertThat(stage.updateAfter(lost, CALLER, "audit.add", "{}", null).code())
                .isEqualTo("ok");
        assertThat(fresh(CALLER, "stock.got", "{}")).isEqualTo("[1]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soDoesACallThatReadsTheGroupFromAnotherNode(boolean update) {
        cluster.deploy(
                TestJars.compile(SOURCE.formatted(1)
                        .replace(
                                "class Orders {", "class Orders { public static int echo(Read cx, int n) { return n; }")
                        .replace("class Stock {", """
                class Stock {
                    @Exposed public static int look(Update cx) { return cx.ask(Orders::echo, 1).get(); }
                    @Exposed public static int walk(Read cx) {
                        for (int key = 100; key < 120 && cx.get(GOT, key).isEmpty(); key++) {}
                        return cx.ask(Orders::echo, 1).get();
                    }
                """)),
                1);
        String lost = loseTokenOfOrders();
        Function<String, Stage.Reply> call = token -> update
                ? stage.updateAfter(token, CALLER, "stock.look", "{}", null)
                : stage.readAfter(token, CALLER, "stock.walk", "{}");

        assertThat(call.apply(lost).code()).isEqualTo("bad_token");
        assertThat(call.apply(tokenOf("orders.send")).outcome()).isEqualTo("1");
    }

    @Test
    void soDoesAShardThatHasLeftTheGroupSince() {
        String lost = loseTokenOfOrders();
        move("orders", 0, 1);
        move("orders", 1, 2);

        assertThat(stage.readAfter(lost, CALLER, "orders.version", "{}").code()).isEqualTo("bad_token");
        assertThat(stage.readAfter(tokenOf("orders.send"), CALLER, "orders.version", "{}")
                        .code())
                .isEqualTo("ok");
        stage.assertUnharmed();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aShardThatWasLostOnArrivalRefusesEveryEarlierToken(boolean merged) {
        forEachKey("counts.add");
        String earlier = tokenOf("counts.add");
        lose(
                () -> {
                    move("counts-1", 1, 0);
                    if (merged) {
                        reshard(1);
                    }
                },
                0);
        force(0);
        startAll();

        assertThat(counts()).contains("0");
        for (int key = 0; key < KEYS; key++) {
            assertThat(stage.readAfter(earlier, CALLER, "counts.get", key).code())
                    .isEqualTo("bad_token");
        }
    }

    /** It must be ready before the others hear of it, so they cannot be asked. */
    @Test
    void aNewGroupOnEmptyDisksDoesNotWaitForTheOthers() {
        List<Machine> added = cluster.begin(NextEpoch.addGroups(cluster.topology(), 1));
        for (Machine machine : added) {
            machine.drive().insert(new MemoryDisk());
            machine.start();
        }
        stage.runFor(2_000);

        added.getFirst().replica().forceElection();
        stage.runFor(5_000);

        assertThat(added).allMatch(machine -> machine.replica().isReady());
    }

    /** It adds spare, in g2, and pair, in g0 and g1. */
    private static byte[] largerJar() {
        return TestJars.compile(
                SOURCE.formatted(1).replace("Counts.class}", "Counts.class, Spare.class, Pair.class}") + """
                @Service(name = "spare") class Spare {
                    static final Table<Boolean, Integer> ALL = Table.of("all", Boolean.class, Integer.class);
                    @Exposed public static int add(Update cx) { int n = cx.get(ALL, true).orElse(0) + 1; cx.put(ALL, true, n); return n; }
                    @Exposed public static int get(Read cx) { return cx.get(ALL, true).orElse(0); }
                }
                @Service(name = "pair", shards = 2) class Pair {
                    @Exposed public static void order(Update cx, @ShardKey int key) { cx.send(Pair::add, key, Pair::added, key); }
                    public static void added(Update cx, Integer key, Outcome<Integer> outcome) { cx.sendAt(cx.now().plusSeconds(3600), Pair::add, key); }
                    @Exposed public static void forget(Update cx, @ShardKey int key) { cx.delete(N, key); }
                    @Exposed public static boolean stop(Update cx, @ShardKey int key) { return cx.cancel(key); }
                    static final Table<Integer, Integer> N = Table.of("n", Integer.class, Integer.class).shardedByKey();
                    @Exposed public static int add(Update cx, @ShardKey int key) { cx.put(N, key, cx.get(N, key).orElse(0) + 1); return key; }
                    @Exposed public static int get(Read cx, @ShardKey int key) { return cx.get(N, key).orElse(0); }
                }
                """);
    }

    /** The lost update sends no message. */
    private String loseTokenOfOrders() {
        String[] lost = new String[1];
        lose(
                () -> lost[0] = stage.update(CALLER, "orders.id", "{}")
                        .body()
                        .get("token")
                        .asText(),
                0);
        force(0);
        startAll();
        return lost[0];
    }

    private String tokenOf(String call) {
        return stage.update(CALLER, call, 1).body().get("token").asText();
    }

    private Response drop(String name) {
        Response[] response = new Response[1];
        cluster.submitDrop(CALLER, name, outcome -> response[0] = outcome);
        cluster.await("the drop", () -> response[0] != null);
        return response[0];
    }

    private Stage.Reply changesSince(String token) {
        return stage.export(CALLER, (exports, done) -> exports.changes("orders", "sent", token, done));
    }

    private void assertOneCounter(int before) {
        assertOneCounter("audit", before);
    }

    private void assertOneCounter(String service, int before) {
        for (int node = 0; node < 9; node++) {
            assertThat(fresh(node, service + ".get", "{}")).isEqualTo(String.valueOf(before + node));
            assertThat(stage.update(node, service + ".add", "{}").outcome())
                    .isEqualTo(String.valueOf(before + node + 1));
        }
    }

    /** Each group's first replica is down while something is done, and the other two then lose their disks. */
    private void lose(Runnable work, int... groups) {
        stage.runFor(1_500);
        IntStream.of(groups).forEach(group -> cluster.machine(3 * group).kill());
        stage.runFor(1_500);
        work.run();
        stage.runFor(1_500);
        IntStream.of(groups)
                .flatMap(group -> IntStream.of(3 * group + 1, 3 * group + 2))
                .mapToObj(cluster::machine)
                .forEach(LostMajorityTest::loseDisk);
    }

    private static void loseDisk(Machine machine) {
        machine.kill();
        machine.drive().insert(new MemoryDisk());
    }

    private List<String> counts() {
        return counts("counts");
    }

    private List<String> counts(String service) {
        return IntStream.range(0, KEYS)
                .mapToObj(key -> fresh(CALLER, service + ".get", key))
                .toList();
    }

    private void force(int group) {
        cluster.machine(3 * group).start();
        cluster.machine(3 * group + 1).start();
        stage.runFor(2_000);
        cluster.machine(3 * group).replica().forceElection();
        stage.runFor(2_000);
    }

    private void startAll() {
        cluster.machines().stream().filter(machine -> !machine.isUp()).forEach(Machine::start);
        cluster.awaitReady();
        stage.runFor(1_000);
    }

    private void move(String shard, int from, int to) {
        stage.administer(1, from, new Command.MoveShard(shard, to)).body();
        stage.runFor(2_000);
    }

    private void reshard(int shards) {
        reshard(0, shards);
    }

    private void reshard(int group, int shards) {
        stage.administer(CALLER, group, new Command.ReshardService("counts", shards))
                .body();
        stage.runFor(3_000);
        assertThat(stage.administer(CALLER, group, new Command.ReshardService("counts", shards))
                        .body()
                        .get("stage")
                        .asText())
                .isEqualTo("done");
    }

    private void forEachKey(String call) {
        IntStream.range(0, KEYS).forEach(key -> update(call, key));
    }

    private void send(int... numbers) {
        IntStream.of(numbers).forEach(number -> update("orders.send", number));
        stage.runFor(1_000);
    }

    private JsonNode update(String call, Object argument) {
        return stage.update(CALLER, call, argument).result();
    }

    private String fresh(int node, String call, Object argument) {
        return stage.read(node, call, argument, Consistency.FRESH, false).outcome();
    }
}
