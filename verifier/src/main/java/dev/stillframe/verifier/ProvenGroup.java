package dev.stillframe.verifier;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.Skew;
import dev.stillframe.core.group.state.ProvenRows;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.reads.proof.Evidence;
import dev.stillframe.core.reads.proof.Excerpt;
import dev.stillframe.core.reads.proof.Extract;
import dev.stillframe.core.reads.proof.ExtractedRows;
import dev.stillframe.core.reads.proof.Shown;
import dev.stillframe.core.reads.proof.Signature;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Rows that a majority of a group has certified, at the height that a frame has in that group.
 *
 * @param maySkew false before cluster version 3, when no group had a {@link Skew} and no proof showed that
 */
record ProvenGroup(long height, Rows rows, boolean maySkew) {
    static ProvenGroup of(Evidence evidence, byte[] cluster, long frame, PublicKeys keys) throws InvalidProof {
        String group = Topology.groupName(evidence.group());
        checkCertificate(evidence, cluster, frame, keys);
        try {
            return switch (evidence.shown()) {
                case Excerpt excerpt -> of(group, excerpt, frame);
                // Its signers have vouched for the frame, the height and the rows themselves.
                case Extract extract -> new ProvenGroup(extract.height(), ExtractedRows.parse(extract.rows()), true);
            };
        } catch (MalformedException e) {
            throw new InvalidProof("the rows of " + group + " are malformed: " + e.getMessage());
        }
    }

    private static ProvenGroup of(String group, Excerpt excerpt, long frame) throws InvalidProof {
        checkFrame(group, excerpt.headers(), frame);
        Header header = excerpt.headers().getFirst();
        ProvenRows rows = ProvenRows.parse(excerpt.rows());
        if (!Arrays.equals(rows.rootHash(), header.root())) {
            throw new InvalidProof("the rows of " + group + " are not those of its certified state");
        }
        return new ProvenGroup(header.height(), rows, header.regime().version() >= Version.THIRD);
    }

    private static void checkCertificate(Evidence evidence, byte[] cluster, long frame, PublicKeys keys)
            throws InvalidProof {
        Topology topology = keys.topology();
        String certificate = "the certificate of " + Topology.groupName(evidence.group());
        Shown shown = evidence.shown();
        byte[] statement = Signature.statement(shown.format(), cluster, evidence.group(), shown.digest(frame));
        long stamp =
                shown instanceof Excerpt excerpt ? excerpt.headers().getLast().stamp() : frame;
        Set<Integer> signers = new HashSet<>();
        for (Signature signature : evidence.certificate()) {
            String signer = topology.nodeName(signature.node());
            if (topology.groupOf(signature.node()) != evidence.group()) {
                throw new InvalidProof(certificate + " names " + signer + ", which is in another group");
            }
            if (!signers.add(signature.node())) {
                throw new InvalidProof(certificate + " names " + signer + " twice");
            }
            if (!keys.hasSigned(signature.node(), stamp, statement, signature.bytes())) {
                throw new InvalidProof(certificate + " has a signature that " + signer + " did not make of "
                        + (shown instanceof Excerpt ? "this header" : "these rows at this frame and height")
                        + ". It was altered, or is from another cluster, or from a key that had been retired");
            }
        }
        int majority = keys.majorityAt(stamp);
        if (signers.size() < majority) {
            throw new InvalidProof(certificate + " has " + signers.size() + " of the " + majority
                    + " signatures that make a majority");
        }
    }

    /** Stamps increase with height, so a height is the frame's if it is not after the frame and the next one is. */
    private static void checkFrame(String group, List<Header> headers, long frame) throws InvalidProof {
        Header own = headers.getFirst();
        Header next = headers.getLast();
        boolean alone = headers.size() == 1;
        if (!alone && !Arrays.equals(next.previous(), own.digest())) {
            throw new InvalidProof("the second header of " + group + " does not follow the first");
        }
        if (alone ? own.stamp() != frame : own.stamp() >= frame || next.stamp() <= frame) {
            throw new InvalidProof(
                    "the headers of " + group + " do not show that height " + own.height() + " is the frame's");
        }
    }
}
