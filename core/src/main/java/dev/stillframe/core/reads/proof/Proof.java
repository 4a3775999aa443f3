package dev.stillframe.core.reads.proof;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.runtime.call.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that it takes to run a read again, and to trust the rows that it runs on.
 *
 * @param format {@link #FORMAT}, unless the proof was saved under an earlier release
 * @param cluster names one history of a cluster, so that evidence from before and after a restore cannot be mixed
 * @param node the node that ran the read. Up to format 4, its group decides the shard of a call with a null key
 * @param groups one for each of the answer's heights
 * @param shard the one that the node picked for a null key. Around a move, the groups' own rows fit more than one
 */
public record Proof(
        int format,
        byte[] cluster,
        int node,
        Call call,
        List<Evidence> groups,
        @Nullable String shard) {
    /** It may name a shard, and its read ran without the faults of cluster version 5. */
    public static final int FORMAT = 5;

    /** It has the fields of the one before, but its read ran without the faults of cluster version 4. */
    public static final int FORMAT_OF_VERSION_5 = 4;

    /** The first whose signatures name an epoch. */
    public static final int FORMAT_WITH_EPOCHS = 3;

    /** The most that the rows of one proof may take, before base64. */
    public static final int MOST_BYTES = 8 << 20;

    public Proof(int format, byte[] cluster, int node, Call call, List<Evidence> groups) {
        this(format, cluster, node, call, groups, null);
    }

    /**
     * What the client asked.
     *
     * @param argument JSON, exactly as it was sent
     */
    public record Call(String service, String method, String argument, String caller) {}

    /** Whether the node's signature covers the answer's trace. In the oldest saved proofs it does not. */
    public boolean coversTrace() {
        return groups.stream().anyMatch(group -> !(group.shown() instanceof Excerpt excerpt) || excerpt.coversTrace());
    }

    /** The statement of an answer with no trace, whose node has a group or began at the very first. */
    public byte[] statement(long frame, String token) {
        return statement(frame, token, null, 0);
    }

    /**
     * What the answering node signs. Certificates cannot cover the call, the frame or the token, and several may fit
     * the same rows. This signature is why nobody can swap them afterwards.
     *
     * @param trace the {@link TraceDigest} of the answer's trace, if it has one
     * @param firstGroup the group by which a node that has none chose the shard for a null key. It is 0 for any other node
     */
    public byte[] statement(long frame, String token, byte @Nullable [] trace, int firstGroup) {
        Encoder out = new Encoder().string("stillframe answer").varint(format);
        out.bytes(cluster).varint(node).i64(frame).string(token);
        out.string(call.service).string(call.method).string(call.argument).string(call.caller);
        out.list(groups, Evidence::write);
        if (trace != null && coversTrace()) {
            out.bytes(trace);
        }
        if (firstGroup != 0 && format > FORMAT_WITH_EPOCHS) {
            out.varint(firstGroup);
        }
        if (shard != null) {
            out.string("shard").string(shard);
        }
        return Sha256.of(out.toBytes());
    }

    /** The {@code proof} of an answer. {@code signature} is the node's, of the {@link #statement}. */
    public byte[] toJson(Topology topology, byte[] signature) {
        return Json.object(out -> {
            out.writeNumberField("format", format);
            out.writeObjectFieldStart("call");
            out.writeStringField("service", call.service);
            out.writeStringField("method", call.method);
            out.writeStringField("argument", call.argument);
            out.writeStringField("caller", call.caller);
            out.writeEndObject();
            out.writeBinaryField("cluster", cluster);
            out.writeStringField("node", topology.nodeName(node));
            if (shard != null) {
                out.writeStringField("shard", shard);
            }
            out.writeBinaryField("signature", signature);
            out.writeArrayFieldStart("groups");
            for (Evidence evidence : groups) {
                evidence.writeJson(topology, out);
            }
            out.writeEndArray();
        });
    }
}
