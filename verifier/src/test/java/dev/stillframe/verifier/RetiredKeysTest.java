package dev.stillframe.verifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.cluster.Changes;
import dev.stillframe.core.base.cluster.Limits;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetiredKeysTest {
    private static final Shop SHOP = new Shop(3, 1);

    /** A node of g1 answers, from the rows of g0. */
    private final ObjectNode answer = SHOP.prove(3, "front", "time", "{}");

    private final long frame = answer.get("frame").asLong();

    @Test
    void aKeyCertifiesNothingAfterItsEnd() throws InvalidProof {
        String name = answer.at("/proof/groups/0/certificate/0/node").asText();
        int signer = Integer.parseInt(name.substring("g0-r".length()));

        assertThat(verify(signer, frame + 1_000_000).frame()).isEqualTo(frame);
        assertThatThrownBy(() -> verify(signer, frame - 1)).hasMessageContaining("a key that had been retired");
    }

    @Test
    void norDoesItSignAnAnswer() {
        assertThatThrownBy(() -> verify(3, frame - 1)).hasMessageContaining("is not as g1-r0 signed it");
    }

    private Verified verify(int retired, long end) throws InvalidProof {
        var ends = Map.of(HexFormat.of().formatHex(SHOP.publicKey(retired)), end);
        var keys = new PublicKeys(
                SHOP.cluster.topology(),
                IntStream.range(0, 9)
                        .mapToObj(node -> List.of(SHOP.publicKey(node)))
                        .toList(),
                new Changes("", List.of(), List.of(), ends, null));
        return new Verifier(keys, Limits.DEFAULTS, List.of(Shop.FIRST)).verify(Shop.bytes(answer));
    }
}
