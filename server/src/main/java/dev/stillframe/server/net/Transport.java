package dev.stillframe.server.net;

import dev.stillframe.cluster.ClusterException;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.ServerChannel;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.DuplexChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Sockets that are polled by one thread, at first the one that made this object: epoll on Linux, NIO elsewhere. */
public final class Transport {
    private static final int CONNECT_TIMEOUT_MS = 1_000;
    private static final int BACKLOG = 4_096;
    private static final int ACCEPTS_PER_TURN = 64;
    private static final int ACCEPT_PAUSE_MS = 100;
    private static final int PAGE_BYTES = 8 << 10;
    private static final int PAGES_PER_CHUNK_LOG2 = 7;

    /** Fixed, because a read that fills its buffer costs another. It is the largest size that the pool caches. */
    private static final int READ_BYTES = 32 << 10;

    private static final int READS_PER_POLL = 64;

    /** Linux's state of a socket whose end of output has been acknowledged. */
    private static final int TCP_FIN_WAIT2 = 5;

    private final boolean epoll = Epoll.isAvailable();
    private final PolledLoop loop = new PolledLoop(epoll ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    private final ByteBufAllocator buffers =
            new PooledByteBufAllocator(true, 1, 1, PAGE_BYTES, PAGES_PER_CHUNK_LOG2, 64, 16, true);
    private final HotBuffers hotBuffers = new HotBuffers(buffers, READ_BYTES, loop.owner());
    private final RecvByteBufAllocator readBuffers =
            new FixedRecvByteBufAllocator(READ_BYTES).maxMessagesPerRead(READS_PER_POLL);

    public PolledLoop loop() {
        return loop;
    }

    /** For channels whose buffers are mostly let go at once. Only the loop's thread may take from it. */
    public ByteBufAllocator hotBuffers() {
        return hotBuffers;
    }

    public String name() {
        return epoll ? "epoll" : "nio";
    }

    /** Returns once the socket listens. {@code setUp} is given each connection before its first byte. */
    public Channel listen(InetSocketAddress address, Consumer<Channel> setUp) {
        return accept(address, channel -> adopt(channel, setUp));
    }

    /** As {@link #listen}, but {@code accepted} must close each connection, or have some transport {@link #adopt} it. */
    public Channel accept(InetSocketAddress address, Consumer<Channel> accepted) {
        ServerChannel listener = epoll ? new EpollServerSocketChannel() : new NioServerSocketChannel();
        listener.config().setAllocator(buffers).setOption(ChannelOption.SO_BACKLOG, BACKLOG);
        listener.config().setOption(ChannelOption.SO_REUSEADDR, true);
        // Or Netty accepts one connection in a turn, and a busy node's peers and probes queue behind its clients.
        listener.config()
                .setRecvByteBufAllocator(new ServerChannelRecvByteBufAllocator()
                        .respectMaybeMoreData(false)
                        .maxMessagesPerRead(ACCEPTS_PER_TURN));
        listener.pipeline().addLast(new Acceptor(accepted));
        var _ = loop.register(listener);
        ChannelFuture bound = listener.bind(address);
        while (!bound.isDone()) {
            loop.runNow();
        }
        if (!bound.isSuccess()) {
            var _ = listener.close();
            throw ClusterException.of(
                    "cannot listen on " + address.getHostString() + ":" + address.getPort(), bound.cause());
        }
        return bound.channel();
    }

    /** Takes a connection that was just accepted. Any thread may call this, and {@code setUp} runs on the loop's. */
    public void adopt(Channel channel, Consumer<Channel> setUp) {
        channel.pipeline().addLast(initializer(setUp));
        var _ = loop.register(channel);
    }

    /** Takes a connection that another loop has {@linkplain PolledLoop#release released}. Its first event follows this task. */
    public void takeOver(Channel channel) {
        loop.owner().check();
        var _ = loop.register(channel);
    }

    /**
     * The address must be resolved already, because a look-up here would block the loop. Where it can, the kernel probes the peer each
     * second until {@link #stopProbing}, since one that went away after it acknowledged a greeting would otherwise never be missed.
     */
    public ChannelFuture connect(InetSocketAddress address, Consumer<Channel> setUp) {
        var bootstrap = new Bootstrap();
        if (epoll) {
            bootstrap
                    .option(ChannelOption.SO_KEEPALIVE, true)
                    .option(EpollChannelOption.TCP_KEEPIDLE, 1)
                    .option(EpollChannelOption.TCP_KEEPINTVL, 1);
        }
        return bootstrap
                .group(loop)
                .channelFactory(() -> epoll ? new EpollSocketChannel() : new NioSocketChannel())
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .disableResolver()
                .handler(initializer(setUp))
                .connect(address);
    }

    public static void stopProbing(Channel channel) {
        if (channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_KEEPALIVE, false);
        }
    }

    /** Has the kernel, where it can, close a connection whose bytes go unacknowledged for this long. */
    public static void limitSilence(Channel channel, int timeoutMs) {
        if (channel instanceof EpollSocketChannel && channel.isOpen()) {
            channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, timeoutMs);
        }
    }

    /** Has the kernel, where it can, take no more from a connection while it holds so much that it has yet to send. */
    public static void limitUnsent(Channel channel, long bytes) {
        if (channel instanceof EpollSocketChannel && channel.isOpen()) {
            channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, bytes);
        }
    }

    /** How long ago the kernel last sent on some of what it holds for a connection, if it can tell and is not repeating itself. */
    public static OptionalLong millisSinceSent(Channel channel) {
        if (channel instanceof EpollSocketChannel socket && socket.isActive()) {
            EpollTcpInfo info = socket.tcpInfo();
            return info.retransmits() == 0 ? OptionalLong.of(info.lastDataSent()) : OptionalLong.empty();
        }
        return OptionalLong.empty();
    }

    /** For a connection whose output has been ended: whether the peer's kernel has all of it, as far as this one can tell. */
    public static boolean hasDeliveredAll(Channel channel) {
        if (channel instanceof EpollSocketChannel socket && socket.isActive()) {
            return socket.tcpInfo().state() == TCP_FIN_WAIT2;
        }
        return ((DuplexChannel) channel).isOutputShutdown();
    }

    private static final class Acceptor extends ChannelInboundHandlerAdapter {
        private final Consumer<Channel> accepted;

        Acceptor(Consumer<Channel> accepted) {
            this.accepted = accepted;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object connection) {
            accepted.accept((Channel) connection);
        }

        /** The machine is out of descriptors or memory, and to try again at once would spin. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
            var config = context.channel().config().setAutoRead(false);
            var _ = context.executor().schedule(() -> config.setAutoRead(true), ACCEPT_PAUSE_MS, TimeUnit.MILLISECONDS);
        }
    }

    private ChannelInitializer<Channel> initializer(Consumer<Channel> setUp) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                channel.config().setAllocator(buffers).setRecvByteBufAllocator(readBuffers);
                channel.config().setOption(ChannelOption.TCP_NODELAY, true);
                setUp.accept(channel);
            }
        };
    }
}
