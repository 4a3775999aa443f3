package dev.stillframe.core.reads.proof;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import org.jspecify.annotations.Nullable;

/**
 * The answer to an {@link Attest}.
 *
 * @param epoch the one that the signer runs under, which its signature names
 * @param majority how many of that epoch's voters make a certificate
 * @param digest what the signature is of
 */
public record Attested(
        long id,
        long epoch,
        int majority,
        byte[] digest,
        byte[] signature,
        @Nullable Extract shown,
        Hindrance hindrance)
        implements LinkMessage {
    /** Why a replica has not done as it was asked. */
    public enum Hindrance {
        NONE,
        /** No proof could hold the rows. */
        TOO_LARGE,
        /** The frame has left the replica's window. */
        TOO_OLD,
        /** It has no room or no time. */
        BUSY,
        /** It does not vote in the epoch that it runs under. */
        NO_VOTE
    }

    public static Attested read(Decoder in) {
        return new Attested(
                in.i64(),
                in.varint(),
                in.below(Topology.MOST_REPLICAS + 1),
                in.raw(Sha256.BYTES),
                in.bytes(),
                in.bool() ? Extract.read(in) : null,
                in.oneOf(Hindrance.values()));
    }

    static Attested hindered(long id, Hindrance hindrance) {
        return new Attested(id, 0, 0, new byte[Sha256.BYTES], new byte[0], null, hindrance);
    }

    Attested withoutRows() {
        return new Attested(id, epoch, majority, digest, signature, null, hindrance);
    }

    @Override
    public Tag tag() {
        return Tag.ATTESTED;
    }

    @Override
    public void write(Encoder out) {
        out.i64(id).varint(epoch).varint(majority).raw(digest).bytes(signature).bool(shown != null);
        if (shown != null) {
            shown.write(out);
        }
        out.varint(hindrance.ordinal());
    }
}
