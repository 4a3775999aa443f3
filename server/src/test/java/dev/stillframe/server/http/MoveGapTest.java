package dev.stillframe.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.FreePorts;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.server.net.PolledLoop;
import dev.stillframe.server.net.Polling;
import dev.stillframe.server.net.Tls;
import dev.stillframe.server.net.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DuplexChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A lane that has lost its core breaks off its tasks, and polls its sockets. This makes it do so at each place around a connection's
 * move, just as the client sends more. The test's thread owns only the server that it is polling.
 */
@SuppressWarnings("FutureReturnValueIgnored")
class MoveGapTest {
    private static final long LOST_CORE_NANOS = 12_000_000;

    private final HttpBudget budget = new HttpBudget(8, 64 << 20);
    private final InetSocketAddress address =
            new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.find(1));
    private final Transport clients = new Transport();
    private final Thread nobody = new Thread(() -> {}, "nobody");
    private final List<String> faults = new ArrayList<>();
    private final List<HttpServer> servers = List.of(server(0), server(1));
    private final HttpListener listener = new HttpListener(address, servers, () -> 1, budget);
    private int polled;

    private HttpServer server(int number) {
        return new HttpServer(new Transport(), new Tls.Off(), budget, _ -> {
            if (polled != number) {
                faults.add("the thread of server " + polled + " used the routes of server " + number);
            }
            return Route.withSmallBody((body, done) -> done.accept(Reply.json(body)));
        });
    }

    static IntStream tasksBeforeTheMove() {
        return IntStream.rangeClosed(12, 18);
    }

    /** The first connection stays where it is dealt, and the second must move to that server. */
    @BeforeEach
    void listen() {
        Thread.currentThread().setUncaughtExceptionHandler((_, failure) -> faults.add(failure.toString()));
        listener.listen();
        connect(new Text());
    }

    @AfterEach
    void close() {
        Polling.close(clients);
        for (HttpServer server : servers) {
            server.transport().loop().handTo(Thread.currentThread());
            Polling.close(server.transport());
        }
        Thread.currentThread().setUncaughtExceptionHandler(null);
        assertThat(faults).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("tasksBeforeTheMove")
    void aSharedConnectionIsReadByOneLaneAtATime(int tasks) {
        var peer = new Http2Peer();
        connect(peer);
        peer.greet(1 << 20);
        breakOffAroundMove(tasks);

        Http2Peer.Stream call = peer.post("/", "<1>");
        poll(1);

        until(() -> call.ended || !faults.isEmpty());
        assertThat(faults).isEmpty();
        assertThat(call.body).hasToString("<1>");
        until(() -> listener.gauges().get(Gauge.HTTP_CONNECTIONS_MOVED) == 1);
    }

    @ParameterizedTest
    @MethodSource("tasksBeforeTheMove")
    void soIsOneWhoseClientHangsUpAfterItsRequests(int tasks) {
        var text = new Text();
        Channel channel = connect(text);
        channel.writeAndFlush(post("<1>"));
        breakOffAroundMove(tasks);

        channel.write(post("<2>"));
        channel.writeAndFlush(post("<3>"));
        ((DuplexChannel) channel).shutdownOutput();
        poll(1);

        until(() -> text.received.indexOf("<3>") >= 0 || !faults.isEmpty());
        assertThat(faults).isEmpty();
        assertThat(text.received).containsSubsequence("<1>", "<2>", "<3>");
        until(() ->
                servers.getLast().connectionCount() == 0 && listener.gauges().get(Gauge.HTTP_CONNECTIONS) == 1);
    }

    /** The first reply queues the move, behind so many tasks, of which the first takes longer than a turn may. */
    private void breakOffAroundMove(int tasks) {
        HttpServer server = servers.getLast();
        PolledLoop loop = server.transport().loop();
        Polling.until(clients, () -> {
            as(1, loop::runNow);
            return server.hasUnflushed();
        });
        loop.execute(() -> {
            for (long end = System.nanoTime() + LOST_CORE_NANOS; System.nanoTime() - end < 0; ) {
                LockSupport.parkNanos(LOST_CORE_NANOS);
            }
        });
        IntStream.range(1, tasks).forEach(_ -> loop.wake());
        as(1, server::flush);
        as(1, loop::runNow);
    }

    private void as(int number, Runnable work) {
        polled = number;
        servers.get(1 - number).transport().loop().handTo(nobody);
        servers.get(number).transport().loop().handTo(Thread.currentThread());
        work.run();
    }

    private void poll(int number) {
        as(number, servers.get(number).transport().loop()::runNow);
        as(number, servers.get(number)::flush);
    }

    private void until(BooleanSupplier condition) {
        Polling.until(clients, () -> {
            poll(0);
            poll(1);
            return condition.getAsBoolean();
        });
    }

    private Channel connect(ChannelHandler handler) {
        long before = listener.gauges().get(Gauge.HTTP_CONNECTIONS);
        var connected = clients.connect(address, opened -> {
            opened.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
            opened.pipeline().addLast(handler);
        });
        until(() -> connected.isDone() && servers.get((int) before).connectionCount() == 1);
        return connected.channel();
    }

    private static ByteBuf post(String body) {
        return Unpooled.copiedBuffer("POST / HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body, UTF_8);
    }

    private static final class Text extends SimpleChannelInboundHandler<ByteBuf> {
        final StringBuilder received = new StringBuilder();

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
            received.append(bytes.toString(UTF_8));
        }
    }
}
