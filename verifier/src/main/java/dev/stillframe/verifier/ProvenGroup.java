package dev.stillframe.verifier;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.group.ledger.Skew;
import dev.stillframe.core.group.state.ProvenRows;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.reads.proof.Evidence;
import dev.stillframe.core.reads.proof.Excerpt;
import dev.stillframe.core.reads.proof.Extract;
import dev.stillframe.core.reads.proof.ExtractedRows;
import java.util.Arrays;
import java.util.List;

/**
 * Rows that a majority of a group has certified, at the height that a frame has in that group.
 *
 * @param maySkew false before cluster version 3, when no group had a {@link Skew} and no proof showed that
 */
record ProvenGroup(long height, Rows rows, boolean maySkew) {
    static ProvenGroup of(Evidence evidence, Certificates certificates) throws InvalidProof {
        String group = Topology.groupName(evidence.group());
        certificates.check(evidence);
        try {
            return switch (evidence.shown()) {
                case Excerpt excerpt -> of(group, excerpt, certificates.frame());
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
        return new ProvenGroup(header.height(), rows, excerpt.coversTrace());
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
