package dev.stillframe.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.client.Tickets.Ticket;
import dev.stillframe.client.throttle.Sharing;
import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocket;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.message.BasicHeader;
import org.apache.hc.core5.http2.H2Error;
import org.apache.hc.core5.http2.config.H2Param;
import org.apache.hc.core5.http2.frame.FrameConsts;
import org.apache.hc.core5.http2.frame.FrameFlag;
import org.apache.hc.core5.http2.frame.FrameType;
import org.apache.hc.core5.http2.hpack.HPackDecoder;
import org.apache.hc.core5.http2.hpack.HPackEncoder;
import org.apache.hc.core5.http2.impl.DefaultH2ResponseConverter;
import org.apache.hc.core5.util.ByteArrayBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A connection of HTTP/2, which short calls share. One virtual thread reads it and another writes it, so no caller ever waits for the
 * socket, and the requests that come during one write leave together in the next.
 */
final class SharedConnection implements AutoCloseable {
    private static final byte[] PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(US_ASCII);
    private static final int TABLE_BYTES = 4096;
    private static final int FIRST_WINDOW_BYTES = 65_535;
    private static final int WINDOW_BYTES = 1 << 30;
    private static final int MOST_HEAD_BYTES = 64 << 10;
    private static final int READ_BYTES = 64 << 10;
    private static final long OPENING_S = 5;

    /** The stream on which a connection for updates asks for its first ticket. */
    private static final int OPENING_ID = 1;

    /** These differ from call to call, and would push the others out of the table of headers. */
    private static final Set<String> VARYING =
            Set.of("stillframe-token", "traceparent", "idempotency-key", "stillframe-call");

    /** One call. Its reply is null if the connection could not bring that. It may have run all the same. */
    final class Stream {
        final CompletableFuture<@Nullable Reply> reply = new CompletableFuture<>();

        private final int id;
        private final HttpRequest request;
        private final @Nullable Ticket ticket;
        private final Runnable heard;
        private final ByteArrayOutputStream body = new ByteArrayOutputStream(0);
        private @Nullable HttpResponse head;

        private Stream(int id, HttpRequest request, @Nullable Ticket ticket, Runnable heard) {
            this.id = id;
            this.ticket = ticket;
            this.request = request;
            this.heard = heard;
        }

        boolean hasTicket() {
            return ticket != null;
        }

        /** It does not wait, and disturbs no other. */
        void cancel() {
            if (reply.isDone()) {
                return; // Every caller comes here as it wakes, and must not queue for the connection's lock.
            }
            synchronized (SharedConnection.this) {
                if (streams.containsKey(id)) {
                    silent |= askedNanos != null && System.nanoTime() - askedNanos > Sharing.SILENCE_NANOS;
                    write(FrameType.RST_STREAM, 0, id, ints(H2Error.CANCEL.getCode()));
                    end(id);
                }
            }
        }

        /** For the reading thread, once it has let go of the lock. */
        private void deliver() {
            boolean direct = head != null && ticket != null && ticket.receipt().equals(ticketOf(head));
            reply.complete(head == null ? null : Reply.to(request, head, body.toString(UTF_8), direct));
        }
    }

    private final Sharing.Calls calls;
    private final Wire wire = new Wire();

    /** Given any other charset, it would grow a buffer with every header that it writes. */
    private final HPackEncoder encoder = new HPackEncoder(TABLE_BYTES, US_ASCII);

    private final HPackDecoder decoder = new HPackDecoder(TABLE_BYTES, US_ASCII);
    private final Map<Integer, Stream> streams = new HashMap<>();
    private final ByteArrayBuffer unsent = new ByteArrayBuffer(1024);
    private volatile boolean ready;
    private boolean retired;
    private boolean silent;
    private @Nullable Tickets tickets;
    private int nextId = OPENING_ID + 2;
    private int mostStreams = Sharing.MOST_CALLS_PER_CONNECTION;

    /** How much more the other end takes of all requests, and of each. */
    private long windowBytes = FIRST_WINDOW_BYTES;

    private long firstWindowBytes = FIRST_WINDOW_BYTES;
    private int receivedBytes;

    /** The stream whose reply the last frame has ended. It is the reading thread's. */
    private @Nullable Stream whole;

    /** When the first request left since anything was heard. */
    private @Nullable Long askedNanos;

    SharedConnection(Sharing.Calls calls) throws IOException {
        this.calls = calls;
        decoder.setMaxListSize(MOST_HEAD_BYTES);
    }

    /** Connects, and then reads until the connection ends. Returns whether it ever took calls, and says {@code whenReady} once it does. */
    boolean serve(URI url, @Nullable Authority tls, Runnable whenReady) {
        CompletableFuture.delayedExecutor(OPENING_S, TimeUnit.SECONDS).execute(() -> {
            if (!ready) {
                close();
            }
        });
        try {
            Socket socket = wire.connect(url, tls, "h2", "http/1.1");
            if (socket instanceof SSLSocket secure && !"h2".equals(secure.getApplicationProtocol())) {
                return false;
            }
            socket.setSoTimeout((int) TimeUnit.NANOSECONDS.toMillis(Connections.MOST_IDLE_NANOS));
            greet(url);
            OutputStream out = socket.getOutputStream();
            Thread.startVirtualThread(() -> writeAll(out));
            readAll(new DataInputStream(new BufferedInputStream(socket.getInputStream(), READ_BYTES)), whenReady);
        } catch (IOException | HttpException | RuntimeException _) {
            // Further calls go by connections of their own, which will tell their callers of any lasting trouble.
        } finally {
            close();
        }
        return ready;
    }

    /** Sends a call, unless it has no room for that. {@code heard} runs as its answer, or any long one before that, comes. */
    synchronized @Nullable Stream send(HttpRequest request, byte[] body, boolean wantsTicket, Runnable heard)
            throws IOException {
        if (ready && (silent || nextId < 0 || !wire.isTrusted())) {
            retire();
        }
        if (!ready
                || retired
                || streams.size() >= mostStreams
                || body.length > Math.min(windowBytes, firstWindowBytes)) {
            return null;
        }
        var stream = new Stream(nextId, request, wantsTicket && tickets != null ? tickets.take() : null, heard);
        List<Header> head = headOf("POST", request.uri());
        request.headers().map().forEach((name, values) -> {
            String lower = name.toLowerCase(Locale.ROOT);
            values.forEach(value -> head.add(new BasicHeader(lower, value, VARYING.contains(lower))));
        });
        head.add(new BasicHeader("content-length", body.length, true));
        if (stream.ticket != null) {
            head.add(new BasicHeader(Tickets.HEADER, stream.ticket.text(), true));
        }
        writeHead(stream.id, head, 0);
        write(FrameType.DATA, FrameFlag.END_STREAM.getValue(), stream.id, body);
        streams.put(stream.id, stream);
        nextId += 2;
        windowBytes -= body.length;
        askedNanos = askedNanos == null ? System.nanoTime() : askedNanos;
        return stream;
    }

    private static List<Header> headOf(String method, URI url) {
        List<Header> head = new ArrayList<>();
        head.add(new BasicHeader(":method", method));
        head.add(new BasicHeader(":scheme", url.getScheme()));
        head.add(new BasicHeader(":authority", url.getRawAuthority()));
        head.add(new BasicHeader(":path", Wire.targetOf(url)));
        return head;
    }

    private void writeHead(int id, List<Header> fields, int flags) throws IOException {
        var head = new ByteArrayBuffer(256);
        encoder.encodeHeaders(head, fields, false);
        write(FrameType.HEADERS, FrameFlag.END_HEADERS.getValue() | flags, id, head.toByteArray());
    }

    private synchronized void greet(URI url) throws IOException {
        unsent.append(PREFACE, 0, PREFACE.length);
        ByteBuffer settings = ByteBuffer.allocate(2 * (Short.BYTES + Integer.BYTES))
                .putShort((short) H2Param.ENABLE_PUSH.getCode())
                .putInt(0)
                .putShort((short) H2Param.INITIAL_WINDOW_SIZE.getCode())
                .putInt(WINDOW_BYTES);
        write(FrameType.SETTINGS, 0, 0, settings.array());
        write(FrameType.WINDOW_UPDATE, 0, 0, ints(WINDOW_BYTES - FIRST_WINDOW_BYTES));
        if (calls == Sharing.Calls.UPDATES) {
            List<Header> head = headOf("GET", url.resolve("../../health"));
            head.add(new BasicHeader(Tickets.HEADER, Tickets.NEW, true));
            writeHead(OPENING_ID, head, FrameFlag.END_STREAM.getValue());
        }
    }

    private synchronized void write(FrameType type, int flags, int stream, byte[] payload) {
        Frame.write(unsent, type, flags, stream, payload);
        notifyAll();
    }

    private void writeAll(OutputStream out) {
        try {
            for (byte[] next = takeUnsent(); next.length > 0; next = takeUnsent()) {
                out.write(next);
            }
        } catch (IOException | InterruptedException _) {
            close();
        }
    }

    /** Empty once it has closed. */
    private synchronized byte[] takeUnsent() throws InterruptedException {
        while (unsent.isEmpty() && wire.isOpen()) {
            wait();
        }
        byte[] all = unsent.toByteArray();
        unsent.clear();
        return all;
    }

    private void readAll(DataInputStream in, Runnable whenReady) throws IOException, HttpException {
        byte[] room = new byte[FrameConsts.MIN_FRAME_SIZE];
        while (true) {
            Frame frame = Frame.read(in, room);
            if (frame.type() == FrameType.HEADERS) {
                takeHead(frame, readHead(frame, in, room));
            } else {
                take(frame);
            }
            if (whole != null) {
                whole.deliver();
                whole = null;
            }
            if (!ready && frame.type() == (calls == Sharing.Calls.UPDATES ? FrameType.HEADERS : FrameType.SETTINGS)) {
                ready = true;
                whenReady.run();
            }
        }
    }

    /** Every head is decoded, even that of a call which has been cancelled, since it may change the table of headers. */
    private List<Header> readHead(Frame first, DataInputStream in, byte[] room) throws IOException, HttpException {
        var block = new ByteArrayBuffer(first.payload().remaining());
        block.append(first.content());
        for (Frame last = first; !last.has(FrameFlag.END_HEADERS); block.append(last.content())) {
            last = Frame.read(in, room);
            if (last.type() != FrameType.CONTINUATION || block.length() > MOST_HEAD_BYTES) {
                throw new IOException("a reply's head has no end");
            }
        }
        return decoder.decodeHeaders(ByteBuffer.wrap(block.array(), 0, block.length()));
    }

    private synchronized void takeHead(Frame frame, List<Header> fields) throws HttpException {
        askedNanos = null;
        Stream stream = streams.get(frame.stream());
        if (!ready) {
            tickets = Tickets.from(ticketOf(DefaultH2ResponseConverter.INSTANCE.convert(fields)));
        } else if (stream != null) {
            if (stream.head == null || stream.head.getCode() < 200) {
                stream.head = DefaultH2ResponseConverter.INSTANCE.convert(fields);
            }
            endIfLast(stream, frame);
        }
    }

    private synchronized void take(Frame frame) throws IOException {
        ByteBuffer payload = frame.payload();
        switch (frame.type()) {
            case DATA -> takeBody(frame);
            case RST_STREAM -> end(frame.stream());
            case SETTINGS -> takeSettings(frame);
            case WINDOW_UPDATE -> windowBytes += frame.stream() == 0 ? payload.getInt() & Integer.MAX_VALUE : 0;
            case PING -> {
                if (!frame.has(FrameFlag.ACK)) {
                    write(FrameType.PING, FrameFlag.ACK.getValue(), 0, ints(payload.getInt(), payload.getInt()));
                }
            }
            case GOAWAY -> {
                int lastId = payload.getInt() & Integer.MAX_VALUE;
                streams.keySet().stream().filter(id -> id > lastId).toList().forEach(this::end);
                retire();
            }
            case null, default -> {}
        }
    }

    private void takeBody(Frame frame) {
        askedNanos = null;
        receivedBytes += frame.payload().remaining();
        if (receivedBytes > WINDOW_BYTES / 2) {
            write(FrameType.WINDOW_UPDATE, 0, 0, ints(receivedBytes));
            receivedBytes = 0;
        }
        Stream stream = streams.get(frame.stream());
        if (stream == null) {
            return;
        }
        ByteBuffer content = frame.content();
        stream.body.write(content.array(), content.arrayOffset() + content.position(), content.remaining());
        stream.heard.run();
        if (stream.body.size() >= FrameConsts.MIN_FRAME_SIZE) {
            streams.values().forEach(other -> other.heard.run()); // On a slow link they are waiting for this one.
        }
        if (stream.body.size() > Reply.MOST_BYTES) {
            stream.cancel();
        } else {
            endIfLast(stream, frame);
        }
    }

    private void takeSettings(Frame frame) throws IOException {
        if (frame.has(FrameFlag.ACK)) {
            return;
        }
        for (ByteBuffer settings = frame.payload(); settings.hasRemaining(); ) {
            int name = Short.toUnsignedInt(settings.getShort());
            long value = Integer.toUnsignedLong(settings.getInt());
            if (name == H2Param.MAX_CONCURRENT_STREAMS.getCode()) {
                mostStreams = Math.clamp(value, 0, Sharing.MOST_CALLS_PER_CONNECTION);
            } else if (name == H2Param.INITIAL_WINDOW_SIZE.getCode()) {
                firstWindowBytes = value;
            } else if (name == H2Param.HEADER_TABLE_SIZE.getCode() && value < TABLE_BYTES) {
                throw new IOException("the other end keeps too few headers");
            }
        }
        write(FrameType.SETTINGS, FrameFlag.ACK.getValue(), 0, new byte[0]);
    }

    private void endIfLast(Stream stream, Frame frame) {
        if (frame.has(FrameFlag.END_STREAM)) {
            whole = remove(stream.id);
        }
    }

    private static @Nullable String ticketOf(HttpResponse head) {
        Header ticket = head.getFirstHeader(Tickets.HEADER);
        return ticket == null ? null : ticket.getValue();
    }

    /** Ends a stream with no reply. */
    private void end(int id) {
        Stream stream = remove(id);
        if (stream != null) {
            stream.reply.complete(null);
        }
    }

    private @Nullable Stream remove(int id) {
        Stream stream = streams.remove(id);
        if (retired) {
            retire();
        }
        return stream;
    }

    /** Takes no more calls, and closes after the last. */
    private void retire() {
        retired = true;
        if (streams.isEmpty()) {
            close();
        }
    }

    private static byte[] ints(int... values) {
        ByteBuffer bytes = ByteBuffer.allocate(values.length * Integer.BYTES);
        bytes.asIntBuffer().put(values);
        return bytes.array();
    }

    @Override
    public synchronized void close() {
        retired = true;
        wire.close();
        streams.values().forEach(stream -> stream.reply.complete(null));
        streams.clear();
        notifyAll();
    }
}
