package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.stillframe.core.base.cluster.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnfinishedRotationsTest {
    private ClusterFolder folder;
    private NodeFolder node;

    @BeforeEach
    void create(@TempDir Path dir) {
        folder = ClusterPlan.loopback(1, 1, 7000).withTls().create(dir);
        node = folder.anyNode();
        assertThat(advice(0)).isEmpty();
    }

    @Test
    void aClusterKeyIsNamedOnlyByACopyThatIsUpToDate() throws IOException {
        byte[] key = node.secrets().current();
        node.write(new Secrets(key, key, List.of(Keys.newKey()), List.of(), List.of()));

        assertThat(advice(node.rotationStep())).contains("rotate cluster-key");
        assertThat(advice(node.rotationStep() + 1)).isEmpty();
        Files.delete(node.path().resolve(NodeFolder.CLUSTER_SECRET));
        assertThat(advice(0)).isEmpty();
    }

    @Test
    void certificatesAreNamedUntilEveryNodeRefusesTheOldOnes() throws IOException, GeneralSecurityException {
        Authority.of(folder.path()).issue(node, 1);
        long issued = node.rotationStep();
        assertThat(advice(issued)).contains("rotate certificates");

        PrivateFile.write(node.path().resolve(NodeFolder.OLDEST_EDITION), "1");
        assertThat(advice(issued)).contains("`stillframe rotate` has not finished");
        assertThat(advice(node.rotationStep())).isEmpty();
    }

    @Test
    void noWriteOfANewAuthorityLowersTheStep() throws IOException, GeneralSecurityException {
        var next = new Authority();
        List<Long> steps = new ArrayList<>(List.of(node.rotationStep()));
        PemFile.write(
                node.authorityCertificate(), PrivateFile.read(node.authorityCertificate()) + "\n" + next.certificate());
        steps.add(node.rotationStep());
        next.issue(node, 1);
        steps.add(node.rotationStep());
        PemFile.write(node.authorityCertificate(), next.certificate());
        steps.add(node.rotationStep());
        PrivateFile.write(node.path().resolve(NodeFolder.OLDEST_EDITION), "1");
        steps.add(node.rotationStep());

        assertThat(steps).isSorted();
        assertThat(Set.copyOf(steps)).hasSizeGreaterThanOrEqualTo(4);
    }

    @Test
    void aReplicaOfASharedNodeReportsNoStepAndIsNotBehind(@TempDir Path dir)
            throws IOException, GeneralSecurityException {
        folder = ClusterPlan.loopback(1, 3, 7000).withSharedNodes(3).withTls().create(dir);
        node = folder.anyNode();
        Authority.of(folder.path()).issue(node, 1);
        PrivateFile.write(node.path().resolve(NodeFolder.OLDEST_EDITION), "1");
        var ready = JsonNodeFactory.instance.objectNode().put("ready", true);

        assertThat(UnfinishedRotations.of(
                        folder, List.of(new NodeStatus(folder.config().member("g0-r0"), ready))))
                .isEmpty();
    }

    @Test
    void thoseThatWaitForClientsAreNamed() {
        ClientKeys.rotate(folder, "client", _ -> {});
        folder = ClusterFolder.open(folder.path());
        PrivateFile.write(folder.path().resolve(Rotation.NEXT_AUTHORITY), "");

        assertThat(advice(0)).contains("rotate key client", "rotate authority", "--finish");
    }

    @Test
    void aCopyWithNoKeysTakesTheNodesWord() throws IOException {
        assertThat(node.isAmidRotation()).isFalse();
        byte[] key = node.secrets().current();
        node.write(new Secrets(key, key, List.of(Keys.newKey()), List.of(), List.of()));
        assertThat(node.isAmidRotation()).isTrue();

        Files.delete(node.path().resolve(NodeFolder.CLUSTER_SECRET));
        var status = JsonNodeFactory.instance.objectNode();
        status.putObject("gauges").put("amid_rotation", 1);
        assertThat(UnfinishedRotations.of(folder, List.of(new NodeStatus(node.member(), status))))
                .singleElement()
                .asString()
                .contains("`stillframe rotate` has not finished");
    }

    private String advice(long stepOfNode) {
        var status = JsonNodeFactory.instance.objectNode().put("ready", true);
        status.putObject("gauges").put("rotation_step", stepOfNode);
        return String.join("\n", UnfinishedRotations.of(folder, List.of(new NodeStatus(node.member(), status))));
    }
}
