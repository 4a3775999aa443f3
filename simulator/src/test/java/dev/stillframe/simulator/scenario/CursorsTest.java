package dev.stillframe.simulator.scenario;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.wire.Encoder;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;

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
