package dev.stillframe.system;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.app.TestJars;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node leaves its batons by its own clock, whatever its clients do. */
class StalledClientStopTest {
    @Test
    void aClientThatTakesNothingDoesNotCostACleanRestartItsVote(@TempDir Path dir) throws IOException {
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(1, 3), dir.resolve("cluster"));
                var stalled = new Socket()) {
            cluster.admin().deploy(TestJars.service("""
                    @Exposed public static String large(Read cx) { return "x".repeat(1_000_000); }
                    @Exposed public static void touch(Update cx) {}
                    """), 1);
            cluster.succeed(2, "update/shop/touch", "");
            cluster.nodes.awaitReady(TestCluster.PATIENCE);
            cluster.nodes.kill(0);
            cluster.succeed(2, "update/shop/touch", "");
            cluster.succeed(2, "read/shop/large", "");

            URI url = cluster.folder().config().url(cluster.folder().config().member(2));
            stalled.setReceiveBufferSize(4_096);
            stalled.connect(new InetSocketAddress(url.getHost(), url.getPort()));
            String read = """
                    POST /v1/read/shop/large HTTP/1.1\r
                    Host: 127.0.0.1\r
                    Stillframe-Deadline-Ms: 5000\r
                    Content-Length: 0\r
                    \r
                    """;
            stalled.getOutputStream().write(read.repeat(8).getBytes(US_ASCII));
            assertThat(stalled.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");

            assertThat(cluster.nodes.stop(2)).isZero();
            cluster.nodes.start(2);

            cluster.succeed(1, "update/shop/touch", "");
        }
    }
}
