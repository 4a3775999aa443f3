package dev.stillframe.core.runtime.frame;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.call.Refusal;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** A token is a frame and its MAC under the cluster's secret, so nobody can forge one or bring it from elsewhere. */
public final class Tokens {
    private static final int VERSION = 1;
    private static final int SIGNED_BYTES = 9;
    private static final int TOKEN_BYTES = 24;
    private static final int TOKEN_CHARS = 32;

    private final Mac mac;
    private long lastFrame = -1;
    private String lastToken = "";

    public Tokens(byte[] secret) {
        try {
            mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(secret, mac.getAlgorithm()));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has HmacSHA256", e);
        }
    }

    public String issue(long frame) {
        if (frame != lastFrame) {
            lastFrame = frame;
            lastToken = Base64.getUrlEncoder().encodeToString(sign(frame));
        }
        return lastToken;
    }

    /** The token's frame, or 0 for no token. */
    public long frameOf(@Nullable String token) throws Refusal {
        if (token == null) {
            return 0;
        }
        byte[] bytes = decode(token);
        if (bytes.length != TOKEN_BYTES) {
            throw new Refusal(Code.BAD_TOKEN, "this is not a token: send back the \"token\" of an answer, unchanged");
        }
        long frame = new Decoder(bytes, 1, Long.BYTES).i64();
        if (!MessageDigest.isEqual(bytes, sign(frame))) {
            throw new Refusal(
                    Code.BAD_TOKEN,
                    "this cluster did not issue the token: it was altered, or is from another cluster or from before a restore");
        }
        return frame;
    }

    /** Writes the fields that every answer has after its result. */
    public void writeJson(Heights heights, long frame, JsonGenerator out) throws IOException {
        heights.writeJson("heights", out);
        out.writeStringField("frame", Long.toString(frame));
        out.writeStringField("token", issue(frame));
    }

    private static byte[] decode(String token) {
        try {
            return token.length() == TOKEN_CHARS ? Base64.getUrlDecoder().decode(token) : new byte[0];
        } catch (IllegalArgumentException e) {
            return new byte[0];
        }
    }

    private byte[] sign(long frame) {
        Encoder out = new Encoder(TOKEN_BYTES).u8(VERSION).i64(frame);
        mac.update(out.buffer(), 0, SIGNED_BYTES);
        return out.raw(mac.doFinal(), 0, TOKEN_BYTES - SIGNED_BYTES).toBytes();
    }
}
