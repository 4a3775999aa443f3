package dev.stillframe.system;

import static dev.stillframe.system.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.AdminClient;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.Installation;
import dev.stillframe.cluster.Member;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that may open few files, as in many containers. */
class DescriptorsTest {
    @Test
    void idleClientsLeaveANodeWhatItsElectionsNeed(@TempDir Path dir) throws IOException {
        List<Socket> idle = new ArrayList<>();
        try (var cluster = TestCluster.start(TestCluster.plan(1, 3), dir.resolve("cluster"))) {
            Member limited = cluster.folder().config().member(1);
            cluster.nodes.stop(limited.node());
            Process node = startWithFewDescriptors(cluster.folder(), limited, dir);
            try {
                AdminClient admin = cluster.admin();
                eventually("it is ready", () -> admin.isReady(limited.node()));
                for (int i = 0; i < 600; i++) {
                    idle.add(new Socket(limited.host(), limited.httpPort()));
                }

                // With the leader gone it must write its vote, and no update can commit without it.
                cluster.nodes.kill(admin.status(2).isLeader() ? 2 : 0);
                cluster.succeed(limited.node(), "update/cell-0/put", "{\"key\": \"a\", \"value\": \"1\"}");

                assertThat(node.isAlive()).isTrue();
                assertThat(cluster.get(limited.node(), "/metrics").body())
                        .asString()
                        .containsPattern("stillframe_http_connections_shed [1-9]");
            } finally {
                node.destroyForcibly();
                for (Socket socket : idle) {
                    socket.close();
                }
            }
        }
    }

    private static Process startWithFewDescriptors(ClusterFolder folder, Member member, Path dir) throws IOException {
        ProcessBuilder builder = Installation.current()
                .command(List.of("node", folder.node(member.node()).path().toString(), "--exit-with-input"));
        var command = new ArrayList<>(List.of("sh", "-c", "ulimit -n 512 && exec \"$@\"", "sh"));
        command.addAll(builder.command());
        builder.environment().put(Installation.JAVA_OPTIONS, "-Xmx192m -XX:TieredStopAtLevel=1");
        return builder.command(command)
                .redirectErrorStream(true)
                .redirectOutput(dir.resolve("limited.log").toFile())
                .start();
    }
}
