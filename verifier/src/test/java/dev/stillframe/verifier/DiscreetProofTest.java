package dev.stillframe.verifier;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A proof shows only what its read touched. */
class DiscreetProofTest {
    private final Shop shop = new Shop(1, 1);

    @ParameterizedTest
    @ValueSource(strings = {"\"ink\"", "\"absent\""})
    void itsRowsAreTheSameWhateverElseIsStored(String name) throws InvalidProof {
        ObjectNode before = shop.prove(0, "stock", "count", name);
        for (int i = 0; i < 8; i++) {
            shop.put("inkwell-" + i, i);
        }
        shop.put("nib", 7);
        ObjectNode after = shop.prove(0, "stock", "count", name);

        assertThat(after.get("heights")).isNotEqualTo(before.get("heights"));
        assertThat(after.at("/proof/groups/0/rows")).isEqualTo(before.at("/proof/groups/0/rows"));
        assertThat(after.at("/proof/groups/0").properties())
                .map(Map.Entry::getKey)
                .containsExactly("group", "epoch", "height", "certificate", "rows");
        shop.verifier(Shop.FIRST).verify(Shop.bytes(after));
    }

    @Test
    void aScanShowsNothingPastItsLimit() throws IOException, InvalidProof {
        shop.update("stock-0", "blob", "1");
        ObjectNode before = shop.prove(0, "front", "heavy", "1");
        shop.update("stock-0", "blob", "2");
        ObjectNode after = shop.prove(0, "front", "heavy", "1");

        assertThat(after.at("/proof/groups").findValues("rows"))
                .isEqualTo(before.at("/proof/groups").findValues("rows"));
        for (JsonNode rows : after.at("/proof/groups").findValues("rows")) {
            assertThat(new String(rows.binaryValue(), ISO_8859_1)).doesNotContain("quill");
        }
        shop.verifier(Shop.FIRST).verify(Shop.bytes(after));
    }
}
