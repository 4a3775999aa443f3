package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.across.backfill.BackfillDriver;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.Reservation;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.SimulatedBackfills;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backfill's places go with its table's rows, and keep their meaning when the table's declaration changes. */
class BackfillPlacesTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Front.class %s}) class Shop {}
            @Service(name = "front") class Front {}
            %s
            """;
    private static final String USERS = "@Service(name = \"users\", shards = 2) class Users { %s }";
    private static final String POINTS = """
            record Id(int user, int card) {}
            static final Table<Id, Integer> POINTS = Table.of("points", Id.class, Integer.class).%s;
            @Exposed public static void open(Update cx, @ShardKey int user) { cx.put(POINTS, new Id(user, user + 7), 0); }
            @Exposed public static void empty(Update cx, int unused) { cx.scan(POINTS, null, null, 99).forEach(row -> cx.delete(POINTS, row.key())); }
            @Backfill("points") public static void bonus(Update cx, Row<Id, Integer> row) { cx.put(POINTS, row.key(), row.value() + 1); }
            public static List<Integer> here(Read cx, int unused) { return cx.scan(POINTS, null, null, 99).stream().map(Row::value).toList(); }
            @Exposed public static long once(Read cx, @ShardKey int any) {
                return cx.askAll(Users::here, 0).get().stream().flatMap(List::stream).filter(points -> points == 1).count();
            }
            """;
    private static final byte[] NO_SERVICE = TestJars.compile(SOURCE.formatted("", ""));
    private static final byte[] NO_TABLE = jar("");
    private static final byte[] BY_USER = jar(POINTS.formatted("shardedBy(\"user\")"));
    private static final byte[] BY_CARD = jar(POINTS.formatted("shardedBy(\"card\")"));
    private static final int ROWS = 40;

    private final Stage stage = new Stage(NO_SERVICE, 1);

    BackfillPlacesTest() {
        stage.cluster.deploy(NO_TABLE, 1);
        fill();
        stage.update(0, "users-1.bonus", "{'pass':1,'rows':12,'onlyLook':false}")
                .result();
    }

    @ParameterizedTest
    @CsvSource({"users, false", "users.points, false", "users.points, true"})
    void aDropForgetsThem(String name, boolean keepsService) {
        stage.cluster.deploy(keepsService ? NO_TABLE : NO_SERVICE, 1);
        stage.await(stage.startDrop(name)).body();
        fill();
        assertVisitsEachRowOnce();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void alsoIfTheTableLeftNoRows(boolean keepsService) {
        stage.update(0, "users-0.empty", 0).result();
        stage.update(0, "users-1.empty", 0).result();
        stage.cluster.deploy(keepsService ? NO_TABLE : NO_SERVICE, 1);
        stage.await(stage.startDrop("users.points")).body();
        assertThat(stage.await(stage.startDrop("users.points")).code()).isEqualTo("not_found");
        fill();
        assertVisitsEachRowOnce();
    }

    @Test
    void anOddNameIsRefused() {
        for (String name : List.of(".points", ".", "users.", "u".repeat(5000) + ".points")) {
            assertThat(stage.await(stage.startDrop(name)).code()).isIn("not_found", "bad_request");
        }
        assertVisitsEachRowOnce();
    }

    @Test
    void aTableThatAnotherApplicationNowHasIsNotDropped() {
        stage.cluster.deploy(NO_SERVICE, 1);
        stage.await(stage.startDrop("users")).body();
        stage.cluster.deploy(
                TestJars.compile("@Application(name = \"apart\", services = Users.class) class Apart {}"
                        + USERS.formatted(POINTS.formatted("shardedBy(\"user\")"))),
                1);
        for (int user = 0; user < ROWS; user++) {
            stage.update(0, "users.open", user).result();
        }
        assertVisitsEachRowOnce();

        assertThat(stage.await(stage.startDrop("users.points")).code()).isEqualTo("not_found");
        assertVisitsEachRowOnce();
    }

    @Test
    void aRollbackWithNoDropKeepsThemInAnEmptyShard() {
        assertVisitsEachRowOnce();
        stage.update(0, "users-1.empty", 0).result();
        stage.cluster.deploy(NO_TABLE, 1);
        stage.cluster.deploy(BY_USER, 1);

        JsonNode place = stage.update(0, "users-1.bonus", "{'pass':1,'rows':1,'onlyLook':true}")
                .result();

        assertThat(place.get("pass").asInt()).isEqualTo(1);
        assertThat(place.get("finished").asBoolean()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"perShard()", "shardedBy(\"card\")"})
    void aMergedShardKnowsItsVisitedRowsUnderAnotherDeclaration(String declaration) {
        stage.reshard(0, "users", 1);
        stage.cluster.deploy(jar(POINTS.formatted(declaration)), 1);
        assertVisitsEachRowOnce();
    }

    @Test
    void alsoIfTheTableWasLeftBehindInBetween() {
        stage.reshard(0, "users", 1);
        stage.cluster.deploy(NO_SERVICE, 1);
        stage.cluster.deploy(BY_CARD, 1);
        assertVisitsEachRowOnce();
    }

    @Test
    void aSplitByTheNewKeyWaitsForThatBackfill() {
        stage.reshard(0, "users", 1);
        stage.cluster.deploy(BY_CARD, 1);
        assertThat(stage.administer(0, 0, new Command.ReshardService("users", 2))
                        .message())
                .contains("a backfill of users.points");
        assertVisitsEachRowOnce();
        stage.reshard(0, "users", 2);
        assertVisitsEachRowOnce();
    }

    /** Only g1 has heard the round in which the groups forget, and it has no rows to mark. */
    @Test
    void aTableDoesNotReturnWhileOnlySomeGroupsHaveForgottenThem() {
        var two = new Stage(NO_TABLE, 2);
        two.cluster.deploy(BY_USER, 1);
        for (int user = 0; user < ROWS; user++) {
            two.update(0, "users.open", user).result();
        }
        for (String shard : List.of("users-0", "users-1")) {
            two.update(0, shard + ".bonus", "{'pass':1,'rows':12,'onlyLook':false}")
                    .result();
            two.update(0, shard + ".empty", 0).result();
        }
        two.cluster.deploy(NO_TABLE, 1);
        two.administer(0, 1, new Command.Reserve(Reservation.holderOfDrop("users.points")))
                .code();
        two.administer(0, 1, new Command.Condemn("users.points", new Leftovers(List.of(), List.of())))
                .code();
        two.runFor(40_000);

        assertThat(String.valueOf(two.cluster.tryDeploy(0, BY_USER, 1))).contains("`stillframe drop users.points`");
        assertThat(two.warnings()).anyMatch(warning -> warning.contains("stillframe drop users.points"));
        two.await(two.startDrop("users.points")).body();
        two.cluster.deploy(BY_USER, 1);
        assertThat(two.warnings()).isEmpty();
    }

    private void fill() {
        stage.cluster.deploy(BY_USER, 1);
        for (int user = 0; user < ROWS; user++) {
            stage.update(0, "users.open", user).result();
        }
    }

    private void assertVisitsEachRowOnce() {
        var port = new SimulatedBackfills(stage.cluster, (request, done) -> stage.cluster.submit(0, request, done));
        var driver = new BackfillDriver(
                port, "users", "bonus", new BackfillDriver.Options(false, Long.MAX_VALUE, 10_000_000));
        driver.start();
        stage.cluster.await("the backfill", driver::isOver);
        assertThat(driver.failure()).isNull();
        stage.assertUnharmed();
        assertThat(stage.read(0, "users.once", 0).result().asInt()).isEqualTo(ROWS);
    }

    private static byte[] jar(String members) {
        return TestJars.compile(SOURCE.formatted(", Users.class", USERS.formatted(members)));
    }
}
