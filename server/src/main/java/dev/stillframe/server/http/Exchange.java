package dev.stillframe.server.http;

import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.base.wire.Pieces;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.time.Instant;
import java.util.Date;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One request, from its head until its reply is written. */
sealed class Exchange permits Http2Stream {
    /** Stands for the head and these objects, so that a flood of empty requests counts too. */
    private static final int OVERHEAD_BYTES = 512;

    private final boolean wantsBody;
    private final boolean oldClient;
    private final boolean posts;
    private boolean awaitsContinue;
    private boolean begun;
    private boolean last;
    private @Nullable Route route;

    /** The body, as it came in parts or all at once. Both are null once it has been handed on or thrown away. */
    private @Nullable Pieces arriving;

    private byte @Nullable [] whole;

    private int bodyBytes;
    private long countedBytes;
    private @Nullable Reply reply;
    private @Nullable String nextTicket;

    Exchange(HttpRequest head) {
        wantsBody = !head.method().equals(HttpMethod.HEAD);
        oldClient = head.protocolVersion().equals(HttpVersion.HTTP_1_0);
        posts = head.method().equals(HttpMethod.POST);
        awaitsContinue = HttpUtil.is100ContinueExpected(head);
        last = !HttpUtil.isKeepAlive(head);
    }

    /** For one of the {@link KnownHeads}. */
    Exchange(Route route, int declaredBytes) {
        wantsBody = true;
        oldClient = false;
        posts = true;
        follow(route, declaredBytes);
    }

    /** Stands for a head that could not be read, so that it can be refused. */
    static HttpRequest unreadableHead() {
        return new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/");
    }

    final void follow(Route chosen, long declaredBytes) {
        route = chosen;
        if (declaredBytes > chosen.maxBodyBytes()) {
            finish(tooLarge(chosen));
        }
    }

    /** Memory follows the bytes that have arrived, never the length that was declared. */
    void append(ByteBuf content) {
        if (reply != null || route == null) {
            return;
        }
        int count = content.readableBytes();
        if (count > route.maxBodyBytes() - bodyBytes) {
            finish(tooLarge(route));
            return;
        }
        arriving = arriving == null ? new Pieces() : arriving;
        arriving.add(content::readBytes, count);
        bodyBytes += count;
    }

    void take(byte[] body) {
        whole = body;
        bodyBytes = body.length;
    }

    boolean mayRunBeside(int running) {
        return running < Objects.requireNonNull(route).sideBySide();
    }

    /** Whether it is a read, which may wait for others so that they run together. An update has its block to wait for. */
    boolean mayBeGathered() {
        return route != null && route.reads();
    }

    /** Only for a request that has arrived whole, and has not been refused. */
    void run(Consumer<Reply> done) {
        byte[] body = whole != null ? whole : arriving != null ? arriving.join() : new byte[0];
        arriving = null;
        whole = null;
        begun = true;
        Objects.requireNonNull(route).handler().handle(body, done);
    }

    /** True once, for a client that waits to be told to send its body. */
    boolean takeContinue() {
        boolean due = awaitsContinue;
        awaitsContinue = false;
        return due;
    }

    /** Stands in for its own reply. Only a request that has changed nothing can be refused with this code. */
    Reply failure(Code code, String reason) {
        return failure(new Failure(code, reason));
    }

    Reply failure(Failure failure) {
        return begun && posts && !Objects.requireNonNull(route).reads()
                ? Reply.failure(Code.OUTCOME_UNKNOWN, failure.message() + ", and the call may have taken effect")
                : Reply.of(failure);
    }

    /** The first reply stands. */
    final void finish(Reply given) {
        if (reply == null) {
            reply = route == null ? given : Route.adding(route.headers(), given);
        }
        arriving = null;
        whole = null;
    }

    @Nullable
    Reply reply() {
        return reply;
    }

    int bodyBytes() {
        return bodyBytes;
    }

    /** A body counts as the array that it will be joined into, also while its call runs. */
    long heldBytes() {
        return OVERHEAD_BYTES + HeapBytes.of(reply == null ? bodyBytes : reply.body().length);
    }

    /** How many more bytes it holds than when this was last called. */
    long recount() {
        long more = heldBytes() - countedBytes;
        countedBytes += more;
        return more;
    }

    /** All that has been counted, which is the caller's to give back. */
    long uncount() {
        long all = countedBytes;
        countedBytes = 0;
        return all;
    }

    boolean wantsBody() {
        return wantsBody;
    }

    /** Whether the connection closes after this reply. */
    boolean isLast() {
        return last;
    }

    void makeLast() {
        last = true;
    }

    void give(String ticket) {
        nextTicket = ticket;
    }

    @Nullable
    String nextTicket() {
        return nextTicket;
    }

    /** Only caches need a date, and none should keep the reply to a POST. So calls are spared its cost. */
    @Nullable
    String date() {
        return posts ? null : DateFormatter.format(Date.from(Instant.now()));
    }

    /** The lines that HTTP/1.1 adds to the reply's own. */
    String headers() {
        String date = date();
        return date == null ? hopHeaders() : hopHeaders() + "date: " + date + "\r\n";
    }

    /** A proxy should drop these, and its clients then use no tickets. */
    private String hopHeaders() {
        String connection = last ? "connection: close\r\n" : oldClient ? "connection: keep-alive\r\n" : "";
        return nextTicket == null ? connection : connection + "keep-alive: ticket=" + nextTicket + "\r\n";
    }

    private static Reply tooLarge(Route route) {
        return Reply.failure(413, Code.BAD_REQUEST, "the body is larger than the limit, " + route.bodyLimit());
    }
}
