package dev.stillframe.core.runtime.frame;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.stillframe.core.base.cluster.Secrets;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.JsonOutput;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.TokenMark;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * A token is a frame and its MAC under the cluster's secret, so nobody can forge one or bring it from elsewhere. In its second version,
 * a {@link TokenName} lies between the two, and the MAC is shorter by as much.
 */
public final class Tokens {
    private static final int UNNAMED = 1;
    private static final int NAMED = 2;
    private static final int NAME_AT = 1 + Long.BYTES;

    /** Where the name begins in a token's text. */
    static final int NAME_CHAR = NAME_AT / 3 * 4;

    /** How the text of a token with no name begins. */
    static final String UNNAMED_START = "AQ";

    /** These have the group and the name, and not the age. */
    private static final int NAME_CHARS = 5;

    private static final int TOKEN_BYTES = 24;
    private static final int SLOTS = 1 << 13;

    private static final JsonOutput.Literal BEFORE_HEIGHTS = JsonOutput.Literal.of(",\"heights\":");

    private final Supplier<Secrets> secrets;
    private final LongUnaryOperator names;
    private Secrets keyed;
    private Mac mac;

    /** Tokens without a mark, by their frames, since many sessions hold each. It is empty until as many have been signed as it has slots. */
    private byte[] signed = {};

    private int signatures;
    private long lastFrame = -1;
    private String lastToken = "";

    /** How answers end that give the token of their own frame. Those that follow one another mostly share that. */
    private byte[] ending = {};

    private long endingFrame = -1;

    /** Issues tokens that name no history, and so depend on their frames alone. {@link Frames#newTokens} gives the others. */
    public Tokens(Supplier<Secrets> secrets) {
        this(secrets, _ -> TokenName.NONE);
    }

    /** {@code names} gives the packed {@link TokenName} for a frame. */
    Tokens(Supplier<Secrets> secrets, LongUnaryOperator names) {
        this.names = names;
        this.secrets = secrets;
        this.keyed = secrets.get();
        this.mac = macOf(keyed.current());
    }

    private static Mac macOf(byte[] secret) {
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(secret, mac.getAlgorithm()));
            return mac;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has HmacSHA256", e);
        }
    }

    public String issue(long frame) {
        if (frame != lastFrame) {
            lastFrame = frame;
            lastToken = Base64.getUrlEncoder().encodeToString(sign(frame, names.applyAsLong(frame), TokenMark.NONE));
        }
        return lastToken;
    }

    public String issue(long frame, long mark) {
        return mark == TokenMark.NONE
                ? issue(frame)
                : Base64.getUrlEncoder().encodeToString(sign(frame, names.applyAsLong(frame), mark))
                        + TokenMark.text(mark);
    }

    /** The token's frame, or 0 for no token. */
    public long frameOf(@Nullable String tokens) throws Refusal {
        if (tokens == null) {
            return 0;
        }
        String oldest = TokenMark.oldestOf(tokens);
        if (oldest != null) {
            var _ = checkedFrameOf(oldest);
        }
        return checkedFrameOf(TokenMark.newestOf(tokens));
    }

    private long checkedFrameOf(String sent) throws Refusal {
        String token = TokenMark.asIssued(sent);
        byte[] bytes = TokenMark.signedPartOf(token);
        if (bytes.length != TOKEN_BYTES) {
            throw new Refusal(Code.BAD_TOKEN, "this is not a token: send back the \"token\" of an answer, unchanged");
        }
        long frame = new Decoder(bytes, 1, Long.BYTES).i64();
        long mark = TokenMark.of(token);
        if (!MessageDigest.isEqual(bytes, sign(frame, nameIn(bytes), mark)) && !isOfAnotherSecret(bytes, frame, mark)) {
            throw new Refusal(
                    Code.BAD_TOKEN,
                    "this cluster did not issue the token: it was altered, or is from another cluster or from before a restore");
        }
        return frame;
    }

    /** The frame that a token names, unchecked, or 0 if it is no token. */
    public static long claimedFrameOf(String token) {
        return TokenMark.frameOf(token);
    }

    /** Writes the fields that every answer has after its result, each after its comma. */
    public void writeJson(Heights heights, long frame, JsonOutput out) {
        writeJson(heights, frame, frame, TokenMark.NONE, out);
    }

    /** The same, for a caller that has seen a frame which may be later, and whose token must not go back, and keep its mark. */
    public void writeJson(Heights heights, long frame, long seen, long mark, JsonOutput out) {
        out.write(BEFORE_HEIGHTS);
        heights.writeJson(out);
        if (seen > frame || mark != TokenMark.NONE) {
            out.write(endingOf(frame, issue(Math.max(frame, seen), mark)));
            return;
        }
        if (frame != endingFrame) {
            endingFrame = frame;
            ending = endingOf(frame, issue(frame));
        }
        out.write(ending);
    }

    private static byte[] endingOf(long frame, String token) {
        return (",\"frame\":\"" + frame + "\",\"token\":\"" + token + "\"").getBytes(ISO_8859_1);
    }

    private boolean isOfAnotherSecret(byte[] token, long frame, long mark) {
        return keyed.vouchingFor(frame)
                .anyMatch(secret -> MessageDigest.isEqual(token, sign(macOf(secret), frame, nameIn(token), mark)));
    }

    @SuppressWarnings("ReferenceEquality")
    private byte[] sign(long frame, long name, long mark) {
        if (secrets.get() != keyed) {
            keyed = secrets.get();
            mac = macOf(keyed.current());
            Arrays.fill(signed, (byte) 0);
        }
        if (mark != TokenMark.NONE || (signed.length == 0 && ++signatures < SLOTS)) {
            return sign(mac, frame, name, mark);
        }
        if (signed.length == 0) {
            signed = new byte[SLOTS * TOKEN_BYTES];
        }
        int at = TOKEN_BYTES * ((int) (((frame + name) * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) & (SLOTS - 1));
        if (signed[at] == 0 || new Decoder(signed, at + 1, Long.BYTES).i64() != frame || nameAt(signed, at) != name) {
            System.arraycopy(sign(mac, frame, name, mark), 0, signed, at, TOKEN_BYTES);
        }
        return Arrays.copyOfRange(signed, at, at + TOKEN_BYTES);
    }

    private static byte[] sign(Mac mac, long frame, long name, long mark) {
        Encoder out = new Encoder(TOKEN_BYTES)
                .u8(name == TokenName.NONE ? UNNAMED : NAMED)
                .i64(frame);
        if (name != TokenName.NONE) {
            out.raw(bytesOf(name), 0, TokenName.BYTES);
        }
        mac.update(out.buffer(), 0, out.size());
        if (mark != TokenMark.NONE) {
            mac.update(new Encoder().i64(mark).toBytes());
        }
        return out.raw(mac.doFinal(), 0, TOKEN_BYTES - out.size()).toBytes();
    }

    /** The packed {@link TokenName}. */
    static long nameIn(byte[] token) {
        return nameAt(token, 0);
    }

    private static long nameAt(byte[] tokens, int at) {
        return tokens[at] == NAMED
                ? new Decoder(tokens, at + NAME_AT, Long.BYTES).i64() >>> (Long.SIZE - Byte.SIZE * TokenName.BYTES)
                : TokenName.NONE;
    }

    /** What a token with this name has from {@link #NAME_CHAR} on, whatever its age. */
    static String textOf(long name) {
        return Base64.getUrlEncoder().encodeToString(bytesOf(name)).substring(0, NAME_CHARS);
    }

    private static byte[] bytesOf(long name) {
        return new Encoder(Long.BYTES)
                .i64(name << (Long.SIZE - Byte.SIZE * TokenName.BYTES))
                .toBytes();
    }
}
