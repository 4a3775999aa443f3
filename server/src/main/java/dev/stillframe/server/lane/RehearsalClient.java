package dev.stillframe.server.lane;

import dev.stillframe.cluster.ClusterException;
import dev.stillframe.server.net.Transport;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends a rehearsal's reads to the node's own lanes, through sockets, TLS and HTTP, until their code is compiled. For one thread. */
final class RehearsalClient {
    private static final Logger LOG = LoggerFactory.getLogger(RehearsalClient.class);

    /** Several times what makes the JVM give a method to its optimising compiler. */
    private static final int LEAST_READS = 30_000;

    // Enough that reads queue, and too few for a lane to call that an overload, which it would remember when clients
    // come.
    private static final int HTTP1_CONNECTIONS = 20;
    private static final int HTTP2_CONNECTIONS = 3;

    private static final long SPAN_NANOS = 500_000_000;
    private static final long POLL_NANOS = 1_000_000;

    private final Transport transport = new Transport();
    private final RehearsalScript script;
    private final LongSupplier served;
    private long answersBeforeSpan;
    private long spanBeganNanos = System.nanoTime();
    private long perSecond;
    private int http1ToOpen = HTTP1_CONNECTIONS;
    private int http2ToOpen = HTTP2_CONNECTIONS;

    /** {@code served} counts the node's answers, without its refusals, which cost it little. */
    RehearsalClient(RehearsalScript script, LongSupplier served) {
        this.served = served;
        this.script = script;
    }

    /** Returns the answers a second that it last got. A rehearsal that fails costs only speed. */
    long run(InetSocketAddress address, Consumer<Channel> secure, LongSupplier enough) {
        try {
            List<Channel> open = new ArrayList<>();
            BooleanSupplier compilersRest = RealJit.INSTANCE.watch();
            while (open.size() + http1ToOpen + http2ToOpen > 0
                    && perSecond() < enough.getAsLong()
                    && !(compilersRest.getAsBoolean() && script.answers() >= LEAST_READS)) {
                for (; http1ToOpen > 0; http1ToOpen--) {
                    open.add(connect(address, secure, new Http1Rehearser(script, () -> http1ToOpen++)));
                }
                for (; http2ToOpen > 0; http2ToOpen--) {
                    open.add(connect(address, secure, new Http2Rehearser(script, () -> http2ToOpen++)));
                }
                transport.loop().pause(POLL_NANOS);
                transport.loop().runNow();
                open.removeIf(channel -> !channel.isOpen());
            }
        } catch (RuntimeException e) {
            LOG.warn("cannot rehearse, so its first reads will be slow: {}", ClusterException.reason(e));
        } finally {
            transport.loop().shutdown();
        }
        LOG.info("has rehearsed {} reads, at last {} a second", script.answers(), perSecond);
        return perSecond;
    }

    private long perSecond() {
        long spanNanos = System.nanoTime() - spanBeganNanos;
        if (spanNanos >= SPAN_NANOS) {
            perSecond = (served.getAsLong() - answersBeforeSpan) * 1_000_000_000L / spanNanos;
            answersBeforeSpan = served.getAsLong();
            spanBeganNanos += spanNanos;
        }
        return perSecond;
    }

    private Channel connect(InetSocketAddress address, Consumer<Channel> secure, ChannelHandler caller) {
        return transport
                .connect(address, channel -> {
                    channel.pipeline().addLast(caller);
                    secure.accept(channel);
                })
                .channel();
    }
}
