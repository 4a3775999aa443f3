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
import java.util.function.Supplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** A token is a frame and its MAC under the cluster's secret, so nobody can forge one or bring it from elsewhere. */
public final class Tokens {
    private static final int VERSION = 1;
    private static final int SIGNED_BYTES = 9;
    private static final int TOKEN_BYTES = 24;
    private static final int SLOTS = 1 << 13;

    private static final JsonOutput.Literal BEFORE_HEIGHTS = JsonOutput.Literal.of(",\"heights\":");

    private final Supplier<Secrets> secrets;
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

    public Tokens(Supplier<Secrets> secrets) {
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
            lastToken = Base64.getUrlEncoder().encodeToString(sign(frame, TokenMark.NONE));
        }
        return lastToken;
    }

    public String issue(long frame, long mark) {
        return mark == TokenMark.NONE
                ? issue(frame)
                : Base64.getUrlEncoder().encodeToString(sign(frame, mark)) + TokenMark.text(mark);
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
        if (!MessageDigest.isEqual(bytes, sign(frame, mark)) && !isOfAnotherSecret(bytes, frame, mark)) {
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
                .anyMatch(secret -> MessageDigest.isEqual(token, sign(macOf(secret), frame, mark)));
    }

    @SuppressWarnings("ReferenceEquality")
    private byte[] sign(long frame, long mark) {
        if (secrets.get() != keyed) {
            keyed = secrets.get();
            mac = macOf(keyed.current());
            Arrays.fill(signed, (byte) 0);
        }
        if (mark != TokenMark.NONE || (signed.length == 0 && ++signatures < SLOTS)) {
            return sign(mac, frame, mark);
        }
        if (signed.length == 0) {
            signed = new byte[SLOTS * TOKEN_BYTES];
        }
        int at = TOKEN_BYTES * ((int) ((frame * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) & (SLOTS - 1));
        if (signed[at] != VERSION || new Decoder(signed, at + 1, Long.BYTES).i64() != frame) {
            System.arraycopy(sign(mac, frame, mark), 0, signed, at, TOKEN_BYTES);
        }
        return Arrays.copyOfRange(signed, at, at + TOKEN_BYTES);
    }

    private static byte[] sign(Mac mac, long frame, long mark) {
        Encoder out = new Encoder(TOKEN_BYTES).u8(VERSION).i64(frame);
        mac.update(out.buffer(), 0, SIGNED_BYTES);
        if (mark != TokenMark.NONE) {
            mac.update(new Encoder().i64(mark).toBytes());
        }
        return out.raw(mac.doFinal(), 0, TOKEN_BYTES - SIGNED_BYTES).toBytes();
    }
}
