package dev.stillframe.core.reads.proof;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import org.jspecify.annotations.Nullable;

/**
 * The answer to an {@link Attest}.
 *
 * @param digest what the signature is of
 * @param tooLarge whether the excerpt was left out because no proof could hold it
 */
public record Attested(
        long id, byte[] digest, byte[] signature, @Nullable Excerpt excerpt, boolean tooLarge) implements LinkMessage {
    public static Attested read(Decoder in) {
        return new Attested(in.i64(), in.raw(Sha256.BYTES), in.bytes(), in.bool() ? Excerpt.read(in) : null, in.bool());
    }

    /** Says that the frame has left this replica's window. It is sent from cluster version 3 on. */
    static Attested tooOld(long id) {
        return new Attested(id, new byte[Sha256.BYTES], new byte[0], null, false);
    }

    boolean isTooOld() {
        return signature.length == 0;
    }

    @Override
    public Tag tag() {
        return Tag.ATTESTED;
    }

    @Override
    public void write(Encoder out) {
        out.i64(id).raw(digest).bytes(signature).bool(excerpt != null);
        if (excerpt != null) {
            excerpt.write(out);
        }
        out.bool(tooLarge);
    }
}
