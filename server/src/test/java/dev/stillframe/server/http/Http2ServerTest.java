package dev.stillframe.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.FreePorts;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.metrics.Gauge;
import dev.stillframe.server.http.Http2Peer.Stream;
import dev.stillframe.server.net.Polling;
import dev.stillframe.server.net.Tls;
import dev.stillframe.server.net.Transport;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2Error;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The rules of {@link HttpServerTest}, on a connection that many calls share. Time passes only when a test sweeps. */
@SuppressWarnings("FutureReturnValueIgnored")
class Http2ServerTest {
    private static final int MAX_BODY_BYTES = 1 << 20;
    private static final int WIDE = 1 << 30;

    /** Room for one body of the largest size, and not for two. */
    private final HttpBudget budget = new HttpBudget(8, HeapBytes.of(MAX_BODY_BYTES) + (1 << 20));

    private final Transport transport = new Transport();
    private final InetSocketAddress address =
            new InetSocketAddress(InetAddress.getLoopbackAddress(), FreePorts.find(1));
    private final HttpServer server = new HttpServer(transport, new Tls.Off(), budget, this::route);
    private final HttpServer other = new HttpServer(transport, new Tls.Off(), budget, this::route);
    private int inUse = 1;
    private final HttpListener listener = new HttpListener(address, List.of(server, other), () -> inUse, budget);
    private final List<Runnable> held = new ArrayList<>();
    private final List<EventStream> streams = new ArrayList<>();
    private final List<Http2Peer> peers = new ArrayList<>();
    private final FaultySocket socket = new FaultySocket();
    private int routed;
    private int streamsOver;
    private boolean keyIsGood = true;

    private Route route(HttpRequest head) {
        routed++;
        if (head.uri().equals("/read")) {
            if (!keyIsGood || !"good".equals(head.headers().get("authorization", "good"))) {
                throw new Refusal(Code.UNAUTHORIZED, "no such key");
            }
            return read(head.headers().get(Particulars.TOKEN)).repeatedBy(it -> keyIsGood ? read(it.token()) : null);
        }
        Route.Handler handler = switch (head.uri()) {
            case "/echo" -> (body, done) -> done.accept(Reply.json(body));
            case "/hold", "/slow-read" -> (body, done) -> held.add(() -> done.accept(Reply.json(body)));
            case "/stream" ->
                (body, done) -> {
                    streams.add(new EventStream(true, () -> streamsOver++));
                    done.accept(Reply.streaming(body, streams.getLast()));
                };
            case "/long-header" -> (_, done) -> done.accept(Reply.OK.withHeaders(Map.of("a", "x".repeat(300))));
            case "/large" -> (_, done) -> done.accept(Reply.json(new byte[256 << 10]));
            case "/huge" -> (_, done) -> done.accept(Reply.json(new byte[8 << 20]));
            default -> throw new Refusal(Code.NOT_FOUND, "no such path");
        };
        return new Route(
                MAX_BODY_BYTES, "one MiB", handler, Route.FEW, head.uri().equals("/slow-read"));
    }

    private static Route read(String token) {
        return new Route(100, "100 bytes", (_, done) -> done.accept(Reply.json("token " + token)), Route.FEW, true);
    }

    @BeforeEach
    void listen() {
        listener.listen();
    }

    @AfterEach
    void leavesNothingBehind() {
        held.forEach(Runnable::run);
        peers.forEach(peer -> peer.channel().close());
        until(() -> gauge(Gauge.HTTP_CONNECTIONS) == 0);
        assertThat(gauge(Gauge.HTTP_BUFFERED_BYTES)).isZero();
        assertThat(gauge(Gauge.HTTP_CONNECTIONS_SHARED)).isZero();
        assertThat(streamsOver).isEqualTo(streams.size());
        listener.close();
        Polling.close(transport);
    }

    @Test
    void repliesLeaveInAnyOrder() {
        Http2Peer peer = connect(WIDE);
        Stream slow = peer.post("/hold", "<1>");

        assertThat(reply(peer.post("/echo", "<2>"))).isEqualTo("200 <2>");
        assertThat(slow.statuses).isEmpty();
        held.removeFirst().run();
        assertThat(reply(slow)).isEqualTo("200 <1>");
        assertThat(gauge(Gauge.HTTP_BUFFERED_BYTES)).isZero();
    }

    @Test
    void aReplyHasTheHeadersOfHttp1() {
        Http2Peer peer = connect(WIDE);
        Stream refused = peer.post("/nowhere", "x");
        Stream lengthy = peer.post("/long-header", "");
        Stream bare = peer.open(
                new DefaultHttp2Headers().method("HEAD").scheme("http").path("/large"), true);

        assertThat(reply(refused)).startsWith("404").contains("no such path");
        assertThat(refused.head.get("stillframe-verdict")).hasToString("true");
        assertThat(reply(lengthy)).startsWith("200");
        assertThat(lengthy.head.get("a")).hasSize(300);
        assertThat(reply(bare)).isEqualTo("200 ");
        assertThat(bare.head.getInt("content-length")).isEqualTo(256 << 10);
        assertThat(bare.head.get("date")).endsWith(" GMT");
    }

    @Test
    void aKnownHeadSkipsTheRouterOnlyWhileThatWouldTakeIt() {
        Http2Peer peer = connect(WIDE);
        assertThat(reply(peer.post("/read", "{}", "authorization", "good", "stillframe-token", "a")))
                .isEqualTo("200 token a");
        assertThat(reply(peer.post("/read", "[ ]", "authorization", "good", "stillframe-token", "bb")))
                .isEqualTo("200 token bb");
        assertThat(routed).isOne();

        assertThat(reply(peer.post("/read", "x".repeat(101), "authorization", "good", "stillframe-token", "a")))
                .startsWith("413");
        assertThat(reply(peer.post("/read", "{}", "authorization", "evil", "stillframe-token", "a")))
                .startsWith("403");
        assertThat(reply(peer.post("/read", "{}", "authorization", "good", "stillframe-token", "a\r\nb: c")))
                .startsWith("400");
        keyIsGood = false;
        assertThat(reply(peer.post("/read", "{}", "authorization", "good", "stillframe-token", "a")))
                .startsWith("403");
    }

    @Test
    void aBadRequestIsRefusedAndTheOthersGoOn() {
        Http2Peer peer = connect(WIDE);
        Stream bystander = peer.post("/hold", "<1>");

        assertThat(reply(peer.post("/" + "x".repeat(5_000), ""))).startsWith("414");
        assertThat(reply(peer.post("/echo", "", "a", "x".repeat(20_000)))).startsWith("431");
        assertThat(reply(peer.post("/echo", "", "a", "0".repeat(34_000)))).startsWith("431");
        assertThat(reply(peer.post("/e cho", ""))).startsWith("400");
        assertThat(reply(peer.post("/echo", "", "Upper", "case"))).startsWith("400");
        assertThat(reply(peer.post("/echo", "", "transfer-encoding", "chunked")))
                .startsWith("400");
        assertThat(reply(peer.post("/echo", "", "content-length", "0"))).startsWith("400");
        assertThat(reply(peer.begin("/echo", 5).send("four", true))).contains("400", "ended before");
        assertThat(reply(peer.begin("/echo", 3).send("four", true))).contains("400", "longer than");
        assertThat(reply(peer.post("/echo", "", "stillframe-ticket", "any.0"))).startsWith("421");

        held.removeFirst().run();
        assertThat(reply(bystander)).isEqualTo("200 <1>");
    }

    @Test
    void eachCountOfAConnectionsTicketsIsTakenOnceAndOnlyThere() {
        Http2Peer peer = connect(WIDE);
        Stream asked = peer.post("/echo", "<0>", "stillframe-ticket", "new");
        assertThat(reply(asked)).isEqualTo("200 <0>");
        String name = asked.head.get("stillframe-ticket").toString().replaceFirst("\\d+$", "");

        Stream slow = peer.post("/hold", "<1>", "stillframe-ticket", name + 1);
        Stream quick = peer.post("/echo", "<5>", "stillframe-ticket", name + 5);
        assertThat(reply(quick)).isEqualTo("200 <5>");
        for (String count : List.of("1", "3", "5", "", "-7", "x", "9".repeat(19))) {
            Stream refused = peer.post("/hold", "", "stillframe-ticket", name + count);
            assertThat(reply(refused)).startsWith("421");
            assertThat(refused.head.get("stillframe-ticket")).isNull();
        }
        assertThat(reply(connect(WIDE).post("/hold", "", "stillframe-ticket", name + 6)))
                .startsWith("421");

        assertThat(held).hasSize(1);
        held.removeFirst().run();
        assertThat(reply(slow)).isEqualTo("200 <1>");
        assertThat(slow.head.get("stillframe-ticket")).hasToString(name + 2);
        assertThat(quick.head.get("stillframe-ticket")).hasToString(name + 6);
    }

    @Test
    void aBodyMayComeInPartsAfterAnInvitation() {
        Stream stream = connect(WIDE).begin("/echo", -1, "expect", "100-continue");
        until(() -> stream.statuses.contains(100));

        assertThat(reply(stream.send("<a", false).send("b>", true))).isEqualTo("200 <ab>");
    }

    @Test
    void anOversizedBodyIsRefusedAndTheRestOfItIsNotWanted() {
        Http2Peer peer = connect(WIDE);
        Stream declared = peer.begin("/echo", MAX_BODY_BYTES + 1);
        Stream undeclared = peer.begin("/echo", -1).send("x".repeat(MAX_BODY_BYTES + 1), false);

        for (Stream stream : List.of(declared, undeclared)) {
            assertThat(reply(stream)).contains("413", "one MiB");
            settle(peer);
            assertThat(stream.reset)
                    .as("a reset so soon makes curl lose the reply")
                    .isNull();
        }
        server.sweep();
        server.sweep();
        until(() -> declared.reset == Http2Error.NO_ERROR && undeclared.reset == Http2Error.NO_ERROR);
        declared.send("on its way", true);
        assertThat(reply(peer.post("/echo", "<next>"))).isEqualTo("200 <next>");
    }

    @Test
    void whatTheBudgetCannotHoldIsOverloadedAndTheConnectionLives() {
        Http2Peer peer = connect(WIDE);
        List<Stream> uploads = IntStream.range(0, 4)
                .mapToObj(_ -> peer.begin("/echo", -1).send("x".repeat(900_000), false))
                .toList();

        until(() -> uploads.stream().filter(upload -> upload.ended).count() >= 2);
        assertThat(uploads.stream().filter(upload -> upload.ended).map(this::reply))
                .allMatch(reply -> reply.startsWith("429"));
        assertThat(reply(peer.post("/huge", ""))).contains("outcome_unknown", "no room");
    }

    @Test
    void aCancelledCallKeepsItsPlaceUntilItHasEnded() {
        Http2Peer peer = connect(WIDE);
        IntStream.range(0, Http2Connection.MOST_STREAMS)
                .forEach(_ -> peer.post("/hold", "x").cancel());
        Stream excess = peer.post("/hold", "x");

        until(() -> excess.reset == Http2Error.REFUSED_STREAM);
        assertThat(held).hasSize(Http2Connection.MOST_STREAMS);
        assertThat(gauge(Gauge.HTTP_BUFFERED_BYTES)).isPositive();
        held.forEach(Runnable::run);
        held.clear();
        assertThat(gauge(Gauge.HTTP_BUFFERED_BYTES)).isZero();
        assertThat(reply(peer.post("/echo", "<next>"))).isEqualTo("200 <next>");
        assertThat(peer.streams.get(1).statuses).isEmpty();
    }

    @Test
    void aReplyKeepsToItsWindowAndHoldsUpNoOther() {
        Http2Peer peer = connect(100);
        Stream large = peer.post("/large", "");
        Stream forgotten = peer.post("/large", "");

        assertThat(reply(peer.post("/echo", "<small>"))).isEqualTo("200 <small>");
        assertThat(large.body).hasSize(100);
        peer.widen(large.id, 256 << 10);
        assertThat(reply(large)).hasSize(4 + (256 << 10));

        sweep(32);
        until(() -> forgotten.reset == Http2Error.CANCEL);
        assertThat(gauge(Gauge.HTTP_BUFFERED_BYTES)).isZero();
    }

    @Test
    void aClientThatDoesNotReadPaysForItAlone() {
        Http2Peer deaf = connect(WIDE);
        deaf.channel().config().setAutoRead(false);
        IntStream.range(0, 200).forEach(_ -> deaf.post("/large", ""));

        until(() -> gauge(Gauge.HTTP_CONNECTIONS_SHED) > 0);
        assertThat(reply(connect(WIDE).post("/echo", "<other>"))).isEqualTo("200 <other>");
    }

    @Test
    void aSlowUploadIsToldSoAndHalfAFrameEndsItsConnection() {
        Http2Peer peer = connect(WIDE);
        Stream slow = peer.begin("/echo", 5).send("w", false);
        Http2Peer halting = connect(WIDE);
        halting.channel().writeAndFlush(Unpooled.wrappedBuffer(new byte[] {0, 0, 9, 1}));
        settle(peer);

        sweep(12);

        assertThat(reply(slow)).contains("408", "too slowly");
        until(() -> !halting.channel().isOpen());
        assertThat(reply(peer.post("/echo", "<next>"))).isEqualTo("200 <next>");
    }

    @Test
    void streamsOfEventsGoBesideCallsAndCountAsConnections() {
        Http2Peer peer = connect(WIDE);
        List<Stream> watchers =
                IntStream.range(0, 7).mapToObj(_ -> peer.post("/stream", "<1>")).toList();
        assertThat(reply(peer.post("/stream", "<excess>"))).contains("429", "watches");
        watchers.getLast().cancel();
        until(() -> streamsOver == 2);

        EventStream events = streams.getFirst();
        until(events::isReady);
        events.send("<2>".getBytes(UTF_8));
        assertThat(events.isReady()).isFalse();
        events.end(Reply.json("<3>"));

        assertThat(reply(watchers.getFirst())).isEqualTo("200 <1><2>event: error\ndata: <3>\n\n");
        assertThat(watchers.getFirst().head.get("cache-control")).hasToString("no-store");
        assertThat(gauge(Gauge.HTTP_BUFFERED_BYTES)).isZero();
    }

    @Test
    void aClientThatHasFinishedSendingStillGetsItsReplies() {
        Http2Peer peer = connect(WIDE);
        Stream whole = peer.post("/hold", "<1>");
        Stream half = peer.begin("/echo", 5);
        peer.post("/stream", "<2>");
        settle(peer);
        ((DuplexChannel) peer.channel()).shutdownOutput();

        assertThat(reply(half)).startsWith("400");
        held.removeFirst().run();
        assertThat(reply(whole)).isEqualTo("200 <1>");
        until(() -> !peer.channel().isOpen());
    }

    @Test
    void smallRepliesToAStalledClientPinNoMoreThanIsCounted() {
        Http2Peer peer = stalled();
        List<Stream> calls = new ArrayList<>();
        for (int call = 0; call < 200; call++) {
            calls.add(peer.post("/hold", "<" + call + ">"));
            until(() -> !held.isEmpty());
            held.removeFirst().run();
            server.flush();
        }

        assertThat(socket.queuedBytes()).isBetween(1L, gauge(Gauge.HTTP_BUFFERED_BYTES));
        socket.resume();
        IntStream.range(0, 200)
                .forEach(call -> assertThat(reply(calls.get(call))).isEqualTo("200 <" + call + ">"));
    }

    @Test
    void soDoTheAnswersToItsPings() {
        Http2Peer peer = stalled();
        for (int ping = 0; ping < 5_000; ping++) {
            peer.ping();
            transport.loop().runNow();
            server.flush();
        }
        peer.post("/hold", "");
        until(() -> !held.isEmpty());

        assertThat(socket.queuedBytes()).isBetween(1L, gauge(Gauge.HTTP_BUFFERED_BYTES));
        socket.resume();
        until(() -> peer.pongs > 5_000);
    }

    @Test
    void aLackOfBuffersClosesOnlyTheConnectionThatMeetsIt() {
        Http2Peer unlucky = connect(WIDE);
        unlucky.post("/hold", "<1>");
        settle(unlucky);
        Channel accepted = FaultySocket.onlyChannelOf(server);
        Http2Peer bystander = connect(WIDE);
        accepted.config().setAllocator(FaultySocket.exhausted());

        held.removeFirst().run();

        until(() -> !unlucky.channel().isOpen());
        assertThat(reply(bystander.post("/echo", "<2>"))).isEqualTo("200 <2>");
    }

    private Http2Peer stalled() {
        Http2Peer peer = connect(WIDE);
        settle(peer);
        FaultySocket.onlyChannelOf(server).pipeline().addFirst(socket);
        return peer;
    }

    @Test
    void aDrainWarnsTheClientAndServesWhatIsOnItsWay() {
        Http2Peer peer = connect(WIDE);
        Stream early = peer.post("/hold", "<1>");
        Stream watcher = peer.post("/stream", "<2>");
        settle(peer);

        server.drain(0);

        assertThat(reply(peer.post("/echo", "<late>"))).isEqualTo("200 <late>");
        assertThat(peer.farewells).containsExactly("NO_ERROR after any");
        assertThat(reply(watcher)).contains("this node is stopping");
        assertThat(server.finishDraining(1_000_000_000L)).isFalse();
        assertThat(server.finishDraining(2_000_000_000L)).isFalse();
        held.removeFirst().run();
        assertThat(reply(early)).isEqualTo("200 <1>");
        until(() -> server.finishDraining(3_000_000_000L));
        until(() -> !peer.channel().isOpen());
        assertThat(peer.farewells).endsWith("NO_ERROR after 5");
    }

    @Test
    void aDrainDestroysNoReplyThatASlowClientHasYetToTake() {
        Http2Peer peer = connect(WIDE);
        settle(peer);
        peer.channel().config().setAutoRead(false).setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        Stream call = peer.post("/hold", "x".repeat(20_000));
        until(() -> !held.isEmpty());
        held.removeFirst().run();
        until(() -> !server.owesReplies());

        server.drain(0);
        for (int look = 0; look < 20; look++) {
            assertThat(server.finishDraining(1_000_000_000L)).isFalse();
            peer.widen(0, 1);
            transport.loop().runNow();
            server.flush();
        }
        peer.channel().config().setAutoRead(true);

        assertThat(reply(call)).hasSize("200 ".length() + 20_000);
        peer.channel().close();
        until(() -> server.finishDraining(1_000_000_000L));
    }

    @Test
    void aDrainThatRunsOutOfTimeAnswersWhatIsOpen() {
        Http2Peer peer = connect(WIDE);
        Stream update = peer.post("/hold", "");
        Stream read = peer.post("/slow-read", "");
        Stream upload = peer.begin("/hold", 5);
        settle(peer);

        server.drain(0);
        until(() -> server.finishDraining(9_500_000_000L));

        assertThat(reply(update)).contains("outcome_unknown");
        assertThat(reply(read)).contains("unavailable");
        assertThat(reply(upload)).contains("unavailable");
    }

    @Test
    void onlyManyReadsGatherAndNoOtherConnectionWaitsForThem() {
        Gathering gathering = server.gathering();
        gathering.setPeriod(Long.MAX_VALUE / 4);
        Http2Peer few = crowd(15, "/slow-read");
        Http2Peer updating = crowd(16, "/hold");
        Http2Peer many = crowd(16, "/slow-read");
        until(() -> gathering.endIfDue(System.nanoTime()) < Long.MAX_VALUE);

        Stream gathered = many.post("/read", "{}");
        for (int round = 0; round < 3; round++) {
            assertThat(reply(few.post("/read", "{}"))).startsWith("200");
            assertThat(reply(updating.post("/read", "{}"))).startsWith("200");
        }
        assertThat(gathered.statuses).isEmpty();

        gathering.setPeriod(0);
        gathering.endIfDue(System.nanoTime() + Long.MAX_VALUE / 2);
        assertThat(reply(gathered)).startsWith("200");
    }

    @Test
    void aConnectionMovesOnlyOnceItHasNoCallUnderWay() {
        connect(WIDE);
        Http2Peer second = connect(WIDE);
        until(() -> server.connectionCount() == 2);
        Stream slow = second.post("/hold", "<1>");
        settle(second);
        inUse = 2;

        assertThat(reply(second.post("/echo", "<2>"))).isEqualTo("200 <2>");
        assertThat(other.connectionCount()).isZero();
        held.removeFirst().run();
        assertThat(reply(slow)).isEqualTo("200 <1>");
        until(() -> other.connectionCount() == 1);
        assertThat(reply(second.post("/echo", "<3>"))).isEqualTo("200 <3>");
    }

    @Test
    void damagedFramesLeakNothing() {
        // Three posts with bodies, one of which is cancelled, and a ping.
        byte[] valid = ByteBufUtil.decodeHexDump("000009010400000001838604052f6563686f0000020001000000017b7d"
                + "000009010400000003838604052f686f6c640000020001000000037b7d00000403000000000300000008"
                + "00000b010400000005838604072f73747265616d0000020001000000057b7d0000080600000000000000000000000007");
        var random = new Random(1);
        for (int round = 0; round < 200; round++) {
            byte[] damaged = valid.clone();
            for (int changes = round == 0 ? 0 : 1 + random.nextInt(3); changes > 0; changes--) {
                damaged[random.nextInt(damaged.length)] ^= (byte) (1 << random.nextInt(8));
            }
            Http2Peer peer = connect(WIDE);
            peer.channel().pipeline().remove(peer);
            peer.channel().writeAndFlush(Unpooled.wrappedBuffer(damaged));
            IntStream.range(0, 3).forEach(_ -> transport.loop().runNow());
            peer.channel().close();
            until(() -> {
                held.forEach(Runnable::run);
                held.clear();
                return gauge(Gauge.HTTP_CONNECTIONS) == 0;
            });
            assertThat(gauge(Gauge.HTTP_BUFFERED_BYTES)).isZero();
        }
        assertThat(streams).hasSizeBetween(10, 190);
    }

    private Http2Peer connect(int windowBytes) {
        var peer = new Http2Peer();
        var connected = transport.connect(address, opened -> opened.pipeline().addLast(peer));
        until(connected::isDone);
        peers.add(peer);
        settle(peer.greet(windowBytes));
        return peer;
    }

    /** One that has had so many calls under way at once, on the first server. */
    private Http2Peer crowd(int calls, String path) {
        Http2Peer peer = connect(WIDE);
        until(() -> other.connectionCount() == 0);
        List<Stream> all =
                IntStream.range(0, calls).mapToObj(_ -> peer.post(path, "")).toList();
        until(() -> held.size() == calls);
        held.forEach(Runnable::run);
        held.clear();
        all.forEach(this::reply);
        return peer;
    }

    /** Waits until the server has read all that the peer has sent. */
    private void settle(Http2Peer peer) {
        int before = peer.pongs;
        peer.ping();
        until(() -> peer.pongs > before);
    }

    private String reply(Stream stream) {
        until(() -> stream.ended);
        return stream.statuses.getLast() + " " + stream.body;
    }

    private void sweep(int seconds) {
        for (int second = 0; second < seconds; second++) {
            server.sweep();
            other.sweep();
        }
    }

    private long gauge(Gauge name) {
        return listener.gauges().get(name);
    }

    private void until(BooleanSupplier condition) {
        Polling.until(transport, () -> {
            server.flush();
            other.flush();
            return condition.getAsBoolean();
        });
    }
}
