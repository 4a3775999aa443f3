package dev.stillframe.verifier;

import static dev.stillframe.verifier.ForgeryTest.flipped;
import static dev.stillframe.verifier.Shop.bytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Topology;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Format 1, in answers that were saved from a simulated {@link Shop} under cluster version 2. */
class ForgedExcerptTest {
    private static final Topology TOPOLOGY = new Topology(3, 3);
    private static final Forger FORGER = new Forger(
            TOPOLOGY,
            new String(saved("signing-keys.txt"), UTF_8)
                    .lines()
                    .map(HexFormat.of()::parseHex)
                    .toList());
    private static final Verifier VERIFIER = verifierUpgradedAt(Signers.OPEN);

    private final ObjectNode old = answer("old.json");
    private final ObjectNode page = answer("page.json");
    private final ObjectNode answer = answer("page.json");

    @Test
    void itHoldsOnlyForFramesBeforeTheUpgrade() throws InvalidProof {
        long frame = answer.get("frame").asLong();

        assertThat(verifierUpgradedAt(frame + 1_000_000).verify(bytes(answer)).result())
                .contains("[51,0]");
        assertThatThrownBy(() -> verifierUpgradedAt(frame - 1).verify(bytes(answer)))
                .hasMessageContaining("format 1, which this cluster did not give at that frame");
    }

    @Test
    void changingAnyByteOfTheAnswerFails() throws InvalidProof {
        ForgeryTest.assertEveryByteCounts(VERIFIER, bytes(answer));
    }

    @Test
    void mangledAnswersAreRefusedAndNothingElseIsThrown() throws IOException {
        ForgeryTest.assertManglingFails(VERIFIER, page);
    }

    @Test
    void itsTraceIsCalledUnchecked() throws InvalidProof {
        assertThat(VERIFIER.verify(bytes(answer)).hasUncheckedTrace()).isFalse();
        answer.putArray("trace");
        assertThat(VERIFIER.verify(bytes(answer)).hasUncheckedTrace()).isTrue();
    }

    @Test
    void aLiarCannotChangeAnyByteOfTheRowsOrHeaders() throws IOException {
        ObjectNode group = answer.withObject("/proof/groups/1");
        byte[] rows = group.get("rows").binaryValue();
        for (int at = 0; at < rows.length; at++) {
            group.put("rows", flipped(rows, at));
            assertLieFails("the rows of g1");
        }
        group.put("rows", rows);
        ArrayNode headers = group.withArray("headers");
        for (int index = 0; index < headers.size(); index++) {
            byte[] header = headers.get(index).binaryValue();
            for (int at = 0; at < header.length; at++) {
                headers.set(index, flipped(header, at));
                assertLieFails("header");
            }
            headers.set(index, header);
        }
    }

    @Test
    void aRowLeftOutOfARange() {
        answer.withArray("/result/names").remove(0);
        assertLieFails("the result is not what the code computes");
    }

    @Test
    void aCertificateShortOfAMajority() {
        answer.withArray("/proof/groups/1/certificate").remove(0);
        assertLieFails("the certificate of g1 has 1 of the 2 signatures");
    }

    /** An old format has a quorum of its own, so its signers are counted here too. */
    @Test
    void aSignerCountsOnceAndOnlyInItsGroup() {
        ArrayNode certificate = answer.withArray("/proof/groups/1/certificate");
        answer.withObject("/proof/groups/1/certificate/1")
                .set("signature", certificate.get(0).get("signature"));
        assertLieFails("did not make");

        certificate.set(1, certificate.get(0));
        assertLieFails("twice");

        certificate.set(1, answer.at("/proof/groups/2/certificate/0"));
        assertLieFails("which is in another group");
    }

    @Test
    void anotherHeight() {
        answer.withObject("/heights").put("g1", answer.at("/heights/g1").asLong() + 1);
        assertLieFails("the proof shows the heights");
    }

    @Test
    void aGroupLeftOut() {
        answer.withArray("/proof/groups").remove(2);
        answer.withObject("/heights").remove("g2");
        assertLieFails("the read needs g2, which the proof leaves out");
    }

    @Test
    void anOlderHeightOfOneGroup() {
        answer.withArray("/proof/groups").set(1, old.at("/proof/groups/1"));
        answer.withObject("/heights").set("g1", old.at("/heights/g1"));
        assertLieFails("the headers of g1 do not show that height");
    }

    @Test
    void anOldAnswerUnderANewFrame() {
        answer.setAll(old.deepCopy());
        answer.set("frame", page.get("frame"));
        assertLieFails("do not show that height");
    }

    @Test
    void anOldHeaderBeforeANewCertificate() {
        ArrayNode headers = answer.withArray("/proof/groups/1/headers");
        JsonNode signed = headers.get(headers.size() - 1);
        headers.removeAll().add(old.at("/proof/groups/1/headers/0")).add(signed);
        assertLieFails("the second header of g1 does not follow the first");
    }

    @Test
    void aFrameBetweenTwoBlocksNeedsBothHeadersAndIsSignedByItsNode() throws InvalidProof {
        ObjectNode between = answer("between.json");
        VERIFIER.verify(bytes(between));

        answer.setAll(between.deepCopy());
        answer.withArray("/proof/groups/0/headers").remove(0);
        assertLieFails("the headers of g2 do not show that height");

        // The heights are the same a microsecond later, so only the node's signature can tell.
        between.put("frame", "" + (between.get("frame").asLong() + 1));
        assertThatThrownBy(() -> VERIFIER.verify(bytes(between))).hasMessageContaining("is not as g0-r0 signed it");
    }

    private void assertLieFails(String why) {
        assertThatThrownBy(() -> VERIFIER.verify(FORGER.signedAfresh(answer)))
                .isInstanceOf(InvalidProof.class)
                .hasMessageContaining(why);
    }

    private static Verifier verifierUpgradedAt(long frame) {
        return new Verifier(
                FORGER.publicKeys(Signers.NONE.withOldProofsUntil(frame)), Limits.DEFAULTS, List.of(saved("shop.jar")));
    }

    private static ObjectNode answer(String name) {
        return Shop.tree(saved(name));
    }

    private static byte[] saved(String name) {
        try (InputStream in = ForgedExcerptTest.class.getResourceAsStream("/format-1/" + name)) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
