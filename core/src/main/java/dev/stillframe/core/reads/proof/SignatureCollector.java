package dev.stillframe.core.reads.proof;

import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.reads.proof.Attested.Hindrance;
import dev.stillframe.core.runtime.node.Node;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Collects one group's {@link Evidence} for one proof: signatures from a majority of one epoch's voters, and the rows from
 * any one. While a change of nodes spreads, it asks again those that have signed under an earlier epoch than another.
 */
final class SignatureCollector {
    /** A large request shares its link with consensus, and is likelier to be still on its way than lost. */
    private static final long LARGE_REPEAT_MICROS = 1_000_000;

    private record Asked(int peer, boolean withRows) {}

    private final Node node;
    private final int group;
    private final Attest withRows;
    private final long deadlineAt;
    private final long repeatMicros;
    private final Map<Asked, Long> repeatAt = new HashMap<>();
    private final BitSet busy = new BitSet();
    private final TreeMap<Integer, Attested> signers = new TreeMap<>();
    private int source;
    private boolean tooOld;

    /** The newest that any signer has named. All of {@link #signers} name it. */
    private long epoch = Evidence.NO_EPOCH;

    private int majority;

    /** The first answer that had the rows. */
    private @Nullable Attested showing;

    /** {@code source} is the replica that is asked for the rows first. */
    SignatureCollector(Node node, int group, int source, Attest withRows, long deadlineAt) {
        this.node = node;
        this.group = group;
        this.source = source;
        this.majority = node.topology().majority();
        this.withRows = withRows;
        this.deadlineAt = deadlineAt;
        this.repeatMicros = Memory.isSmall(withRows.bytes()) ? 0 : LARGE_REPEAT_MICROS;
    }

    /** Asks for whatever is missing. */
    void ask() {
        Attest attest = withRows.within(deadlineAt - node.now());
        boolean uncertified = certificate().size() < majority;
        List<Integer> voters = node.topology().votersOf(group);
        for (int replica = 0; replica < voters.size(); replica++) {
            int peer = voters.get(replica);
            if (showing == null && replica == source % voters.size()) {
                send(peer, attest);
            } else if (uncertified && !signers.containsKey(peer)) {
                send(peer, attest.signatureOnly());
            }
        }
    }

    private void send(int peer, Attest attest) {
        Asked asked = new Asked(peer, attest.withRows());
        if (repeatAt.getOrDefault(asked, Long.MIN_VALUE) <= node.now()) {
            repeatAt.put(asked, node.now() + repeatMicros);
            node.send(peer, attest);
        }
    }

    /** Asks again, and for the rows turns to the next replica that has shown itself able, if any has. */
    void retry() {
        List<Integer> voters = node.topology().votersOf(group);
        // Those that have signed may all have lost their votes since.
        if (voters.stream().anyMatch(signers::containsKey)) {
            do {
                source = (source + 1) % voters.size();
            } while (!signers.containsKey(voters.get(source)));
        }
        ask();
    }

    /** Returns how many bytes of rows it has kept. */
    int receive(int from, Attested attested) {
        busy.set(from, attested.hindrance() == Hindrance.BUSY);
        if (attested.hindrance() == Hindrance.TOO_OLD) {
            tooOld = true;
        }
        if (attested.signature().length == 0) {
            return 0;
        }
        if (attested.epoch() > epoch) {
            epoch = attested.epoch();
            majority = attested.majority();
            signers.clear();
        }
        if (attested.epoch() == epoch) {
            signers.put(from, attested.withoutRows());
        }
        Extract shown = attested.shown();
        if (showing != null || shown == null) {
            return 0;
        }
        showing = attested;
        return shown.rows().length;
    }

    /** Whether some replica has no room or time for this proof. */
    boolean isHeldUp() {
        return !busy.isEmpty();
    }

    /** Whether so many have none that the others are no majority. */
    boolean isRefused() {
        return busy.cardinality() > node.topology().voting() - node.topology().majority();
    }

    /** Whether some replica no longer has the frame. The others will soon lose it too. */
    boolean isTooOld() {
        return tooOld;
    }

    /** Null while anything is missing. */
    @Nullable
    Evidence evidence() {
        List<Signature> certificate = certificate();
        Extract shown = showing == null ? null : showing.shown();
        return shown == null || certificate.size() < majority ? null : new Evidence(group, epoch, shown, certificate);
    }

    /** What is missing, for a refusal. */
    String shortfall() {
        int signed = certificate().size();
        return Topology.groupName(group)
                + (signed < majority
                        ? " gave " + signed + " of the " + majority + " signatures that a certificate needs"
                        : " did not send its rows");
    }

    private List<Signature> certificate() {
        byte[] digest = showing == null ? null : showing.digest();
        return signers.entrySet().stream()
                .filter(signer -> digest == null
                        || Arrays.equals(digest, signer.getValue().digest()))
                .limit(majority)
                .map(signer -> new Signature(signer.getKey(), signer.getValue().signature()))
                .toList();
    }
}
