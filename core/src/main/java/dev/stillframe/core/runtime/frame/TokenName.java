package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.runtime.call.TokenMark;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a token says of the history that gave it: a group had a {@link NamedSeal} of this name, at {@code since} or later. Names are
 * drawn at random, so this tells two histories apart even if they have used the same stamps.
 *
 * <pre>
 * in a token: group (10 bits) | the name's last bits (20) | k (10), where since is 2^k seconds before the frame
 * </pre>
 */
record TokenName(int group, int bits, long since) {
    static final int BYTES = 5;

    /** What a token of the first version has. */
    static final long NONE = -1;

    private static final int NAME_BITS = 20;
    private static final int AGE_BITS = 10;
    private static final long LEAST_AGE_MICROS = 1_000_000;
    private static final int MOST_DOUBLINGS = 42;

    static int bitsOf(long name) {
        return (int) name & ((1 << NAME_BITS) - 1);
    }

    /** The age is coarse, so that all nodes mostly give one token for one frame. */
    static long pack(int group, NamedSeal seal, long frame) {
        long ages = Math.ceilDiv(Math.max(1, frame - seal.stamp()), LEAST_AGE_MICROS);
        int doublings = Long.SIZE - Long.numberOfLeadingZeros(ages - 1);
        return ((long) group << NAME_BITS | bitsOf(seal.name())) << AGE_BITS | doublings;
    }

    /** Those of a call's one or two tokens, which have passed {@link Tokens#frameOf}. */
    static List<TokenName> allIn(String tokens) {
        return Stream.of(TokenMark.newestOf(tokens), TokenMark.oldestOf(tokens))
                .filter(Objects::nonNull)
                .map(token -> of(TokenMark.signedPartOf(TokenMark.asIssued(token))))
                .filter(Objects::nonNull)
                .toList();
    }

    private static @Nullable TokenName of(byte[] token) {
        long packed = Tokens.nameIn(token);
        if (packed == NONE) {
            return null;
        }
        long frame = new Decoder(token, 1, Long.BYTES).i64();
        int doublings = Math.min((int) packed & ((1 << AGE_BITS) - 1), MOST_DOUBLINGS);
        return new TokenName(
                (int) (packed >> (NAME_BITS + AGE_BITS)),
                bitsOf(packed >> AGE_BITS),
                frame - (LEAST_AGE_MICROS << doublings));
    }
}
