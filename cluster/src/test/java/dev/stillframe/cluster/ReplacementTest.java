package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplacementTest {
    @Test
    void itCarriesOutNoUpgradeWhileANodeRunsTheReleaseBefore(@TempDir Path dir) {
        ClusterConfig config =
                ClusterPlan.loopback(1, 3, 7000).create(dir).config().with(Changes.NONE.doing(Growth.UPGRADE));
        int version = config.topology().version();

        assertThatThrownBy(() -> Replacement.requireReleasesFit(config, nodes(config, version - 1)))
                .hasMessageEndingWith("new release: g0-r1");
        assertThatCode(() -> Replacement.requireReleasesFit(config, nodes(config, version)))
                .doesNotThrowAnyException();
    }

    /** The third is the lost one. */
    private static List<NodeStatus> nodes(ClusterConfig config, int versionOfSecond) {
        return List.of(
                up(config.member(0), config.topology().version()),
                up(config.member(1), versionOfSecond),
                NodeStatus.down(config.member(2), "lost"));
    }

    private static NodeStatus up(Member member, int newestVersion) {
        return new NodeStatus(
                member, JsonNodeFactory.instance.objectNode().put("newest_cluster_version", newestVersion));
    }
}
