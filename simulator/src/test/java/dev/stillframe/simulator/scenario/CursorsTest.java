package dev.stillframe.simulator.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.app.IndexType;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.updates.submit.Command;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedBackup;
import java.util.Base64;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cursor or a page goes on only in what gave it, and a cursor tells nothing of its row. */
class CursorsTest {
    private static final String SOURCE = """
            @Application(name = "club", services = People.class) class Club {}
            record Ask(@ShardKey int desk, String how, Optional<String> after) {}
            @Service(name = "people", shards = 2, reshardable = true) class People {
                static final Table<Integer, String> ALL = Table.of("all", Integer.class, String.class).shardedByKey();
                static final Table<Integer, String> PAST = Table.of("past", Integer.class, String.class).shardedByKey();
                static final Index<String, Integer, String> TWIN = ALL.index("twin", String.class, name -> name);
                static final Index<Integer, Integer, String> BY_HALF = ALL.index("by_half", Integer.class, (id, name) -> id / 5);
                static final Index<String, Integer, String> OF_PAST = PAST.index("by_name", String.class, name -> name);
                static final Index<String, Integer, String> BY_NAME = ALL.index(%s);
                @Exposed public static void add(Update cx, @ShardKey int id) { cx.put(ALL, id, "secret" + id); cx.put(PAST, id, "secret" + id); }
                @Exposed public static String inUpdate(Update cx, @ShardKey int desk) { return cx.scan(BY_NAME.all(), 3).next(); }
                @Exposed public static String advice(Read cx, Ask ask) {
                    try { return cx.scan(BY_NAME.all().after(ask.after().get()), 1).next(); } catch (Rejected e) { return e.code(); }
                }
                @Exposed public static IndexPage<Integer, String> page(Read cx, Ask ask) {
                    IndexRange<Integer, String> range = switch (ask.how()) {
                        case "name" -> BY_NAME.all();
                        case "window" -> BY_NAME.between("secret1", "secret5");
                        case "backward" -> BY_NAME.all().backward();
                        case "twin" -> TWIN.all();
                        case "past" -> OF_PAST.all();
                        case "low" -> BY_HALF.at(0);
                        default -> BY_HALF.at(1);
                    };
                    return cx.scan(range.after(ask.after().orElse(null)), 3);
                }
                @Exposed @Atomic public static String atomically(Update cx, Ask ask) {
                    cx.put(PAST, ask.desk(), "x");
                    return cx.scan(BY_NAME.all().after(ask.after().get()), 3).next();
                }
                static int edition() { return %d; }
            }
            """;
    private static final String BY_NAME = "\"by_name\", String.class, name -> name";
    private static final byte[] FIRST = jar(BY_NAME, 1);

    private final Stage stage = filled(1);
    private final String cursor = next(stage, "name");

    @Test
    void itGoesOnThroughDeploymentsAndReshardingsOnAnyNode() {
        assertThat(stage.update(0, "people.in_update", 1).result().asText()).isEqualTo(cursor);
        stage.cluster.deploy(jar(BY_NAME, 2), 1);
        stage.reshard(0, "people", 6);
        for (int node = 0; node < 6; node++) {
            assertThat(keys(page(stage, node, "name", cursor))).containsExactly("3", "4", "5");
        }
        assertThat(keys(page(stage, 0, "window", cursor))).containsExactly("3", "4");
        stage.assertUnharmed();
    }

    @Test
    void itGoesOnThroughMovesMergesRestartsHalfADeploymentAndARollback() {
        String second = page(stage, 0, "name", cursor).result().get("next").asText();
        Runnable check = () -> {
            for (int node = 0; node < 6; node++) {
                assertGoesOn(stage, node, cursor);
                assertThat(stage.update(
                                        node,
                                        "people.atomically",
                                        "{'desk':%d,'how':'','after':'%s'}".formatted(node, cursor))
                                .result()
                                .asText())
                        .isEqualTo(second);
            }
        };
        stage.upgradeAllBut(1, jar(BY_NAME, 2));
        for (int node = 0; node < 6; node++) {
            assertGoesOn(stage, node, cursor);
        }
        stage.cluster.deploy(jar(BY_NAME, 2), 1);
        stage.cluster.deploy(FIRST, 1);
        check.run();
        stage.reshard(0, "people", 4);
        stage.reshard(0, "people", 2);
        check.run();
        stage.administer(0, 0, new Command.MoveShard("people-0", 1)).body();
        stage.cluster.await(
                "the move",
                () -> stage.cluster.machine(0).replica().status().services().get("people-0") == 1);
        check.run();
        for (int node = 0; node < 6; node++) {
            stage.cluster.machine(node).kill();
            stage.cluster.machine(node).start();
        }
        stage.cluster.awaitReady();
        check.run();
        stage.assertUnharmed();
    }

    @Test
    void itIsRefusedOnceItsTableIsPerShardSinceItNamesNoShard() {
        byte[] perShard = TestJars.compile(SOURCE.formatted(BY_NAME, 1).replaceFirst("shardedByKey", "perShard"));
        for (int round = 0; round < 2; round++) {
            String before = next(stage, "name");
            stage.cluster.deploy(perShard, 1);
            stage.runFor(3_000);

            assertThat(page(stage, 0, "name", before).outcome()).isEqualTo("rejected");
            assertThat(keys(page(stage, 0, "name", next(stage, "name")))).containsExactly("3", "4", "5");
            stage.cluster.deploy(FIRST, 1);
            stage.runFor(3_000);
        }
    }

    /** A row or a waiting message may hold it, and a job that pages by messages could not go on without it. */
    @Test
    void itGoesOnInARestoredCluster() {
        assertGoesOn(new Stage(backUp().restore(3, 7)), 0, cursor);
    }

    @Test
    void anIndexOfVersion5IsGivenAKeyThatLasts() {
        Shard first =
                stage.cluster.machine(0).replica().catalog().service("people").getFirst();
        SimulatedBackup backup = backUp();
        backup.alter(state -> first.service()
                .indexes()
                .forEach(index -> state.delete(IndexType.cipherKey(first.prefixOf(index.fills())))));
        var upgraded = new Stage(backup.restore(3, 7));
        upgraded.cluster.await(
                "the key", () -> page(upgraded, 0, "name", null).code().equals("ok"));
        String given = next(upgraded, "name");

        upgraded.cluster.deploy(jar(BY_NAME, 2), 1);

        assertGoesOn(upgraded, 4, given);
        assertThat(page(upgraded, 0, "name", cursor).code()).isEqualTo("rejected");
        upgraded.assertUnharmed();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void p9APageNoticesThatItsTableWasMadeAgain(boolean withNewerToken) {
        byte[] withLater = TestJars.compile(SOURCE.formatted(BY_NAME, 3).replace("static int edition", """
                static final Table<Integer, String> LATER = Table.of("later", Integer.class, String.class).shardedByKey();
                @Exposed public static void note(Update cx, @ShardKey int id) { cx.put(LATER, id, "x"); }
                static int edition"""));
        stage.cluster.deploy(withLater, 1);
        stage.update(0, "people.note", 1).body();
        String page = stage.export(0, (it, done) -> it.rows("people", "later", null, null, done))
                .body()
                .get("next")
                .asText();
        Supplier<String> outcome = () -> {
            String token = withNewerToken ? tokenOfAnUpdate() : null;
            return stage.export(0, (it, done) -> it.rows("people", "later", token, page, done))
                    .code();
        };
        stage.update(0, "people.note", 2).body();
        assertThat(outcome.get()).isEqualTo("ok");

        stage.cluster.deploy(FIRST, 1);
        stage.await(stage.startDrop("people.later")).body();
        stage.cluster.deploy(withLater, 1);

        assertThat(outcome.get()).isEqualTo("bad_token");
    }

    /** The new group has not known the table since the page before, but the others have. */
    @Test
    void aPageWithANewerTokenGoesOnInAGroupThatWasAddedSince() {
        String page = stage.export(0, (it, done) -> it.rows("people", "all", null, null, done))
                .body()
                .get("next")
                .asText();
        stage.runFor(2_000);
        stage.cluster.foundGroupsFrom(stage.cluster.machine(0));
        stage.cluster.begin(NextEpoch.addGroups(stage.cluster.topology(), 1)).forEach(Machine::start);
        stage.cluster.machines().forEach(machine -> machine.hear(stage.cluster.topology()));
        stage.cluster.awaitReady();
        int holder = stage.cluster.machine(0).replica().status().services().get("people-1");
        stage.administer(0, holder, new Command.MoveShard("people-1", 2)).body();
        stage.cluster.await(
                "the move",
                () -> stage.cluster.machine(0).replica().status().services().get("people-1") == 2);
        String token = tokenOfAnUpdate();

        assertThat(stage.export(0, (it, done) -> it.rows("people", "all", token, page, done))
                        .body()
                        .get("rows"))
                .isNotEmpty()
                .allMatch(row -> row.get("shard").asText().equals("people-1"));
    }

    private String tokenOfAnUpdate() {
        return stage.update(0, "people.add", 1).body().get("token").asText();
    }

    @Test
    void anotherOrderIndexTableKeyOrClusterRejectsIt() {
        for (String how : List.of("backward", "twin", "past", "low")) {
            assertThat(page(stage, 0, how, cursor).code()).as(how).isEqualTo("rejected");
        }
        assertThat(keys(page(stage, 0, "low", next(stage, "low")))).containsExactly("3", "4");
        assertThat(page(stage, 0, "high", next(stage, "low")).code()).isEqualTo("rejected");
        assertThat(page(filled(2), 0, "name", cursor).code()).isEqualTo("rejected");
    }

    @Test
    void anIndexThatReturnsTakesItOnlyInTheSameJar() {
        byte[] without = jar("\"other\", String.class, name -> name", 2);
        stage.cluster.deploy(without, 1);
        stage.cluster.deploy(jar("\"by_name\", String.class, name -> name.toUpperCase()", 3), 1);
        awaitFill();
        assertThat(page(stage, 0, "name", cursor).code()).isEqualTo("rejected");

        stage.cluster.deploy(without, 1);
        stage.cluster.deploy(FIRST, 1);
        awaitFill();
        assertThat(keys(page(stage, 0, "name", cursor))).containsExactly("3", "4", "5");
    }

    @Test
    void itHidesItsKeysAndCannotBeAlteredOrMadeUp() {
        byte[] bytes = Base64.getUrlDecoder().decode(cursor);
        assertThat(new String(bytes, ISO_8859_1)).doesNotContain("secret");
        for (int place = 0; place < bytes.length; place++) {
            byte[] altered = bytes.clone();
            altered[place] ^= 1;
            assertThat(adviceOn(altered)).isEqualTo("bad_cursor");
            assertThat(adviceOn(new Encoder().raw(bytes, 0, place).toBytes())).isEqualTo("bad_cursor");
        }
        byte[] ofVersion5 =
                new Encoder().varint(0).bytes("secret2".getBytes(ISO_8859_1)).toBytes();
        assertThat(adviceOn(ofVersion5)).isEqualTo("bad_cursor");
    }

    @Test
    void p9APageOfAnotherTableHasItsFollowerBeginAgain() {
        JsonNode first = stage.export(0, (it, done) -> it.rows("people", "all", null, null, done))
                .body();
        String page = first.get("next").asText();
        for (String token : new String[] {null, first.get("token").asText()}) {
            assertThat(stage.export(0, (it, done) -> it.rows("people", "all", token, page, done))
                            .code())
                    .isEqualTo("ok");
            assertThat(stage.export(0, (it, done) -> it.rows("people", "past", token, page, done))
                            .code())
                    .isEqualTo("bad_token");
        }
    }

    private SimulatedBackup backUp() {
        var backup =
                new SimulatedBackup(stage.cluster, List.of(stage.cluster.awaitLeader(0), stage.cluster.awaitLeader(1)));
        stage.cluster.await("the backup", backup::isFinished);
        return backup;
    }

    private static void assertGoesOn(Stage stage, int node, String cursor) {
        assertThat(keys(page(stage, node, "name", cursor))).containsExactly("3", "4", "5");
    }

    private void awaitFill() {
        stage.runFor(500);
        stage.cluster.await(
                "the fill", () -> page(stage, 0, "name", null).code().equals("ok"));
    }

    private String adviceOn(byte[] bytes) {
        String text = Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
        return stage.read(0, "people.advice", "{'desk':0,'how':'','after':'" + text + "'}")
                .result()
                .asText();
    }

    private static byte[] jar(String index, int edition) {
        return TestJars.compile(SOURCE.formatted(index, edition));
    }

    private static Stage filled(long seed) {
        var stage = new Stage(FIRST, 2, Limits.DEFAULTS, 256 << 20, seed);
        for (int id = 0; id < 10; id++) {
            stage.update(0, "people.add", id).body();
        }
        return stage;
    }

    private static String next(Stage stage, String how) {
        return page(stage, 0, how, null).result().get("next").asText();
    }

    private static Stage.Reply page(Stage stage, int node, String how, String after) {
        return stage.read(
                node,
                "people.page",
                "{'desk':%d,'how':'%s','after':%s}".formatted(node, how, after == null ? null : "'" + after + "'"));
    }

    private static List<String> keys(Stage.Reply page) {
        return page.result().findValuesAsText("key");
    }
}
