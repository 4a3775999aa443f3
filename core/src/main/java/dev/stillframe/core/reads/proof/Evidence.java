package dev.stillframe.core.reads.proof;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Encoder;
import java.io.IOException;
import java.util.List;

/**
 * One group's part of a proof.
 *
 * @param certificate a majority's signatures of the {@link Shown#digest}
 */
public record Evidence(int group, Shown shown, List<Signature> certificate) {
    void write(Encoder out) {
        shown.write(out.varint(group));
        out.list(certificate, (signature, to) -> to.varint(signature.node()).bytes(signature.bytes()));
    }

    void writeJson(Topology topology, JsonGenerator out) throws IOException {
        out.writeStartObject();
        out.writeStringField("group", Topology.groupName(group));
        shown.writeHeight(out);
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
