package dev.stillframe.bench.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class FleetTest {
    private static final int REQUESTS = 500;

    /** So many threads leave each the fewest connections. */
    private static final int THREADS = 1024;

    private final CountDownLatch open = new CountDownLatch(REQUESTS);
    private final AtomicInteger sent = new AtomicInteger();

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

    private final class Unanswered implements Exchange {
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
