package dev.stillframe.verifier;

import static dev.stillframe.core.reads.proof.Evidence.NO_EPOCH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Signers.FormerSize;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a key counts, and what a proof that names no epoch needs. Whoever has old keys may choose either format. */
class RetiredKeysTest {
    private static final Shop SHOP = new Shop(3, 1);
    private static final Forger FORGER = Forger.of(SHOP.cluster);
    private static final Signers UPGRADED = Signers.NONE.withOldProofsUntil(Signers.OPEN);

    /** A node of g1 answers, from the rows of g0. */
    private static final ObjectNode ANSWER = SHOP.prove(3, "front", "time", "{}");

    private static final long FRAME = ANSWER.get("frame").asLong();

    @ParameterizedTest
    @ValueSource(longs = {NO_EPOCH, 0})
    void aKeyCertifiesNothingAfterItsEnd(long epoch) throws InvalidProof {
        byte[] answer = FORGER.certified(ANSWER, epoch, 0, 1);

        assertHolds(UPGRADED.withKeysEnded(keyOf(1), FRAME), answer);
        assertFails(UPGRADED.withKeysEnded(keyOf(1), FRAME - 1), answer, "a key that had been retired");
        assertFails(UPGRADED.withKeysEnded(keyOf(3), FRAME - 1), answer, "is not as g1-r0 signed it");
    }

    @Test
    void norBeforeItsStart() throws InvalidProof {
        byte[] answer = FORGER.certified(ANSWER, 0, 0, 1);

        assertHolds(UPGRADED.withKeysBegun(keyOf(1), FRAME), answer);
        assertFails(UPGRADED.withKeysBegun(keyOf(1), FRAME + 1), answer, "was yet to come");
    }

    @Test
    void anOldFormatHoldsOnlyUntilTheUpgradeAndWithKeysFromBeforeIt() throws InvalidProof {
        byte[] answer = FORGER.certified(ANSWER, NO_EPOCH, 0, 1);

        assertHolds(Signers.NONE.withOldProofsUntil(FRAME), answer);
        assertFails(Signers.NONE.withOldProofsUntil(FRAME - 1), answer, "did not give at that frame");
        assertFails(Signers.NONE, answer, "did not give at that frame");
        assertFails(UPGRADED.withKeysBegun(keyOf(1), 0), answer, "was yet to come");
    }

    @Test
    void theMajorityOfAFormerSizeCountsOnlyInAnOldFormatAndUntilItsEnd() throws InvalidProof {
        byte[] answer = FORGER.certified(ANSWER, NO_EPOCH, 0);

        assertHolds(formerly(1, Signers.OPEN, FRAME), answer);
        assertFails(formerly(1, Signers.OPEN, FRAME - 1), answer, "1 of the 2 signatures");
        assertFails(formerly(1, Signers.OPEN, FRAME), FORGER.certified(ANSWER, 0, 0), "1 of the 2 signatures");
    }

    @ParameterizedTest
    @ValueSource(longs = {NO_EPOCH, 0})
    void aGroupThatShrankBeforeTheUpgradeStillNeedsItsFormerMajorityForTheFramesOfThatTime(long epoch)
            throws InvalidProof {
        byte[] answer = FORGER.certified(ANSWER, epoch, 0, 1);

        assertFails(formerly(5, 0, FRAME), answer, "2 of the 3 signatures");
        assertHolds(formerly(5, 0, FRAME - 1), answer);
        assertHolds(formerly(5, FRAME, FRAME + 1), answer);
    }

    private static Signers formerly(int voting, long after, long until) {
        return new Signers(
                List.of(),
                Map.of(),
                Map.of(),
                Signers.OPEN,
                List.of(new FormerSize(voting, after, until)),
                0,
                Map.of());
    }

    private static List<byte[]> keyOf(int node) {
        return List.of(FORGER.publicKey(node));
    }

    private static void assertHolds(Signers signers, byte[] answer) throws InvalidProof {
        assertThat(verify(signers, answer).frame()).isEqualTo(FRAME);
    }

    private static void assertFails(Signers signers, byte[] answer, String why) {
        assertThatThrownBy(() -> verify(signers, answer)).hasMessageContaining(why);
    }

    private static Verified verify(Signers signers, byte[] answer) throws InvalidProof {
        return new Verifier(FORGER.publicKeys(signers), Limits.DEFAULTS, List.of(Shop.FIRST)).verify(answer);
    }
}
