package dev.stillframe.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.FreePorts;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.server.net.Polling;
import dev.stillframe.server.net.Tls;
import dev.stillframe.server.net.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three servers, which the test's thread polls in turn. Each replies with the body and its own number, a turn late. */
@SuppressWarnings("FutureReturnValueIgnored")
class MovingConnectionsTest {
    private static final Pattern REPLY = Pattern.compile("<(\\d+) at (\\d)>");

    private final HttpBudget budget = new HttpBudget(6, 64 << 20);
    private final InetSocketAddress address =
            new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.find(1));
    private final Transport clients = new Transport();
    private final ArrayDeque<Runnable> owed = new ArrayDeque<>();
    private final List<HttpServer> servers =
            IntStream.range(0, 3).mapToObj(this::server).toList();
    private int inUse = 3;
    private final HttpListener listener = new HttpListener(address, servers, () -> inUse, budget);

    private HttpServer server(int number) {
        Route echo = Route.withSmallBody((body, done) ->
                owed.add(() -> done.accept(Reply.json("<" + new String(body, UTF_8) + " at " + number + ">"))));
        return new HttpServer(new Transport(), new Tls.Off(), budget, _ -> echo);
    }

    @BeforeEach
    void listen() {
        listener.listen();
    }

    @AfterEach
    void close() {
        Polling.close(clients);
        servers.forEach(server -> Polling.close(server.transport()));
    }

    @Test
    void everyRequestIsAnsweredInOrderHoweverItIsCutAndWheneverItsConnectionMoves() {
        var random = new SplittableRandom(1);
        List<Client> all = Stream.generate(Client::new).limit(6).toList();
        for (int round = 0; round < 3_000; round++) {
            inUse = random.nextInt(10) == 0 ? random.nextInt(1, 4) : inUse;
            all.get(random.nextInt(6)).sendBytes(random.nextInt(1, 120));
            turn();
        }

        for (Client client : all) {
            client.ask();
            assertThat(REPLY.matcher(client.received).results().map(reply -> Integer.parseInt(reply.group(1))))
                    .containsExactlyElementsOf(
                            IntStream.range(0, client.sent).boxed().toList());
        }
        assertThat(listener.gauges().get(Gauge.HTTP_CONNECTIONS_MOVED)).isGreaterThan(50);
        until(() -> listener.gauges().get(Gauge.HTTP_BUFFERED_BYTES) == 0);
    }

    @Test
    void aClientWhosePipelineIsNeverEmptyMovesToo() {
        new Client().ask();
        var busy = new Client();
        assertThat(busy.ask()).isOne();

        inUse = 1;

        until(() -> {
            busy.sendRequest();
            return busy.received.indexOf("at 0>") >= 0;
        });
    }

    @Test
    void thoseThatRemainAreSpreadEvenlyAgain() {
        List<Client> all = Stream.generate(Client::new).limit(4).toList();
        all.forEach(Client::ask);
        all.subList(1, 3).forEach(client -> client.channel.close());
        until(() -> listener.gauges().get(Gauge.HTTP_CONNECTIONS) == 2);

        servers.forEach(HttpServer::sweep);

        until(() -> all.getFirst().ask() != all.getLast().ask());
    }

    @Test
    void aFullNodeFindsAnIdleConnectionToCloseOnWhicheverServerHasThem() {
        inUse = 1;
        Stream.generate(Client::new).limit(6).forEach(Client::ask);
        until(() -> servers.getFirst().connectionCount() == 6);

        Stream.generate(Client::new).limit(3).forEach(Client::ask);

        assertThat(listener.gauges()).containsEntry(Gauge.HTTP_CONNECTIONS_SHED, 3L);
    }

    @Test
    void aFullNodeClosesTheLongestIdleConnectionsThoughAnotherServerHasMore() {
        List<Client> all = Stream.generate(Client::new).limit(6).toList();
        all.forEach(Client::ask);
        servers.forEach(HttpServer::sweep);
        inUse = 1;
        List<Client> idle = all.subList(1, 3);
        List<Client> busy =
                all.stream().filter(client -> !idle.contains(client)).toList();
        busy.forEach(Client::ask);
        until(() -> servers.getFirst().connectionCount() == 4);
        servers.forEach(HttpServer::sweep);

        Stream.generate(Client::new).limit(2).forEach(Client::ask);

        until(() -> all.stream().filter(client -> !client.channel.isOpen()).count() == 2);
        assertThat(busy).allMatch(client -> client.channel.isOpen());
    }

    @Test
    void aConnectionIsNotIdleOnceARequestHasBegun() {
        var client = new Client();
        client.ask();
        for (int second = 0; second < 600; second++) {
            servers.forEach(HttpServer::sweep);
        }
        client.sendRequest();
        until(() -> !owed.isEmpty());

        servers.forEach(HttpServer::sweep);

        until(() -> client.received.indexOf("<1 at") >= 0 || !client.channel.isOpen());
        assertThat(client.received).contains("<1 at");
    }

    private void turn() {
        int late = owed.size();
        servers.forEach(server -> server.transport().loop().runNow());
        IntStream.range(0, late).forEach(_ -> owed.remove().run());
        servers.forEach(HttpServer::flush);
        clients.loop().runNow();
    }

    private void until(BooleanSupplier condition) {
        Polling.until(clients, () -> {
            turn();
            return condition.getAsBoolean();
        });
    }

    private final class Client extends SimpleChannelInboundHandler<ByteBuf> {
        final StringBuilder received = new StringBuilder();
        final StringBuilder unsent = new StringBuilder();
        final Channel channel;
        int sent;

        Client() {
            var connected = clients.connect(address, opened -> opened.pipeline().addLast(this));
            until(connected::isDone);
            channel = connected.channel();
        }

        /** Returns the server that has answered. */
        int ask() {
            sendRequest();
            String start = "<" + (sent - 1) + " at ";
            until(() -> received.indexOf(start) >= 0 && received.charAt(received.length() - 1) == '>');
            return received.charAt(received.length() - 2) - '0';
        }

        void sendRequest() {
            addRequest();
            sendBytes(unsent.length());
        }

        void sendBytes(int count) {
            while (unsent.length() < count) {
                addRequest();
            }
            channel.writeAndFlush(Unpooled.copiedBuffer(unsent.substring(0, count), UTF_8));
            unsent.delete(0, count);
        }

        private void addRequest() {
            String body = Integer.toString(sent++);
            unsent.append("POST / HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body);
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
            received.append(bytes.toString(UTF_8));
        }
    }
}
