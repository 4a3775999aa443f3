package dev.stillframe.client;

import java.net.http.HttpHeaders;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Holds a reply to what its request sent. A proxy may drop some of that, or answer from a cache. Such a reply counts as
 * lost, so the call is tried again.
 */
final class ReplyChecks {
    private static final Pattern ISSUED = Pattern.compile("[\\w-]{32}");
    private static final Pattern IN_QUERY = Pattern.compile("[?&]token=([^&]*)");

    private static final int TOKEN_CHARS = 8;

    private static final String ADVICE =
            "The nodes must be of release 0.6.0 or later. A proxy must pass on the query, Idempotency-Key and every Stillframe- header, and must not cache replies";

    /** Ends its call, since each further try could run the update again. */
    static final Attempt.Refused RAN_WITHOUT_KEY =
            Attempt.Refused.byClient(Code.OUTCOME_UNKNOWN, "the reply does not repeat the idempotency key. " + ADVICE);

    private ReplyChecks() {}

    /** Null if {@code obeyed} repeats the request's consistency, the end of its token and its idempotency key. */
    static @Nullable Attempt mismatch(HttpHeaders request, String obeyed) {
        String key = request.firstValue("Idempotency-Key").orElse("");
        String token = request.firstValue("Stillframe-Token").orElse("");
        String consistency = request.firstValue("Stillframe-Consistency").orElse(key.isEmpty() ? "frame" : "fresh");
        String asked = consistency + "," + token.substring(Math.max(0, token.length() - TOKEN_CHARS)) + "," + key;
        if (obeyed.equals(asked)) {
            return null;
        }
        return !key.isEmpty() && obeyed.matches("[^,]*,[^,]*,")
                ? RAN_WITHOUT_KEY
                : new Attempt.Lost(true, false, "the reply is to '" + obeyed + "', not to '" + asked + "'. " + ADVICE);
    }

    /** What a reply from the state comes to if it repeats nothing. Null for a plain read, which its token is enough to check. */
    static @Nullable Attempt unconfirmed(HttpHeaders request) {
        if (request.firstValue("Idempotency-Key").isPresent()) {
            return RAN_WITHOUT_KEY;
        }
        return request.firstValue("Stillframe-Consistency").orElse("frame").equals("frame")
                ? null
                : new Attempt.Lost(true, false, "the reply does not repeat the consistency. " + ADVICE);
    }

    static Attempt ofRead(Token sent, Attempt reply) {
        Token got = reply.token();
        return got == null || got.frame() >= sent.frame() ? reply : unheeded(sent.frame());
    }

    /** A retry gets the frame of its first reply, but a token as new as the one that it sent. */
    static Attempt ofUpdate(Token sent, Attempt reply) {
        Token got = reply.token();
        return got == null || got.frame() >= sent.frame() || frameIn(got.text()).orElse(0) >= sent.frame()
                ? reply
                : unheeded(sent.frame());
    }

    /** A page is of the very frame of the token in its path, and changes begin there. A node of release 0.5.0 does not say where. */
    static Attempt ofTable(String path, Attempt reply) {
        Matcher token = IN_QUERY.matcher(path);
        OptionalLong sent = token.find() ? frameIn(token.group(1)) : OptionalLong.empty();
        if (sent.isEmpty() || !(reply instanceof Attempt.Answered answer)) {
            return reply;
        }
        long asked = sent.getAsLong();
        long frame = answer.token().frame();
        boolean heeded = answer.tree().has("rows")
                ? frame == asked
                : frame >= asked && answer.tree().path("since").asLong(asked) == asked;
        return heeded ? reply : unheeded(asked);
    }

    /** A token's text begins with its version and its frame. Empty for any other text. */
    static OptionalLong frameIn(String token) {
        return ISSUED.matcher(token).lookingAt()
                ? OptionalLong.of(ByteBuffer.wrap(Base64.getUrlDecoder().decode(token.substring(0, 12)))
                        .getLong(1))
                : OptionalLong.empty();
    }

    private static Attempt unheeded(long frame) {
        return new Attempt.Lost(
                true, false, "the reply ignores the token that was sent, of the frame " + frame + ". " + ADVICE);
    }
}
