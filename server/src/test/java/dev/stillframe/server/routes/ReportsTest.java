package dev.stillframe.server.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.core.base.cluster.Secrets;
import dev.stillframe.server.http.Reply;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportsTest {
    private int looksAtTheReplica;

    @Test
    void callersWithNoKeyCannotTakeTheOperatorsPlaces(@TempDir Path dir) {
        ClusterConfig config = ClusterPlan.loopback(1, 1, 7000).create(dir).config();
        List<Reply> refusals = new ArrayList<>();
        try (var loop = Executors.newSingleThreadScheduledExecutor()) {
            var reports = new Reports(
                    () -> config,
                    "g0-r0",
                    dir,
                    _ -> looksAtTheReplica++,
                    _ -> true,
                    List.of(),
                    Map::of,
                    () -> null,
                    _ -> {},
                    loop);
            for (int i = 0; i < 100; i++) {
                reports.consoleFile("index.html", refusals::add);
                reports.keys(
                        new Access(config, "cluster", _ -> {}, () -> true, () -> Secrets.of(new byte[32])),
                        false,
                        refusals::add);
            }
            assertThat(refusals).extracting(Reply::status).containsOnly(429);

            refusals.clear();
            reports.status(refusals::add);
        }
        assertThat(refusals).isEmpty();
        assertThat(looksAtTheReplica).isOne();
    }
}
