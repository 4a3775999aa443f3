package dev.stillframe.simulator.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.app.ApplicationJar;
import dev.stillframe.core.app.Program;
import dev.stillframe.simulator.contacts.Capturing;
import dev.stillframe.simulator.contacts.Contacts;
import dev.stillframe.simulator.contacts.Misdeclared;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What service code can ask of an index. */
class IndexScanTest {
    private static final byte[] JAR = ApplicationJar.of(Contacts.class);

    private final Stage stage = new Stage(JAR, 2);

    @Test
    void anUpdateFindsItsOwnWritesAndWithoutShardsNeedsNoMark() {
        assertThat(add(1, "Byron", "George").outcome()).isEqualTo("[1]");
        assertThat(add(2, "Byrons", "Other").outcome()).isEqualTo("[2]");
        assertThat(add(3, "Byron", "Ada").outcome()).isEqualTo("[3,1]");
        assertThat(add(3, "Byron", "Ada").outcome()).isEqualTo("[3,1]");
        assertThat(add(4, "Byron", "Ada").message()).isEqualTo("this key of people.people#by_name is taken");
        assertThat(add(3, "Lovelace", "Ada").outcome()).isEqualTo("[3]");
        assertThat(add(4, "Byron", "Ada").outcome()).isEqualTo("[4,1]");
        stage.assertUnharmed();
    }

    @Test
    void aCursorCannotLeadOutOfItsRange() {
        List<String> families = List.of("A", "A", "B", "B", "C", "C");
        for (int id = 0; id < families.size(); id++) {
            add(id, families.get(id), "n" + id).body();
        }
        JsonNode ofFirst = find("A", false, 1, "null").result().get("next");
        JsonNode ofLast = find("C", true, 1, "null").result().get("next");

        assertThat(find("B", false, 9, ofFirst).code()).isEqualTo("rejected");
        assertThat(find("B", true, 9, ofLast).code()).isEqualTo("rejected");
        assertThat(find("A", false, 9, ofFirst).result().findValuesAsText("key"))
                .containsExactly("1");
        assertThat(find("C", true, 9, ofLast).result().findValuesAsText("key")).containsExactly("4");
        assertThat(find("B", false, 2, "null").result().hasNonNull("next")).isFalse();
    }

    @Test
    void equalRowsOfSeveralShardsAreEachOnOnePage() {
        for (int shard = 0; shard < 3; shard++) {
            stage.update(0, "tallies-" + shard + ".sign", "null").body();
        }
        assertThat(turnPages(false)).containsExactly("0", "1", "2");
        assertThat(turnPages(true)).containsExactly("2", "1", "0");
    }

    @Test
    void mistakesAreNamed() {
        for (String cursor : List.of("''", "'not a cursor'", "'AAAAAAAA'", "'AH8'")) {
            assertThat(find("A", false, 1, cursor).code()).isEqualTo("rejected");
        }
        assertThat(find("A", false, 0, "null").message()).contains("1 or more");
        assertThat(add(1, "x".repeat(1_000), "y").message()).contains("longer than 1000 bytes");
        assertThat(stage.read(0, "people.improvise", "null").message()).contains("not in a static final field");
        assertThat(stage.read(0, "people.people#by_name#row", 1).code()).isEqualTo("not_found");
        assertThat(stage.update(0, "people.people#by_name#fill", 1).code()).isEqualTo("not_found");
        assertThatThrownBy(() -> Program.load(ApplicationJar.of(Misdeclared.class), 1))
                .hasMessageContainingAll(
                        "two indexes named things#twice", "Double as a key", "is not a name", "in no field");
        assertThatThrownBy(() -> Program.load(ApplicationJar.of(Capturing.class), 1))
                .hasMessageContaining("which can change");
    }

    private List<String> turnPages(boolean backward) {
        List<String> shards = new ArrayList<>();
        JsonNode page = null;
        while (page == null || (page.hasNonNull("next") && shards.size() < 9)) {
            String turn =
                    "{'desk':0,'backward':%b,'after':%s}".formatted(backward, page == null ? null : page.get("next"));
            page = stage.read(0, "tallies.turn", turn).result();
            shards.addAll(page.findValuesAsText("value"));
        }
        return shards;
    }

    private Stage.Reply add(int id, String last, String first) {
        return stage.update(0, "people.add", "{'id':%d,'name':{'last':'%s','first':'%s'}}".formatted(id, last, first));
    }

    private Stage.Reply find(String last, boolean backward, int limit, Object after) {
        return stage.read(
                0,
                "people.find",
                "{'last':'%s','backward':%b,'limit':%d,'after':%s}".formatted(last, backward, limit, after));
    }
}
