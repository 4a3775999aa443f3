package dev.stillframe.core.reads.proof;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Encoder;
import java.io.IOException;
import java.util.List;

/**
 * One group's part of a proof.
 *
 * @param epoch the one that every signature names
 * @param certificate signatures of the {@link Shown#digest}, by a majority of the group's voters in that epoch
 */
public record Evidence(int group, long epoch, Shown shown, List<Signature> certificate) {
    /** The epoch in a saved proof of format 1 or 2, whose signatures name none. */
    public static final long NO_EPOCH = -1;

    void write(Encoder out) {
        out.varint(group);
        shown.write(epoch == NO_EPOCH ? out : out.varint(epoch));
        out.list(certificate, (signature, to) -> to.varint(signature.node()).bytes(signature.bytes()));
    }

    void writeJson(Topology topology, JsonGenerator out) throws IOException {
        out.writeStartObject();
        out.writeStringField("group", Topology.groupName(group));
        out.writeNumberField("epoch", epoch);
        out.writeNumberField("height", shown.height());
        out.writeArrayFieldStart("certificate");
        for (Signature signature : certificate) {
            out.writeStartObject();
            out.writeStringField("node", topology.nodeName(signature.node()));
            out.writeBinaryField("signature", signature.bytes());
            out.writeEndObject();
        }
        out.writeEndArray();
        out.writeBinaryField("rows", shown.rows());
        out.writeEndObject();
    }
}
