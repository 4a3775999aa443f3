package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.core.app.TestJars;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The removal of a group that is down needs every other silent group to be empty too. */
class RefusedRemovalTest {
    private static final String SOURCE = """
            @Application(name = "shop", services = {Desk.class %s}) class Shop {}
            @Service(name = "desk") class Desk { @Exposed public static int one(Read cx) { return 1; } }
            @Service(name = "notes") class Notes { @Exposed public static int one(Read cx) { return 1; } }
            """;

    @TempDir
    Path dir;

    @Test
    void oneThatIsRefusedMarksNoGroup() throws IOException {
        try (var nodes = LocalCluster.start(TestCluster.plan(3, 1).create(dir), TestCluster.OPTIONS)) {
            byte[] plain = TestJars.compile(SOURCE.formatted(""));
            for (byte[] jar : List.of(plain, TestJars.compile(SOURCE.formatted(", Notes.class")), plain)) {
                nodes.admin().deploy(jar, 1);
            }
            List.of(1, 2).forEach(nodes::kill);
            TestCluster.eventually("g0 is ready", () -> nodes.admin().isReady(0));

            assertThat(Cli.run("group", "remove", "g2", "--cluster", dir).complaint())
                    .contains("g1 keeps rows or messages");

            List.of(1, 2).forEach(nodes::start);
            nodes.awaitReady(TestCluster.PATIENCE);
            assertThat(Cli.run("move", "desk", "g2", "--cluster", dir).output()).contains("desk is in g2");
        }
    }
}
