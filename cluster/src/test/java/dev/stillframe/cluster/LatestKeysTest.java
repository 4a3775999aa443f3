package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LatestKeysTest {
    @Test
    void ifOnlyAnotherAuthoritysNodeAnswersEitherMayBeOutOfDate(@TempDir Path dir) {
        ClusterFolder folder = ClusterPlan.loopback(1, 2, 7000).withTls().create(dir);
        List<NodeStatus> nodes = List.of(
                NodeStatus.down(folder.config().member(0), "refused"),
                NodeStatus.untrusted(folder.config().member(1), "unknown authority"));

        assertThatThrownBy(() -> folder.requireLatestKeys(nodes))
                .hasMessageContainingAll("out of date", "stop these machines, which have old keys: g0-r1");
    }
}
