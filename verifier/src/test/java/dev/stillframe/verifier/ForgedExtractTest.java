package dev.stillframe.verifier;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.core.reads.proof.Evidence;
import dev.stillframe.core.reads.proof.Proof;
import dev.stillframe.core.reads.proof.Signature;
import dev.stillframe.core.reads.proof.Signer;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** The present format, in which only the certificate ties the rows to a height and a frame. */
class ForgedExtractTest extends ForgeryTest {
    private static final Pages PAGES = Pages.of(new Shop(3, 1));
    private static final String UNSIGNED = "did not make of these rows at this frame and height";

    ForgedExtractTest() {
        super(PAGES);
    }

    @Test
    void aLiarCannotChangeOrCutOffAnyByteOfTheRows() throws IOException {
        ObjectNode group = answer.withObject("/proof/groups/1");
        byte[] rows = group.get("rows").binaryValue();
        for (int at = 0; at < rows.length; at++) {
            group.put("rows", flipped(rows, at));
            assertLieFails(UNSIGNED);
            group.put("rows", Arrays.copyOf(rows, at));
            assertLieFails(UNSIGNED);
        }
    }

    @Test
    void norCanAMinorityHelpIt() throws InvalidProof {
        ObjectNode group = answer.withObject("/proof/groups/1");
        group.set("rows", old.at("/proof/groups/1/rows"));
        SavedAnswer saved = SavedAnswer.parse(Shop.bytes(answer), shop.cluster.topology());
        Evidence evidence = saved.proof().groups().get(1);
        byte[] statement = Signature.statement(
                Proof.FORMAT,
                saved.proof().cluster(),
                1,
                evidence.epoch(),
                evidence.shown().digest(saved.frame()));
        var liar = new Signer(
                shop.cluster.machine(evidence.certificate().getFirst().node()).settings());
        group.withObject("/certificate/0").put("signature", liar.sign(statement));
        assertLieFails(group.at("/certificate/1/node").asText() + " " + UNSIGNED);

        group.withArray("certificate").remove(1);
        assertLieFails("1 of the 2 signatures");
    }

    @Test
    void anotherHeightInBothPlaces() {
        long height = answer.at("/heights/g1").asLong() + 1;
        answer.withObject("/heights").put("g1", height);
        answer.withObject("/proof/groups/1").put("height", height);
        assertLieFails(UNSIGNED);
    }

    @Test
    void anOlderHeightOfOneGroup() {
        answer.withArray("/proof/groups").set(1, old.at("/proof/groups/1"));
        answer.withObject("/heights").set("g1", old.at("/heights/g1"));
        assertLieFails(UNSIGNED);
    }

    @Test
    void anOldAnswerUnderANewFrame() {
        answer.setAll(old.deepCopy());
        answer.set("frame", page.get("frame"));
        assertLieFails(UNSIGNED);
    }

    @Test
    void aFrameOneMicrosecondLater() {
        answer.put("frame", "" + (answer.get("frame").asLong() + 1));
        assertLieFails(UNSIGNED);
    }
}
