package dev.stillframe.client;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The newest token of a client's own calls, and the newest that it has from elsewhere. Only the first shows whether the client
 * has seen updates that a group then lost, so a later one from elsewhere must not replace it.
 */
final class SeenTokens {
    private @Nullable Token own;
    private @Nullable Token observed;

    synchronized void answered(Token token) {
        own = newer(own, token);
    }

    synchronized void observe(Token token) {
        observed = newer(observed, token);
    }

    synchronized void forget() {
        own = null;
        observed = null;
    }

    synchronized Optional<Token> newest() {
        return Optional.ofNullable(observed == null ? own : newer(own, observed));
    }

    /** What a call sends as its token. */
    synchronized Optional<String> header() {
        return own != null && observed != null && observed.frame() > own.frame()
                ? Optional.of(observed.text() + "~" + own.text())
                : newest().map(Token::text);
    }

    private static Token newer(@Nullable Token kept, Token seen) {
        return kept == null || seen.frame() > kept.frame() ? seen : kept;
    }
}
