package dev.stillframe.server.lane;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.cluster.ClusterException;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.server.http.Particulars;
import dev.stillframe.server.net.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends a rehearsal's reads to the node's own lanes as a client would, through sockets, TLS and HTTP, until their code
 * is compiled. Code that met real clients for the first time would be thrown away and compiled again. For one thread.
 */
final class RehearsalClient {
    private static final Logger LOG = LoggerFactory.getLogger(RehearsalClient.class);

    /** Several times what makes the JVM give a method to its optimising compiler. */
    private static final int LEAST_READS = 30_000;

    /** Enough that reads queue, and leave in batches. */
    private static final int CONNECTIONS = 24;

    private static final long POLL_NANOS = 1_000_000;
    private static final int MOST_HEAD_BYTES = 400;
    private static final String LENGTH = "content-length: ";

    private final Transport transport = new Transport();
    private final List<byte[]> requests;
    private final Runnable counted;
    private int sent;

    /** {@code counted} is run for each read. */
    RehearsalClient(List<Request> reads, String key, Runnable counted) {
        this.requests = reads.stream().map(read -> encode(read, key)).toList();
        this.counted = counted;
    }

    /** Returns by the deadline. A rehearsal that fails costs only speed. */
    void run(InetSocketAddress address, Consumer<Channel> secure, long deadlineNanos) {
        try {
            List<Channel> open = new ArrayList<>();
            IntStream.range(0, CONNECTIONS).forEach(_ -> open.add(connect(address, secure)));
            Compilers compilers = Compilers.ofThisProcess();
            while (!open.isEmpty()
                    && System.nanoTime() - deadlineNanos < 0
                    && !(compilers.haveRested(System.nanoTime()) && sent >= LEAST_READS)) {
                transport.loop().pause(POLL_NANOS);
                transport.loop().runNow();
                open.removeIf(channel -> !channel.isOpen());
            }
        } catch (RuntimeException e) {
            LOG.warn("cannot rehearse, so its first reads will be slow: {}", ClusterException.reason(e));
        } finally {
            transport.loop().shutdown();
        }
    }

    private Channel connect(InetSocketAddress address, Consumer<Channel> secure) {
        return transport
                .connect(address, channel -> {
                    channel.pipeline().addLast(new Caller());
                    secure.accept(channel);
                })
                .channel();
    }

    private static byte[] encode(Request read, String key) {
        byte[] head = ("POST /v1/read/" + URLEncoder.encode(read.service(), UTF_8) + "/"
                        + URLEncoder.encode(read.method(), UTF_8) + " HTTP/1.1\r\n"
                        + ("Host: localhost\r\nAuthorization: Bearer " + key + "\r\n")
                        + (read.token() == null ? "" : Particulars.TOKEN + ": " + read.token() + "\r\n")
                        + (read.deadlineMs() == 0 ? "" : Particulars.DEADLINE + ": " + read.deadlineMs() + "\r\n")
                        + ("Content-Length: " + read.argument().length + "\r\n\r\n"))
                .getBytes(US_ASCII);
        return ByteBuffer.allocate(head.length + read.argument().length)
                .put(head)
                .put(read.argument())
                .array();
    }

    /** Sends the next read after each reply. It does without Netty's parser, which would have to be compiled too. */
    private final class Caller extends SimpleChannelInboundHandler<ByteBuf> {
        private long awaitedBytes;

        @Override
        public void channelActive(ChannelHandlerContext context) {
            send(context);
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
            if (awaitedBytes == 0) {
                // A lane writes a head in one piece.
                String head = in.toString(in.readerIndex(), Math.min(in.readableBytes(), MOST_HEAD_BYTES), US_ASCII);
                int digits = head.indexOf(LENGTH) + LENGTH.length();
                awaitedBytes =
                        head.indexOf("\r\n\r\n") + 4 + Long.parseLong(head, digits, head.indexOf('\r', digits), 10);
            }
            awaitedBytes -= in.readableBytes();
            if (awaitedBytes == 0) {
                counted.run();
                send(context);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            var _ = context.close();
        }

        private void send(ChannelHandlerContext context) {
            byte[] request = requests.get(sent++ % requests.size());
            var _ = context.writeAndFlush(
                    context.alloc().directBuffer(request.length).writeBytes(request));
        }
    }
}
