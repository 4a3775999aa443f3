package dev.stillframe.verifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.core.app.TestJars;
import dev.stillframe.core.runtime.call.Answer;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A read with an encrypted cursor is proved offline, with the key that its proof has. */
class CursorProofTest {
    private static final byte[] JAR = TestJars.compile("""
            @Application(name = "club", services = People.class) class Club {}

            record Ask(int limit, Optional<String> after) {}

            @Service(name = "people") class People {
                static final Table<Integer, String> ALL = Table.of("all", Integer.class, String.class);
                static final Index<String, Integer, String> BY_NAME = ALL.index("by_name", String.class, name -> name);

                @Exposed public static void fill(Update cx) { for (int id = 0; id < 4; id++) { cx.put(ALL, id, "n" + id); } }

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
    void aScanWithNoCursorRevealsNoKey() throws InvalidProof, IOException {
        ObjectNode whole = page(9, null);

        assertThat(whole.get("proof").has("cursor_key")).isFalse();
        assertThat(verify(whole)).contains("n0", "n3");
    }

    @Test
    void theKeyIsNeitherLeftOutNorChosenByTheNode() throws IOException {
        ObjectNode first = page(2, null);

        first.withObjectProperty("proof").put("cursor_key", new byte[32]);
        assertThatThrownBy(() -> verify(first)).hasMessageContaining("not that of the proof's cluster");
        first.withObjectProperty("proof").remove("cursor_key");
        assertThatThrownBy(() -> verify(first)).hasMessageContaining("the key for it is missing");
    }

    private String verify(ObjectNode answer) throws InvalidProof, IOException {
        return verifier.verify(Shop.JSON.writeValueAsBytes(answer)).result();
    }

    private static ObjectNode page(int limit, String after) throws IOException {
        var answer = (Answer) SHOP.ask(0, "people", "page", "{\"limit\": " + limit + ", \"after\": " + after + "}");
        return (ObjectNode) Shop.JSON.readTree(answer.json());
    }
}
