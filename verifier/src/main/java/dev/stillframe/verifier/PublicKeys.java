package dev.stillframe.verifier;

import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.Member;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Topology;
import java.util.List;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** The keys that check a cluster's signatures. A node that was replaced has several, so that old proofs still hold. */
public final class PublicKeys {
    private final Topology topology;
    private final Signers signers;
    private final List<List<byte[]>> byNode;

    /**
     * For a cluster whose voters have never changed. {@code byNode} has each node's 32-byte Ed25519 keys, in the order
     * g0-r0, g0-r1 and so on.
     */
    public PublicKeys(Topology topology, List<List<byte[]>> byNode) {
        this(topology, byNode, Signers.NONE.withOldProofsUntil(Signers.OPEN));
    }

    PublicKeys(Topology topology, List<List<byte[]>> byNode, Signers signers) {
        if (byNode.size() != topology.nodes()
                || byNode.stream().flatMap(List::stream).anyMatch(key -> key.length != Ed25519.PUBLIC_KEY_SIZE)) {
            throw new IllegalArgumentException("expected keys of 32 bytes for each of " + topology.nodes() + " nodes");
        }
        this.topology = topology;
        this.signers = signers;
        this.byNode = byNode.stream().map(List::copyOf).toList();
    }

    public static PublicKeys of(ClusterConfig cluster) {
        return new PublicKeys(
                cluster.topology(),
                cluster.everyMember().stream().map(Member::publicKeys).toList(),
                cluster.signers());
    }

    Topology topology() {
        return topology;
    }

    Signers signers() {
        return signers;
    }

    /** With a key that was its own at this stamp. For a proof of an {@code oldFormat}, it must be from before the upgrade. */
    boolean hasSigned(int node, long stamp, boolean oldFormat, byte[] statement, byte[] signature) {
        return signature.length == Ed25519.SIGNATURE_SIZE
                && byNode.get(node).stream()
                        .filter(key -> signers.counts(key, stamp) && !(oldFormat && signers.isNew(key)))
                        .anyMatch(key -> Ed25519.verify(signature, 0, key, 0, statement, 0, statement.length));
    }
}
