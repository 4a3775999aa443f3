package dev.stillframe.verifier;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.cluster.Changes;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Version;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** In both formats, since whoever has old keys may choose either. */
@ParameterizedClass
@ValueSource(ints = {Version.FIRST, Version.THIRD})
class RetiredKeysTest {
    private final Shop shop;
    private final ObjectNode answer;
    private final long frame;

    RetiredKeysTest(int version) {
        shop = new Shop(3, 1, version);
        // A node of g1 answers, from the rows of g0.
        answer = shop.prove(3, "front", "time", "{}");
        frame = answer.get("frame").asLong();
    }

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

    @Test
    void norDoesTheMajorityOfAFormerSize() throws InvalidProof {
        ((ArrayNode) answer.at("/proof/groups/0/certificate")).remove(1);
        byte[] lie = shop.signedByALiar(answer);

        assertThat(verify(aloneUntil(frame + 1_000_000), lie).frame()).isEqualTo(frame);
        assertThatThrownBy(() -> verify(aloneUntil(frame - 1), lie)).hasMessageContaining("1 of the 2 signatures");
    }

    @Test
    void aGroupThatHasShrunkStillNeedsItsFormerMajorityForTheFramesOfThatTime() throws InvalidProof {
        byte[] twoSigned = Shop.bytes(answer);

        assertThatThrownBy(() -> verify(five(0, frame + 1_000_000), twoSigned))
                .hasMessageContaining("2 of the 3 signatures");
        assertThat(verify(five(0, frame - 1), twoSigned).frame()).isEqualTo(frame);
        assertThat(verify(five(frame + 1_000_000, frame + 2_000_000), twoSigned).frame())
                .isEqualTo(frame);
    }

    private static Changes five(long after, long until) {
        return new Changes("", List.of(), List.of(new Changes.FormerSize(5, after, until)));
    }

    private static Changes aloneUntil(long end) {
        return new Changes("", List.of(), List.of(new Changes.FormerSize(1, end)));
    }

    private Verified verify(int retired, long end) throws InvalidProof {
        var ends = Map.of(HexFormat.of().formatHex(shop.publicKey(retired)), end);
        return verify(new Changes("", List.of(), List.of(), ends, null), Shop.bytes(answer));
    }

    private Verified verify(Changes changes, byte[] body) throws InvalidProof {
        var keys = new PublicKeys(
                shop.cluster.topology(),
                IntStream.range(0, 9)
                        .mapToObj(node -> List.of(shop.publicKey(node)))
                        .toList(),
                changes);
        return new Verifier(keys, Limits.DEFAULTS, List.of(Shop.FIRST)).verify(body);
    }
}
