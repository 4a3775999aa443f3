package dev.stillframe.core.across.outside;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.HexFormat;

/**
 * One page of an operator's way through a group's outside calls, in the order of their ids.
 *
 * @param endpoint empty for any
 * @param inDoubtToo the operator's consent to repeat what may have taken effect
 */
public record CallQuery(String endpoint, boolean onlyFailed, boolean inDoubtToo, long firstId, long lastId) {
    public static CallQuery parse(String text) {
        Decoder in = new Decoder(HexFormat.of().parseHex(text));
        return new CallQuery(in.string(), in.bool(), in.bool(), in.varint(), in.varint());
    }

    public String toText() {
        Encoder out = new Encoder().string(endpoint).bool(onlyFailed).bool(inDoubtToo);
        return HexFormat.of().formatHex(out.varint(firstId).varint(lastId).toBytes());
    }

    public CallQuery from(long id) {
        return new CallQuery(endpoint, onlyFailed, inDoubtToo, id, lastId);
    }

    public boolean takes(OutsideCall call) {
        return (endpoint.isEmpty() || endpoint.equals(call.request().endpoint())) && (call.failed() || !onlyFailed);
    }
}
