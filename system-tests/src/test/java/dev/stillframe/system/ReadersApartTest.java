package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.stillframe.cluster.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A reader with no vote, on real processes. */
class ReadersApartTest {
    private static final String WALK = "{\"keys\": [\"a\"], \"calls\": [{\"service\": \"cell-1\", \"keys\": [\"a\"]}]}";
    private static final int READER = 2;

    @TempDir
    Path dir;

    @Test
    void itTakesEveryKindOfCallNeedsNoDataAndIsMissedByNobody() throws IOException {
        var plan = TestCluster.plan(2, 1).withReaders(1).withFirstPort(FreePorts.find(6));
        try (TestCluster cluster = TestCluster.start(plan, dir.resolve("cluster"))) {
            Path folder = cluster.folder().path();
            String admin = "Bearer " + cluster.folder().adminKey();
            String token = cluster.succeed(READER, "update/cell-1/put", "{\"key\": \"a\", \"value\": \"one\"}")
                    .token();
            for (String consistency : List.of("frame", "fresh", "replicated")) {
                assertThat(cluster.succeed(
                                        READER,
                                        "read/cell-0/walk",
                                        WALK,
                                        "Stillframe-Token",
                                        token,
                                        "Stillframe-Consistency",
                                        consistency)
                                .body()
                                .toString())
                        .contains("\"one\"");
            }
            var proven = cluster.succeed(
                    READER, "read/cell-0/walk", WALK, "Stillframe-Proof", "true", "Authorization", admin);
            Path proof =
                    Files.writeString(dir.resolve("answer.json"), proven.body().toString());
            JsonNode listed = new ObjectMapper()
                    .readTree(Cli.run("status", "--json", "--cluster", folder).output())
                    .at("/nodes/" + READER);

            assertThat(Cli.run("verify", proof, "--cluster", folder, "--app", "probe")
                            .output())
                    .contains("verified");
            assertThat(List.of("id", "role", "reader", "ready"))
                    .map(field -> listed.path(field).asText())
                    .containsExactly("reader-0", "reader", "true", "true");
            assertThat(Cli.run("force-election", "reader-0", "--cluster", folder)
                            .complaint())
                    .contains("no vote");

            cluster.nodes.kill(READER);
            token = cluster.succeed(0, "update/cell-1/put", "{\"key\": \"a\", \"value\": \"two\"}")
                    .token();
            assertThat(cluster.succeed(0, "read/cell-0/walk", WALK, "Stillframe-Token", token)
                            .body()
                            .toString())
                    .contains("\"two\"");

            Files.move(cluster.folder().node(READER).data(), dir.resolve("lost"));
            cluster.nodes.start(READER);
            cluster.nodes.awaitReady(TestCluster.PATIENCE);
            assertThat(cluster.call(READER, "read/cell-0/walk", WALK, "Stillframe-Token", token)
                            .body()
                            .toString())
                    .contains("\"two\"");
        }
    }
}
