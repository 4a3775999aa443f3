package dev.stillframe.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class WatchTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    /** One stream of a watch, which a test writes event by event. */
    private static final class Stream implements MockNode.Step {
        private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

        Stream() {
            this(60_000);
        }

        Stream(int silenceMs) {
            send("open", "{\"silence_ms\":" + silenceMs + "}");
        }

        Stream result(long frame, String json) {
            return answers(frame, "\"0\":{\"result\":" + json + "}");
        }

        Stream answers(long frame, String members) {
            return send("answers", "{\"answers\":{" + members + "}," + at(frame, 60_000));
        }

        Stream heartbeat(long frame, int freshMs) {
            return send("heartbeat", "{" + at(frame, freshMs));
        }

        Stream send(String name, String data) {
            events.add("event: " + name + "\ndata: " + data + "\n\n");
            return this;
        }

        void end() {
            events.add("");
        }

        private static String at(long frame, int freshMs) {
            return "\"frame\":\"%d\",\"token\":\"t%1$d\",\"fresh_ms\":%d}".formatted(frame, freshMs);
        }

        @Override
        public void run(HttpExchange exchange) throws IOException, InterruptedException {
            exchange.sendResponseHeaders(200, 0);
            for (String event = events.take(); !event.isEmpty(); event = events.take()) {
                exchange.getResponseBody().write(event.getBytes(UTF_8));
                exchange.getResponseBody().flush();
            }
            exchange.close();
        }
    }

    @Test
    void anAnswerAgesFromWhenItWasSentAndAStreamThatStaysBehindIsLeft() throws IOException, InterruptedException {
        String event = "{\"answers\":{\"0\":{\"result\":%d}},\"sent_ms\":%d,";
        var slow = new Stream(2_000).send("answers", event.formatted(1, 100_000) + Stream.at(1, 60_000));
        try (var node = node(slow, new Stream().result(3, "3"));
                var client = StillframeClient.builder(node.url()).build()) {
            var watch = client.watch("shop", "count", null, Integer.class);
            assertThat(watch.poll(PATIENCE).orElseThrow().stale()).isFalse();

            slow.send("answers", event.formatted(2, 0) + Stream.at(2, 60_000));
            Live<Integer> late = watch.poll(PATIENCE).orElseThrow();
            assertThat(late.result()).isEqualTo(2);
            assertThat(late.stale()).isTrue();

            for (int beats = 0; beats < 400 && node.seen.size() < 2; beats++) {
                slow.send("heartbeat", "{\"sent_ms\":0," + Stream.at(2, 60_000));
                Thread.sleep(50);
            }
            assertThat(node.seen).hasSize(2);
            assertThat(watch.poll(PATIENCE).orElseThrow().stale()).isFalse();
        }
    }

    @Test
    void aStreamThatItsLateRequestKeepsStaleIsLeft() throws IOException {
        MockNode.Step held = exchange -> {
            Thread.sleep(1_300);
            long beganNanos = System.nanoTime();
            var stream = new Stream(2_000);
            Thread.startVirtualThread(() -> {
                for (int beats = 0; beats < 800; beats++) {
                    long sentMs = (System.nanoTime() - beganNanos) / 1_000_000;
                    stream.send(
                            "answers",
                            "{\"answers\":{\"0\":{\"result\":1}},\"sent_ms\":" + sentMs + "," + Stream.at(1, 200));
                    LockSupport.parkNanos(50_000_000);
                }
            });
            stream.run(exchange);
        };
        // Each of these doubles the client's patience, so that it waits for the request that is held.
        MockNode.Step late = MockNode.refuse("deadline");
        try (var node = node(late, late, late, held, new Stream().result(2, "2"));
                var client = StillframeClient.builder(node.url()).build()) {
            var watch = client.watch("shop", "count", null, Integer.class);
            long endNanos = System.nanoTime() + PATIENCE.toNanos() / 2;
            Live<Integer> live;
            do {
                live = watch.poll(PATIENCE.dividedBy(2)).orElseThrow();
            } while (live.stale() && System.nanoTime() < endNanos);

            assertThat(live.stale()).isFalse();
            assertThat(live.result()).isEqualTo(2);
        }
    }

    @Test
    void severalReadsMoveTogetherAndASlowLoopSkipsToTheLatest() throws IOException {
        var stream = new Stream().answers(1, """
                "0":{"result":19.90},"1":{"result":"a\\"}"},"2":{"result":{"\\ud800":1},"heights":{"g1":4}}""");
        var price = Query.of("shop", "price", 7, BigDecimal.class);
        var title = Query.of("shop", "title", null, String.class);
        var counts = Query.of("shop", "counts", null, Map.class);
        try (var node = node(stream);
                var client = StillframeClient.builder(node.url()).build()) {
            var watch = client.watchAll(List.of(price, title, counts));
            Snapshot first = watch.poll(PATIENCE).orElseThrow();
            stream.result(2, "1.0")
                    .send("unknown", "{}")
                    .answers(
                            3, "\"0\":{\"result\":2.50},\"1\":{\"error\":{\"code\":\"rejected\",\"message\":\"gone\"}}")
                    .heartbeat(4, 60_000);
            while (client.token().orElseThrow().frame() < 4) {
                Thread.onSpinWait();
            }
            Snapshot last = watch.poll(PATIENCE).orElseThrow();

            assertThat(node.seen.getFirst().body())
                    .startsWith("{\"watches\":[{\"service\":\"shop\",\"method\":\"price\",\"argument\":7},");
            assertThat(first.get(price).result()).isEqualTo("19.90");
            assertThat(first.get(title).result()).isEqualTo("a\"}");
            assertThat(last.get(price).result()).isEqualTo("2.50");
            assertThat(last.get(title).error()).hasMessage("rejected: gone");
            assertThat((Object) last.get(counts).result()).isEqualTo(Map.of("\ud800", 1));
            assertThat(last.get(counts).heights()).isEqualTo(Map.of("g1", 4L));
            assertThat(watch.poll(Duration.ZERO)).isEmpty();
        }
    }

    @Test
    void itIsStaleOnceAHeartbeatIsMissedAndCurrentAgainAtTheNext() throws IOException {
        var stream = new Stream().result(1, "1");
        try (var node = node(stream);
                var client = StillframeClient.builder(node.url()).build()) {
            var watch = client.watch("shop", "stock", null, Integer.class);

            assertThat(next(watch)).isEqualTo("1");
            stream.heartbeat(2, 20);
            assertThat(next(watch)).isEqualTo("1, stale");
            stream.heartbeat(3, 60_000);
            assertThat(next(watch)).isEqualTo("1");
            assertThat(node.seen).hasSize(1);
        }
    }

    @Test
    void itResumesFromItsNewestTokenAndShowsNothingOfANodeThatGoesBack() throws IOException {
        var first = new Stream().result(3, "3").heartbeat(5, 60_000);
        var behind = new Stream();
        try (var node = node(first, MockNode.refuse("overloaded"), behind, new Stream().result(6, "6"));
                var client = StillframeClient.builder(node.url()).build()) {
            var watch = client.watch("shop", "stock", null, Integer.class);

            assertThat(next(watch)).isEqualTo("3");
            first.end();
            assertThat(next(watch)).isEqualTo("3, stale");
            behind.result(4, "4");
            assertThat(next(watch)).isEqualTo("6");
            assertThat(node.seen).map(seen -> seen.header("Stillframe-Token")).containsExactly(null, "t5", "t5", "t5");
        }
    }

    @Test
    void itLeavesASilentNodeForAnother() throws IOException {
        var streams = new LinkedBlockingQueue<>(List.of(new Stream(30).result(1, "1"), new Stream().result(2, "2")));
        MockNode.Step inTurn = exchange -> streams.take().run(exchange);
        try (var one = node(inTurn);
                var other = node(inTurn);
                var client = StillframeClient.builder(one.url(), other.url()).build()) {
            var watch = client.watch("shop", "stock", null, Integer.class);
            for (Live<Integer> live : watch) {
                if (live.result() == 2) {
                    watch.close();
                }
            }

            assertThat(List.of(one.seen.size(), other.seen.size())).containsOnly(1);
        }
    }

    @Test
    void itEndsWhenItIsRefusedOrItsClientIsClosed() throws IOException {
        var removed =
                new Stream().result(1, "1").send("error", "{\"error\":{\"code\":\"not_found\",\"message\":\"gone\"}}");
        try (var node = node(MockNode.refuse("bad_request"), removed, new Stream())) {
            Watch<Live<Integer>> open;
            try (var client = StillframeClient.builder(node.url()).build()) {
                for (String refusal : List.of("bad_request: because", "not_found: gone")) {
                    assertThatThrownBy(() -> client.watch("shop", "stock", null, Integer.class)
                                    .forEach(_ -> {}))
                            .hasMessage(refusal);
                }
                open = client.watch("shop", "stock", null, Integer.class);
            }

            assertThat(open.iterator().hasNext()).isFalse();
        }
    }

    @Test
    void itEndsAtTheDeadlineOfItsFirstAnswerThoughARequestIsUnderWay() throws IOException {
        MockNode.Step neverAnswers = exchange -> {
            exchange.sendResponseHeaders(200, 0);
            while (true) {
                exchange.getResponseBody().write(": a proxy's comment\n".getBytes(UTF_8));
                exchange.getResponseBody().flush();
                Thread.sleep(100);
            }
        };
        try (var node = node(neverAnswers);
                var client = StillframeClient.builder(node.url()).build()) {
            var watch = client.watch("shop", "stock", null, Integer.class);

            assertThatThrownBy(() -> watch.poll(PATIENCE)).hasMessageStartingWith("deadline");
        }
    }

    private static MockNode node(MockNode.Step... script) throws IOException {
        return new MockNode(HttpServer.create(), script);
    }

    private static String next(Watch<Live<Integer>> watch) {
        Live<Integer> live = watch.poll(PATIENCE).orElseThrow();
        return live.result() + (live.stale() ? ", stale" : "");
    }
}
