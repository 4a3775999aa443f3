package dev.stillframe.server.outside;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Opens connections to addresses, never to names, and keeps them briefly for the next request. Its loop's thread owns it. */
final class Connections {
    /** Many servers close an idle connection after 5 s, and a request that meets the closing is in doubt. */
    private static final long IDLE_MS = 2_000;

    private static final int MOST_IDLE = 4096;

    /** As lenient as browsers are, since a reply that cannot be read leaves its call in doubt. */
    private static final HttpDecoderConfig REPLIES = new HttpDecoderConfig()
            .setMaxHeaderSize(64 << 10)
            .setAllowDuplicateContentLengths(true)
            .setStrictLineParsing(false)
            .setUseRfc9112TransferEncoding(false);

    /** What two requests must have in common to share a connection. */
    record Route(String endpoint, boolean secure, String host, InetSocketAddress address) {}

    private final EventLoop loop;
    private final SslContext tls;

    /** With each, the timer that closes it. */
    private final Map<Route, SequencedMap<Channel, Future<?>>> idle = new HashMap<>();

    private int idleCount;

    Connections(EventLoop loop) {
        this.loop = loop;
        try {
            this.tls = SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .endpointIdentificationAlgorithm("HTTPS")
                    .build();
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }

    EventLoop loop() {
        return loop;
    }

    @Nullable
    Channel takeIdle(Route route) {
        for (SequencedMap<Channel, Future<?>> kept; (kept = idle.get(route)) != null; ) {
            Channel channel = kept.lastEntry().getKey();
            forget(route, channel);
            if (channel.isActive()) {
                return channel;
            }
        }
        return null;
    }

    /** It succeeds once a request can be written, so after the handshake. */
    Future<Channel> open(Route route, int timeoutMs) {
        Promise<Channel> ready = loop.newPromise();
        var connecting = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .disableResolver()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, timeoutMs)
                .option(ChannelOption.AUTO_CLOSE, false)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (route.secure()) {
                            SslHandler handler = tls.newHandler(
                                    channel.alloc(),
                                    route.host(),
                                    route.address().getPort());
                            handler.setHandshakeTimeoutMillis(timeoutMs);
                            channel.pipeline().addLast(handler);
                        }
                        channel.pipeline().addLast(new HttpClientCodec(REPLIES, false, false), new ReplyHandler());
                    }
                })
                .connect(route.address());
        Channel channel = connecting.channel();
        var _ = connecting.addListener(connected -> {
            SslHandler handler = channel.pipeline().get(SslHandler.class);
            Future<?> last = connected.isSuccess() && handler != null ? handler.handshakeFuture() : connected;
            var _ = last.addListener(_ -> {
                var _ = last.isSuccess() ? ready.setSuccess(channel) : ready.setFailure(last.cause());
            });
        });
        return ready;
    }

    void keep(Route route, Channel channel) {
        if (idleCount >= MOST_IDLE) {
            var _ = channel.close();
            return;
        }
        Runnable close = () -> {
            forget(route, channel);
            var _ = channel.close();
        };
        idleCount++;
        var _ = idle.computeIfAbsent(route, _ -> new LinkedHashMap<>())
                .put(channel, loop.schedule(close, IDLE_MS, TimeUnit.MILLISECONDS));
    }

    private void forget(Route route, Channel channel) {
        idle.computeIfPresent(route, (_, kept) -> {
            Future<?> closing = kept.remove(channel);
            if (closing != null) {
                closing.cancel(false);
                idleCount--;
            }
            return kept.isEmpty() ? null : kept;
        });
    }
}
