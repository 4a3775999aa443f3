package dev.stillframe.verifier;

import static dev.stillframe.core.reads.proof.Evidence.NO_EPOCH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.simulator.Machine;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A certificate needs a majority of the voters of the epoch that it names, while groups go from three to five and back. */
class ResizedProofsTest {
    private static final Shop SHOP = new Shop(3, 1);
    private static final SimulatedCluster CLUSTER = SHOP.cluster;
    private static final List<Response> MEANWHILE = new ArrayList<>();
    private static Signers signers = Signers.NONE;

    private static final ObjectNode OF_THREE = resizeAndProve(3);
    private static final ObjectNode OF_FIVE = resizeAndProve(5);
    private static final ObjectNode OF_THREE_AGAIN = resizeAndProve(3);

    private static final Forger FORGER = Forger.of(CLUSTER);
    private static final Verifier VERIFIER =
            new Verifier(FORGER.publicKeys(signers), Limits.DEFAULTS, List.of(Shop.FIRST));

    /** The numbers of g0-r3 and g0-r4. */
    private static final int[] REMOVED = {9, 10};

    @Test
    void everyProofThatWasAskedForDuringTheChangesWasGivenAndHolds() throws InvalidProof {
        for (Response response : MEANWHILE) {
            VERIFIER.verify(Shop.bytes(Shop.tree(response)));
        }
        assertThat(MEANWHILE).map(response -> epochOf(Shop.tree(response))).contains(1L, 2L, 3L, 4L, 5L, 6L);
    }

    @Test
    void twoOfFiveCertifyAFrameOfThatTimeUnderNoEpoch() throws InvalidProof {
        VERIFIER.verify(FORGER.certified(OF_FIVE, epochOf(OF_FIVE), 0, 9, 10));
        for (long epoch = NO_EPOCH; epoch <= CLUSTER.topology().epoch() + 1; epoch++) {
            for (int[] pair : List.of(REMOVED, new int[] {0, 1}, new int[] {0, 9})) {
                byte[] forged = FORGER.certified(OF_FIVE, epoch, pair);
                assertThatThrownBy(() -> VERIFIER.verify(forged)).isInstanceOf(InvalidProof.class);
            }
        }
    }

    @Test
    void aReplicaWithoutAVoteCountsForNothing() throws InvalidProof {
        byte[] forged = FORGER.certified(OF_THREE_AGAIN, epochOf(OF_THREE_AGAIN), REMOVED);

        assertThatThrownBy(() -> VERIFIER.verify(forged)).hasMessageContaining("g0-r3, which had no vote in epoch 6");
    }

    @Test
    void aRetiredMajoritySignsOnlyTheFramesOfItsEpoch() throws InvalidProof {
        byte[] later = FORGER.certified(OF_THREE_AGAIN, epochOf(OF_FIVE), 0, 9, 10);
        byte[] earlier = FORGER.certified(OF_THREE, epochOf(OF_FIVE), 0, 9, 10);

        assertThatThrownBy(() -> VERIFIER.verify(later)).hasMessageContaining("had retired before this frame");
        assertThatThrownBy(() -> VERIFIER.verify(earlier)).hasMessageContaining("began only after this frame");
    }

    @Test
    void aSignatureCountsOnlyForTheEpochThatItNames() {
        ObjectNode answer = OF_THREE_AGAIN.deepCopy();
        answer.withObject("/proof/groups/0").put("epoch", epochOf(answer) - 1);

        assertThatThrownBy(() -> VERIFIER.verify(FORGER.signedAfresh(answer))).hasMessageContaining("did not make");
    }

    @Test
    void aFileFromBeforeAChangeStillChecksProofsOfTheSameVoters() throws InvalidProof {
        var first = new Forger(new Topology(3, 3), FORGER.signingKeys().subList(0, 9));
        var outdated = new Verifier(first.publicKeys(Signers.NONE), Limits.DEFAULTS, List.of(Shop.FIRST));

        assertThat(outdated.verify(Shop.bytes(OF_THREE_AGAIN)).frame())
                .isEqualTo(OF_THREE_AGAIN.get("frame").asLong());
    }

    private static long epochOf(ObjectNode answer) {
        return answer.at("/proof/groups/0/epoch").asLong();
    }

    /** It notes the voters as {@code stillframe replicas} does, with frames in the place of the nodes' clocks. */
    private static ObjectNode resizeAndProve(int wanted) {
        while (!NextEpoch.hasSize(CLUSTER.topology(), wanted)) {
            Topology next = NextEpoch.resize(CLUSTER.topology(), wanted);
            long from = prove().get("frame").asLong();
            signers = signers.withVoters(CLUSTER.topology(), next, from);
            CLUSTER.timeline().runFor(300_000);
            CLUSTER.begin(next).forEach(Machine::start);
            for (int step = 0; step < 40; step++) {
                CLUSTER.submit(3 + step % 6, Shop.request("front", "time", "{}"), MEANWHILE::add);
                if (step == 10) {
                    CLUSTER.machine(1).hear(next);
                }
                CLUSTER.timeline().runFor(200);
            }
            CLUSTER.await(
                    "the epoch to settle",
                    () -> CLUSTER.awaitLeader(0).replica().membership().settledEpoch() == next.epoch());
            CLUSTER.awaitReady();
            CLUSTER.timeline().runFor(300_000);
            signers = signers.withVotersEnded(prove().get("frame").asLong());
        }
        CLUSTER.timeline().runFor(500_000);
        ObjectNode answer = prove();
        CLUSTER.timeline().runFor(500_000);
        return answer;
    }

    private static ObjectNode prove() {
        return SHOP.prove(3, "front", "time", "{}");
    }
}
