package dev.stillframe.simulator.run;

import com.fasterxml.jackson.databind.JsonNode;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.reads.proof.Extract;
import dev.stillframe.core.reads.proof.Proof;
import dev.stillframe.core.reads.proof.Signature;
import dev.stillframe.core.reads.proof.Signer;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.history.Json;
import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Violation;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** Checks that each certificate in a proof was signed by a majority of the voters of the epoch that it names. */
final class CertificateWatch {
    /** {@code voters} is by name. A name that comes back has a new key. */
    private record Epoch(int majority, Map<String, Settings> voters) {}

    private final SimulatedCluster cluster;
    private final Coverage coverage;
    private final Consumer<Violation> violations;
    private final Map<Long, Epoch> epochs = new HashMap<>();

    CertificateWatch(SimulatedCluster cluster, Coverage coverage, Consumer<Violation> violations) {
        this.cluster = cluster;
        this.coverage = coverage;
        this.violations = violations;
    }

    /** It knows only the epochs during which this is called. */
    void noteEpoch() {
        Topology now = cluster.topology();
        epochs.computeIfAbsent(now.epoch(), _ -> {
            Map<String, Settings> voters = new HashMap<>();
            now.groupNumbers().stream()
                    .flatMap(group -> now.votersOf(group).stream())
                    .forEach(node ->
                            voters.put(now.nodeName(node), cluster.machine(node).settings()));
            return new Epoch(now.majority(), voters);
        });
    }

    void check(Answer proven) {
        noteEpoch();
        JsonNode answer = Json.parse(proven.json());
        for (JsonNode evidence : answer.at("/proof/groups")) {
            long number = evidence.get("epoch").asLong();
            Epoch epoch = epochs.get(number);
            // Signing is slow, and the first epoch has no other to be mixed with.
            if (epoch != null && cluster.topology().epoch() > 0) {
                coverage.add("certificates_after_changes", 1);
                long signed = evidence.get("certificate")
                        .valueStream()
                        .filter(signature -> isOfAVoter(signature, epoch, evidence, answer))
                        .count();
                if (signed < epoch.majority()) {
                    violations.accept(new Violation(
                            Rule.CERTIFICATE_OF_ONE_EPOCH,
                            "only " + signed + " voters of epoch " + number + " made " + evidence));
                }
            }
        }
    }

    /** An Ed25519 key makes the same signature each time. */
    private static boolean isOfAVoter(JsonNode signature, Epoch epoch, JsonNode evidence, JsonNode answer) {
        Settings voter = epoch.voters().get(signature.get("node").asText());
        if (voter == null) {
            return false;
        }
        var shown = new Extract(evidence.get("height").asLong(), bytes(evidence.get("rows")));
        byte[] statement = Signature.statement(
                Proof.FORMAT,
                bytes(answer.at("/proof/cluster")),
                voter.group(),
                evidence.get("epoch").asLong(),
                shown.digest(answer.get("frame").asLong()));
        return Arrays.equals(new Signer(voter).sign(statement), bytes(signature.get("signature")));
    }

    private static byte[] bytes(JsonNode base64) {
        return Base64.getDecoder().decode(base64.asText());
    }
}
