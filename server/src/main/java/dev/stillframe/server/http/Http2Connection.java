package dev.stillframe.server.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;

import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.server.net.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A connection of HTTP/2, which many calls share. Each request runs as if it had a connection of its own, and its reply leaves
 * when it is ready. Long replies take turns, a frame at a time.
 */
final class Http2Connection extends HttpConnection<Http2Stream> {
    /** As many as one connection's updates may be in HTTP/1.1. */
    static final int MOST_STREAMS = 256;

    private static final Reply TOO_LONG =
            Reply.failure(Code.BAD_REQUEST, "the body is longer than its declared length");

    /** What a request gets that its client has given up. Nobody sees it. */
    private static final Reply CANCELLED = Reply.failure(Code.UNAVAILABLE, "cancelled");

    private final Http2Input input = new Http2Input(this);
    private final Http2Output output;
    private final Callers callers = new Callers();
    private final Map<Integer, Http2Stream> streams = new HashMap<>();

    /** Those that have something to write, and that no window holds up. */
    private final ArrayDeque<Http2Stream> line = new ArrayDeque<>();

    /** Streams that were refused before their bodies had come. Some versions of curl lose a reply that a reset follows at once. */
    private final SequencedSet<Integer> unwanted = new TreeSet<>();

    private int lastId;
    private int lastIdAtSweep;
    private int uploads;

    /** How many streams are over, and are kept only because their handlers have yet to reply. */
    private int orphans;

    private int receivedBytes;

    /** How much more the client will take of all replies, and how much of each before it says more. */
    private long windowBytes = DEFAULT_WINDOW_SIZE;

    private int firstWindowBytes = DEFAULT_WINDOW_SIZE;
    private boolean heldUp;
    private boolean paused;
    private boolean warned;
    private boolean failed;

    Http2Connection(HttpServer server, Channel channel, HttpListener.Seat seat) {
        super(server, channel, seat);
        output = new Http2Output(channel, (frames, counted) -> write(frames, Http2Output.BUFFER_BYTES, counted));
    }

    /** Takes over the channel, whose client has sent the preface. */
    void start() {
        channel.pipeline().addLast(input, this);
        output.greet(MOST_STREAMS);
        if (server().isDraining()) {
            drain();
        }
        queueFlush();
    }

    boolean takesFrames() {
        return !failed && !isClosed();
    }

    /** How many of its callers a gathering would hold up. */
    int gatherable() {
        return callers.gatherable();
    }

    void onHead(int id, Http2Head head, boolean last) throws Http2Exception {
        if (id % 2 == 0) {
            throw Http2Exception.connectionError(Http2Error.PROTOCOL_ERROR, "a client's streams are odd");
        }
        if (id <= lastId) {
            onTrailers(id, last);
            return;
        }
        lastId = id;
        if (streams.size() >= MOST_STREAMS) {
            reset(id, Http2Error.REFUSED_STREAM);
            return;
        }
        KnownHeads.Head known = head.known(server().knownHeads());
        Http2Stream stream = known != null ? new Http2Stream(id, known) : parse(id, head);
        if (known != null) {
            open(stream, known.ticket());
        }
        streams.put(id, stream);
        uploads++;
        callers.heard(streams.size(), stream.mayBeGathered() || stream.reply() != null);
        if (callers.gatherable() > 0) {
            server().tookSharedRead();
        }
        if (!last && stream.takeContinue() && stream.reply() == null) {
            output.inviteBody(id);
            queueFlush();
        }
        changed(stream);
        if (last) {
            arrived(stream);
        }
    }

    private Http2Stream parse(int id, Http2Head fields) {
        try {
            KnownHeads.Parsed parsed = fields.parse();
            HttpRequest head = parsed.head();
            var stream =
                    new Http2Stream(id, head, HttpUtil.getContentLength(head, Http2Stream.NO_LENGTH), fields.bytes());
            open(stream, head.headers().get(Tickets.HEADER));
            route(stream, parsed);
            return stream;
        } catch (Refusal refusal) {
            var stream = new Http2Stream(id, Exchange.unreadableHead(), Http2Stream.NO_LENGTH, 0);
            open(stream, null);
            stream.finish(refusal.reply());
            return stream;
        }
    }

    /** As in HTTP/1.1, they end a body and say nothing. */
    private void onTrailers(int id, boolean last) throws Http2Exception {
        Http2Stream stream = upload(id);
        if (stream != null && last) {
            arrived(stream);
        } else if (stream != null) {
            reset(id, Http2Error.PROTOCOL_ERROR);
        }
    }

    void onData(int id, ByteBuf data, int padding, boolean last) throws Http2Exception {
        int count = data.readableBytes();
        receivedBytes += count + padding;
        if (receivedBytes > Http2Output.WINDOW_BYTES / 2) {
            output.widenWindow(receivedBytes);
            receivedBytes = 0;
            queueFlush();
        }
        Http2Stream stream = upload(id);
        if (stream == null) {
            if (last) {
                unwanted.remove(id);
            }
            return;
        }
        stream.arrival.heard(count);
        if (stream.declaredBytes != Http2Stream.NO_LENGTH && stream.arrival.bytes() > stream.declaredBytes) {
            finish(stream, TOO_LONG);
        } else if (last && count == stream.declaredBytes) {
            receive(stream, ByteBufUtil.getBytes(data));
        } else {
            receive(stream, data);
        }
        if (last) {
            arrived(stream);
        }
    }

    /** The request to which more of a body belongs, or null if that is to be thrown away. */
    private @Nullable Http2Stream upload(int id) throws Http2Exception {
        Http2Stream stream = find(id);
        if (stream != null && stream.arrived) {
            reset(id, Http2Error.STREAM_CLOSED);
            return null;
        }
        return stream;
    }

    /** Null if it is over. The client may have sent more before it heard of that. */
    private @Nullable Http2Stream find(int id) throws Http2Exception {
        if (id > lastId) {
            throw Http2Exception.connectionError(Http2Error.PROTOCOL_ERROR, "the stream has not begun");
        }
        Http2Stream stream = streams.get(id);
        return stream == null || stream.over ? null : stream;
    }

    private void arrived(Http2Stream stream) {
        if (isClosed() || stream.over) {
            return;
        }
        stream.arrived = true;
        uploads--;
        if (stream.reply() == null && stream.arrival.bytes() < stream.declaredBytes) {
            finish(stream, CUT_SHORT);
        } else if (stream.reply() == null) {
            stream.running = true;
            run(stream);
        }
    }

    void onCancel(int id) throws Http2Exception {
        unwanted.remove(id);
        Http2Stream stream = find(id);
        if (stream != null) {
            drop(stream);
        }
    }

    void onSettings(@Nullable Integer firstWindow) {
        output.acknowledgeSettings();
        queueFlush();
        if (firstWindow != null) {
            firstWindowBytes = firstWindow;
            lineUpAll();
        }
    }

    void onPing(long data) {
        output.answerPing(data);
        queueFlush();
    }

    void onWindow(int id, int moreBytes) throws Http2Exception {
        tookMore();
        if (id == 0) {
            windowBytes += moreBytes;
            if (windowBytes > Integer.MAX_VALUE) {
                throw Http2Exception.connectionError(Http2Error.FLOW_CONTROL_ERROR, "the window is too large");
            }
            lineUpAll();
            return;
        }
        Http2Stream stream = find(id);
        if (stream != null) {
            stream.windowBytes += moreBytes;
            if (firstWindowBytes + stream.windowBytes > Integer.MAX_VALUE) {
                reset(id, Http2Error.FLOW_CONTROL_ERROR);
            } else {
                lineUp(stream);
            }
        }
    }

    /** Hears that all has been read that had come. Its next reads may then be left to gather. */
    void endOfRead() {
        if (!paused && uploads == 0 && !heldUp && takesFrames() && callers.gatherable() > 0) {
            paused = server().gathering().admit(this);
        }
        regulate();
    }

    /** Ends a gathering. */
    void resume() {
        paused = false;
        regulate();
    }

    /** Ends one request, with no reply or no more of it. */
    void reset(int id, Http2Error error) {
        output.reset(id, error);
        queueFlush();
        Http2Stream stream = streams.get(id);
        if (stream != null && !stream.over) {
            drop(stream);
        }
    }

    /** Ends all of them. */
    void fail(Http2Error error) {
        failed = true;
        exchanges().forEach(this::drop);
        output.goAway(lastId, error);
        queueFlush();
    }

    /** One that is running keeps its place and its room, or a client could start any number by cancelling each. */
    private void drop(Http2Stream stream) {
        stream.finish(CANCELLED);
        end(stream);
        if (!stream.running) {
            hold(-stream.uncount());
        }
    }

    private void end(Http2Stream stream) {
        stream.over = true;
        stream.parts.clear();
        uploads -= stream.arrived ? 0 : 1;
        if (stream.running) {
            orphans++;
        } else {
            streams.remove(stream.id);
        }
        if (stream.events != null) {
            release(stream.events);
        }
    }

    @Override
    void ran(Http2Stream stream) {
        stream.running = false;
        if (stream.over) {
            streams.remove(stream.id);
            orphans--;
            hold(-stream.uncount());
        }
    }

    @Override
    void adopt(EventStream events, Http2Stream stream) {
        stream.events = events;
        Transport.limitUnsent(channel, STREAM_BUFFER_BYTES);
        if (hasInputEnded()) {
            reset(stream.id, Http2Error.CANCEL);
        }
    }

    @Override
    void answered(Http2Stream stream) {
        lineUp(stream);
    }

    private void lineUpAll() {
        if (heldUp) {
            heldUp = false;
            streams.values().forEach(this::lineUp);
        }
    }

    private void lineUp(Http2Stream stream) {
        boolean hasMore = stream.headWritten ? !stream.parts.isEmpty() : stream.reply() != null;
        if (hasMore && !stream.inLine && !stream.over) {
            stream.inLine = true;
            line.add(stream);
            queueFlush();
        }
    }

    @Override
    void writeReplies() {
        boolean behind = !hasSentAll();
        while (!line.isEmpty() && channel.isWritable()) {
            Http2Stream stream = line.remove();
            stream.inLine = false;
            if (!stream.over && !stream.headWritten) {
                writeHead(stream, Objects.requireNonNull(stream.reply()));
            }
            if (!stream.over && writeFrame(stream) && !stream.parts.isEmpty() && !stream.inLine) {
                stream.inLine = true;
                line.add(stream);
            }
        }
        // Behind bytes that the socket has yet to take, a buffer goes on filling, or each small reply would pin a whole
        // one.
        if (!behind) {
            output.pass();
        }
    }

    private void writeHead(Http2Stream stream, Reply reply) {
        stream.headWritten = true;
        stream.whole = stream.events == null;
        boolean bare = stream.whole && (!stream.wantsBody() || reply.body().length == 0);
        output.head(stream, reply, bare);
        if (bare) {
            written(stream);
            return;
        }
        stream.parts.add(reply.body());
        if (stream.events != null) {
            stream.events.begin(new Events(stream));
        }
    }

    /** Returns false if a window holds it up. */
    private boolean writeFrame(Http2Stream stream) {
        byte[] part = stream.parts.element();
        int left = part.length - stream.writtenOfPart;
        int count = Math.clamp(roomFor(stream), 0, Math.min(left, DEFAULT_MAX_FRAME_SIZE));
        if (count == 0 && left > 0) {
            heldUp = true;
            paused = false;
            return false;
        }
        boolean last = count == left && stream.whole && stream.parts.size() == 1;
        output.data(stream.id, part, stream.writtenOfPart, count, last);
        windowBytes -= count;
        stream.windowBytes -= count;
        stream.stalledSeconds = 0;
        stream.writtenOfPart += count;
        if (last) {
            written(stream);
        } else if (count == left && !stream.over) {
            stream.parts.remove();
            stream.writtenOfPart = 0;
            output.count(-stream.recount());
        }
        return true;
    }

    private long roomFor(Http2Stream stream) {
        return Math.min(windowBytes, firstWindowBytes + stream.windowBytes);
    }

    private void written(Http2Stream stream) {
        if (stream.over) {
            return; // A write that failed has closed the connection.
        }
        output.count(stream.uncount());
        if (!stream.arrived) {
            if (unwanted.size() == MOST_STREAMS) {
                output.reset(unwanted.removeFirst(), Http2Error.NO_ERROR);
            }
            unwanted.add(stream.id);
        }
        end(stream);
    }

    /** Tells the client to stop those uploads that had begun a second ago already. */
    private void stopUnwanted() {
        while (!unwanted.isEmpty() && unwanted.getFirst() <= lastIdAtSweep && takesFrames()) {
            reset(unwanted.removeFirst(), Http2Error.NO_ERROR);
        }
        lastIdAtSweep = lastId;
    }

    @Override
    boolean owesReplies() {
        return !hasSentAll() || output.hasFrames() || streams.size() > uploads + orphans || !line.isEmpty();
    }

    @Override
    boolean isInUse() {
        return owesReplies() || uploads > 0 || (takesFrames() && input.isMidFrame());
    }

    @Override
    List<Http2Stream> exchanges() {
        return streams.values().stream().filter(stream -> !stream.over).toList();
    }

    @Override
    List<Http2Stream> arriving() {
        return streams.values().stream()
                .filter(stream -> !stream.arrived && stream.reply() == null)
                .toList();
    }

    @Override
    void regulate() {
        if (hasSentAll() && output.hasFrames()) {
            queueFlush();
        }
        if ((failed || hasInputEnded()) && streams.size() == orphans && hasSentAll() && !output.hasFrames()) {
            linger();
        } else if (!hasInputEnded()) {
            // A client that takes nothing could otherwise have any number of pings answered.
            channel.config().setAutoRead(channel.isWritable() && !paused);
            moveIfDue();
        }
    }

    @Override
    boolean isAtRest() {
        return streams.isEmpty() && !failed && !hasInputEnded();
    }

    @Override
    void moved() {
        paused = false;
    }

    @Override
    void countSecond() {
        seat.setBusy(callers.areBusy());
        callers.age();
        stopUnwanted();
        boolean heard = channel.isWritable();
        if (heard && takesFrames() && input.waitedTooLong()) {
            fail(Http2Error.ENHANCE_YOUR_CALM);
        }
        for (Http2Stream stream : exchanges()) {
            if (stream.over) {
                continue;
            }
            if (heard && !stream.arrived && stream.reply() == null && stream.arrival.waitedTooLong()) {
                finish(stream, Arrival.TOO_SLOW);
            } else if (!stream.parts.isEmpty() && roomFor(stream) <= 0 && stream.stalledSeconds++ > MAX_STALL_S) {
                reset(stream.id, Http2Error.CANCEL);
            }
        }
    }

    /** The warning sends new calls elsewhere. Those that are on their way already are served. */
    @Override
    void drain() {
        if (!warned && takesFrames()) {
            warned = true;
            output.goAway(Integer.MAX_VALUE, Http2Error.NO_ERROR);
            queueFlush();
        }
        for (Http2Stream stream : exchanges()) {
            if (stream.events != null) {
                sendElsewhere(stream.events);
            }
        }
    }

    /** Its client widens its windows for as long as it is taking a reply, so only that client can say when it is over. */
    @Override
    void retire() {
        if (!failed) {
            fail(Http2Error.NO_ERROR);
        }
    }

    @Override
    void endOfInput() {
        arriving().forEach(stream -> finish(stream, CUT_SHORT));
        for (Http2Stream stream : exchanges()) {
            if (stream.events != null) {
                reset(stream.id, Http2Error.CANCEL);
            }
        }
    }

    @Override
    void dropAll() {
        exchanges().forEach(this::drop);
        line.clear();
        try {
            if (!failed && channel.isActive()) {
                output.goAway(lastId, Http2Error.NO_ERROR);
            }
        } finally {
            output.close();
        }
        channel.flush();
    }

    private final class Events implements EventStream.Outlet {
        private final Http2Stream stream;

        Events(Http2Stream stream) {
            this.stream = stream;
        }

        @Override
        public boolean isEmpty() {
            return stream.parts.isEmpty() && hasSentAll();
        }

        @Override
        public void push(byte[] event, boolean last) {
            checkOwner();
            if (!stream.over) {
                stream.parts.add(event);
                stream.whole = last;
                changed(stream);
            }
        }
    }
}
