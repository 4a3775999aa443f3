package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.Member;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A reader that starts again warms its code before it is ready, if its peers are busy. */
class RehearsalTest {
    private static final byte[] READS = "POST /v1/read/cell-0/walk HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}"
            .repeat(100)
            .getBytes(UTF_8);

    @Test
    void aReaderRehearsesItsPeersReadsOnlyInABusyCluster(@TempDir Path dir) throws IOException {
        try (var cluster = TestCluster.start(TestCluster.plan(1, 3).withReaders(2), dir.resolve("cluster"))) {
            List<Integer> readers = cluster.folder().config().topology().readers();
            int busy = readers.getFirst();
            int restarted = readers.getLast();
            cluster.succeed(busy, "read/cell-0/walk", "{}");

            restart(cluster, restarted);
            assertThat(count(cluster, restarted, "reads_rehearsed")).isZero();

            Member member = cluster.folder().config().member(busy);
            try (var threads = Executors.newVirtualThreadPerTaskExecutor();
                    var socket = new Socket(member.host(), member.httpPort())) {
                var _ = threads.submit(() -> socket.getInputStream().transferTo(OutputStream.nullOutputStream()));
                var _ = threads.submit((Callable<Void>) () -> {
                    while (true) {
                        socket.getOutputStream().write(READS);
                    }
                });
                eventually("it is busy", () -> count(cluster, busy, "reads") > 10_000);
                restart(cluster, restarted);
            }

            eventually(
                    "it has closed its own connections",
                    () -> cluster.admin()
                                    .status(restarted)
                                    .json()
                                    .at("/gauges/http_connections")
                                    .asLong()
                            < 10);
            long rehearsed = count(cluster, restarted, "reads_rehearsed");
            assertThat(rehearsed).isGreaterThan(100);
            assertThat(count(cluster, restarted, "reads"))
                    .as("each was answered, and the last few may have gone unheard")
                    .isBetween(rehearsed, rehearsed + 80);
        }
    }

    private static void restart(TestCluster cluster, int node) {
        cluster.nodes.kill(node);
        cluster.nodes.start(node);
        cluster.nodes.awaitReady(TestCluster.PATIENCE);
    }

    private static long count(TestCluster cluster, int node, String counter) {
        return cluster.admin().status(node).json().at("/counters/" + counter).asLong(-1);
    }
}
