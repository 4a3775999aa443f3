package dev.stillframe.verifier;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.reads.proof.Evidence;
import dev.stillframe.core.reads.proof.Signature;
import dev.stillframe.simulator.SimulatedCluster;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** Holds every node's private key, and will sign anything. */
record Forger(Topology topology, List<byte[]> signingKeys) {
    static Forger of(SimulatedCluster cluster) {
        return new Forger(
                cluster.topology(),
                IntStream.range(0, cluster.topology().nodes())
                        .mapToObj(node -> cluster.machine(node).settings().signingKey())
                        .toList());
    }

    byte[] publicKey(int node) {
        return new Ed25519PrivateKeyParameters(signingKeys.get(node))
                .generatePublicKey()
                .getEncoded();
    }

    PublicKeys publicKeys(Signers signers) {
        return new PublicKeys(
                topology,
                IntStream.range(0, signingKeys.size())
                        .mapToObj(node -> List.of(publicKey(node)))
                        .toList(),
                signers);
    }

    /** The answer as its node would send it if that node lied: with its own signature made afresh. */
    byte[] signedAfresh(ObjectNode answer) throws InvalidProof {
        SavedAnswer saved = SavedAnswer.parse(Shop.bytes(answer), topology);
        answer.withObject("/proof")
                .put("signature", sign(saved.proof().node(), saved.proof().statement(saved.frame(), saved.token())));
        return Shop.bytes(answer);
    }

    /** An answer of one group, with a certificate of these nodes. With {@link Evidence#NO_EPOCH} it has format 2. */
    byte[] certified(ObjectNode honest, long epoch, int... nodes) throws InvalidProof {
        return certified(honest, epoch, _ -> nodes);
    }

    /** The answer in format 2, certified by the replicas that have certified it. */
    byte[] inOlderFormat(ObjectNode honest) throws InvalidProof {
        return certified(honest, Evidence.NO_EPOCH, Forger::signersOf);
    }

    /** The same in format 3, for a cluster that is in its first epoch. */
    byte[] inFormat3(ObjectNode honest) throws InvalidProof {
        return inFormat(3, honest);
    }

    byte[] inFormat(int format, ObjectNode honest) throws InvalidProof {
        ObjectNode answer = honest.deepCopy();
        answer.withObject("/proof").put("format", format).remove("shard");
        return certified(answer, 0, Forger::signersOf);
    }

    private static int[] signersOf(Evidence evidence) {
        return evidence.certificate().stream().mapToInt(Signature::node).toArray();
    }

    private byte[] certified(ObjectNode honest, long epoch, Function<Evidence, int[]> signers) throws InvalidProof {
        SavedAnswer saved = SavedAnswer.parse(Shop.bytes(honest), topology);
        ObjectNode answer = honest.deepCopy();
        for (int place = 0; place < saved.proof().groups().size(); place++) {
            Evidence evidence = saved.proof().groups().get(place);
            ObjectNode group = answer.withObject("/proof/groups/" + place).put("epoch", epoch);
            if (epoch == Evidence.NO_EPOCH) {
                answer.withObject("/proof").put("format", 2);
                group.remove("epoch");
            }
            byte[] statement = Signature.statement(
                    answer.at("/proof/format").asInt(),
                    saved.proof().cluster(),
                    evidence.group(),
                    epoch,
                    evidence.shown().digest(saved.frame()));
            ArrayNode certificate = group.putArray("certificate");
            for (int node : signers.apply(evidence)) {
                certificate.addObject().put("node", topology.nodeName(node)).put("signature", sign(node, statement));
            }
        }
        return signedAfresh(answer);
    }

    private byte[] sign(int node, byte[] statement) {
        byte[] signature = new byte[Ed25519.SIGNATURE_SIZE];
        Ed25519.sign(signingKeys.get(node), 0, statement, 0, statement.length, signature, 0);
        return signature;
    }
}
