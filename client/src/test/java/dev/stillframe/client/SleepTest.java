package dev.stillframe.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** A machine sleeps for longer than an idempotency key lasts, and only its wall clock counts that. */
class SleepTest {
    private final AtomicLong sleptMs = new AtomicLong();

    @Test
    void anUpdateIsNotSentAgain() throws IOException {
        try (var node = new MockNode(HttpServer.create(), afterASleep(MockNode.HANG_UP), MockNode.answer(1, "2"))) {
            assertUnknown(node);

            assertThat(node.seen).hasSize(1);
        }
    }

    @Test
    void norIsAGroupBelievedThatItHasNotRun() throws IOException {
        MockNode.Step notRun = afterASleep(MockNode.reply(200, "{\"ran\":false}"));
        try (var node = new MockNode(HttpServer.create(), MockNode.refuse("bad_token"), notRun)) {
            node.direct = false;
            assertUnknown(node);

            assertThat(node.seen).hasSize(2);
        }
    }

    private MockNode.Step afterASleep(MockNode.Step step) {
        return exchange -> {
            sleptMs.addAndGet(400_000);
            step.run(exchange);
        };
    }

    private void assertUnknown(MockNode node) {
        var nodes = new Nodes(List.of(Address.base(node.url())), 0, System::nanoTime);
        var clock = new Stopwatch(() -> System.currentTimeMillis() + sleptMs.get());
        try (var transport = new Transport(null)) {
            var requests = new Requests(transport, "/v1/update/s/m");
            var call = new Call(nodes, new Pace(System::nanoTime), requests, "key", Duration.ofSeconds(60), clock);

            assertThatThrownBy(() -> new Settlement(nodes, false).run(call, "s", requests))
                    .isInstanceOfSatisfying(
                            CallException.class, e -> assertThat(e.code()).isEqualTo(Code.OUTCOME_UNKNOWN));
        }
    }

    private record Requests(Transport transport, String path) implements Call.Sender, Settlement.Requests {
        @Override
        public boolean barCoversAll() {
            return true;
        }

        @Override
        public Flight send(Address node, long waitMs, long mostMs) {
            return transport.begin(HttpRequest.newBuilder(node.resolve(path)), new byte[] {'1'}, mostMs, mostMs);
        }

        @Override
        public int requestBytes() {
            return 1;
        }

        @Override
        public void heard(Address node, Token token) {}

        @Override
        public Call.Sender check() {
            return settle(false);
        }

        @Override
        public Call.Sender settle(boolean withArgument) {
            return new Requests(transport, "/v1/settle/s/m");
        }
    }
}
