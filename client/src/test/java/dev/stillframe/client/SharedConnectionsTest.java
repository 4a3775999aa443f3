package dev.stillframe.client;

import static dev.stillframe.client.MockNode.answer;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.stillframe.client.SharingFront.Read;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.hc.core5.http2.H2Error;
import org.apache.hc.core5.http2.frame.FrameType;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What comes by a connection of its own is answered with "alone". */
@Timeout(60)
class SharedConnectionsTest {
    private volatile CountDownLatch together = new CountDownLatch(0);
    private volatile MockNode.Step afterwards = answer(1, "\"alone\"");
    private MockNode node;
    private SharingFront front;
    private StillframeClient client;

    private record Asked(Read read, CompletableFuture<String> result) {}

    @BeforeEach
    void start() throws IOException {
        node = new MockNode(HttpServer.create(), exchange -> {
            together.countDown();
            together.await();
            afterwards.run(exchange);
        });
        front = new SharingFront(node);
        client = StillframeClient.builder(front.url()).key("k").build();
    }

    @AfterEach
    void close() throws IOException {
        front.close();
        client.close();
        node.close();
    }

    @Test
    void aFewReadsAtOnceShareNothing() {
        readTogether(31);

        assertThat(front.prefaces).hasValue(0);
    }

    @Test
    void manyReadsShareAConnectionAndGetTheirOwnRepliesInAnyOrder() throws Exception {
        Asked first = share();
        Asked second = ask();

        second.read().answer("\"second\"");
        assertThat(second.result().get()).isEqualTo("second");
        first.read().answer("\"first\"");
        assertThat(first.result().get()).isEqualTo("first");
        assertThat(second.read().head())
                .map(Object::toString)
                .contains(":path: /v1/read/shop/get", "authorization: Bearer k", "stillframe-token: t1");
    }

    @Test
    void updatesAndLongReadsKeepOffTheConnectionsOfReads() throws Exception {
        share().read().answer("\"shared\"");

        assertThat(client.update("shop", "put", null, String.class).result()).isEqualTo("alone");
        assertThat(node.seen.getLast().header("Stillframe-Ticket")).isNotNull();
        assertThat(client.read("shop", "get", "x".repeat(9_000), String.class).result())
                .isEqualTo("alone");
        assertThat(front.reads).isEmpty();
    }

    @Test
    void manyUpdatesShareAConnectionAndARefusalWithItsReceiptNeedsNoSettling() throws Exception {
        Asked first = share(8, this::update);
        Asked second = ask(this::update);

        assertThat(first.read().header("stillframe-ticket")).isEqualTo("line.1");
        assertThat(second.read().header("stillframe-ticket")).isEqualTo("line.2");
        second.read().refuse(400, "bad_request", "line.3");
        assertThat(second.result().get()).isEqualTo("BAD_REQUEST");
        assertThat(node.seen).noneMatch(seen -> seen.path().contains("/settle/"));

        first.read().refuse(400, "bad_request", "line.3");
        assertThat(first.result().get()).isEqualTo("alone");
        assertThat(node.seen.getLast().path()).contains("/settle/");
    }

    @Test
    void anUpdateWhoseSharedConnectionBreaksIsInDoubt() throws Exception {
        Asked lost = share(8, this::update);
        afterwards = MockNode.refuse(400, "bad_request", "no");

        lost.read().line().socket.close();

        assertThat(lost.result().get()).isEqualTo("OUTCOME_UNKNOWN");
        assertThat(node.seen.getLast().header("Idempotency-Key"))
                .isEqualTo(lost.read().header("idempotency-key"));
    }

    @Test
    void anAddressThatRefusesATicketGetsNoMore() throws Exception {
        Asked update = share(8, this::update);

        update.read().refuse(421, "unavailable", null);

        Read retry = front.reads.take();
        assertThat(retry.header("stillframe-ticket")).isNull();
        retry.answer("\"shared\"");
        assertThat(update.result().get()).isEqualTo("shared");
    }

    @Test
    void theReadsOfABrokenConnectionGoAgainWithTheirTokens() throws Exception {
        Asked first = share();
        Asked second = ask();

        first.read().line().socket.close();

        assertThat(List.of(first.result().get(), second.result().get())).containsOnly("alone");
        assertThat(node.seen.getLast().header("Stillframe-Token")).isEqualTo("t1");
    }

    @Test
    void soDoThoseThatTheOtherEndTurnsAway() throws Exception {
        Asked taken = share();
        Asked refused = ask();
        Asked late = ask();

        refused.read().send(FrameType.RST_STREAM, refused.read().id(), H2Error.REFUSED_STREAM.getCode());
        assertThat(refused.result().get()).isEqualTo("alone");
        late.read().send(FrameType.GOAWAY, 0, taken.read().id(), H2Error.NO_ERROR.getCode());
        assertThat(late.result().get()).isEqualTo("alone");

        assertThat(read().get()).isEqualTo("alone");
        taken.read().answer("\"taken\"");
        assertThat(taken.result().get()).isEqualTo("taken");
    }

    @Test
    void aSilentConnectionIsLeft() throws Exception {
        Asked unanswered = share();

        assertThat(unanswered.result().get()).isEqualTo("alone");
        // The retry closes the silent connection, which may overtake the cancellation. Either frees the node.
        while (!front.cancelled.contains(unanswered.read().id())
                && !unanswered.read().line().socket.isClosed()) {
            Thread.sleep(1);
        }
    }

    @Test
    void anAddressThatSpeaksOnlyHttp1CostsNoRead() throws Exception {
        front.onlyHttp1 = true;

        while (front.prefaces.get() == 0) {
            readTogether(32);
        }
        readTogether(32);
    }

    private void readTogether(int count) {
        together = new CountDownLatch(count);
        var all = IntStream.range(0, count).mapToObj(_ -> read()).toList();
        assertThat(all).map(CompletableFuture::join).containsOnly("alone");
    }

    /** Has the client open a shared connection, and gives the first read that comes by it. */
    private Asked share() throws InterruptedException {
        return share(32, this::read);
    }

    private Asked share(int count, Supplier<CompletableFuture<String>> call) throws InterruptedException {
        together = new CountDownLatch(count);
        front.opens = new CountDownLatch(1);
        var all = IntStream.range(0, count).mapToObj(_ -> call.get()).toList();
        all.forEach(CompletableFuture::join);
        front.opens.countDown();
        while (true) {
            CompletableFuture<String> result = call.get();
            while (!result.isDone()) {
                Read read = front.reads.poll(1, TimeUnit.MILLISECONDS);
                if (read != null) {
                    return new Asked(read, result);
                }
            }
        }
    }

    private Asked ask() throws InterruptedException {
        return ask(this::read);
    }

    private Asked ask(Supplier<CompletableFuture<String>> call) throws InterruptedException {
        CompletableFuture<String> result = call.get();
        return new Asked(front.reads.take(), result);
    }

    /** Gives the result, or else the code. */
    private CompletableFuture<String> update() {
        return CompletableFuture.supplyAsync(
                        () -> client.update("shop", "put", null, String.class).result(), Thread::startVirtualThread)
                .exceptionally(
                        failure -> ((CallException) failure.getCause()).code().name());
    }

    private CompletableFuture<String> read() {
        return CompletableFuture.supplyAsync(
                () -> client.read("shop", "get", null, String.class).result(), Thread::startVirtualThread);
    }
}
