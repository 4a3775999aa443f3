package dev.stillframe.core.updates.block;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;
import java.nio.charset.StandardCharsets;

/** The 96 bits by which a receipt is known within its shard. A new key is taken for one of 36 million others once in 10^21. */
public record ReceiptId(long high, int low) {
    static final int BYTES = Long.BYTES + Integer.BYTES;

    public static ReceiptId of(Identity identity) {
        return switch (identity) {
            case Identity.Key key -> of(key.key());
            // Numbers are consecutive, and an index needs them spread. An odd factor loses nothing.
            case Identity.Attempt attempt ->
                new ReceiptId(attempt.number() * 0x9E3779B97F4A7C15L, (int) attempt.expires());
        };
    }

    static ReceiptId of(String key) {
        return read(new Decoder(Sha256.of(key.getBytes(StandardCharsets.UTF_8))));
    }

    static ReceiptId read(Decoder in) {
        return new ReceiptId(in.i64(), in.i32());
    }

    void write(Encoder out) {
        out.i64(high).i32(low);
    }
}
