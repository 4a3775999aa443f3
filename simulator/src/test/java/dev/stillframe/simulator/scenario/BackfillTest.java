package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.across.backfill.BackfillDriver;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedBackfills;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A backfill visits each row once, whatever happens to its command, its shards or its code. */
class BackfillTest {
    private static final int ROWS = 1200;
    private static final String SOURCE = """
            @Application(name = "shop", services = {Users.class, Bank.class}) class Shop {}
            record Gift(int user, int amount) {}
            @Service(name = "users", shards = 2, reshardable = true) class Users {
                static final Table<Integer, Integer> POINTS = Table.of("points", Integer.class, Integer.class).shardedByKey();
                static final Index<Integer, Integer, Integer> BY_POINTS = POINTS.index("by_points", Integer.class, points -> points);
                @Exposed public static int having(Read cx, @ShardKey int points) { return cx.scan(BY_POINTS.at(points), 9999).rows().size(); }
                @Exposed public static void fill(Update cx) {
                    for (int id = 0; id < 1200; id++) { if (cx.shardOf(Users.class, id) == cx.shard()) { cx.put(POINTS, id, 0); } }
                }
                @Exposed public static void earn(Update cx, @ShardKey int id) { cx.put(POINTS, id, cx.get(POINTS, id).orElseThrow() + 1); }
                @Backfill("points") public static void bonus(Update cx, Row<Integer, Integer> row) { cx.put(POINTS, row.key(), row.value() + 1); }
                @Backfill("points") public static void picky(Update cx, Row<Integer, Integer> row) {
                    bonus(cx, row);
                    if (row.key() == BAD) { throw new IllegalStateException("not this one"); }
                }
                @Backfill("points") public static void stray(Update cx, Row<Integer, Integer> row) {
                    for (var other : cx.scan(POINTS, null, null, 2)) { cx.put(POINTS, other.key(), 7); }
                }
                @Backfill("points") public static void asking(Update cx, Row<Integer, Integer> row) {
                    cx.put(POINTS, row.key(), row.value() + cx.call(Bank::rate, row.key()));
                }
                @Backfill("points") public static void later(Update cx, Row<Integer, Integer> row) {
                    long id = cx.sendAt(cx.now().plusSeconds(5), Users::earn, row.key());
                }
                @Backfill("points") public static void costly(Update cx, Row<Integer, Integer> row) {
                    for (int i = 0; i < 20_000; i++) { }
                    bonus(cx, row);
                }
                @Atomic @Backfill("points") public static void give(Update cx, Row<Integer, Integer> row) {
                    cx.update(Bank::credit, new Gift(row.key(), 1));
                    cx.delete(POINTS, row.key());
                }
                public static List<Integer> all(Read cx, int unused) { return cx.scan(POINTS, null, null, 9999).stream().map(Row::value).toList(); }
            }
            @Service(name = "bank") class Bank {
                static final Table<Integer, Integer> CREDIT = Table.of("credit", Integer.class, Integer.class);
                public static int rate(Read cx, int id) { return 1; }
                @Atomic @Exposed public static void pay(Update cx, int id) { cx.update(Users::earn, id); }
                public static void credit(Update cx, Gift gift) { cx.put(CREDIT, gift.user(), cx.get(CREDIT, gift.user()).orElse(0) + gift.amount()); }
                @Backfill("credit") public static void passOn(Update cx, Row<Integer, Integer> row) {
                    cx.get(CREDIT, row.key() + 1).ifPresent(next -> { cx.put(CREDIT, row.key() + 1, next + row.value()); cx.delete(CREDIT, row.key()); });
                }
                public static int creditOf(Read cx, int id) { return cx.get(CREDIT, id).orElse(0); }
                @ReadsOwnService @Backfill("credit") public static void sumUp(Update cx, Row<Integer, Integer> row) {
                    cx.put(CREDIT, row.key(), row.value() + cx.call(Bank::creditOf, row.key() - 1));
                }
                @Exposed public static List<Integer> credits(Read cx) { return cx.scan(CREDIT, null, null, 9999).stream().map(Row::value).toList(); }
                @Exposed public static Map<Integer, Integer> census(Read cx) {
                    var counts = new TreeMap<Integer, Integer>();
                    cx.askAll(Users::all, 0).get().forEach(shard -> shard.forEach(points -> counts.merge(points, 1, Integer::sum)));
                    return counts;
                }
            }
            """;
    private static final byte[] JAR = TestJars.compile(SOURCE.replace("BAD", "700"));

    /** Its cache is so small that most rows lie on disk. */
    private final Stage stage =
            new Stage(JAR, 2, Limits.DEFAULTS.with(Limit.PAGE_CACHE_KIB, 8).with(Limit.CHECKPOINT_BYTES, 16 << 10));

    BackfillTest() {
        stage.update(0, "users-0.fill", "{}").result();
        stage.update(0, "users-1.fill", "{}").result();
    }

    @Test
    void itVisitsEachRowOnceUntilItIsRestarted() {
        assertThat(finish("users.bonus").visited()).isEqualTo(ROWS);
        assertThat(finish("users.bonus").hasStepped()).isFalse();
        assertAllHave(1);

        runUpTo(300, start("users.bonus", true, 500));
        finish("users.bonus");
        assertAllHave(2);
    }

    @Test
    void aRestartThatFailsAtItsFirstRowHasBegun() {
        byte[] mended = TestJars.compile(SOURCE.replace("BAD", "-1"));
        stage.cluster.deploy(mended, 1);
        finish("users.picky");
        stage.cluster.deploy(TestJars.compile(SOURCE.replace("BAD", "row.key().intValue()")), 1);

        assertThat(await(start("users.picky", true, 100_000)).failure())
                .asString()
                .containsPattern("stopped at the row [01] ");

        stage.cluster.deploy(mended, 1);
        finish("users.picky");
        assertAllHave(2);
    }

    @Test
    void itGoesOnThroughSplitsMovesAndMerges() {
        step("users-0.bonus", 1, 100);
        step("users-1.bonus", 1, 400);
        reshard(6);
        step("users-2.bonus", 1, 150);
        step("users-5.bonus", 1, 1000);
        for (String shard : List.of("users-1", "users-3", "users-5")) {
            stage.administer(0, 1, new Command.MoveShard(shard, 0)).body();
            stage.cluster.await(
                    "the move",
                    () -> stage.cluster.machine(3).replica().status().services().get(shard) == 0
                            && stage.warnings().isEmpty());
        }
        reshard(3);
        step("users-2.bonus", 1, 30);

        assertThat(finish("users.bonus").visited()).isEqualTo(ROWS);
        reshard(1);
        assertThat(finish("users.bonus").hasStepped()).isFalse();
        assertAllHave(1);
    }

    @Test
    void aRestartThatReachedOneShardHoldsForAllAndAnOlderStepDoesNothing() {
        reshard(4);
        finish("users.bonus");
        step("users-2.bonus", 2, 50);
        assertThat(step("users-2.bonus", 1, 50).get("visited").asInt()).isEqualTo(50);
        reshard(2);

        assertThat(finish("users.bonus").visited()).isEqualTo(ROWS);
        assertAllHave(2);
    }

    @Test
    void oneCommandOutlastsAReshardingAndALeaderAndLosesNoUsersUpdate() {
        BackfillDriver driver = start("users.bonus", false, 200);
        updateEach("users.earn");
        reshard(4);
        Machine leader = stage.cluster.awaitLeader(1);
        leader.kill();
        assertThat(driver.visited()).isBetween(1L, ROWS - 100L);

        assertThat(await(driver).failure()).isNull();
        leader.start();
        stage.cluster.awaitReady();
        assertAllHave(2);
    }

    @Test
    void itLosesNoAtomicUpdateOfRowsThatAreLent() {
        BackfillDriver driver = start("users.asking", false, 1000);
        updateEach("bank.pay");
        assertThat(driver.visited()).isPositive();

        assertThat(await(driver).failure()).isNull();
        assertAllHave(2);
    }

    @Test
    void itStopsAtARowThatFailsAndGoesOnFromThereUnderTheFix() {
        assertThat(failureOf("users.picky")).contains("the row 700 in users-", "not this one");

        stage.cluster.deploy(TestJars.compile(SOURCE.replace("BAD", "-1")), 1);
        finish("users.picky");
        assertAllHave(1);
    }

    @Test
    void aRowsRunWritesOnlyItsOwnShardKeysRows() {
        assertThat(failureOf("users.stray")).contains("wrong shard");
        assertAllHave(0);
    }

    @Test
    void itsTimersFollowTheirRowsThroughASplit() {
        finish("users.later");
        reshard(4);
        stage.runFor(6_000);
        assertAllHave(1);
    }

    @Test
    void theRowsOfAStepCallTheirReadsTogether() {
        assertThat(step("users-1.asking", 1, 500).get("visited").asInt()).isEqualTo(500);
        finish("users.asking");
        assertAllHave(1);
    }

    @Test
    void costlyRowsEndAStepEarly() {
        assertThat(step("users-0.costly", 1, 500).get("visited").asInt()).isBetween(1, 30);
    }

    @Test
    void itMayBeAtomicAndSeesWhatItsEarlierRowsWrote() {
        assertThat(finish("users.give").visited()).isEqualTo(ROWS);
        assertThat(finish("bank.pass_on").visited()).isEqualTo(ROWS);

        stage.assertUnharmed();
        assertThat(stage.read(0, "bank.credits", "{}").outcome()).isEqualTo("[" + ROWS + "]");
        assertThat(stage.read(0, "bank.census", "{}").outcome()).isEqualTo("{}");
    }

    @Test
    void itsReadsOfItsOwnShardSeeWhatItsEarlierRowsWrote() {
        finish("users.give");
        runUpTo(50, start("bank.sum_up", false, Long.MAX_VALUE));

        stage.assertUnharmed();
        assertThat(stage.read(0, "bank.credits", "{}").result())
                .map(JsonNode::asInt)
                .startsWith(IntStream.rangeClosed(1, 50).boxed().toArray(Integer[]::new));
    }

    @Test
    void onlyABackfillIsRunAsOne() {
        for (String name : List.of("users.fill", "users.earn", "users.none", "bank.census", "none.none")) {
            assertThat(failureOf(name)).contains("is not a deployed method that is marked @Backfill");
        }
        assertThat(stage.update(0, "users-0.bonus", "null").message()).contains("stillframe backfill users.bonus");
    }

    private BackfillDriver start(String name, boolean restart, long rowsPerSecond) {
        String[] parts = name.split("\\.", 2);
        var port = new SimulatedBackfills(stage.cluster, (request, done) -> stage.cluster.submit(0, request, done));
        var driver = new BackfillDriver(
                port, parts[0], parts[1], new BackfillDriver.Options(restart, rowsPerSecond, 10_000_000));
        driver.start();
        return driver;
    }

    private void updateEach(String call) {
        List<Stage.Reply> replies = IntStream.range(0, ROWS)
                .mapToObj(id -> {
                    stage.runFor(1);
                    return stage.startUpdate(id % 6, call, id, null);
                })
                .toList();
        replies.forEach(reply -> stage.await(reply).body());
    }

    private BackfillDriver await(BackfillDriver driver) {
        stage.cluster.await("the backfill", driver::isOver);
        return driver;
    }

    private BackfillDriver finish(String name) {
        BackfillDriver driver = await(start(name, false, Long.MAX_VALUE));
        assertThat(driver.failure()).isNull();
        return driver;
    }

    private String failureOf(String name) {
        return String.valueOf(await(start(name, false, Long.MAX_VALUE)).failure());
    }

    private void runUpTo(int rows, BackfillDriver driver) {
        stage.cluster.await("some rows", () -> driver.visited() >= rows);
        assertThat(driver.isOver()).isFalse();
        driver.stop();
    }

    private JsonNode step(String call, int pass, int rows) {
        return stage.update(0, call, "{'pass':%d,'rows':%d,'onlyLook':false}".formatted(pass, rows))
                .result();
    }

    private void reshard(int shards) {
        stage.reshard(0, "users", shards);
    }

    private void assertAllHave(int points) {
        stage.assertUnharmed();
        assertThat(stage.read(0, "users.having", points).result().asInt()).isEqualTo(ROWS);
        assertThat(stage.read(0, "bank.census", "{}").outcome()).isEqualTo("{'" + points + "':" + ROWS + "}");
    }
}
