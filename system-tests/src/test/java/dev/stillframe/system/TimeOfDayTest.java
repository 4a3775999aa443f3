package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.Faults;
import dev.stillframe.cluster.FreePorts;
import dev.stillframe.core.app.TestJars;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Wrong wall clocks, as an operator meets them. */
class TimeOfDayTest {
    private static final long HOUR_MS = 3_600_000;
    private static final Faults AHEAD = Faults.ofWallClock(8 * HOUR_MS);
    private static final String SOURCE = """
            @Application(name = "watch", services = {Dial.class}) class Watch {}
            @Service(name = "dial") class Dial {
                @Exposed public static long see(Read cx) { return cx.now().toEpochMilli(); }
                @Exposed public static long touch(Update cx) { return cx.now().toEpochMilli(); }
            }
            """;

    @Test
    void oneIsShownAndIgnoredAndAWrongTimeDoesNotOutliveARestore(@TempDir Path dir) throws IOException {
        Path backup = dir.resolve("backup");
        try (TestCluster cluster = TestCluster.start(TestCluster.plan(1, 3), dir.resolve("old"))) {
            cluster.admin().deploy(TestJars.compile(SOURCE), 1);
            int leader = cluster.admin().leader(0).orElseThrow().node();
            cluster.admin().inject(leader, AHEAD);
            eventually(
                    "status names the clock",
                    () -> cluster.admin().leader(0).stream()
                            .flatMap(member -> cluster.admin().status(member.node()).warnings().stream())
                            .anyMatch(warning -> warning.contains("g0-r" + leader) && warning.contains("s ahead of")));
            assertThat(hoursAhead(cluster, "update/dial/touch")).isZero();
            assertThat(hoursAhead(cluster, "read/dial/see")).isZero();

            cluster.admin().inject((leader + 1) % 3, AHEAD);
            eventually("the time follows the majority", () -> hoursAhead(cluster, "read/dial/see") == 8);
            Cli.run("backup", backup, "--cluster", cluster.folder().path()).output();
        }
        Path restored = dir.resolve("new");
        Cli.run("restore", backup, "--dir", restored, "--port", FreePorts.find(6))
                .output();

        try (TestCluster cluster = TestCluster.start(ClusterFolder.open(restored))) {
            assertThat(hoursAhead(cluster, "update/dial/touch")).isZero();
            assertThat(hoursAhead(cluster, "read/dial/see")).isZero();
        }
    }

    private static long hoursAhead(TestCluster cluster, String call) {
        long millis = cluster.succeed(0, call, "null").body().path("result").asLong();
        return Math.round((double) (millis - System.currentTimeMillis()) / HOUR_MS);
    }
}
