package dev.stillframe.verifier;

import dev.stillframe.cluster.Changes;
import dev.stillframe.cluster.Changes.FormerSize;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.Member;
import dev.stillframe.core.base.cluster.Topology;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** The keys that check a cluster's signatures. A node that was replaced has several, so that old proofs still hold. */
public final class PublicKeys {
    private final Topology topology;
    private final List<FormerSize> formerSizes;
    private final Map<String, Long> keyEnds;
    private final List<List<byte[]>> byNode;

    /** {@code byNode} has each node's 32-byte Ed25519 keys, in the order g0-r0, g0-r1 and so on. */
    public PublicKeys(Topology topology, List<List<byte[]>> byNode) {
        this(topology, byNode, Changes.NONE);
    }

    PublicKeys(Topology topology, List<List<byte[]>> byNode, Changes changes) {
        if (byNode.size() != topology.nodes()
                || byNode.stream().flatMap(List::stream).anyMatch(key -> key.length != Ed25519.PUBLIC_KEY_SIZE)) {
            throw new IllegalArgumentException("expected keys of 32 bytes for each of " + topology.nodes() + " nodes");
        }
        this.topology = topology;
        this.formerSizes = changes.formerSizes();
        this.keyEnds = changes.keyEnds();
        this.byNode = byNode.stream().map(List::copyOf).toList();
    }

    public static PublicKeys of(ClusterConfig cluster) {
        return new PublicKeys(
                cluster.topology(),
                cluster.everyMember().stream().map(Member::publicKeys).toList(),
                cluster.changes());
    }

    Topology topology() {
        return topology;
    }

    /** The fewest signatures that made a majority at any time when a block with this stamp could be certified. */
    int majorityAt(long stamp) {
        int leastSince = formerSizes.stream()
                .filter(size -> stamp <= size.untilStamp())
                .mapToInt(FormerSize::majority)
                .reduce(topology.majority(), Math::min);
        return formerSizes.stream()
                .filter(size -> size.afterStamp() < stamp && stamp <= size.untilStamp())
                .mapToInt(FormerSize::majority)
                .reduce(leastSince, Math::max);
    }

    /** With a key that was still its own at this stamp. */
    boolean hasSigned(int node, long stamp, byte[] statement, byte[] signature) {
        return signature.length == Ed25519.SIGNATURE_SIZE
                && byNode.get(node).stream()
                        .filter(key ->
                                stamp <= keyEnds.getOrDefault(HexFormat.of().formatHex(key), Long.MAX_VALUE))
                        .anyMatch(key -> Ed25519.verify(signature, 0, key, 0, statement, 0, statement.length));
    }
}
