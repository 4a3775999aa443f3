package dev.stillframe.bench.http;

import dev.stillframe.client.throttle.Affinity;
import dev.stillframe.client.throttle.ReaderKeys;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Spreads one event loop's requests by weight over the nodes that are in good {@link Standing}. */
public final class Fleet {
    private static final int MAX_BODY_BYTES = 16 << 20;

    /** For each thread, so that a stall does not flood the servers with handshakes. */
    private static final int THREAD_CONNECTIONS = 2_048;

    /** For all threads, so that it leaves descriptors here. The nodes that are not preferred may take as many again. */
    private static final int ALL_CONNECTIONS = 8_192;

    /** Opening costs both ends far more than a request, so a stall must not set off a storm of it. */
    private static final int THREAD_OPENINGS = 32;

    private static final int MOST_OPENINGS_PER_NODE = 8;
    private static final int LEAST_CONNECTIONS_PER_NODE = 8;
    private static final int USUAL_UNDER_WAY = 32;
    private static final long SWEEP_MILLIS = 50;

    /** As in the clients, only the first few other nodes stand in for the readers, and twice as many after each such time. */
    private static final int FIRST_STAND_INS = 3;

    private static final long DOUBLING_NANOS = 5_000_000_000L;

    private final EventLoop loop;
    private final int connections;
    private final @Nullable SslContext tls;
    private final @Nullable SslContext sharedTls;
    private final boolean sharesConnections;
    private final List<ConnectionPool> nodes;

    /** The numbers of the servers that have a share, each as often as its weight. */
    private final int[] line;

    private final List<ConnectionPool> preferred;
    private final boolean prefersReaders;
    private final ReaderKeys readerKeys;
    private final Affinity affinity;
    private final SplittableRandom random = new SplittableRandom();
    private byte[] body = new byte[1 << 16];
    private long preferredAt = System.nanoTime();
    private boolean closed;

    public Fleet(EventLoop loop, int threads, Target target) {
        this.loop = loop;
        this.connections = Math.min(THREAD_CONNECTIONS, ALL_CONNECTIONS / threads);
        this.tls = target.tls();
        this.sharedTls = target.sharedTls();
        this.sharesConnections = target.sharesConnections();
        Norm norm = new Norm();
        this.nodes = target.urls().stream()
                .map(url -> new ConnectionPool(
                        this, url, target.commonHeaders(url), new Standing(norm, this::hasNodesToSpare)))
                .toList();
        this.line = IntStream.range(0, nodes.size())
                .flatMap(server ->
                        IntStream.generate(() -> server).limit(target.weights().get(server)))
                .toArray();
        this.preferred = IntStream.of(line).distinct().mapToObj(nodes::get).toList();
        this.prefersReaders = target.ofReaders();
        this.readerKeys = target.readerKeys();
        this.affinity = new Affinity(target.urls().stream().map(URI::toString).toList(), target.weights());
    }

    /** Event loops of the kind that {@link Fleet} connects with. */
    public static EventLoopGroup newLoops(int threads) {
        return new MultiThreadIoEventLoopGroup(
                threads,
                new DefaultThreadFactory("generator", true),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    }

    /** Begins to open connections and to watch them. */
    public void open() {
        if (!closed) {
            long now = System.nanoTime();
            nodes.forEach(node -> node.sweep(now));
            preferred.forEach(ConnectionPool::replenish);
            var _ = loop.schedule(this::open, SWEEP_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    public void send(Exchange exchange, long now) {
        int server = pick(exchange, now);
        exchange.routed(server);
        nodes.get(server).send(exchange, now);
    }

    /** Closes every connection. Exchanges under way are lost. */
    public void close() {
        closed = true;
        nodes.forEach(ConnectionPool::close);
    }

    private int pick(Exchange exchange, long now) {
        int keyed = readerKeys.isEmpty() ? Affinity.NONE : byKey(exchange, now);
        int server = keyed != Affinity.NONE ? keyed : withinShare(draw(this::lessBusyOfTwo, exchange, now), now);
        boolean allShunned = nodes.get(server).standing().isShunned() && shunnedPreferred() == preferred.size();
        if (!allShunned || nodes.get(server).isServing(now)) {
            preferredAt = now;
            return server;
        }
        int[] standIns = IntStream.range(0, nodes.size())
                .filter(other -> !nodes.get(other).standing().isShunned())
                .limit((long) FIRST_STAND_INS << Math.min((now - preferredAt) / DOUBLING_NANOS, 16))
                .toArray();
        return standIns.length == 0 ? server : draw(() -> standIns[random.nextInt(standIns.length)], exchange, now);
    }

    /** As in the clients, while readers lack memory. */
    private int byKey(Exchange exchange, long now) {
        String key = exchange.keyBy(readerKeys);
        if (key == null) {
            return Affinity.NONE;
        }
        int first = affinity.pick(
                key,
                server -> doubt(nodes.get(server), exchange, now) == 0
                        && !nodes.get(server).isFull(now));
        if (first == Affinity.NONE || nodes.get(first).standing().ramp.admits(now)) {
            return first;
        }
        int cover = affinity.pick(key, server -> nodes.get(server).standing().canCover(now));
        return cover == Affinity.NONE ? first : cover;
    }

    /** As in the clients, a reader that has returned gets its share by degrees. */
    private int withinShare(int server, long now) {
        if (!prefersReaders || nodes.get(server).standing().ramp.admits(now)) {
            return server;
        }
        int first = random.nextInt(line.length);
        for (int i = 0; i < line.length; i++) {
            int other = line[(first + i) % line.length];
            if (nodes.get(other).standing().canCover(now)) {
                return other;
            }
        }
        return server;
    }

    /** The clients take readers in turn, and send slow reads to a second. So only one that is far busier is passed over. */
    private int lessBusyOfTwo() {
        int one = line[random.nextInt(line.length)];
        int other = line[random.nextInt(line.length)];
        return loadOf(one) > 2L * loadOf(other) + USUAL_UNDER_WAY ? other : one;
    }

    /** A shunned node has nothing under way, and would otherwise win most draws. */
    private int loadOf(int server) {
        Standing standing = nodes.get(server).standing();
        return standing.isShunned() ? Integer.MAX_VALUE : standing.underWay();
    }

    /** To shun every node that is slow would make the rest slower. */
    private boolean hasNodesToSpare() {
        return 3 * shunnedPreferred() < preferred.size() - 1;
    }

    /** Whether the last of them would have been kept, had it only been slow. */
    boolean shunsTooMany() {
        return 3 * (shunnedPreferred() - 1) >= preferred.size() - 1;
    }

    private long shunnedPreferred() {
        return preferred.stream().filter(node -> node.standing().isShunned()).count();
    }

    /** Draws again, where walking on to the next node would double the load on a bad node's neighbour. */
    private int draw(IntSupplier servers, Exchange exchange, long now) {
        int best = servers.getAsInt();
        int bestDoubt = doubt(nodes.get(best), exchange, now);
        for (int tries = 0; bestDoubt > 0 && tries < (bestDoubt == 1 ? 3 : 32); tries++) {
            int other = servers.getAsInt();
            int doubt = doubt(nodes.get(other), exchange, now);
            if (doubt < bestDoubt) {
                best = other;
                bestDoubt = doubt;
            }
        }
        return best;
    }

    private static int doubt(ConnectionPool node, Exchange exchange, long now) {
        return (node.standing().isShunned() ? 4 : 0)
                + (node.standing().isSilent(now) ? 2 : 0)
                + (node.hasRoomFor(exchange) ? 0 : 1);
    }

    boolean hasGoodNode() {
        return !closed && nodes.stream().anyMatch(node -> !node.standing().isShunned());
    }

    boolean isReader(ConnectionPool node) {
        return prefersReaders && prefers(node);
    }

    private boolean prefers(ConnectionPool node) {
        return preferred.contains(node);
    }

    int connectionsTo(ConnectionPool node) {
        return Math.max(LEAST_CONNECTIONS_PER_NODE, connections / (prefers(node) ? preferred : nodes).size());
    }

    /** The more servers a thread has, the more threads each server has too. */
    int openingsPerNode() {
        return Math.min(MOST_OPENINGS_PER_NODE, Math.ceilDiv(THREAD_OPENINGS, preferred.size()));
    }

    boolean sharesConnections() {
        return sharesConnections;
    }

    boolean isSecure() {
        return tls != null;
    }

    boolean isClosed() {
        return closed;
    }

    byte[] copy(ByteBuf content) {
        if (body.length < content.readableBytes()) {
            body = new byte[content.readableBytes()];
        }
        content.getBytes(content.readerIndex(), body, 0, content.readableBytes());
        return body;
    }

    /** For one connection, whose {@code handlers} follow TLS if there is any. */
    static Bootstrap bootstrap(
            EventLoop loop, @Nullable SslContext tls, InetSocketAddress address, Consumer<ChannelPipeline> handlers) {
        return new Bootstrap()
                .group(loop)
                .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.ALLOCATOR, PooledByteBufAllocator.DEFAULT)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (tls != null) {
                            channel.pipeline()
                                    .addLast(tls.newHandler(
                                            channel.alloc(), address.getHostString(), address.getPort()));
                        }
                        handlers.accept(channel.pipeline());
                    }
                });
    }

    void connect(InetSocketAddress address, Connection connection) {
        var decoding = new HttpDecoderConfig().setMaxChunkSize(MAX_BODY_BYTES);
        connect(
                address,
                tls,
                pipeline -> pipeline.addLast(
                        new HttpResponseDecoder(decoding), new HttpObjectAggregator(MAX_BODY_BYTES), connection),
                connection::closed);
    }

    void connect(InetSocketAddress address, SharedConnection connection) {
        connect(address, sharedTls, connection::addTo, connection::closed);
    }

    private void connect(
            InetSocketAddress address,
            @Nullable SslContext trust,
            Consumer<ChannelPipeline> handlers,
            Runnable closed) {
        ChannelFuture connecting = bootstrap(loop, trust, address, handlers)
                // A page should take one read, also after a run of short replies.
                .option(ChannelOption.RECVBUF_ALLOCATOR, new AdaptiveRecvByteBufAllocator(16 << 10, 16 << 10, 1 << 18))
                .connect(address);
        // With no socket to be had, there is no channel that could close.
        ChannelFuture ended = connecting.cause() == null ? connecting.channel().closeFuture() : connecting;
        if (ended.isDone()) {
            loop.execute(closed);
        } else {
            var _ = ended.addListener(_ -> closed.run());
        }
    }
}
