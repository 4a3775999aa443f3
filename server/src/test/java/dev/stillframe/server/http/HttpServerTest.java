package dev.stillframe.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.stillframe.cluster.FreePorts;
import dev.stillframe.core.base.cluster.MemoryPool;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.server.net.Polling;
import dev.stillframe.server.net.Tls;
import dev.stillframe.server.net.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.HttpRequest;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Well and badly behaved clients on real sockets. Time passes only when a test sweeps. */
@SuppressWarnings("FutureReturnValueIgnored")
class HttpServerTest {
    private static final int MAX_BODY_BYTES = 1 << 20;

    /** Room for one body of the largest size, and not for two. */
    private volatile long roomBytes = HeapBytes.of(MAX_BODY_BYTES) + (1 << 20);

    private final HttpBudget budget = new HttpBudget(8, new MemoryPool(() -> roomBytes));

    private final Transport transport = new Transport();
    private final InetSocketAddress address =
            new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.find(1));
    private final HttpServer server = new HttpServer(transport, new Tls.Off(), budget, this::route);
    private final HttpListener listener = new HttpListener(address, List.of(server), () -> 1, budget);
    private final List<Runnable> held = new ArrayList<>();
    private int echoes;
    private int streamsOver;
    private final EventStream events = new EventStream(true, () -> streamsOver++);

    private Route route(HttpRequest head) {
        if (head.uri().startsWith("/alone/")) {
            Route route = route(head.setUri(head.uri().substring("/alone".length())));
            return new Route(MAX_BODY_BYTES, route.bodyLimit(), route.handler(), 1, true);
        }
        return new Route(
                MAX_BODY_BYTES,
                "one MiB",
                switch (head.uri()) {
                    case "/echo" ->
                        (body, done) -> {
                            echoes++;
                            done.accept(Reply.json(body));
                        };
                    case "/hold" -> (body, done) -> held.add(() -> done.accept(Reply.json(body)));
                    case "/events" -> (body, done) -> held.add(() -> done.accept(Reply.streaming(body, events)));
                    case "/stream" ->
                        (body, done) -> done.accept(Reply.streaming(body, new EventStream(true, () -> streamsOver++)));
                    case "/large" -> (_, done) -> done.accept(Reply.json(new byte[256 << 10]));
                    case "/megabyte" -> (_, done) -> done.accept(Reply.json(new byte[1 << 20]));
                    case "/huge" -> (_, done) -> done.accept(Reply.json(new byte[8 << 20]));
                    case "/vast" -> (_, done) -> done.accept(Reply.json(new byte[56 << 20]));
                    default -> throw new Refusal(Code.NOT_FOUND, "no such path");
                });
    }

    @BeforeEach
    void listen() {
        listener.listen();
    }

    @AfterEach
    void close() {
        listener.close();
        Polling.close(transport);
    }

    @Test
    void pipelinedRequestsRunTogetherAndAnswerInOrder() {
        var client = new Client().send(post("/hold", "<1>") + post("/nowhere", "x") + post("/hold", "<2>"));
        until(() -> held.size() == 2);
        held.reversed().forEach(Runnable::run);

        assertThat(client.await("<2>")).containsSubsequence("200 OK", "<1>", "404 Not Found", "200 OK", "<2>");
        until(() -> gauge(Gauge.HTTP_BUFFERED_BYTES) == 0);
    }

    @Test
    void aLongPipelineRunsAFewAtATimeAndHoldsUpNobodyElse() {
        var greedy = new Client().send(post("/hold", "x".repeat(200)).repeat(1_500) + post("/echo", "<last>"));
        until(() -> held.size() >= 16);
        new Client().send(post("/echo", "<other>")).await("<other>");
        assertThat(gauge(Gauge.HTTP_BUFFERED_BYTES)).isLessThan(1_500 * 200);

        until(() -> {
            assertThat(held).hasSizeLessThanOrEqualTo(16);
            held.forEach(Runnable::run);
            held.clear();
            return greedy.received.indexOf("<last>") >= 0;
        });
        assertThat(greedy.received.toString().split("200 OK", -1)).hasSize(1 + 1_501);
    }

    /** Once a client has finished sending, Netty reads all of its input, even if told to stop. */
    @Test
    void theSameHoldsForAClientThatHasFinishedSending() {
        var client = new Client().send(post("/hold", "x").repeat(1_000) + post("/echo", "<last>"));
        ((DuplexChannel) client.channel).shutdownOutput();

        until(() -> {
            assertThat(held).hasSizeLessThanOrEqualTo(16);
            held.forEach(Runnable::run);
            held.clear();
            return !client.channel.isOpen();
        });
        assertThat(client.received).endsWith("<last>");
    }

    @Test
    void aClientFarAheadIsReadNoFurtherUntilItIsAnswered() {
        var client = new Client()
                .send(post("/hold", "") + post("/echo", "x".repeat(200)).repeat(1_500));
        until(() -> echoes >= 1_023);
        IntStream.range(0, 10).forEach(_ -> transport.loop().runNow());
        assertThat(echoes).isLessThan(1_500);

        held.getFirst().run();
        client.send(post("/echo", "<last>")).await("<last>");
    }

    @Test
    void aStreamFollowsEarlierRepliesAndIsItsConnectionsLast() {
        var client = new Client().send(post("/hold", "<1>") + post("/events", "<2>") + post("/echo", "<never>"));
        until(() -> held.size() == 2);
        held.getLast().run();
        assertThat(events.isReady()).isFalse();
        held.getFirst().run();
        until(events::isReady);
        events.send("<3>".getBytes(UTF_8));
        events.end(Reply.json("<4>"));

        assertThat(client.awaitClose())
                .containsSubsequence("<1>", "chunked", "3\r\n<2>\r\n3\r\n<3>\r\n")
                .endsWith("event: error\ndata: <4>\n\n\r\n0\r\n\r\n");
        until(() -> gauge(Gauge.HTTP_BUFFERED_BYTES) == 0);
        assertThat(streamsOver).isOne();
    }

    @Test
    void streamsLeaveConnectionsForCalls() {
        List<Client> watchers = IntStream.range(0, 7)
                .mapToObj(_ -> new Client().send(post("/stream", "<first>")))
                .toList();
        watchers.forEach(watcher -> watcher.await("<first>"));

        assertThat(new Client().send(post("/stream", "<excess>")).await("watches"))
                .contains("429");
        assertThat(streamsOver).isOne();
        new Client().send(post("/echo", "<call>")).await("<call>");

        watchers.getFirst().channel.close();
        until(() -> streamsOver == 2);
        new Client().send(post("/stream", "<again>")).await("<again>");
        until(() -> gauge(Gauge.HTTP_BUFFERED_BYTES) == 0);
    }

    @Test
    void aRequestBehindAWatchRunsOnlyIfThatIsRefused() {
        var refused = new Client().send(post("/alone/hold", "<no>") + post("/echo", "<next>"));
        until(() -> held.size() == 1);
        held.getFirst().run();
        refused.await("<next>");

        var streamed = new Client().send(post("/alone/events", "<1>") + post("/echo", "<never>"));
        until(() -> held.size() == 2);
        held.getLast().run();
        streamed.await("<1>");
        assertThat(echoes).isOne();
    }

    @Test
    void aStreamWhoseClientTakesNothingHoldsOneEventAndIsThenClosed() {
        var client = new Client().send(post("/events", "<1>"));
        client.channel.config().setAutoRead(false);
        until(() -> held.size() == 1);
        held.getFirst().run();

        until(() -> {
            if (events.isReady()) {
                events.send(new byte[256 << 10]);
            }
            assertThat(gauge(Gauge.HTTP_BUFFERED_BYTES))
                    .isLessThanOrEqualTo((256 << 10) + EventStream.FRAMING_BYTES + HttpConnection.SPARE_BYTES);
            server.sweep();
            return streamsOver == 1;
        });
        assertThat(gauge(Gauge.HTTP_BUFFERED_BYTES)).isZero();
    }

    @Test
    void aStreamIsOverIfItsClientLeftBeforeItBegan() {
        var client = new Client().send(post("/events", "<1>"));
        until(() -> held.size() == 1);
        client.channel.close();
        new Client().send(post("/echo", "<other>")).await("<other>");
        held.getFirst().run();

        until(() -> streamsOver == 1);
        assertThat(events.isReady()).isFalse();
    }

    @Test
    void chunkedBodiesAndContinueWork() {
        var client =
                new Client().send("POST /echo HTTP/1.1\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n");
        client.await("100 Continue");

        assertThat(client.send("2\r\n<a\r\n2\r\nb>\r\n0\r\n\r\n").await("<ab>")).contains("content-length: 4");
    }

    @Test
    void anOversizedBodyIsRefusedBeforeItComesAndTheConnectionLives() {
        String request = post("/echo", "x".repeat(MAX_BODY_BYTES + 1));
        var client = new Client().send(request.substring(0, 100));

        assertThat(client.await("one MiB")).startsWith("HTTP/1.1 413");
        client.send(request.substring(100) + post("/echo", "<next>")).await("<next>");
    }

    @Test
    void anOversizedChunkedBodyIsRefused() {
        String chunk = "10000\r\n" + "x".repeat(0x10000) + "\r\n";
        var client = new Client().send("POST /echo HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + chunk.repeat(17));

        assertThat(client.await("one MiB")).startsWith("HTTP/1.1 413");
    }

    @Test
    void whatIsNotHttpIsAnsweredAndClosed() {
        assertThat(new Client().send("hello\r\n\r\n").awaitClose()).contains("400", "not valid HTTP");
        assertThat(new Client()
                        .send("POST /echo HTTP/1.1\r\nContent-Length: -1\r\n\r\n")
                        .awaitClose())
                .contains("400");
        assertThat(new Client()
                        .send("GET /" + "x".repeat(5_000) + " HTTP/1.1\r\n")
                        .awaitClose())
                .contains("414");
        assertThat(new Client()
                        .send("GET / HTTP/1.1\r\nA: " + "x".repeat(20_000))
                        .awaitClose())
                .contains("431");
    }

    @Test
    void aSlowClientIsToldSo() {
        var inHead = new Client().send(post("/echo", "<first>") + "POST /echo HT");
        var inBody = new Client()
                .send(post("/echo", "<first>") + post("/echo", "whole").replace("whole", "w"));
        var idle = new Client().send(post("/echo", "<first>"));
        List.of(inHead, inBody, idle).forEach(client -> client.await("<first>"));

        IntStream.range(0, 12).forEach(_ -> server.sweep());

        assertThat(inHead.awaitClose()).contains("408", "too slowly");
        assertThat(inBody.awaitClose()).contains("408", "too slowly");
        idle.send(post("/echo", "<second>")).await("<second>");
    }

    @Test
    void anUploadThatHasFallenSilentIsEndedSoon() {
        var gone = new Client()
                .send(post("/echo", "<1>")
                        + post("/echo", "x".repeat(60_000) + "<2>").replace("<2>", ""));
        gone.await("<1>");
        IntStream.range(0, 100).forEach(_ -> transport.loop().runNow());

        IntStream.range(0, 16).forEach(_ -> server.sweep());

        assertThat(gone.awaitClose()).contains("408");
    }

    @Test
    void anUploadHasAsLongAsTheClientsAllowForItAndNoLonger() {
        String begun = post("/echo", "<1>") + post("/echo", "x".repeat(40_000) + "<2>");
        var slow = new Client().send(begun.replace("<2>", ""));
        var stalled = new Client().send(begun.replace("<2>", ""));
        List.of(slow, stalled).forEach(client -> client.await("<1>"));
        IntStream.range(0, 100).forEach(_ -> transport.loop().runNow());

        IntStream.range(0, 12).forEach(_ -> server.sweep());
        assertThat(slow.send("<2>").await("<2>")).doesNotContain("408");

        IntStream.range(0, 4).forEach(_ -> server.sweep());
        assertThat(stalled.awaitClose()).contains("408", "too slowly");
    }

    @Test
    void aBlankLineAfterABodyBeginsNoRequest() {
        var client = new Client().send(post("/echo", "<1>") + "\r\n");
        client.await("<1>");

        IntStream.range(0, 12).forEach(_ -> server.sweep());

        assertThat(client.send(post("/echo", "<2>")).await("<2>")).doesNotContain("408");
    }

    @Test
    void aClientThatHasFinishedSendingStillGetsItsReply() {
        var client = new Client().send(post("/hold", "<1>"));
        until(() -> held.size() == 1);
        ((DuplexChannel) client.channel).shutdownOutput();
        IntStream.range(0, 10).forEach(_ -> transport.loop().runNow());
        held.getFirst().run();

        assertThat(client.awaitClose()).endsWith("<1>");
    }

    @Test
    void aVanishedClientLeavesNothingBehind() {
        var client = new Client().send(post("/hold", "<1>") + "POST /echo HTTP/1.1\r\nContent-Length: 9\r\n\r\nx");
        until(() -> held.size() == 1);
        client.channel.close();
        held.getFirst().run();

        until(() -> gauge(Gauge.HTTP_CONNECTIONS) == 0);
        assertThat(gauge(Gauge.HTTP_BUFFERED_BYTES)).isZero();
    }

    @Test
    void aClientThatDoesNotReadPaysForItAlone() {
        var patient = new Client().send(post("/hold", "<1>"));
        until(() -> held.size() == 1);
        var greedy = new Client();
        greedy.channel.config().setAutoRead(false);
        greedy.send(post("/large", "").repeat(200));

        until(() -> gauge(Gauge.HTTP_CONNECTIONS_SHED) > 0);
        held.getFirst().run();

        patient.await("<1>");
        assertThat(gauge(Gauge.HTTP_CONNECTIONS)).isOne();
    }

    @Test
    void bodiesPastTheBudgetAreOverloaded() {
        String unfinished = post("/echo", "x".repeat(MAX_BODY_BYTES)).substring(0, MAX_BODY_BYTES);
        var clients = List.of(new Client().send(unfinished), new Client().send(unfinished));

        until(() -> clients.stream().anyMatch(client -> client.received.indexOf("overloaded") >= 0));

        assertThat(gauge(Gauge.HTTP_BUFFERED_BYTES)).isLessThanOrEqualTo(budget.roomBytes());
    }

    @Test
    void whileLargeBodiesAreRunningAnotherIsRefusedBeforeItComes() {
        String large = post("/hold", "x".repeat(300_000));
        IntStream.range(0, 3).forEach(count -> {
            new Client().send(large);
            until(() -> held.size() > count);
        });

        var late = new Client().send(large.substring(0, 100));
        assertThat(late.await("overloaded")).startsWith("HTTP/1.1 429");
        late.send(large.substring(100) + post("/echo", "<small>")).await("<small>");

        held.forEach(Runnable::run);
        late.send(post("/echo", "x".repeat(300_000) + "<large>")).await("<large>");
    }

    @Test
    void soIsOneInChunksAndOneThatWasLetInBeforeTheyRan() {
        String large = post("/hold", "x".repeat(300_000));
        var early = new Client().send(large.substring(0, 100_000));
        until(() -> gauge(Gauge.HTTP_BUFFERED_BYTES) > 90_000);
        IntStream.range(0, 3).forEach(count -> {
            new Client().send(large);
            until(() -> held.size() > count);
        });

        early.send(large.substring(100_000));
        until(() -> held.size() > 3 || !early.received.isEmpty());
        assertThat(early.received).startsWith("HTTP/1.1 429");

        String chunk = "10000\r\n" + "x".repeat(0x10000) + "\r\n";
        var chunked = new Client().send("POST /hold HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + chunk.repeat(2));
        assertThat(chunked.await("overloaded")).startsWith("HTTP/1.1 429");
    }

    @Test
    void aBodyThatIsArrivingIsShedBeforeOneThatIsRunning() {
        String request = post("/hold", "x".repeat(600_000) + "<1>");
        var running = new Client().send(request.substring(0, 100));
        var arriving = new Client().send(request.substring(0, 100_000));
        until(() -> gauge(Gauge.HTTP_BUFFERED_BYTES) > 90_000);
        running.send(request.substring(100));
        until(() -> held.size() == 1);

        arriving.send(request.substring(100_000, 590_000));
        until(() -> gauge(Gauge.HTTP_CONNECTIONS_SHED) > 0);
        assertThat(gauge(Gauge.HTTP_CONNECTIONS)).isEqualTo(2);
        arriving.await("overloaded");

        held.getFirst().run();
        running.await("<1>");
    }

    @Test
    void anIdleConnectionMakesWayForANewOne() {
        var busy = new Client().send(post("/hold", "<1>"));
        until(() -> held.size() == 1);
        IntStream.range(0, 20).forEach(_ -> new Client());

        new Client().send(post("/echo", "<2>")).await("<2>");
        held.getFirst().run();

        busy.await("<1>");
        assertThat(gauge(Gauge.HTTP_CONNECTIONS)).isEqualTo(budget.connections());
    }

    @Test
    void noReplyFollowsOneThatCouldNotBeEncrypted() {
        var client = new Client().send(post("/hold", "<1>") + post("/hold", "<2>"));
        until(() -> held.size() == 2);
        FaultySocket.onlyChannelOf(server).pipeline().addFirst(FaultySocket.losingOneWrite());

        held.forEach(Runnable::run);

        until(() -> gauge(Gauge.HTTP_BUFFERED_BYTES) == 0);
        assertThat(server.connectionCount()).isZero();
        assertThat(client.awaitClose()).isEmpty();
    }

    @Test
    void aDrainingServerFinishesItsRepliesAndSaysItWillClose() {
        var client = new Client().send(post("/hold", "<1>"));
        until(() -> held.size() == 1);

        server.drain(0);
        assertThat(server.owesReplies()).isTrue();
        held.getFirst().run();

        assertThat(client.awaitClose()).contains("connection: close").endsWith("<1>");
        assertThat(server.owesReplies()).isFalse();
    }

    @Test
    void aDrainingServerKeepsIdleConnectionsUntilTheirClientsGoQuiet() {
        long millis = 1_000_000;
        var busy = new Client();
        var idle = new Client();
        until(() -> gauge(Gauge.HTTP_CONNECTIONS) == 2);

        server.drain(0);
        assertThat(server.finishDraining(0)).isFalse();
        assertThat(busy.send(post("/echo", "<1>")).awaitClose())
                .contains("connection: close")
                .endsWith("<1>");

        assertThat(server.finishDraining(400 * millis)).isFalse();
        assertThat(server.finishDraining(800 * millis)).isFalse();
        until(() -> server.finishDraining(900 * millis));
        assertThat(idle.awaitClose()).isEmpty();
    }

    @Test
    void aDrainDoesNotWaitForAPoolToNoticeTheEndOfAnIdleConnection() {
        new Client().channel.config().setAutoRead(false).setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        until(() -> server.connectionCount() == 1);

        server.drain(0);

        until(() -> server.finishDraining(1_000_000_000L));
    }

    @Test
    void aDrainWaitsForARequestThatIsStillArriving() {
        String request = post("/echo", "<whole>");
        var slow = new Client().send(request.substring(0, request.length() - 3));
        until(() -> gauge(Gauge.HTTP_BUFFERED_BYTES) > 0);

        server.drain(0);
        assertThat(server.finishDraining(0)).isFalse();
        assertThat(server.finishDraining(5_000_000_000L)).isFalse();

        assertThat(slow.send(request.substring(request.length() - 3)).awaitClose())
                .endsWith("<whole>");
    }

    @Test
    void aDrainThatRunsOutOfTimeAnswersWhatIsOpen() {
        var client = new Client()
                .send("GET /hold HTTP/1.1\r\n\r\n" + post("/hold", "").repeat(16));
        until(() -> held.size() == 16);

        server.drain(0);
        until(() -> server.finishDraining(9_000_000_000L));
        held.forEach(Runnable::run);

        String[] replies = client.awaitClose().split("HTTP/1.1 ", -1);
        assertThat(replies).hasSize(1 + 17);
        assertThat(replies[1]).contains("unavailable");
        assertThat(replies[2]).contains("outcome_unknown");
        assertThat(replies[17]).contains("unavailable");
    }

    @Test
    void aPipelinedRequestIsToldToContinueOnceItsTurnComes() {
        var client = new Client()
                .send(post("/hold", "<1>")
                        + "POST /echo HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 3\r\n\r\n");
        until(() -> held.size() == 1 && server.requestCount() == 2);
        held.getFirst().run();

        assertThat(client.await("100 Continue")).containsSubsequence("<1>", "100 Continue");
        client.send("<2>").await("<2>");
    }

    @Test
    void whatAClientSendsAfterItsLastRequestDestroysNoReply() {
        var client = new Client();
        client.channel.config().setAutoRead(false);
        client.send("POST /large HTTP/1.1\r\nConnection: close\r\nContent-Length: 0\r\n\r\n");
        until(() -> server.requestCount() == 1 && gauge(Gauge.HTTP_BUFFERED_BYTES) == 0);
        IntStream.range(0, 10).forEach(_ -> transport.loop().runNow());
        client.send("\r\n");
        IntStream.range(0, 10).forEach(_ -> transport.loop().runNow());
        client.channel.config().setAutoRead(true);

        assertThat(client.awaitClose().length()).isGreaterThan(256 << 10);
        until(() -> gauge(Gauge.HTTP_CONNECTIONS) == 0);
    }

    @Test
    void aClientThatNeverEndsItsSideIsClosed() {
        var client = new Client();
        client.channel.config().setAutoRead(false);
        client.send("GET /echo HTTP/1.0\r\n\r\n");
        until(() -> echoes == 1 && gauge(Gauge.HTTP_BUFFERED_BYTES) == 0);

        IntStream.range(0, 31).forEach(_ -> server.sweep());

        until(() -> gauge(Gauge.HTTP_CONNECTIONS) == 0);
    }

    @Test
    void aReplyThatNoRoomHoldsIsAFailureAndTheConnectionLives() {
        var client = new Client().send("GET /huge HTTP/1.1\r\n\r\n" + post("/huge", "") + post("/echo", "<next>"));

        assertThat(client.await("<next>")).containsSubsequence("overloaded", "outcome_unknown");
    }

    @Test
    void aClientIsClosedOnlyOnceItHasTakenNothingOfAReplyForLong() {
        roomBytes = 64 << 20;
        var client = new Client();
        client.channel.config().setAutoRead(false);
        client.send(post("/vast", ""));
        until(() -> gauge(Gauge.HTTP_BUFFERED_BYTES) > 1 << 20);
        IntStream.range(0, 20).forEach(_ -> server.sweep());

        until(() -> {
            client.channel.read();
            return client.received.length() > 16 << 20;
        });
        IntStream.range(0, 20).forEach(_ -> server.sweep());
        assertThat(gauge(Gauge.HTTP_BUFFERED_BYTES)).isPositive();

        IntStream.range(0, 20).forEach(_ -> server.sweep());
        assertThat(gauge(Gauge.HTTP_BUFFERED_BYTES)).isZero();
    }

    /** The kernel's clock is real, so here some time must pass. */
    @Test
    void aClientThatTakesTooLittleForTheKernelToAskForMoreHasNotStalled() throws InterruptedException {
        assumeTrue(transport.name().equals("epoll"));
        roomBytes = 64 << 20;
        var client = new Client();
        client.channel.config().setAutoRead(false).setOption(ChannelOption.SO_RCVBUF, 64 << 10);
        client.send(post("/vast", ""));
        until(() -> gauge(Gauge.HTTP_BUFFERED_BYTES) > 1 << 20);

        for (int round = 0; round < 3; round++) {
            IntStream.range(0, 20).forEach(_ -> server.sweep());
            assertThat(gauge(Gauge.HTTP_BUFFERED_BYTES)).isPositive();
            Thread.sleep(1_500);
            int wanted = client.received.length() + (256 << 10);
            until(() -> {
                client.channel.read();
                return client.received.length() > wanted;
            });
        }
    }

    @Test
    void aVerySlowReaderGetsAllOfAMegabyte() {
        roomBytes = 64 << 20;
        var client = new Client();
        client.channel.config().setAutoRead(false).setOption(ChannelOption.SO_RCVBUF, 32 << 10);
        client.channel.config().setRecvByteBufAllocator(new FixedRecvByteBufAllocator(16 << 10));
        client.send(post("/megabyte", ""));

        until(() -> {
            int before = client.received.length();
            client.channel.read();
            until(() -> client.received.length() > before || !client.channel.isOpen());
            IntStream.range(0, 10).forEach(_ -> server.sweep());
            return client.bodyLength() == 1 << 20 || !client.channel.isOpen();
        });
        assertThat(client.bodyLength()).isEqualTo(1 << 20);
    }

    @Test
    void aFullNodeKeepsAConnectionWhoseBodyIsArriving() {
        var upload = new Client().send("POST /echo HTTP/1.1\r\nContent-Length: 100003\r\n\r\n");
        until(() -> server.requestCount() == 1);
        server.sweep();
        IntStream.range(0, 7).forEach(_ -> new Client());
        until(() -> server.connectionCount() == 8);
        server.sweep();
        upload.send("x".repeat(100_000));
        until(() -> gauge(Gauge.HTTP_BUFFERED_BYTES) >= 100_000);

        new Client().send(post("/echo", "<new>")).await("<new>");

        assertThat(gauge(Gauge.HTTP_BUFFERED_BYTES)).isGreaterThanOrEqualTo(100_000);
        upload.send("<1>").await("<1>");
    }

    @Test
    void aTicketRunsOneRequestAndOnlyOnItsOwnConnection() {
        var own = new Client();
        String ticket = own.send(withTicket("new", "<0>")).await("<0>").replaceFirst("(?s).*ticket=(\\S+).*", "$1");
        var other = new Client().send(withTicket("new", "<1>") + withTicket(ticket, "<2>"));
        other.await("421 Misdirected");

        own.send(withTicket(ticket, "<3>") + withTicket(ticket, "<4>"));
        assertThat(own.await("through a proxy")).containsSubsequence("<0>", "ticket=", "<3>", "421 Misdirected");
        assertThat(own.received.toString().split("ticket=", -1)).hasSize(1 + 2);
        assertThat(echoes).isEqualTo(3);
    }

    private static String withTicket(String ticket, String body) {
        return post("/echo", body).replaceFirst("\r\n", "\r\nStillframe-Ticket: " + ticket + "\r\n");
    }

    @Test
    void damagedRequestsLeakNothing() {
        var random = new SplittableRandom(1);
        String sound = post("/echo", "<1>")
                + "POST /echo HTTP/1.1\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\n\r\n"
                + "HEAD /echo HTTP/1.0\r\nConnection: keep-alive\r\n\r\n";
        for (int i = 0; i < 300; i++) {
            var damaged = new StringBuilder(sound);
            random.ints(3, 0, sound.length()).forEach(at -> damaged.setCharAt(at, (char) random.nextInt(128)));
            var client = new Client().send(damaged.substring(0, 1 + random.nextInt(sound.length())));
            ((DuplexChannel) client.channel).shutdownOutput();
            client.awaitClose();
        }

        assertThat(gauge(Gauge.HTTP_CONNECTIONS)).isZero();
        assertThat(gauge(Gauge.HTTP_BUFFERED_BYTES)).isZero();
    }

    private static String post(String path, String body) {
        return "POST " + path + " HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
    }

    private long gauge(Gauge name) {
        return listener.gauges().get(name);
    }

    private void until(BooleanSupplier condition) {
        Polling.until(transport, () -> {
            server.flush();
            return condition.getAsBoolean();
        });
    }

    private final class Client extends SimpleChannelInboundHandler<ByteBuf> {
        final StringBuilder received = new StringBuilder();
        final Channel channel;

        Client() {
            var connected =
                    transport.connect(address, opened -> opened.pipeline().addLast(this));
            until(connected::isDone);
            channel = connected.channel();
        }

        Client send(String text) {
            channel.writeAndFlush(Unpooled.copiedBuffer(text, UTF_8));
            return this;
        }

        String await(String text) {
            until(() -> received.indexOf(text) >= 0);
            return received.toString();
        }

        int bodyLength() {
            return received.length() - received.indexOf("\r\n\r\n") - 4;
        }

        String awaitClose() {
            until(() -> !channel.isOpen());
            return received.toString();
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
            received.append(bytes.toString(UTF_8));
        }
    }
}
