package dev.stillframe.client;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Holds a reply to the token that its request sent. A proxy may drop that token, or answer from a cache. Such a reply counts as
 * lost, so the call is tried again.
 */
final class ReplyChecks {
    private static final Pattern ISSUED = Pattern.compile("[\\w-]{32}");
    private static final Pattern IN_QUERY = Pattern.compile("[?&]token=([^&]*)");

    private ReplyChecks() {}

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
                true,
                false,
                "the reply ignores the token that was sent, of the frame " + frame
                        + ". A proxy must pass on the query and every Stillframe- header, and must not cache replies");
    }
}
