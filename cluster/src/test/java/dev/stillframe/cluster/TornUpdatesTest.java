package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** g0 has lost updates twice. */
class TornUpdatesTest {
    private final List<HttpServer> nodes = new ArrayList<>();
    private ClusterFolder cluster;
    private volatile String ofFirstLoss = "{\"rows\":[\"early\"]}";

    @BeforeEach
    void start(@TempDir Path dir) throws IOException {
        ClusterPlan plan = ClusterPlan.loopback(2, 1, 7000).withReaders(0);
        cluster = plan.withFirstPort(FreePorts.find(plan.ports())).create(dir);
        for (Member member : cluster.config().members()) {
            var server =
                    HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), member.httpPort()), 0);
            server.createContext("/", exchange -> {
                byte[] body = answer(exchange.getRequestURI().toString()).getBytes(UTF_8);
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
                exchange.close();
            });
            server.start();
            nodes.add(server);
        }
    }

    @AfterEach
    void stop() {
        nodes.forEach(server -> server.stop(0));
    }

    @Test
    void anEarlierLossesRowsAreNeitherNamedAgainNorPassedOverInSilence() throws IOException {
        TornUpdates torn = torn(OptionalInt.empty());

        assertThat(torn.rows()).containsExactly("late");
        assertThat(torn.doubts()).singleElement().asString().contains("--from-loss 2");
    }

    @Test
    void theOperatorSaysWhichLossesAreStillToBeMended() throws IOException {
        assertThat(torn(OptionalInt.of(1)).rows()).containsExactly("early", "late");
        ofFirstLoss = "{\"rows\":[],\"forgotten\":true}";
        assertThat(torn(OptionalInt.empty()).doubts()).hasSize(1);
        assertThat(torn(OptionalInt.of(2)).doubts()).isEmpty();
        assertThatThrownBy(() -> torn(OptionalInt.of(3))).hasMessageContaining("2 losses");
    }

    @Test
    void anEarlierLossThatToreNothingNeedsNoChoice() throws IOException {
        ofFirstLoss = "{\"rows\":[]}";

        assertThat(torn(OptionalInt.empty()).doubts()).isEmpty();
    }

    private TornUpdates torn(OptionalInt fromLoss) throws IOException {
        try (var admin = new AdminClient(cluster)) {
            return TornUpdates.of(admin, cluster.config(), 0, fromLoss);
        }
    }

    private String answer(String uri) {
        if (uri.contains("/torn")) {
            return uri.contains("after=10") ? ofFirstLoss : "{\"rows\":[\"late\"]}";
        }
        return uri.endsWith("/lost")
                ? "{\"lost\":[[10,20],[30,40]]}"
                : "{\"role\":\"leader\",\"ready\":true,\"epoch\":%d}"
                        .formatted(cluster.config().topology().epoch());
    }
}
