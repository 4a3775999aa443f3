package dev.stillframe.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.message.BasicHeader;
import org.apache.hc.core5.http2.frame.FrameFlag;
import org.apache.hc.core5.http2.frame.FrameType;
import org.apache.hc.core5.http2.hpack.HPackDecoder;
import org.apache.hc.core5.http2.hpack.HPackEncoder;
import org.apache.hc.core5.util.ByteArrayBuffer;

/** Stands before a {@link MockNode}, and passes HTTP/1.1 on to it. A test answers by hand what comes by HTTP/2. */
final class SharingFront implements AutoCloseable {
    private static final int PREFACE_BYTES = 24;

    record Read(Line line, int id, List<Header> head) {
        void answer(String result) throws IOException {
            line.answer(this, 200, null, "{\"result\":%s,\"frame\":\"1\",\"token\":\"t1\"}".formatted(result));
        }

        void refuse(int status, String code, String ticket) throws IOException {
            line.answer(this, status, ticket, "{\"error\":{\"code\":\"%s\",\"message\":\"no\"}}".formatted(code));
        }

        String header(String name) {
            return head.stream()
                    .filter(field -> field.getName().equals(name))
                    .map(Header::getValue)
                    .findAny()
                    .orElse(null);
        }

        /** With the last stream's number for a {@code GOAWAY}. */
        void send(FrameType type, int stream, int... words) throws IOException {
            ByteBuffer payload = ByteBuffer.allocate(words.length * Integer.BYTES);
            payload.asIntBuffer().put(words);
            line.write(type, 0, stream, payload.array());
        }
    }

    final BlockingQueue<Read> reads = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> cancelled = new LinkedBlockingQueue<>();

    /** How many clients have asked for HTTP/2. */
    final AtomicInteger prefaces = new AtomicInteger();

    /** Whether it hangs up on those, as a proxy or an old node does. */
    volatile boolean onlyHttp1;

    /** It answers no preface until this is open. */
    volatile CountDownLatch opens = new CountDownLatch(0);

    private final ServerSocket port = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();

    private interface Work {
        void run() throws Exception;
    }

    SharingFront(MockNode node) throws IOException {
        inBackground(port, () -> {
            while (true) {
                Socket socket = port.accept();
                sockets.add(socket);
                inBackground(socket, () -> serve(socket, URI.create(node.url())));
            }
        });
    }

    String url() {
        return "http://127.0.0.1:" + port.getLocalPort();
    }

    private void serve(Socket socket, URI node) throws Exception {
        var in = new BufferedInputStream(socket.getInputStream());
        in.mark(PREFACE_BYTES);
        if (new String(in.readNBytes(PREFACE_BYTES), ISO_8859_1).startsWith("PRI")) {
            prefaces.incrementAndGet();
            if (!onlyHttp1) {
                opens.await();
                new Line(socket).serve(in);
            }
            return;
        }
        in.reset();
        try (var back = new Socket(node.getHost(), node.getPort())) {
            inBackground(socket, () -> back.getInputStream().transferTo(socket.getOutputStream()));
            in.transferTo(back.getOutputStream());
        }
    }

    private static void inBackground(AutoCloseable used, Work work) {
        Thread.startVirtualThread(() -> {
            try (used) {
                work.run();
            } catch (Exception _) {
                // One end has hung up, which the other now sees.
            }
        });
    }

    @Override
    public void close() throws IOException {
        port.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    final class Line {
        final Socket socket;
        private final HPackEncoder encoder = new HPackEncoder(4096, UTF_8);

        private Line(Socket socket) {
            this.socket = socket;
        }

        private void serve(InputStream in) throws Exception {
            var decoder = new HPackDecoder(4096, UTF_8);
            write(FrameType.SETTINGS, 0, 0, new byte[0]);
            while (true) {
                Frame frame = Frame.read(new DataInputStream(in), new byte[16 << 10]);
                if (frame.type() == FrameType.HEADERS) {
                    var read = new Read(this, frame.stream(), decoder.decodeHeaders(frame.content()));
                    if ("new".equals(read.header("stillframe-ticket"))) {
                        answer(read, 200, "line.1", "{}");
                    } else {
                        reads.add(read);
                    }
                } else if (frame.type() == FrameType.RST_STREAM) {
                    cancelled.add(frame.stream());
                }
            }
        }

        /** Its head uses the table of headers, and comes in two frames. Its body comes in two, of which one is padded. */
        private synchronized void answer(Read read, int status, String ticket, String body) throws IOException {
            int id = read.id();
            var block = new ByteArrayBuffer(64);
            List<Header> fields = new ArrayList<>(
                    List.of(new BasicHeader(":status", status), new BasicHeader("x-id", "of " + id / 4)));
            fields.add(new BasicHeader("stillframe-obeyed", MockNode.obeyed(read::header)));
            if (status != 200) {
                fields.add(new BasicHeader("stillframe-verdict", "true"));
            }
            if (ticket != null) {
                fields.add(new BasicHeader("stillframe-ticket", ticket));
            }
            encoder.encodeHeaders(block, fields, true);
            byte[] head = block.toByteArray();
            write(FrameType.HEADERS, 0, id, Arrays.copyOf(head, 1));
            write(
                    FrameType.CONTINUATION,
                    FrameFlag.END_HEADERS.getValue(),
                    id,
                    Arrays.copyOfRange(head, 1, head.length));
            write(FrameType.DATA, FrameFlag.PADDED.getValue(), id, ("\2" + body.charAt(0) + "\0\0").getBytes(UTF_8));
            write(
                    FrameType.DATA,
                    FrameFlag.END_STREAM.getValue(),
                    id,
                    body.substring(1).getBytes(UTF_8));
        }

        private synchronized void write(FrameType type, int flags, int stream, byte[] payload) throws IOException {
            var frame = new ByteArrayBuffer(64);
            Frame.write(frame, type, flags, stream, payload);
            socket.getOutputStream().write(frame.toByteArray());
        }
    }
}
