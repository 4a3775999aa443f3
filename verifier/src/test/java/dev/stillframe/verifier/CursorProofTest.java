package dev.stillframe.verifier;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.core.app.Cursors;
import dev.stillframe.core.app.IndexType;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.runtime.call.Answer;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A read with an encrypted cursor is proved offline, with the key that its index has among the proved rows. */
class CursorProofTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "club", services = People.class) class Club {}

            record Ask(int limit, Optional<String> after) {}

            @Service(name = "people") class People {
                static final Table<Integer, String> ALL = Table.of("all", Integer.class, String.class);
                static final Index<String, Integer, String> BY_NAME = ALL.index("by_name", String.class, name -> name);
                static final Index<Integer, Integer, String> BY_LENGTH = ALL.index("by_length", Integer.class, name -> name.length()).local();

                @Exposed public static void fill(Update cx) { for (int id = 0; id < 4; id++) { cx.put(ALL, id, "n" + id); } }

                @Exposed public static IndexPage<Integer, String> local(Read cx, Ask ask) {
                    return cx.scan(BY_LENGTH.at(2).after(ask.after().orElse(null)), ask.limit());
                }

                @Exposed public static IndexPage<Integer, String> page(Read cx, Ask ask) {
                    return cx.scan(BY_NAME.all().after(ask.after().orElse(null)), ask.limit());
                }
            }
            """);
    private static final Shop SHOP = new Shop(3, 1);

    static {
        SHOP.cluster.deploy(JAR, 1);
        SHOP.update("people", "fill", "{}");
    }

    private final Verifier verifier = SHOP.verifier(Shop.FIRST, JAR);

    @Test
    void pagesThatGiveOrTakeACursorVerify() throws InvalidProof, IOException {
        ObjectNode first = page(2, null);
        String cursor = first.at("/result/next").toString();

        assertThat(verify(first)).contains(cursor);
        assertThat(verify(page(2, cursor))).contains("n2", "n3").doesNotContain("n1");
    }

    @Test
    void soDoThoseOfALocalIndex() throws InvalidProof, IOException {
        ObjectNode first = SHOP.prove(0, "people", "local", "{\"limit\": 2}");
        String after = "{\"limit\": 2, \"after\": " + first.at("/result/next") + "}";

        assertThat(verify(first)).contains("n0", "n1").doesNotContain("\"n2\"");
        assertThat(verify(SHOP.prove(0, "people", "local", after))).contains("n2", "n3");
    }

    @Test
    void aScanWithNoCursorRevealsNoKey() throws InvalidProof, IOException {
        ObjectNode whole = page(9, null);

        assertThat(rowsOf(whole)).doesNotContain(keyOf("by_name"), keyOf("by_length"));
        assertThat(verify(whole)).contains("n0", "n3");
    }

    @Test
    void oneWithACursorRevealsOnlyItsOwnIndexsKey() throws IOException {
        assertThat(rowsOf(page(2, null))).contains(keyOf("by_name")).doesNotContain(keyOf("by_length"));
    }

    @Test
    void theKeyIsNotChosenByTheNode() throws IOException {
        ObjectNode first = page(2, null);
        for (JsonNode group : first.at("/proof/groups")) {
            String rows = new String(group.get("rows").binaryValue(), ISO_8859_1);
            ((ObjectNode) group)
                    .put("rows", rows.replace(keyOf("by_name"), "k".repeat(32)).getBytes(ISO_8859_1));
        }

        assertThatThrownBy(() -> verify(first)).isInstanceOf(InvalidProof.class);
    }

    private static String rowsOf(ObjectNode answer) throws IOException {
        var all = new StringBuilder();
        for (JsonNode group : answer.at("/proof/groups")) {
            all.append(new String(group.get("rows").binaryValue(), ISO_8859_1));
        }
        return all.toString();
    }

    private static String keyOf(String name) {
        var machine = SHOP.cluster.machine(0);
        IndexType index = machine.replica().catalog().service("people").getFirst().service().indexes().stream()
                .filter(each -> each.toString().endsWith(name))
                .findAny()
                .orElseThrow();
        return new String(
                Cursors.keyOf(machine.settings().foundingSecret(), index, Release.versionOf(JAR)), ISO_8859_1);
    }

    private String verify(ObjectNode answer) throws InvalidProof, IOException {
        return verifier.verify(Shop.JSON.writeValueAsBytes(answer)).result();
    }

    private static ObjectNode page(int limit, String after) throws IOException {
        var answer = (Answer) SHOP.ask(0, "people", "page", "{\"limit\": " + limit + ", \"after\": " + after + "}");
        return (ObjectNode) Shop.JSON.readTree(answer.json());
    }
}
