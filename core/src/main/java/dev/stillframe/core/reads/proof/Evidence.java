package dev.stillframe.core.reads.proof;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.Header;
import java.io.IOException;
import java.util.List;

/**
 * One group's part of a proof.
 *
 * @param certificate a majority's signatures of the excerpt's last header
 */
public record Evidence(int group, Excerpt excerpt, List<Signature> certificate) {
    void write(Encoder out) {
        excerpt.write(out.varint(group));
        out.list(certificate, (signature, to) -> to.varint(signature.node()).bytes(signature.bytes()));
    }

    void writeJson(Topology topology, JsonGenerator out) throws IOException {
        out.writeStartObject();
        out.writeStringField("group", Topology.groupName(group));
        out.writeArrayFieldStart("headers");
        for (Header header : excerpt.headers()) {
            Encoder encoded = new Encoder();
            header.write(encoded);
            out.writeBinary(encoded.toBytes());
        }
        out.writeEndArray();
        out.writeArrayFieldStart("certificate");
        for (Signature signature : certificate) {
            out.writeStartObject();
            out.writeStringField("node", topology.nodeName(signature.node()));
            out.writeBinaryField("signature", signature.bytes());
            out.writeEndObject();
        }
        out.writeEndArray();
        out.writeBinaryField("rows", excerpt.rows());
        out.writeEndObject();
    }
}
