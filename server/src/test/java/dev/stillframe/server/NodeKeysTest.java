package dev.stillframe.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.ClusterPlan;
import dev.stillframe.cluster.NodeFolder;
import dev.stillframe.cluster.PrivateFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeKeysTest {
    @Test
    void aCertificateWaitsForItsKey(@TempDir Path dir) {
        ClusterFolder cluster = ClusterPlan.loopback(1, 1, 7000).withTls().create(dir.resolve("a"));
        ClusterFolder other = ClusterPlan.loopback(1, 1, 7000).withTls().create(dir.resolve("b"));
        NodeFolder node = cluster.node(0);
        var taken = new ArrayList<>(List.of(NodeKeys.read(node)));
        var watcher = new NodeKeys.Watcher(node, taken.getFirst(), taken::add);

        PrivateFile.write(
                node.authorityCertificate(), PrivateFile.read(other.node(0).authorityCertificate()));
        PrivateFile.write(node.tlsCertificate(), PrivateFile.read(other.node(0).tlsCertificate()));
        watcher.run();
        assertThat(taken).hasSize(1);

        PrivateFile.write(node.tlsKey(), PrivateFile.read(other.node(0).tlsKey()));
        watcher.run();
        assertThat(taken).hasSize(2);
    }

    @Test
    void aNodeTakesOnlyTheNextStepAndRenewsItsLinksOnlyAtTheLast(@TempDir Path dir) {
        NodeFolder node = ClusterPlan.loopback(1, 1, 7000).create(dir).node(0);
        Path file = node.path().resolve("cluster.key");
        String old = PrivateFile.read(file);
        String young = "ab".repeat(32);
        String last = young + "\nfounding " + old;
        var taken = new ArrayList<>(List.of(NodeKeys.read(node)));
        var watcher = new NodeKeys.Watcher(node, taken.getFirst(), taken::add);

        for (String wrong : List.of("", old + "\nnext 12", young, last)) {
            PrivateFile.write(file, wrong);
            watcher.run();
        }
        assertThat(taken).hasSize(1);

        for (String step : List.of(old + "\nnext " + young, last + "\nprevious " + old, last)) {
            PrivateFile.write(file, step);
            NodeKeys before = taken.getLast();
            watcher.run();
            assertThat(taken.getLast().trustsLessThan(before)).isEqualTo(step.equals(last));
        }
        assertThat(taken).hasSize(4);
    }
}
