package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.FreePorts;
import dev.stillframe.core.app.TestJars;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LogCommandTest {
    private static final String SOURCE = """
            @Application(name = "app%1$d", services = Counter.class) class App {}
            @Service(name = "counter%1$d") class Counter {
                @Exposed public static int mark(Update cx) { return %2$d; }
            }
            """;

    /** A node holds the code of four releases that do not run. */
    @Test
    void itShowsUpdatesWhoseCodeMustBeLoadedAgain(@TempDir Path dir) throws IOException {
        Path folder = dir.resolve("cluster");
        try (var cluster = TestCluster.start(ClusterPlan.loopback(1, 1, FreePorts.find(2)), folder)) {
            List<Long> heights = new ArrayList<>();
            for (int version = 1; version <= 2; version++) {
                for (int application = 1; application <= 5; application++) {
                    byte[] jar = TestJars.compile(SOURCE.formatted(application, version));
                    cluster.admin().deploy(Files.write(dir.resolve("app.jar"), jar), 1);
                }
                heights.add(cluster.succeed(0, "update/counter1/mark", "{}")
                        .body()
                        .at("/heights/g0")
                        .asLong());
            }

            assertThat(Cli.run("log", "g0", "--cluster", folder, "--from", heights.getFirst())
                            .output()
                            .lines())
                    .filteredOn(line -> line.contains("\"mark\""))
                    .hasSize(2);
        }
    }
}
