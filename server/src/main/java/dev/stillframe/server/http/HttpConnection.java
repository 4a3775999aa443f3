package dev.stillframe.server.http;

import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.server.net.HalfClose;
import dev.stillframe.server.net.LoopOwner;
import dev.stillframe.server.net.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpUtil;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection, with the rules that hold in every version of HTTP: which requests are let in, what they may hold, how
 * long a client may stall, and what a stopping node says. A subclass reads the requests and writes the replies.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for a close.
abstract sealed class HttpConnection<E extends Exchange> extends ChannelInboundHandlerAdapter
        permits Http1Connection, Http2Connection {
    static final int MAX_STALL_S = 30;
    static final Reply CUT_SHORT = Reply.failure(Code.BAD_REQUEST, "the body ended before its declared length");

    /** What the system may hold of a stream. The less that is, the sooner a slow client skips to the latest answer. */
    static final int STREAM_BUFFER_BYTES = 64 << 10;

    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    private static final Reply NO_ROOM =
            Reply.of(Overload.HTTP_BUFFERS.failure("this node has no room for more request bodies"));
    private static final Reply NO_ROOM_FOR_STREAM = Reply.of(
            Overload.WATCHES.failure(
                    "this node has as many streams as its connections allow. Add a reader, or put several watches in one stream"));
    private static final String NO_ROOM_FOR_REPLY = "this node has no room for so large a reply";
    private static final String STOPPING = "this node is stopping";
    private static final int MAX_IDLE_S = 600;

    /** What a queued buffer takes beside its bytes: room that a head or TLS did not need, and Netty's books. */
    static final int SPARE_BYTES = 3 << 9;

    /** What the kernel sends this soon after a write may only fill the buffer of a client that takes nothing. */
    private static final long FILLING_MS = 1_000;

    final Channel channel;
    final HttpListener.Seat seat;

    /** The server whose thread alone may touch it. Null while it is on its way to another, when no thread may. */
    private @Nullable HttpServer server;

    private @Nullable Tickets tickets;

    /** Whether its seat is at another server, where it goes as soon as it has no request under way. */
    private boolean leaving;

    private boolean moveQueued;

    /** Whether it has had a request or a write since its move was queued. Either may have left a task behind that one. */
    private boolean stirred;

    private long heldBytes;
    private long sentOfWrite;
    private long movedAtNanos = System.nanoTime();
    private long runningBytes;
    private int unsentWrites;
    private int quietSeconds;
    private int stalledSeconds;
    private boolean inputEnded;
    private boolean outputEnded;
    private boolean flushQueued;
    private boolean closed;

    HttpConnection(HttpServer server, Channel channel, HttpListener.Seat seat) {
        this.server = server;
        this.channel = channel;
        this.seat = seat;
    }

    abstract boolean owesReplies();

    /** Whether a request has begun to arrive, or has yet to be answered. */
    abstract boolean isInUse();

    /** A copy of the requests whose replies have yet to be written. */
    abstract List<E> exchanges();

    /** A copy of those whose bodies are arriving, and have not been refused. */
    abstract List<E> arriving();

    /** Hears that a request has its reply. */
    abstract void answered(E exchange);

    /** Hears that a request's handler has replied, before that reply is taken. */
    abstract void ran(E exchange);

    /** Takes a stream that has a place in the budget, and must give that back. */
    abstract void adopt(EventStream stream, E exchange);

    /** Writes the replies that may leave, as far as the client keeps up. */
    abstract void writeReplies();

    /** Stops reading from a client that is too far ahead, and closes once nothing more is owed or expected. */
    abstract void regulate();

    /** Whether no request is under way, and more may come. */
    abstract boolean isAtRest();

    /** Hears, on the thread of another server, that this one has it now. */
    abstract void moved();

    /** Counts a second against whatever the client is slow to send. */
    abstract void countSecond();

    /** Sends the clients of its streams to another node. It is called again each second. */
    abstract void drain();

    /** Ends a connection that is not in use, without destroying replies that are still on their way. It is called until it has closed. */
    abstract void retire();

    /** Hears that the client has finished sending. */
    abstract void endOfInput();

    /** Lets go of all its requests and streams. It is called once, before the channel closes. */
    abstract void dropAll();

    final HttpServer server() {
        HttpServer own = server;
        if (own == null) {
            throw LoopOwner.trespass("a connection between two lanes");
        }
        own.owner().check();
        return own;
    }

    final void checkOwner() {
        var _ = server();
    }

    final long heldBytes() {
        return heldBytes;
    }

    /** What to shed it would free, if that is much. A call that is running keeps its body whatever happens here. */
    long sheddableBytes() {
        return HttpBudget.isLarge(heldBytes - runningBytes) ? heldBytes - runningBytes : 0;
    }

    int quietSeconds() {
        return quietSeconds;
    }

    final boolean hasSentAll() {
        return unsentWrites == 0;
    }

    final boolean hasInputEnded() {
        return inputEnded;
    }

    final boolean hasOutputEnded() {
        return outputEnded;
    }

    /** Hears that the client is still taking what the system holds for it. */
    final void tookMore() {
        quietSeconds = 0;
    }

    final boolean isLeaving() {
        return leaving;
    }

    final boolean isClosed() {
        return closed;
    }

    /** Hears a request's head, and refuses it if it has a ticket that is not good. */
    final void open(E exchange, @Nullable String ticket) {
        server().requested();
        stirred = true;
        if (ticket != null) {
            tickets = tickets == null ? new Tickets() : tickets;
            tickets.check(ticket, exchange);
        }
        quietSeconds = 0;
    }

    /** Gives a request its route, or refuses it. */
    final void route(E exchange, KnownHeads.Parsed parsed) {
        try {
            long declaredBytes = HttpUtil.getContentLength(parsed.head(), 0L);
            exchange.follow(server().route(parsed), declaredBytes);
            if (!server().budget().mayTake(declaredBytes)) {
                exchange.finish(NO_ROOM);
            }
        } catch (Refusal refusal) {
            exchange.finish(refusal.reply());
        }
    }

    /** Takes a part of a body, unless its request has been refused. */
    final void receive(E exchange, ByteBuf content) {
        quietSeconds = 0;
        if (exchange.reply() == null) {
            boolean small = !HttpBudget.isLarge(exchange.bodyBytes());
            exchange.append(content);
            // A body in chunks has declared no length.
            if (small && !server().budget().mayTake(exchange.bodyBytes())) {
                exchange.finish(NO_ROOM);
            }
            changed(exchange);
        }
    }

    /** Takes the whole of a known head's body. */
    final void receive(E exchange, byte[] body) {
        if (exchange.reply() == null) {
            exchange.take(body);
            changed(exchange);
        }
    }

    /** Runs a request that has arrived whole, unless there is no room for it. */
    final void run(E exchange) {
        long bytes = exchange.heldBytes();
        int bodyBytes = exchange.bodyBytes();
        // Any number may have been let in while none was running.
        if (!server().budget().mayTake(bodyBytes)) {
            ran(exchange);
            finish(exchange, NO_ROOM);
            return;
        }
        runningBytes += bytes;
        server().budget().began(bodyBytes);
        exchange.run(reply -> {
            server().budget().ended(bodyBytes);
            runningBytes -= bytes;
            ran(exchange);
            boolean fits = server().budget().hasRoomFor(reply);
            if (reply.events() != null) {
                admit(reply.events(), exchange, fits);
            }
            if (exchange.reply() == null) {
                // To shed this one would close the connection, with no word to any of its requests.
                finish(exchange, fits ? reply : exchange.failure(Overload.HTTP_BUFFERS.failure(NO_ROOM_FOR_REPLY)));
            }
        });
    }

    private void admit(EventStream stream, E exchange, boolean fits) {
        if (closed || !fits || exchange.reply() != null) {
            stream.close();
        } else if (server().budget().openStream()) {
            // Heartbeats would go on fitting into the system's buffer for minutes after the client has vanished.
            Transport.limitSilence(channel, MAX_STALL_S * 1000);
            adopt(stream, exchange);
        } else {
            stream.close();
            finish(exchange, NO_ROOM_FOR_STREAM);
        }
    }

    /** Gives back the place of a stream that it has adopted. */
    final void release(EventStream stream) {
        server().budget().closeStream();
        stream.close();
    }

    static void sendElsewhere(EventStream stream) {
        stream.end(Reply.failure(Code.UNAVAILABLE, STOPPING));
    }

    /** Answers every request that is still open, since the node is about to stop. */
    void abandon() {
        for (E exchange : exchanges()) {
            finish(exchange, exchange.failure(Code.UNAVAILABLE, STOPPING));
        }
    }

    final void finish(E exchange, Reply reply) {
        exchange.finish(reply);
        changed(exchange);
    }

    /** Brings the budget up to date with what a request holds. That may close this connection. */
    final void changed(E exchange) {
        hold(exchange.recount());
        if (exchange.reply() != null && !closed) {
            answered(exchange);
        }
    }

    final void hold(long moreBytes) {
        if (!closed) {
            heldBytes += moreBytes;
            server().hold(moreBytes);
        }
    }

    final void queueFlush() {
        if (!flushQueued && !closed) {
            flushQueued = true;
            server().queueFlush(this);
        }
    }

    /** Encodes and encrypts the replies that may leave. {@link #send} must follow. */
    final void seal() {
        flushQueued = false;
        leaving = !seat.server().equals(server) && !server().isDraining();
        writeReplies();
    }

    void send() {
        channel.flush();
        regulate();
    }

    /**
     * Until the system has taken them, these count against the budget as all the memory that they pin, however few they are.
     * {@code countedBytes} have been counted already, and are given back then too. This may close the connection.
     */
    final void write(ByteBuf bytes, long pinnedBytes, long countedBytes) {
        long allBytes = Math.max(pinnedBytes + SPARE_BYTES, countedBytes);
        stirred = true;
        unsentWrites++;
        hold(allBytes - countedBytes);
        channel.write(bytes).addListener(written -> {
            unsentWrites--;
            quietSeconds = 0;
            stalledSeconds = 0;
            hold(-allBytes);
            // Netty closes only for the socket's own failures. After one of TLS, the next reply would pass for the lost
            // one.
            if (!written.isSuccess() && !outputEnded) {
                close();
            }
            regulate();
        });
    }

    /** For work that takes buffers outside Netty's events, where a lack of them would end the lane, and the node. */
    final void closeIfOutOfMemory(Consumer<HttpConnection<?>> work) {
        try {
            work.accept(this);
        } catch (OutOfMemoryError e) {
            LOG.warn("closing the connection from {}: {}", channel.remoteAddress(), e.getMessage());
            close();
        }
    }

    /**
     * A closed socket answers whatever still arrives with a reset, which destroys the replies that the client has yet to
     * read. So it only ends its own side, and throws input away until the client has ended too (RFC 9112, 9.6).
     */
    final void linger() {
        if (inputEnded) {
            close();
        } else if (!outputEnded && !closed) {
            outputEnded = true;
            server().stirred();
            HalfClose.endOutput(channel);
            channel.config().setAutoRead(true);
        }
    }

    final void moveIfDue() {
        if (leaving && !moveQueued && mayMove()) {
            moveQueued = true;
            stirred = false;
            channel.eventLoop().execute(this::move);
        }
    }

    private boolean mayMove() {
        return isAtRest() && heldBytes == 0 && runningBytes == 0 && unsentWrites == 0 && !flushQueued && !closed;
    }

    /**
     * It leaves in one step, with nothing under way, and only when no task of its own or of Netty's can be waiting behind this one.
     * So nothing on this thread ever meets it again.
     */
    private void move() {
        HttpServer last = server();
        moveQueued = false;
        if (stirred) {
            moveIfDue();
        } else if (mayMove() && channel.isActive()) {
            leaving = false;
            HttpServer next = seat.server();
            last.letGo(this);
            server = null;
            next.transport().loop().execute(() -> arrive(next));
        }
    }

    private void arrive(HttpServer next) {
        server = next;
        next.takeOver(this);
        moved();
        if (!channel.isActive()) {
            close();
            return;
        }
        if (next.isDraining()) {
            drain();
        }
        regulate();
    }

    /** Frees memory, with an explanation if that is possible. */
    final void shed() {
        List<E> uploads = arriving();
        long uploadBytes = uploads.stream().mapToLong(Exchange::heldBytes).sum();
        uploads.stream()
                .max(Comparator.comparingLong(Exchange::heldBytes))
                .filter(_ -> uploadBytes >= (sheddableBytes() > 0 ? sheddableBytes() : heldBytes) / 2)
                .ifPresentOrElse(largest -> finish(largest, NO_ROOM), this::close);
    }

    /** Called once a second. */
    final void sweep() {
        if (closed || !channel.isOpen()) {
            return; // Its seat has been given back.
        }
        quietSeconds++;
        seat.closeGap();
        noteProgress();
        if (server().isDraining()) {
            drain();
        }
        countSecond();
        if (quietSeconds > (outputEnded ? MAX_STALL_S : MAX_IDLE_S)
                || (unsentWrites > 0 && stalledSeconds++ > MAX_STALL_S)) {
            close();
        }
    }

    /** A client on a slow link that is taking a large reply has not stalled. */
    private void noteProgress() {
        ChannelOutboundBuffer unsent = unsentWrites > 0 ? channel.unsafe().outboundBuffer() : null;
        long sent = unsent == null ? 0 : unsent.currentProgress();
        if (sent != sentOfWrite || (unsent != null && hasKernelSentMore())) {
            sentOfWrite = sent;
            movedAtNanos = System.nanoTime();
            stalledSeconds = 0;
            quietSeconds = 0;
        }
    }

    /** The kernel asks for more only once a third of its buffer is free, which can be over a megabyte. */
    private boolean hasKernelSentMore() {
        long stillMs = (System.nanoTime() - movedAtNanos) / 1_000_000;
        return Transport.millisSinceSent(channel).orElse(Long.MAX_VALUE) < stillMs - FILLING_MS;
    }

    final void close() {
        checkOwner();
        if (!closed) {
            hold(-heldBytes);
            closed = true;
            server().left(this);
            closeIfOutOfMemory(HttpConnection::dropAll);
            channel.close();
        }
    }

    @Override
    public final void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable()) {
            queueFlush();
        }
    }

    /** A client that has finished sending still gets its replies. A stream ends, since that is how its client leaves. */
    @Override
    public final void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            checkOwner();
            inputEnded = true;
            endOfInput();
            regulate();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        close();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        // Only the type: a message may quote what the client sent, and that may hold a key.
        LOG.debug("closing the connection from {}: {}", channel.remoteAddress(), failure.getClass());
        close();
    }
}
