package dev.stillframe.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.stillframe.bench.stages.Stage;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.FreePorts;
import dev.stillframe.cluster.NodeFolder;
import dev.stillframe.server.http.HttpBudget;
import dev.stillframe.server.http.HttpListener;
import dev.stillframe.server.http.HttpServer;
import dev.stillframe.server.http.Reply;
import dev.stillframe.server.http.Route;
import dev.stillframe.server.lane.ThreadClock;
import dev.stillframe.server.net.Tls;
import dev.stillframe.server.net.Transport;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;

/**
 * Times a page's way into and out of a full lane, on loopback with TLS, with a ready answer in place of the routes. One
 * thread plays both ends. The limit is the same bytes through bare sockets, timed in the same rounds, and AES.
 */
final class SocketStages {
    private static final int CONNECTIONS = 32;
    private static final double AES_NANOS_PER_BYTE = 0.2;
    private static final byte[] PAGE = ("\"" + "x".repeat(6_000) + "\"").getBytes(US_ASCII);
    private static final byte[] REQUEST = ("POST /v1/read/storefront/product HTTP/1.1\r\nHost: 127.0.0.1:7000\r\n"
                    + ("Authorization: Bearer " + "k".repeat(43) + "\r\nStillframe-Token: " + "t".repeat(32))
                    + "\r\nContent-Type: application/json\r\nContent-Length: 18\r\n\r\n{\"product\":912345}")
            .getBytes(US_ASCII);

    private final Transport lane = new Transport();
    private final Transport client = new Transport();
    private final List<Channel> channels = new ArrayList<>();
    private final List<SocketChannel> bareClients = new ArrayList<>();
    private final List<SocketChannel> bareServers = new ArrayList<>();
    private final ByteBuffer bytes = ByteBuffer.allocateDirect(PAGE.length);
    private final HttpServer server;
    private long asked;
    private long answered;

    /** A page's processor time, in and out. */
    private record Round(double inNanos, double outNanos) {
        Round least(Round other) {
            return new Round(Math.min(inNanos, other.inNanos), Math.min(outNanos, other.outNanos));
        }
    }

    private SocketStages(NodeFolder node) throws IOException {
        Tls tls = Tls.of(node);
        var budget = new HttpBudget(CONNECTIONS, 64 << 20);
        var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.find(1));
        Route page = Route.withSmallBody((_, done) -> done.accept(Reply.json(PAGE)));
        server = new HttpServer(lane, tls, budget, _ -> page.repeatedBy(_ -> page));
        new HttpListener(address, List.of(server), () -> 1, budget).listen();
        try (var bare = ServerSocketChannel.open().bind(new InetSocketAddress(address.getAddress(), 0))) {
            for (int i = 0; i < CONNECTIONS; i++) {
                bareClients.add(SocketChannel.open(bare.getLocalAddress()));
                bareServers.add(bare.accept());
                var connected = client.connect(address, channel -> {
                    channel.pipeline()
                            .addLast(new HttpResponseDecoder(), new HttpObjectAggregator(PAGE.length), new Check());
                    tls.dial(channel, node.member());
                });
                while (!connected.isDone()) {
                    client.loop().runNow();
                }
                channels.add(connected.channel());
            }
        }
    }

    /** Takes twice so many seconds. The process must end afterwards, which closes the sockets. */
    static void run(int seconds, PrintWriter out) throws IOException, InterruptedException {
        ClusterFolder folder =
                ClusterPlan.loopback(1, 1, 7000).withTls().create(Files.createTempDirectory("stillframe-stages-"));
        var timing = new FutureTask<>(() -> {
            new SocketStages(folder.node(0)).report(2_000_000_000L * seconds, out);
            return true;
        });
        try {
            new FastThreadLocalThread(timing, "lane").start();
            timing.get();
        } catch (ExecutionException e) {
            throw new ClusterException("the sockets could not be timed: " + e.getCause(), e);
        } finally {
            folder.delete();
        }
    }

    private void report(long nanos, PrintWriter out) throws IOException {
        Round cost = round();
        Round bare = bareRound();
        for (long end = System.nanoTime() + nanos; System.nanoTime() < end; ) {
            cost = cost.least(round());
            bare = bare.least(bareRound());
        }
        double all = cost.inNanos() + cost.outNanos();
        Stage.print(
                "ITS SOCKET",
                List.of(
                        new Stage("Socket, TLS and HTTP in", "", bare.inNanos() + AES_NANOS_PER_BYTE * REQUEST.length),
                        new Stage("HTTP, TLS and socket out", "", bare.outNanos() + AES_NANOS_PER_BYTE * PAGE.length)),
                new double[] {cost.inNanos() / all, cost.outNanos() / all},
                all,
                out);
    }

    private Round round() {
        asked += CONNECTIONS;
        for (Channel channel : channels) {
            var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(REQUEST));
        }
        long inNanos = 0;
        long outNanos = 0;
        while (answered < asked) {
            if (!channels.stream().allMatch(Channel::isOpen)) {
                throw new ClusterException("a connection has failed, or its answer was wrong");
            }
            long began = cpuNanos();
            lane.loop().runNow();
            long read = cpuNanos();
            server.flush();
            inNanos += read - began;
            outNanos += cpuNanos() - read;
            client.loop().runNow();
        }
        return new Round((double) inNanos / CONNECTIONS, (double) outNanos / CONNECTIONS);
    }

    private Round bareRound() throws IOException {
        send(bareClients, REQUEST.length);
        long began = cpuNanos();
        receive(bareServers, REQUEST.length);
        long read = cpuNanos();
        send(bareServers, PAGE.length);
        long written = cpuNanos();
        receive(bareClients, PAGE.length);
        return new Round((double) (read - began) / CONNECTIONS, (double) (written - read) / CONNECTIONS);
    }

    private void send(List<SocketChannel> sockets, int length) throws IOException {
        for (SocketChannel socket : sockets) {
            socket.write(bytes.clear().limit(length));
        }
    }

    private void receive(List<SocketChannel> sockets, int length) throws IOException {
        for (SocketChannel socket : sockets) {
            bytes.clear().limit(length);
            while (bytes.hasRemaining()) {
                if (socket.read(bytes) < 0) {
                    throw new IOException("a bare socket has closed");
                }
            }
        }
    }

    private static long cpuNanos() {
        return ThreadClock.cpuNanos(Thread.currentThread());
    }

    private final class Check extends SimpleChannelInboundHandler<FullHttpResponse> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
            if (response.content().equals(Unpooled.wrappedBuffer(PAGE))) {
                answered++;
            } else {
                var _ = context.close();
            }
        }
    }
}
