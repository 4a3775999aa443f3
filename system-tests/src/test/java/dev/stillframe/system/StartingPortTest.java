package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.FreePorts;
import dev.stillframe.cluster.Member;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StartingPortTest {
    /** A slow machine only makes the time longer. */
    @Test
    void aReaderThatIsNotReadyGivesItsPeersTimeBeforeItTakesCalls(@TempDir Path dir) {
        ClusterFolder folder = TestCluster.plan(1, 1)
                .withReaders(1)
                .withFirstPort(FreePorts.find(4))
                .create(dir.resolve("cluster"));
        Member member = folder.config().member(1);
        var withoutLinksNanos = new AtomicLong(System.nanoTime());
        Process node = Cli.start("node", folder.node(1).path());
        try {
            TestCluster.eventually("it takes calls", () -> {
                long nowNanos = System.nanoTime();
                if (!listens(member, member.linkPort())) {
                    withoutLinksNanos.set(nowNanos);
                }
                return listens(member, member.httpPort());
            });

            assertThat(Duration.ofNanos(System.nanoTime() - withoutLinksNanos.get()))
                    .isGreaterThanOrEqualTo(Duration.ofSeconds(2));
        } finally {
            node.destroyForcibly().onExit().join();
        }
    }

    private static boolean listens(Member member, int port) {
        try (var _ = new Socket(member.host(), port)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
