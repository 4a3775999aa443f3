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
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends a rehearsal's reads to the node's own lanes, through sockets, TLS and HTTP, until their code is compiled. For one thread. */
final class RehearsalClient {
    private static final Logger LOG = LoggerFactory.getLogger(RehearsalClient.class);

    /** Several times what makes the JVM give a method to its optimising compiler. */
    private static final int LEAST_READS = 30_000;

    private static final long SPAN_NANOS = 500_000_000;
    private static final long POLL_NANOS = 1_000_000;
    private static final long PAUSE_NANOS = 20_000_000;

    /** How many connections of each kind it keeps open, and between what bounds the reads under way on one of HTTP/2 lie. */
    record Callers(int http1, int http2, int leastStreams, int mostStreams) {
        /** Enough that reads queue, and too few for a lane to call that an overload, which it would remember when clients come. */
        static final Callers QUEUE = new Callers(20, 3, 14, 14);

        /** Enough that lanes gather reads, pass them to each other, and refuse some. */
        static Callers crowd(int nodesConnections) {
            // Both ends of each take descriptors, which the node has kept for its files and links.
            return new Callers(Math.min(48, nodesConnections / 16), 4, 4, 250);
        }
    }

    private final Transport transport = new Transport();
    private final RehearsalScript script;
    private final Callers callers;
    private final LongSupplier served;
    private long answersBeforeSpan;
    private long spanBeganNanos = System.nanoTime();
    private long perSecond;
    private long pausedNanos;

    /** Whether it paused for most of the last span, so that the compilers' rest says nothing. */
    private boolean starved;

    private int http1ToOpen;
    private int http2ToOpen;

    /** {@code served} counts the node's answers, without its refusals, which cost it little. */
    RehearsalClient(RehearsalScript script, Callers callers, LongSupplier served) {
        this.served = served;
        this.script = script;
        this.callers = callers;
        this.http1ToOpen = callers.http1();
        this.http2ToOpen = callers.http2();
    }

    /**
     * Returns the answers a second that it last got. A rehearsal that fails costs only speed.
     *
     * @param goesOnAt is given that figure as it goes
     * @param mayPlay while this is false, it sends nothing
     */
    long run(InetSocketAddress address, Consumer<Channel> secure, LongPredicate goesOnAt, BooleanSupplier mayPlay) {
        try {
            List<Channel> open = new ArrayList<>();
            BooleanSupplier compilersRest = RealJit.INSTANCE.watch();
            while (open.size() + http1ToOpen + http2ToOpen > 0
                    && goesOnAt.test(perSecond())
                    && !(compilersRest.getAsBoolean() && script.answers() >= LEAST_READS && !starved)) {
                if (!mayPlay.getAsBoolean()) {
                    transport.loop().pause(PAUSE_NANOS);
                    pausedNanos += PAUSE_NANOS;
                    continue;
                }
                for (; http1ToOpen > 0; http1ToOpen--) {
                    open.add(connect(address, secure, new Http1Rehearser(script, () -> http1ToOpen++)));
                }
                for (; http2ToOpen > 0; http2ToOpen--) {
                    int streams = script.random.nextInt(callers.leastStreams(), callers.mostStreams() + 1);
                    open.add(connect(address, secure, new Http2Rehearser(script, streams, () -> http2ToOpen++)));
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
            starved = pausedNanos > spanNanos / 2;
            pausedNanos = 0;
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
