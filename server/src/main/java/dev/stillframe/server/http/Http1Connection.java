package dev.stillframe.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.stillframe.server.net.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A connection of HTTP/1.1. Pipelined requests run side by side, a few at a time, and their replies leave in order. */
final class Http1Connection extends HttpConnection<Exchange> implements EventStream.Outlet {
    private static final byte[] CONTINUE = "HTTP/1.1 100 Continue\r\n\r\n".getBytes(US_ASCII);
    private static final int MAX_PIPELINED = 1_024;

    private final RequestDecoder decoder;
    private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>(4);

    /** Requests that have arrived and not begun. To stop reading holds none back: Netty parses all that it has read. */
    private final ArrayDeque<Exchange> waiting = new ArrayDeque<>(1);

    /** The request whose body is arriving. It may have been refused already, and then the body is thrown away. */
    private @Nullable Exchange reading;

    /** The rest of its last reply, if that has no end. It is {@link #streaming} once that reply has been written. */
    private @Nullable EventStream events;

    private boolean streaming;

    /** Whether the running request allows no other beside it, as a watch does, whose stream would leave them unanswered. */
    private boolean runsAlone;

    private int running;
    private boolean takesRequests = true;

    Http1Connection(HttpServer server, Channel channel, RequestDecoder decoder, HttpListener.Seat seat) {
        super(server, channel, seat);
        this.decoder = decoder;
    }

    @Override
    boolean owesReplies() {
        return streaming
                || !hasSentAll()
                || !(exchanges.isEmpty() || exchanges.element().equals(reading));
    }

    @Override
    boolean isInUse() {
        return owesReplies() || (takesRequests && decoder.isMidRequest());
    }

    @Override
    List<Exchange> exchanges() {
        return List.copyOf(exchanges);
    }

    @Override
    List<Exchange> arriving() {
        return reading == null || reading.reply() != null ? List.of() : List.of(reading);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        try {
            checkOwner();
            if (!takesRequests) {
                return;
            }
            if (message instanceof KnownHeads.Head head) {
                changed(enqueue(new Exchange(head.route(), head.bodyBytes()), head.ticket()));
            } else if (message instanceof RequestDecoder.Body(byte[] body) && reading != null) {
                Exchange exchange = reading;
                receive(exchange, body);
                arrived(exchange);
            } else if (message instanceof HttpObject part
                    && part.decoderResult().isFailure()) {
                giveUp(RequestDecoder.refusalOf(part.decoderResult().cause()));
            } else if (message instanceof KnownHeads.Parsed parsed) {
                begin(parsed);
            } else if (message instanceof HttpContent content && reading != null) {
                Exchange exchange = reading;
                receive(exchange, content.content());
                if (content instanceof LastHttpContent) {
                    arrived(exchange);
                }
            }
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    private Exchange enqueue(Exchange exchange, @Nullable String ticket) {
        open(exchange, ticket);
        reading = exchange;
        exchanges.add(exchange);
        return exchange;
    }

    private void begin(KnownHeads.Parsed parsed) {
        HttpRequest head = parsed.head();
        Exchange exchange = enqueue(new Exchange(head), head.headers().get(Tickets.HEADER));
        route(exchange, parsed);
        if (exchange.reply() != null && exchange.takeContinue()) {
            exchange.makeLast(); // Nobody can tell whether the body will still come.
            takesRequests = false;
        }
        inviteBody();
        changed(exchange);
    }

    /** A {@code 100 Continue} belongs to the next reply, so it waits for those before. */
    private void inviteBody() {
        if (reading != null && reading.equals(exchanges.peek()) && reading.takeContinue()) {
            write(channel.alloc().directBuffer(CONTINUE.length).writeBytes(CONTINUE), 0);
            queueFlush();
        }
    }

    private void arrived(Exchange exchange) {
        if (!isClosed()) {
            reading = null;
            takesRequests &= !exchange.isLast();
            if (exchange.mayBeGathered()) {
                server().tookLoneRead();
            }
            if (exchange.reply() == null) {
                waiting.add(exchange);
            }
            runWaiting();
        }
    }

    private void runWaiting() {
        checkOwner();
        while (mayRunNext()) {
            Exchange exchange = waiting.remove();
            running++;
            runsAlone = !exchange.mayRunBeside(1);
            run(exchange);
        }
        regulate();
    }

    private boolean mayRunNext() {
        return !runsAlone && !waiting.isEmpty() && waiting.element().mayRunBeside(running);
    }

    @Override
    void ran(Exchange exchange) {
        running--;
        runsAlone = false;
    }

    @Override
    void answered(Exchange exchange) {
        queueFlush();
    }

    /** No request after one that is answered with a stream is run. */
    @Override
    void adopt(EventStream stream, Exchange exchange) {
        events = stream;
        exchange.makeLast();
        takesRequests = false;
        waiting.clear();
        if (hasInputEnded()) {
            close();
        }
    }

    @Override
    public boolean isEmpty() {
        return hasSentAll();
    }

    @Override
    public void push(byte[] event, boolean last) {
        checkOwner();
        if (!isClosed() && events != null) {
            EventStream stream = events;
            streaming = !last;
            closeIfOutOfMemory(_ -> write(
                    stream.encode(channel.alloc().directBuffer(event.length + EventStream.FRAMING_BYTES), event, last),
                    0));
            queueFlush();
        }
    }

    @Override
    void drain() {
        if (events != null) {
            sendElsewhere(events);
        }
    }

    /** Its client sends nothing while it takes a reply, and a pool may not notice the end for long. So delivery is enough. */
    @Override
    void retire() {
        takesRequests = false;
        if (!hasOutputEnded()) {
            linger();
        } else if (Transport.hasDeliveredAll(channel)) {
            close();
        }
    }

    /** Replies to the request that is arriving, and takes no more: where the next would begin is unknown. */
    private void giveUp(Reply reply) {
        takesRequests = false;
        Exchange exchange = reading;
        if (exchange != null && exchange.reply() != null) {
            queueFlush();
            return;
        }
        if (exchange == null) {
            exchange = new Exchange(Exchange.unreadableHead());
            exchanges.add(exchange);
        }
        exchange.makeLast();
        finish(exchange, reply);
    }

    @Override
    void abandon() {
        takesRequests = false;
        waiting.clear();
        super.abandon();
        reading = null;
    }

    @Override
    void writeReplies() {
        while (!exchanges.isEmpty() && channel.isWritable()) {
            Reply reply = exchanges.element().reply();
            if (reply == null) {
                break;
            }
            write(exchanges.remove(), reply);
        }
        inviteBody();
    }

    @Override
    void send() {
        super.send();
        if (mayRunNext()) {
            channel.eventLoop().execute(this::runWaiting); // As an event, so that the engine's turn follows it.
        }
    }

    /** Each buffer is made to measure, but for the lane's few hot ones, which exist anyway. */
    private void write(ByteBuf bytes, long countedBytes) {
        write(bytes, bytes.readableBytes(), countedBytes);
    }

    private void write(Exchange exchange, Reply reply) {
        if (server().isDraining() && exchanges.isEmpty() && !decoder.isMidRequest()) {
            exchange.makeLast();
            takesRequests = false;
        }
        ByteBuf bytes = reply.encode(channel.alloc(), exchange.wantsBody(), exchange.headers());
        write(bytes, exchange.uncount());
        if (reply.events() != null && !isClosed()) {
            exchanges.clear();
            streaming = true;
            channel.config().setOption(ChannelOption.SO_SNDBUF, STREAM_BUFFER_BYTES);
            reply.events().begin(this);
        }
    }

    @Override
    void regulate() {
        if (!takesRequests && exchanges.isEmpty() && hasSentAll() && !streaming) {
            linger();
        } else if (!hasInputEnded()) { // To read again then would throw, and cost the client its replies.
            // Or a client that always has a request in the pipeline would never leave.
            boolean emptying = isLeaving() && reading == null && events == null;
            channel.config().setAutoRead(waiting.isEmpty() && exchanges.size() < MAX_PIPELINED && !emptying);
            moveIfDue();
        }
    }

    @Override
    boolean isAtRest() {
        return takesRequests && reading == null && exchanges.isEmpty();
    }

    @Override
    void moved() {
        decoder.use(server().knownHeads());
    }

    @Override
    void countSecond() {
        if (takesRequests && channel.config().isAutoRead() && decoder.waitedTooLong()) {
            giveUp(Arrival.TOO_SLOW);
        }
    }

    @Override
    void endOfInput() {
        if (events != null) {
            close();
        }
        if (takesRequests && reading != null) {
            giveUp(CUT_SHORT);
        }
        takesRequests = false;
    }

    @Override
    void dropAll() {
        takesRequests = false;
        exchanges.clear();
        waiting.clear();
        if (events != null) {
            release(events);
        }
    }
}
