package dev.stillframe.verifier;

import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Signers.FormerSize;
import dev.stillframe.core.base.cluster.Signers.Voters;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.reads.proof.Evidence;
import dev.stillframe.core.reads.proof.Excerpt;
import dev.stillframe.core.reads.proof.Proof;
import dev.stillframe.core.reads.proof.Signature;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks one proof's certificates. Each needs a majority of the voters of the epoch that it names, at a frame of that epoch. */
record Certificates(PublicKeys keys, Proof proof, long frame) {
    /** Who may sign, and how many must. */
    private record Quorum(int voting, int majority) {}

    void check(Evidence evidence) throws InvalidProof {
        Topology topology = keys.topology();
        boolean oldFormat = proof.format() < Proof.FORMAT_WITH_EPOCHS;
        long stamp = evidence.shown() instanceof Excerpt excerpt
                ? excerpt.headers().getLast().stamp()
                : frame;
        Quorum quorum = oldFormat ? oldQuorum(stamp) : quorumOf(evidence);
        byte[] statement = Signature.statement(
                proof.format(),
                proof.cluster(),
                evidence.group(),
                evidence.epoch(),
                evidence.shown().digest(frame));
        Set<Integer> signers = new HashSet<>();
        for (Signature signature : evidence.certificate()) {
            String signer = topology.nodeName(signature.node());
            if (topology.groupOf(signature.node()) != evidence.group()) {
                throw refusal(evidence, "names " + signer + ", which is in another group");
            }
            if (topology.replicaOf(signature.node()) >= quorum.voting()) {
                throw refusal(evidence, "names " + signer + ", which had no vote in epoch " + evidence.epoch());
            }
            if (!signers.add(signature.node())) {
                throw refusal(evidence, "names " + signer + " twice");
            }
            if (!keys.hasSigned(signature.node(), stamp, oldFormat, statement, signature.bytes())) {
                throw refusal(
                        evidence,
                        "has a signature that " + signer + " did not make of "
                                + (evidence.shown() instanceof Excerpt
                                        ? "this header"
                                        : "these rows at this frame and height")
                                + ". It was altered, or is from another cluster, or from a key that had been retired"
                                + " or was yet to come");
            }
        }
        if (signers.size() < quorum.majority()) {
            throw refusal(
                    evidence,
                    "has " + signers.size() + " of the " + quorum.majority() + " signatures that make a majority");
        }
    }

    /** An epoch that is later than the file's gets the file's voters. A forger could name the file's as well. */
    private Quorum quorumOf(Evidence evidence) throws InvalidProof {
        List<Voters> all = keys.signers().votersUpTo(keys.topology());
        Voters voters = all.reversed().stream()
                .filter(each -> each.epoch() <= evidence.epoch())
                .findFirst()
                .orElseThrow(() -> refusal(evidence, "names epoch " + evidence.epoch() + ", whose voters are unknown"));
        if (frame < voters.fromFrame() || frame > voters.untilFrame()) {
            throw refusal(
                    evidence,
                    "names epoch " + evidence.epoch() + ", whose voters "
                            + (frame < voters.fromFrame() ? "began only after" : "had retired before") + " this frame");
        }
        // The first voters have no start, and must not speak for a larger group from before the upgrade.
        return new Quorum(
                voters.voting(),
                frame <= keys.signers().oldProofsUntil()
                        ? bindingMajority(frame, voters.majority())
                        : voters.majority());
    }

    /** Any replicas will do, and as few as made a majority at any time between the stamp and the upgrade. */
    private Quorum oldQuorum(long stamp) throws InvalidProof {
        Signers signers = keys.signers();
        if (stamp > signers.oldProofsUntil()) {
            throw new InvalidProof("the proof has format " + proof.format()
                    + ", which this cluster did not give at that frame. It was altered, or is from another cluster");
        }
        int least = signers.formerSizes().stream()
                .filter(size -> stamp <= size.untilStamp())
                .mapToInt(FormerSize::majority)
                .reduce(signers.votersUpTo(keys.topology()).getFirst().majority(), Math::min);
        return new Quorum(Topology.MOST_REPLICAS, bindingMajority(stamp, least));
    }

    private int bindingMajority(long stamp, int least) {
        return keys.signers().formerSizes().stream()
                .filter(size -> size.afterStamp() < stamp && stamp <= size.untilStamp())
                .mapToInt(FormerSize::majority)
                .reduce(least, Math::max);
    }

    private InvalidProof refusal(Evidence evidence, String fault) {
        return new InvalidProof("the certificate of " + Topology.groupName(evidence.group()) + " " + fault
                + (evidence.epoch() > keys.topology().epoch()
                        ? ". The cluster may have changed since this cluster.toml: check with the latest copy"
                        : ""));
    }
}
