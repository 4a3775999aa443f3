package dev.stillframe.core.work;

import dev.stillframe.core.catalog.Catalog;
import dev.stillframe.core.wire.Decoder;
import dev.stillframe.core.wire.Encoder;
import dev.stillframe.core.wire.Sha256;

/** The call or message that some service code is running for. */
public record Subject(String shard, String method, byte[] argument) {
    /** The same on every node. It covers the code, so that a deployment gives the call another chance. */
    public long fingerprint(Catalog catalog) {
        Encoder out = new Encoder().string(shard).string(method).bytes(argument);
        catalog.placements().forEach(placement -> placement.release().write(out));
        return new Decoder(Sha256.of(out.toBytes())).i64();
    }

    public String path() {
        return shard + "." + method;
    }
}
