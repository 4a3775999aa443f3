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
 */
public record Attested(
        long id, byte[] digest, byte[] signature, @Nullable Shown shown, Hindrance hindrance) implements LinkMessage {
    /** Why a replica has not done as it was asked. Those after {@code TOO_LARGE} are sent from cluster version 3 on. */
    public enum Hindrance {
        NONE,
        /** No proof could hold the rows. */
        TOO_LARGE,
        /** The frame has left the replica's window. */
        TOO_OLD,
        /** It has no room or no time. */
        BUSY
    }

    public static Attested read(Decoder in) {
        return new Attested(in.i64(), in.raw(Sha256.BYTES), in.bytes(), readShown(in), in.oneOf(Hindrance.values()));
    }

    static Attested hindered(long id, Hindrance hindrance) {
        return new Attested(id, new byte[Sha256.BYTES], new byte[0], null, hindrance);
    }

    @Override
    public Tag tag() {
        return Tag.ATTESTED;
    }

    @Override
    public void write(Encoder out) {
        out.i64(id).raw(digest).bytes(signature).varint(shown == null ? 0 : shown.format());
        if (shown != null) {
            shown.write(out);
        }
        out.varint(hindrance.ordinal());
    }

    private static @Nullable Shown readShown(Decoder in) {
        return switch (in.below(Extract.FORMAT + 1)) {
            case Excerpt.FORMAT -> Excerpt.read(in);
            case Extract.FORMAT -> Extract.read(in);
            default -> null;
        };
    }
}
