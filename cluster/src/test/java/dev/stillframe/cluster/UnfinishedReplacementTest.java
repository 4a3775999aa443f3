package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnfinishedReplacementTest {
    @Test
    void noChangeOfTheNodesBeginsUntilTheReplacedKeyHasItsEnd(@TempDir Path dir) {
        ClusterPlan plan = ClusterPlan.loopback(1, 3, 7000);
        ClusterFolder cluster = plan.withFirstPort(FreePorts.find(plan.ports())).create(dir);
        ClusterConfig config = halfReplaced(cluster.config(), cluster.config().member(2));
        try (var admin = new AdminClient(cluster)) {
            var watch = new Watch(Duration.ofSeconds(1), _ -> {});

            assertThatThrownBy(() -> FormerSigners.begun(config, config.topology(), List.of(), admin, watch))
                    .hasMessageContaining("`stillframe replace g0-r2` has not finished");
        }
    }

    private static ClusterConfig halfReplaced(ClusterConfig config, Member old) {
        byte[] key = Keys.publicKeyOf(Keys.newKey());
        var members = new ArrayList<>(config.everyMember());
        members.set(
                old.node(),
                new Member(
                        old.node(),
                        old.id(),
                        old.host(),
                        old.httpPort(),
                        old.linkPort(),
                        old.site(),
                        key,
                        old.publicKeys()));
        Signers signers = config.changes().signers().withKeysBegun(List.of(key), 1);
        return config.with(new Roster(config.topology(), members))
                .with(config.changes().with(signers));
    }
}
