package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IssuerTest {
    @Test
    void aFolderThatWasNotFinishedIsNoModelForOthers(@TempDir Path dir) throws IOException {
        ClusterFolder folder = ClusterPlan.loopback(1, 3, 7000).withTls().create(dir);
        var issuer = new Issuer(folder, List.of(), true);
        Files.delete(folder.authorityCertificate());

        assertThatThrownBy(() -> issuer.issue(folder.node(0), Keys.newKey())).isInstanceOf(ClusterException.class);

        assertThat(folder.anyNode().member().id()).isEqualTo("g0-r1");
    }
}
