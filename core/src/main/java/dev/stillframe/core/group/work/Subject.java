package dev.stillframe.core.group.work;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.group.catalog.Catalog;

/** The call or message that some service code is running for. */
public record Subject(String shard, String method, byte[] argument) {
    /** The same on every node. It covers the code, so that a deployment gives the call another chance. */
    public long fingerprint(Catalog catalog) {
        Encoder out = new Encoder().string(shard).string(method).bytes(argument);
        catalog.placements().forEach(placement -> placement.release().write(out));
        return new Decoder(Sha256.of(out.toBytes())).i64();
    }

    /** The same for every call of its method, in whichever shard. */
    long methodFingerprint(Catalog catalog) {
        return new Subject("", catalog.serviceNameOf(shard) + "." + method, new byte[0]).fingerprint(catalog);
    }

    public String path() {
        return shard + "." + method;
    }
}
