package dev.stillframe.core.reads.proof;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.node.Node;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects one group's {@link Evidence} for one proof: a signature from any majority, and the rows from any one. */
final class Canvass {
    private final Node node;
    private final int group;
    private final Attest withRows;
    private final TreeMap<Integer, Attested> signers = new TreeMap<>();
    private int source;
    private boolean tooOld;
    private @Nullable Excerpt excerpt;

    /** {@code source} is the replica that is asked for the rows first. */
    Canvass(Node node, int group, int source, Attest withRows) {
        this.node = node;
        this.group = group;
        this.source = source;
        this.withRows = withRows;
    }

    /** Asks for whatever is missing. */
    void ask() {
        Attest signatureOnly = new Attest(withRows.id(), withRows.frame(), List.of());
        boolean uncertified = certificate().size() < node.topology().majority();
        for (int replica = 0; replica < node.topology().replicas(); replica++) {
            int peer = node.topology().node(group, replica);
            if (excerpt == null && replica == source) {
                node.send(peer, withRows);
            } else if (uncertified && !signers.containsKey(peer)) {
                node.send(peer, signatureOnly);
            }
        }
    }

    /** Asks again, and for the rows turns to the next replica that has shown itself able, if any has. */
    void retry() {
        int replicas = node.topology().replicas();
        // Those that have signed may all have left the group since.
        boolean anyAble = IntStream.range(0, replicas)
                .anyMatch(replica -> signers.containsKey(node.topology().node(group, replica)));
        do {
            source = (source + 1) % replicas;
        } while (anyAble && !signers.containsKey(node.topology().node(group, source)));
        ask();
    }

    /** Returns how many bytes of rows it has kept. */
    int receive(int from, Attested attested) {
        if (attested.isTooOld()) {
            tooOld = true;
            return 0;
        }
        signers.put(from, new Attested(attested.id(), attested.digest(), attested.signature(), null, false));
        if (excerpt != null || attested.excerpt() == null) {
            return 0;
        }
        excerpt = attested.excerpt();
        return excerpt.rows().length;
    }

    /** Whether some replica no longer has the frame. The others will soon lose it too. */
    boolean isTooOld() {
        return tooOld;
    }

    /** Null while anything is missing. */
    @Nullable
    Evidence evidence() {
        List<Signature> certificate = certificate();
        return excerpt == null || certificate.size() < node.topology().majority()
                ? null
                : new Evidence(group, excerpt, certificate);
    }

    /** What is missing, for a refusal. */
    String shortfall() {
        int signed = certificate().size();
        int needed = node.topology().majority();
        return Topology.groupName(group)
                + (signed < needed
                        ? " gave " + signed + " of the " + needed + " signatures that a certificate needs"
                        : " did not send its rows");
    }

    private List<Signature> certificate() {
        byte[] digest = excerpt == null ? null : excerpt.headers().getLast().digest();
        return signers.entrySet().stream()
                .filter(signer -> digest == null
                        || Arrays.equals(digest, signer.getValue().digest()))
                .limit(node.topology().majority())
                .map(signer -> new Signature(signer.getKey(), signer.getValue().signature()))
                .toList();
    }
}
