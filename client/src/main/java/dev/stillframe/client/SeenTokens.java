package dev.stillframe.client;

import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The tokens that a client has seen. Any of them may be of a history that a group has lost, and only the answer to a call that
 * sent it can stand in for it. So a call sends the span of all the others, by its two ends.
 */
final class SeenTokens {
    /** A token that descends from one of a lost history ends with that one's frame. */
    private static final Pattern MARKED = Pattern.compile(".{32}[0-9a-f]{16}");

    private static final Pattern BOTH_ENDS = Pattern.compile("([^~]+)~([\\w-]{32}.*)");

    /** @param forgets how often the client had forgotten its tokens by then */
    record Span(Token newest, Token oldest, int forgets) {
        /** What a call sends as its token. */
        String header() {
            return newest.equals(oldest) ? newest.text() : newest.text() + "~" + oldest.text();
        }
    }

    private @Nullable Span span;
    private int forgets;

    /** The table whose follower gave the only token, if one did. */
    private @Nullable String onlyTable;

    /** Takes the token of the answer to a call that sent this span, or none. */
    synchronized void answered(@Nullable Span sent, Token token) {
        if (sent == null) {
            observe(token);
            return;
        }
        if (sent.forgets() != forgets) {
            // Its mark would bring back what was forgotten. With the dot, only its frame counts.
            observe(isMarked(token) ? new Token(token.frame(), token.text() + ".") : token);
            return;
        }
        if (span != null && since(span.oldest()) >= since(sent.oldest())) {
            Token oldest = since(span.oldest()) > since(sent.newest()) ? span.oldest() : sent.newest();
            span = span.newest().frame() > sent.newest().frame() ? new Span(span.newest(), oldest, forgets) : null;
        }
        if (token.frame() >= sent.newest().frame()) {
            observe(token);
        } else {
            // A retry gets the frame of its first reply, but a token as new as the one that it sent.
            observe(isMarked(token) ? new Token(sent.newest().frame(), token.text()) : sent.newest());
        }
    }

    /** Takes the tokens of a watch that sent this span. Each of its events answers the one before. */
    synchronized Consumer<Token> streamAfter(@Nullable Span sent) {
        int before = sent == null ? forgets : sent.forgets();
        var last = new AtomicReference<@Nullable Span>(sent);
        return token -> answered(last.getAndSet(new Span(token, token, before)), token);
    }

    /** Takes the answer to a follower's request. It stands in only for a token of the same table, which that request sent. */
    synchronized void followed(String path, Token token) {
        String table = path.substring(0, path.lastIndexOf('/'));
        boolean alone = span == null
                || (table.equals(onlyTable)
                        && path.contains("token=" + span.newest().text()));
        span = alone ? null : span;
        observe(token);
        onlyTable = alone ? table : null;
    }

    synchronized void observe(Token token) {
        onlyTable = null;
        span = span == null
                ? new Span(token, token, forgets)
                : new Span(
                        token.frame() > span.newest().frame() ? token : span.newest(),
                        since(token) < since(span.oldest()) ? token : span.oldest(),
                        forgets);
    }

    synchronized void forget() {
        span = null;
        forgets++;
    }

    synchronized Optional<Span> span() {
        return Optional.ofNullable(span);
    }

    /** One token that stands for the whole span. */
    Optional<Token> handOn() {
        return span().map(all -> new Token(all.newest().frame(), all.header()));
    }

    /** Takes a token, which another client may have handed on. */
    synchronized void takeOver(Token token) {
        Matcher ends = BOTH_ENDS.matcher(token.text());
        if (!ends.matches()) {
            observe(token);
            return;
        }
        observe(new Token(token.frame(), ends.group(1)));
        observe(new Token(ReplyChecks.frameIn(ends.group(2)).orElseThrow(), ends.group(2)));
    }

    /** The first frame that a token stands for. */
    private static long since(Token token) {
        return isMarked(token) ? HexFormat.fromHexDigitsToLong(token.text().substring(32)) : token.frame();
    }

    private static boolean isMarked(Token token) {
        return MARKED.matcher(token.text()).matches();
    }
}
