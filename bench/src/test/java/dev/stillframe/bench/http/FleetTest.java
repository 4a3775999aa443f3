package dev.stillframe.bench.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FleetTest {
    private static final int REQUESTS = 500;
    private static final int IN_A_ROW = 5;

    /** So many threads leave each the fewest connections. */
    private static final int THREADS = 1024;

    private final CountDownLatch open = new CountDownLatch(REQUESTS);
    private final AtomicInteger sent = new AtomicInteger();
    private final AtomicInteger heldBack = new AtomicInteger();

    /** Eight at a time, with 1.5 s of patience for each, they would take a minute and a half. */
    @Test
    void aBacklogAtASilentServerIsGivenUpUnsent() throws IOException, InterruptedException {
        EventLoopGroup loops = Fleet.newLoops(1);
        try (var silent = new ServerSocket(0, REQUESTS, InetAddress.getLoopbackAddress())) {
            EventLoop loop = loops.next();
            var url = URI.create("http://127.0.0.1:" + silent.getLocalPort());
            var fleet = new Fleet(loop, THREADS, Target.plain(List.of(url)));
            loop.execute(() -> {
                fleet.open();
                for (int i = 0; i < REQUESTS; i++) {
                    fleet.send(new Unanswered(), System.nanoTime());
                }
            });

            assertThat(open.await(30, TimeUnit.SECONDS)).isTrue();
            assertThat(sent.get()).isLessThanOrEqualTo(8);
        } finally {
            var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }

    /** A voter passes on the readers' refusals, and the clients hold back nothing for those. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void pagesAreHeldBackOnlyFromAReaderAndEachIsCounted(boolean reader) throws IOException, InterruptedException {
        byte[] refusal = "{\"error\":{\"code\":\"overloaded\",\"reason\":\"read_queue\"}}".getBytes(US_ASCII);
        var full = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), REQUESTS);
        full.createContext("/", exchange -> {
            exchange.sendResponseHeaders(429, refusal.length);
            exchange.getResponseBody().write(refusal);
            exchange.close();
        });
        full.start();
        EventLoopGroup loops = Fleet.newLoops(1);
        try {
            EventLoop loop = loops.next();
            var url = URI.create("http://127.0.0.1:" + full.getAddress().getPort());
            Target target = Target.plain(List.of(url)).preferring(reader ? Map.of(url, 1) : Map.of());
            var fleet = new Fleet(loop, 1, target);
            loop.execute(() -> {
                fleet.open();
                for (int i = 0; i < REQUESTS / IN_A_ROW; i++) {
                    fleet.send(new Refused(fleet, IN_A_ROW - 1), System.nanoTime());
                }
            });

            assertThat(open.await(30, TimeUnit.SECONDS)).isTrue();
            assertThat(heldBack.get() > 0).isEqualTo(reader);
        } finally {
            var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
            full.stop(0);
        }
    }

    @Test
    void aPageThatFindsNoConnectionTriesEachOtherNodeOnce() throws IOException {
        EventLoopGroup loops = Fleet.newLoops(1);
        try (var reader = new Socket();
                var voter = new Socket()) {
            List<URI> urls = List.of(refusing(reader), refusing(voter));
            EventLoop loop = loops.next();
            var fleet = new Fleet(loop, 1, Target.plain(urls).preferring(Map.of(urls.getFirst(), 1)));
            var page = new Traced();
            loop.execute(() -> fleet.send(page, System.nanoTime()));

            assertThat(page.ended).succeedsWithin(30, TimeUnit.SECONDS).isEqualTo(List.of(0, 1));
        } finally {
            var _ = loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }

    /** Holds a port on which nothing listens. */
    private static URI refusing(Socket socket) throws IOException {
        socket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        return URI.create("http://127.0.0.1:" + socket.getLocalPort());
    }

    private final class Traced extends Unanswered {
        final CompletableFuture<List<Integer>> ended = new CompletableFuture<>();
        private final List<Integer> servers = new ArrayList<>();

        @Override
        public void routed(int server) {
            servers.add(server);
        }

        @Override
        public void lost(long now) {
            ended.complete(servers);
        }
    }

    /** However it ends, so many more follow it, one after another. */
    private final class Refused extends Unanswered {
        private final Fleet fleet;
        private final int more;

        Refused(Fleet fleet, int more) {
            this.fleet = fleet;
            this.more = more;
        }

        @Override
        public void writeRest(ByteBuf out) {
            out.writeCharSequence("\r\n", US_ASCII);
        }

        @Override
        public boolean answered(int status, byte[] body, int length, long now) {
            lost(now);
            return true;
        }

        @Override
        public void heldBack(long now) {
            heldBack.incrementAndGet();
            lost(now);
        }

        @Override
        public void lost(long now) {
            open.countDown();
            if (more > 0) {
                fleet.send(new Refused(fleet, more - 1), now);
            }
        }
    }

    private class Unanswered implements Exchange {
        @Override
        public String requestLine() {
            return "GET / HTTP/1.1\r\n";
        }

        @Override
        public void writeRest(ByteBuf out) {
            sent.incrementAndGet();
        }

        @Override
        public long patienceNanos() {
            return UNSENT_NANOS * 3 / 2;
        }

        @Override
        public boolean isQuick() {
            return true;
        }

        @Override
        public boolean answered(int status, byte[] body, int length, long now) {
            throw new AssertionError("the server is silent");
        }

        @Override
        public void lost(long now) {
            open.countDown();
        }
    }
}
