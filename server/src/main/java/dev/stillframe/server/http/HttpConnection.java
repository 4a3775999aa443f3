package dev.stillframe.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.server.net.HalfClose;
import dev.stillframe.server.net.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client's connection. Pipelined requests run side by side, a few at a time, and their replies leave in order. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
    private static final byte[] CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(US_ASCII);
    private static final Reply NO_ROOM =
            Reply.of(Overload.HTTP_BUFFERS.failure("this node has no room for more request bodies"));
    private static final Reply NO_ROOM_FOR_STREAM = Reply.of(
            Overload.WATCHES.failure(
                    "this node has as many streams as its connections allow. Add a reader, or put several watches in one stream"));
    private static final String NO_ROOM_FOR_REPLY = "this node has no room for so large a reply";
    private static final int MAX_PIPELINED = 1_024;
    private static final int MAX_STALL_S = 30;
    private static final int MAX_IDLE_S = 600;

    /** What the kernel sends this soon after a write may only fill the buffer of a client that takes nothing. */
    private static final long FILLING_MS = 1_000;

    /** What the system may hold of a stream. The less that is, the sooner a slow client skips to the latest answer. */
    private static final int STREAM_BUFFER_BYTES = 64 << 10;

    private final Channel channel;
    private final RequestDecoder decoder;
    private final HttpListener.Seat seat;
    private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>(4);

    /** Requests that have arrived and not begun. To stop reading holds none back: Netty parses all that it has read. */
    private final ArrayDeque<Exchange> waiting = new ArrayDeque<>(1);

    /** The request whose body is arriving. It may have been refused already, and then the body is thrown away. */
    private @Nullable Exchange reading;

    /** The rest of its last reply, if that has no end. It is {@link #streaming} once that reply has been written. */
    private @Nullable EventStream events;

    private boolean streaming;

    private HttpServer server;
    private @Nullable Tickets tickets;

    /** Whether its seat is at another server, where it goes as soon as it has no request under way. */
    private boolean leaving;

    /** Whether the running request allows no other beside it, as a watch does, whose stream would leave them unanswered. */
    private boolean runsAlone;

    private boolean moveQueued;
    private long heldBytes;
    private long sentOfReply;
    private long movedAtNanos = System.nanoTime();
    private long runningBytes;
    private int running;
    private int unsentReplies;
    private int quietSeconds;
    private int stalledSeconds;
    private boolean takesRequests = true;
    private boolean inputEnded;
    private boolean outputEnded;
    private boolean flushQueued;
    private boolean closed;

    HttpConnection(HttpServer server, Channel channel, RequestDecoder decoder, HttpListener.Seat seat) {
        this.server = server;
        this.channel = channel;
        this.decoder = decoder;
        this.seat = seat;
    }

    long heldBytes() {
        return heldBytes;
    }

    /** What to shed it would free, if that is much. A call that is running keeps its body whatever happens here. */
    long sheddableBytes() {
        return HttpBudget.isLarge(heldBytes - runningBytes) ? heldBytes - runningBytes : 0;
    }

    int quietSeconds() {
        return quietSeconds;
    }

    boolean owesReplies() {
        return streaming
                || unsentReplies > 0
                || !(exchanges.isEmpty() || exchanges.element().equals(reading));
    }

    /** Whether a request has begun to arrive, or has yet to be answered. */
    boolean isInUse() {
        return owesReplies() || (takesRequests && decoder.isMidRequest());
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        try {
            if (!takesRequests) {
                return;
            }
            if (message instanceof KnownHeads.Head head) {
                begin(head);
            } else if (message instanceof RequestDecoder.Body(byte[] body) && reading != null) {
                receive(reading, body);
            } else if (message instanceof HttpObject part
                    && part.decoderResult().isFailure()) {
                giveUp(RequestDecoder.refusalOf(part.decoderResult().cause()));
            } else if (message instanceof HttpRequest head) {
                begin(head);
            } else if (message instanceof HttpContent content && reading != null) {
                receive(reading, content);
            }
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    private Exchange open(Exchange exchange, @Nullable String ticket) {
        if (ticket != null) {
            tickets = tickets == null ? new Tickets() : tickets;
            tickets.check(ticket, exchange);
        }
        quietSeconds = 0;
        reading = exchange;
        exchanges.add(exchange);
        server.requested();
        return exchange;
    }

    private void begin(KnownHeads.Head head) {
        changed(open(new Exchange(head), head.ticket()), 0);
    }

    private void begin(HttpRequest head) {
        Exchange exchange = open(new Exchange(head), head.headers().get(Tickets.HEADER));
        try {
            long declaredBytes = HttpUtil.getContentLength(head, 0L);
            exchange.follow(server.route(head), declaredBytes);
            if (!server.budget().mayTake(declaredBytes)) {
                exchange.finish(NO_ROOM);
            }
        } catch (Refusal refusal) {
            exchange.finish(refusal.reply());
        }
        if (exchange.reply() != null && exchange.takeContinue()) {
            exchange.makeLast(); // Nobody can tell whether the body will still come.
            takesRequests = false;
        }
        inviteBody();
        changed(exchange, 0);
    }

    /** A {@code 100 Continue} belongs to the next reply, so it waits for those before. */
    private void inviteBody() {
        if (reading != null && reading.equals(exchanges.peek()) && reading.takeContinue()) {
            channel.writeAndFlush(channel.alloc().directBuffer(CONTINUE.length).writeBytes(CONTINUE));
        }
    }

    private void receive(Exchange exchange, HttpContent content) {
        quietSeconds = 0;
        if (exchange.reply() == null) {
            long before = exchange.heldBytes();
            boolean small = !HttpBudget.isLarge(exchange.bodyBytes());
            exchange.append(content.content());
            // A body in chunks has declared no length.
            if (small && !server.budget().mayTake(exchange.bodyBytes())) {
                exchange.finish(NO_ROOM);
            }
            changed(exchange, before);
        }
        if (content instanceof LastHttpContent) {
            arrived(exchange);
        }
    }

    private void receive(Exchange exchange, byte[] body) {
        if (exchange.reply() == null) {
            long before = exchange.heldBytes();
            exchange.take(body);
            changed(exchange, before);
        }
        arrived(exchange);
    }

    private void arrived(Exchange exchange) {
        if (!closed) {
            reading = null;
            takesRequests &= !exchange.isLast();
            if (exchange.reply() == null) {
                waiting.add(exchange);
            }
            runWaiting();
        }
    }

    private void runWaiting() {
        while (mayRunNext()) {
            Exchange exchange = waiting.remove();
            long before = exchange.heldBytes();
            int bodyBytes = exchange.bodyBytes();
            // Any number may have been let in while none was running.
            if (!server.budget().mayTake(bodyBytes)) {
                exchange.finish(NO_ROOM);
                changed(exchange, before);
                continue;
            }
            running++;
            runsAlone = !exchange.mayRunBeside(1);
            runningBytes += before;
            server.budget().began(bodyBytes);
            exchange.run(reply -> {
                running--;
                runsAlone = false;
                runningBytes -= before;
                server.budget().ended(bodyBytes);
                if (reply.events() != null) {
                    adopt(reply.events(), exchange, server.budget().hasRoomFor(reply));
                }
                if (exchange.reply() == null) {
                    // To shed this one would close the connection, with no word to any of its requests.
                    boolean fits = server.budget().hasRoomFor(reply);
                    exchange.finish(fits ? reply : exchange.failure(Overload.HTTP_BUFFERS.failure(NO_ROOM_FOR_REPLY)));
                    changed(exchange, before);
                }
            });
        }
        regulate();
    }

    /** No request after one that is answered with a stream is run. */
    private void adopt(EventStream stream, Exchange exchange, boolean fits) {
        if (closed || !fits || exchange.reply() != null) {
            stream.close();
            return;
        }
        if (!server.budget().openStream()) {
            stream.close();
            long before = exchange.heldBytes();
            exchange.finish(NO_ROOM_FOR_STREAM);
            changed(exchange, before);
            return;
        }
        events = stream;
        exchange.makeLast();
        takesRequests = false;
        waiting.clear();
        if (inputEnded) {
            close();
        }
    }

    boolean hasSentAll() {
        return unsentReplies == 0;
    }

    /** Writes an event of its stream, which counts against the budget until the system has taken it. */
    void push(byte[] event, boolean last) {
        if (!closed && events != null) {
            long bytes = event.length;
            streaming = !last;
            write(events.encode(channel.alloc(), "", event, last), bytes);
            queueFlush();
            hold(bytes);
        }
    }

    /** Sends a stream's client to another node. */
    void endStream() {
        if (events != null) {
            events.end(Reply.failure(Code.UNAVAILABLE, "this node is stopping"));
        }
    }

    private boolean mayRunNext() {
        return !runsAlone && !waiting.isEmpty() && waiting.element().mayRunBeside(running);
    }

    /** Replies to the request that is arriving, and takes no more: where the next would begin is unknown. */
    private void giveUp(Reply reply) {
        takesRequests = false;
        Exchange exchange = reading;
        if (exchange != null && exchange.reply() != null) {
            queueFlush();
            return;
        }
        long before = exchange == null ? 0 : exchange.heldBytes();
        if (exchange == null) {
            exchange = new Exchange(new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/"));
            exchanges.add(exchange);
        }
        exchange.makeLast();
        exchange.finish(reply);
        changed(exchange, before);
    }

    /** Answers every request that is still open, since the node is about to stop. */
    void abandon() {
        takesRequests = false;
        waiting.clear();
        for (Exchange exchange : List.copyOf(exchanges)) {
            long before = exchange.heldBytes();
            exchange.finish(exchange.failure(Code.UNAVAILABLE, "this node is stopping"));
            changed(exchange, before);
        }
        reading = null;
    }

    private void changed(Exchange exchange, long bytesBefore) {
        hold(exchange.heldBytes() - bytesBefore);
        if (exchange.reply() != null) {
            queueFlush();
        }
    }

    private void hold(long moreBytes) {
        if (!closed) {
            heldBytes += moreBytes;
            server.hold(moreBytes);
        }
    }

    private void queueFlush() {
        if (!flushQueued && !closed) {
            flushQueued = true;
            server.queueFlush(this);
        }
    }

    /** Encodes and encrypts the replies that are next in line, as far as the client keeps up. {@link #send} must follow. */
    void seal() {
        flushQueued = false;
        leaving = !seat.server().equals(server) && !server.isDraining();
        while (!exchanges.isEmpty() && channel.isWritable()) {
            Reply reply = exchanges.element().reply();
            if (reply == null) {
                break;
            }
            write(exchanges.remove(), reply);
        }
        inviteBody();
    }

    void send() {
        channel.flush();
        if (mayRunNext()) {
            channel.eventLoop().execute(this::runWaiting); // As an event, so that the engine's turn follows it.
        }
        regulate();
    }

    private void write(Exchange exchange, Reply reply) {
        if (server.isDraining() && exchanges.isEmpty() && !decoder.isMidRequest()) {
            exchange.makeLast();
            takesRequests = false;
        }
        ByteBuf bytes = reply.encode(channel.alloc(), exchange.wantsBody(), exchange.headers());
        write(bytes, exchange.heldBytes());
        if (reply.events() != null) {
            exchanges.clear();
            streaming = true;
            channel.config().setOption(ChannelOption.SO_SNDBUF, STREAM_BUFFER_BYTES);
            // Heartbeats would go on fitting into that buffer for minutes after the client has vanished.
            Transport.limitSilence(channel, MAX_STALL_S * 1000);
            reply.events().begin(this);
        }
    }

    private void write(ByteBuf bytes, long countedBytes) {
        unsentReplies++;
        channel.write(bytes).addListener(_ -> {
            unsentReplies--;
            quietSeconds = 0;
            stalledSeconds = 0;
            hold(-countedBytes);
            regulate();
        });
    }

    /** Stops reading from a client that is too far ahead, and closes once nothing more is owed or expected. */
    void regulate() {
        if (!takesRequests && exchanges.isEmpty() && unsentReplies == 0 && !streaming) {
            linger();
        } else if (!inputEnded) { // To read again then would throw, and cost the client the replies that it is owed.
            // Or a client that always has a request in the pipeline would never leave.
            boolean emptying = leaving && reading == null && events == null;
            channel.config().setAutoRead(waiting.isEmpty() && exchanges.size() < MAX_PIPELINED && !emptying);
            if (leaving && !moveQueued && isAtRest()) {
                moveQueued = true;
                channel.eventLoop().execute(this::move);
            }
        }
    }

    /**
     * A closed socket answers whatever still arrives with a reset, which destroys the replies that the client has yet to
     * read. So it only ends its own side, and throws input away until the client has ended too (RFC 9112, 9.6).
     */
    private void linger() {
        if (inputEnded) {
            close();
        } else if (!outputEnded && !closed) {
            outputEnded = true;
            server.stirred();
            HalfClose.endOutput(channel);
            channel.config().setAutoRead(true);
        }
    }

    private boolean isAtRest() {
        return takesRequests && reading == null && exchanges.isEmpty() && unsentReplies == 0 && !flushQueued;
    }

    private void move() {
        moveQueued = false;
        if (isAtRest() && channel.isActive()) {
            leaving = false;
            HttpServer last = server;
            server = seat.server();
            decoder.use(server.knownHeads());
            last.handOver(this, channel, server);
        }
    }

    /** Frees memory, with an explanation if that is possible. */
    void shed() {
        Exchange exchange = reading;
        if (exchange == null
                || exchange.reply() != null
                || exchange.heldBytes() < (sheddableBytes() > 0 ? sheddableBytes() : heldBytes) / 2) {
            close();
            return;
        }
        long before = exchange.heldBytes();
        exchange.finish(NO_ROOM);
        changed(exchange, before);
    }

    /** Called once a second. */
    void sweep() {
        quietSeconds++;
        seat.closeGap();
        noteProgress();
        if (server.isDraining()) {
            endStream();
        }
        if (takesRequests && channel.config().isAutoRead() && decoder.waitedTooLong()) {
            giveUp(RequestDecoder.TOO_SLOW);
        } else if (quietSeconds > (outputEnded ? MAX_STALL_S : MAX_IDLE_S)
                || (unsentReplies > 0 && stalledSeconds++ > MAX_STALL_S)) {
            close();
        }
    }

    /** A client on a slow link that is taking a large reply has not stalled. */
    private void noteProgress() {
        ChannelOutboundBuffer unsent = unsentReplies > 0 ? channel.unsafe().outboundBuffer() : null;
        long sent = unsent == null ? 0 : unsent.currentProgress();
        if (sent != sentOfReply || (unsent != null && hasKernelSentMore())) {
            sentOfReply = sent;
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

    void close() {
        if (!closed) {
            hold(-heldBytes);
            closed = true;
            takesRequests = false;
            exchanges.clear();
            waiting.clear();
            server.left(this);
            channel.close();
            if (events != null) {
                server.budget().closeStream();
                events.close();
            }
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (channel.isWritable()) {
            queueFlush();
        }
    }

    /** A client that has finished sending still gets its replies. A stream ends, since that is how its client leaves. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            inputEnded = true;
            if (events != null) {
                close();
            }
            if (takesRequests && reading != null) {
                giveUp(Reply.failure(Code.BAD_REQUEST, "the body ended before its declared length"));
            }
            takesRequests = false;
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
