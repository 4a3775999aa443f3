package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.stillframe.core.base.cluster.Version;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code upgrade} in a second folder, once another has decided. */
class LateUpgradeTest {
    private static final long CLOCK = 1_800_000_000_000_000L;
    private static final int ANSWERS_WITHOUT_CLOCK = 3;

    @Test
    void oldProofsDoNotEndByTheClockOfANodeThatHasJustRestarted(@TempDir Path dir) throws IOException {
        ClusterPlan plan = ClusterPlan.loopback(1, 1, 7000).withReaders(0);
        ClusterConfig config =
                plan.withFirstPort(FreePorts.find(plan.ports())).create(dir).config();
        Path file = dir.resolve(ClusterFile.NAME);
        Files.writeString(file, Files.readString(file).replace("version = " + Version.NEWEST, "version = 3"));
        HttpServer node = restarting(config.url(config.member(0)).getPort());

        try {
            var consent = new Upgrade.Consent(Set.of(), false);
            Upgrade.run(ClusterFolder.open(dir), consent, new Watch(Duration.ofMinutes(1), _ -> {}));
        } finally {
            node.stop(0);
        }

        assertThat(ClusterFolder.open(dir).config().changes().signers().oldProofsUntil())
                .isEqualTo(CLOCK);
    }

    private static HttpServer restarting(int port) throws IOException {
        var answers = new AtomicInteger();
        var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
        server.createContext("/", exchange -> {
            boolean ready = answers.incrementAndGet() > ANSWERS_WITHOUT_CLOCK;
            byte[] body = "{\"role\":\"follower\",\"newest_cluster_version\":%d,\"ready\":%b,\"stamp\":\"%d\"}"
                    .formatted(Version.OLDEST, ready, ready ? CLOCK : 0)
                    .getBytes(UTF_8);
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        });
        server.start();
        return server;
    }
}
