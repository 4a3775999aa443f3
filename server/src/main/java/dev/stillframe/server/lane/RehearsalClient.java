package dev.stillframe.server.lane;

import dev.stillframe.cluster.ClusterException;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.server.net.Transport;
import io.netty.channel.Channel;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends a rehearsal's reads to the node's own lanes, through sockets, TLS and HTTP, until their code is compiled. For one thread. */
final class RehearsalClient {
    private static final Logger LOG = LoggerFactory.getLogger(RehearsalClient.class);

    /** Several times what makes the JVM give a method to its optimising compiler. */
    private static final int LEAST_READS = 30_000;

    /** Enough that reads queue as they do in a burst. */
    private static final int CONNECTIONS = 80;

    private static final long SPAN_NANOS = 500_000_000;
    private static final long POLL_NANOS = 1_000_000;

    private final Transport transport = new Transport();
    private final List<Request> reads;
    private final String key;
    private final Runnable counted;
    private int answers;
    private int answersBeforeSpan;
    private long spanBeganNanos = System.nanoTime();
    private long perSecond;
    private int toOpen = CONNECTIONS;

    /** {@code counted} is run for each read. */
    RehearsalClient(List<Request> reads, String key, Runnable counted) {
        this.reads = reads;
        this.key = key;
        this.counted = counted;
    }

    /** Returns the answers a second that it last got. A rehearsal that fails costs only speed. */
    long run(InetSocketAddress address, Consumer<Channel> secure, LongSupplier enough) {
        try {
            List<Channel> open = new ArrayList<>();
            Compilers compilers = Compilers.ofThisProcess();
            while (open.size() + toOpen > 0
                    && perSecond() < enough.getAsLong()
                    && !(compilers.haveRested(Compilers.RESTING_CORES, System.nanoTime()) && answers >= LEAST_READS)) {
                for (; toOpen > 0; toOpen--) {
                    open.add(connect(address, secure));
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
        return perSecond;
    }

    private long perSecond() {
        long spanNanos = System.nanoTime() - spanBeganNanos;
        if (spanNanos >= SPAN_NANOS) {
            perSecond = (answers - answersBeforeSpan) * 1_000_000_000L / spanNanos;
            answersBeforeSpan = answers;
            spanBeganNanos += spanNanos;
        }
        return perSecond;
    }

    private Channel connect(InetSocketAddress address, Consumer<Channel> secure) {
        return transport
                .connect(address, channel -> {
                    channel.pipeline().addLast(new RehearsalCaller(reads, key, this::answered, () -> toOpen++));
                    secure.accept(channel);
                })
                .channel();
    }

    private void answered() {
        answers++;
        counted.run();
    }
}
