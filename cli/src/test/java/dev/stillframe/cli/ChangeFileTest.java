package dev.stillframe.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ChangeFileTest {
    private static final String ONE = "{\"key\":9007199254740993,\"value\":19.90}";
    private static final String TWO = "{\"key\":[\"é\",2],\"was\":null,\"value\":1E+400}";

    @Test
    void itTakesAFileAsPeopleSaveIt() throws IOException {
        for (byte[] file : List.of(
                (ONE + "\n" + TWO).getBytes(UTF_8),
                ("\uFEFF\r\n" + ONE + "\r\n \r\n" + TWO + "\r\n").getBytes(UTF_8),
                ("\uFEFF" + ONE + "\r\n" + TWO + "\r\n").getBytes(UTF_16LE),
                ("[" + ONE + "," + TWO + "]").getBytes(UTF_8),
                (ONE + TWO).replace(",", ",\n  ").getBytes(UTF_8))) {
            assertThat(read(file, false)).containsExactly(ONE, TWO);
        }
    }

    @Test
    void aRowThatIsToBeDeletedIsExpectedToHaveItsValue() throws IOException {
        assertThat(read(ONE.getBytes(UTF_8), true)).containsExactly(ONE.replace("value", "was"));
    }

    @Test
    void itNamesTheLineAndTheCause() {
        Map.of(
                        TWO,
                        "not UTF-8",
                        "key,value",
                        "not JSON",
                        "\"key\",\"value\"",
                        "CSV is not taken",
                        "{\"key\":1,\"val",
                        "not JSON",
                        "[{\"key\":1}",
                        "not JSON",
                        "{\"key\":1,\"key\":2}",
                        "duplicate",
                        "{\"key\":1,\"force\":true}",
                        "unknown field \"force\"",
                        "{\"stamp\":\"1\",\"key\":1,\"new\":2}",
                        "an export of changes")
                .forEach((bad, cause) -> assertThatThrownBy(() -> read((ONE + "\n" + bad).getBytes(ISO_8859_1), false))
                        .hasMessageContainingAll("line 2", cause));
    }

    private static List<String> read(byte[] file, boolean deletes) throws IOException {
        List<String> changes = new ArrayList<>();
        new ChangeFile(new ByteArrayInputStream(file), deletes, change -> change)
                .forEachRemaining(line -> changes.add(new String(line.json(), UTF_8)));
        return changes;
    }
}
