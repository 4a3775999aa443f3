package dev.stillframe.core.reads.export;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Refusal;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/**
 * A place among a table's rows, which go shard by shard and then by key.
 *
 * @param generation how often the service had been resharded when the first page was read
 * @param from the first key, without its table's prefix
 */
record Page(long generation, int shard, byte[] from) {
    static final Page FIRST = new Page(-1, 0, new byte[0]);

    static Page read(Decoder in) {
        return new Page(in.varint() - 1, in.below(Integer.MAX_VALUE), in.bytes());
    }

    /** The page that a client names, where no text means the first. */
    static Page parse(@Nullable String text) throws Refusal {
        try {
            return text == null
                    ? FIRST
                    : read(new Decoder(Base64.getUrlDecoder().decode(text)));
        } catch (IllegalArgumentException | MalformedException _) {
            throw new Refusal(Code.BAD_REQUEST, "this is not a page: send back the \"next\" of an answer, unchanged");
        }
    }

    Encoder write(Encoder out) {
        return out.varint(generation + 1).varint(shard).bytes(from);
    }

    String text() {
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(write(new Encoder()).toBytes());
    }
}
