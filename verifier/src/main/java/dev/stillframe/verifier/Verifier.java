package dev.stillframe.verifier;

import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterFile;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.codec.Version4;
import dev.stillframe.core.codec.Version5;
import dev.stillframe.core.reads.chain.Chains;
import dev.stillframe.core.reads.proof.Evidence;
import dev.stillframe.core.reads.proof.Proof;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;

/**
 * Checks answers offline, by running each read again on the rows that its proof certifies. Any thread may use it, and
 * it checks one answer at a time. Keep it: loading a jar costs far more than checking an answer.
 *
 * {@snippet :
 * var verifier = Verifier.of(Path.of("cluster.toml"), List.of(Path.of("shop.jar")));
 * Verified verified = verifier.verify(responseBody);
 * }
 */
public final class Verifier {
    /** A node's. Service code must meet its counted limit on depth before it meets the real one. */
    private static final long STACK_BYTES = 64 << 20;

    private final PublicKeys keys;
    private final Limits limits;
    private final Releases releases;
    private final boolean allowsIncomplete;

    /**
     * @param limits bound the work that a proof can cause, and must be no lower than those that the read ran under
     * @param jars every release that a read may have run. One in the middle of an upgrade can need two
     */
    public Verifier(PublicKeys keys, Limits limits, List<byte[]> jars) {
        this(keys, limits, new Releases(keys.topology().foundingGroups(), jars), false);
    }

    private Verifier(PublicKeys keys, Limits limits, Releases releases, boolean allowsIncomplete) {
        this.keys = keys;
        this.limits = limits;
        this.releases = releases;
        this.allowsIncomplete = allowsIncomplete;
    }

    /** Takes the keys and limits from a cluster file, which holds no secrets. */
    public static Verifier of(Path clusterFile, List<Path> jars) throws IOException {
        ClusterConfig cluster = ClusterFile.read(clusterFile);
        List<byte[]> contents = new ArrayList<>();
        for (Path jar : jars) {
            contents.add(Files.readAllBytes(jar));
        }
        return new Verifier(PublicKeys.of(cluster), cluster.limits(), contents);
    }

    /**
     * A verifier that also takes a proof of an earlier release whose result may lack rows or fields, or be another shard's.
     * {@link Verified#doubt} then says so. Use it only for saved proofs that this one refuses in those words.
     */
    public Verifier allowingIncomplete() {
        return new Verifier(keys, limits, releases, true);
    }

    /** {@code answer} is the whole body of a read that asked for a proof. */
    public Verified verify(byte[] answer) throws InvalidProof {
        synchronized (releases) {
            return verifyAlone(answer);
        }
    }

    private Verified verifyAlone(byte[] answer) throws InvalidProof {
        CompletableFuture<Verified> outcome = new CompletableFuture<>();
        Thread.ofPlatform().name("verifier").stackSize(STACK_BYTES).start(() -> {
            try {
                SavedAnswer saved = SavedAnswer.parse(answer, keys.topology());
                outcome.complete(checkByItsRules(saved));
            } catch (Throwable e) {
                outcome.completeExceptionally(e);
            }
        });
        try {
            return outcome.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof InvalidProof invalid) {
                throw invalid;
            }
            throw e;
        }
    }

    private Verified checkByItsRules(SavedAnswer answer) throws InvalidProof {
        Verified verified = switch (answer.proof().format()) {
            case Proof.FORMAT -> check(answer, true, true);
            case Proof.FORMAT_OF_VERSION_5 -> Version5.rerun(() -> check(answer, true, true));
            default -> checkOld(answer);
        };
        if (verified.doubt() != null && !allowsIncomplete) {
            throw new InvalidProof(verified.doubt()
                    + ". To take it all the same, use --allow-incomplete, or allowingIncomplete() in Java");
        }
        return verified;
    }

    /** Its release answered some reads that a node now refuses, so it is beyond doubt only if the later rules give the same. */
    private Verified checkOld(SavedAnswer answer) throws InvalidProof {
        Verified verified =
                Version4.rerun(() -> check(answer, answer.proof().format() >= Proof.FORMAT_WITH_EPOCHS, true));
        String doubt = verified.doubt();
        try {
            var _ = Version5.rerun(() -> check(answer, true, false));
        } catch (InvalidProof e) {
            doubt = "its release gave this result, but it may be incomplete, since under later rules " + e.getMessage();
        }
        return verified.withDoubt(doubt);
    }

    private Verified check(SavedAnswer answer, boolean strict, boolean exact) throws InvalidProof {
        Proof proof = answer.proof();
        Settings node = new Settings(keys.topology(), proof.node(), limits, new byte[0], new byte[0], Long.MAX_VALUE);
        boolean older = proof.format() < Proof.FORMAT_WITH_EPOCHS;
        // A node with no group picks a shard by the first group, which may have been one that is gone.
        List<Integer> firstGroups = IntStream.rangeClosed(0, node.hasGroup() ? 0 : Chains.homeGroup(node))
                .boxed()
                .toList()
                .reversed();
        List<Integer> signed = firstGroups.stream()
                .filter(first -> keys.hasSigned(
                        proof.node(),
                        answer.frame(),
                        older,
                        proof.statement(answer.frame(), answer.token(), answer.traceDigest(), first),
                        answer.signature()))
                .toList();
        var rerun = new Rerun(node, provenGroups(answer), releases, strict, exact);
        JsonValue result = rerun.reproduce(answer, signed.isEmpty() ? firstGroups : signed);
        // This comes last only because the checks above can say more about what is wrong.
        if (signed.isEmpty()) {
            throw new InvalidProof("the call, the frame, the token, the trace or the proof is not as "
                    + keys.topology().nodeName(proof.node()) + " signed it");
        }
        return new Verified(
                proof.call(),
                result.node().toString(),
                answer.frame(),
                answer.heights(),
                answer.subReads(),
                answer.traceDigest() != null && !proof.coversTrace(),
                proof.format() < Proof.FORMAT && rerun.mayGiveAnother(answer, signed)
                        ? "it does not say on which shard the read ran, and the same rows give another result on another"
                        : null);
    }

    private Map<Integer, ProvenGroup> provenGroups(SavedAnswer answer) throws InvalidProof {
        Map<Integer, ProvenGroup> groups = new TreeMap<>();
        Map<String, Long> heights = new LinkedHashMap<>();
        var certificates = new Certificates(keys, answer.proof(), answer.frame());
        for (Evidence evidence : answer.proof().groups()) {
            ProvenGroup group = ProvenGroup.of(evidence, certificates);
            groups.put(evidence.group(), group);
            heights.put(Topology.groupName(evidence.group()), group.height());
        }
        if (!heights.equals(answer.heights())) {
            throw new InvalidProof("the proof shows the heights " + heights + ", not " + answer.heights());
        }
        return groups;
    }
}
