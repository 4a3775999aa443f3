package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.base.cluster.Signers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnfinishedReplacementTest {
    private static final long LIMIT = 100;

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

    @Test
    void aReplacementOfAnotherNodeProlongsNeitherItsKeyNorThoseOfAChange(@TempDir Path dir) {
        ClusterPlan plan = ClusterPlan.loopback(1, 3, 7000);
        ClusterFolder cluster = plan.withFirstPort(FreePorts.find(plan.ports())).create(dir);
        Member old = cluster.config().member(2);
        ClusterFolder interrupted = ClusterFileText.rewrite(cluster, halfReplaced(cluster.config(), old));

        new Replacement("g0-r1", "127.0.0.1", null, true, false, true, true).apply(interrupted);

        Signers signers = ClusterFolder.open(dir).config().signers();
        assertThat(signers.counts(old.publicKey(), LIMIT)).isTrue();
        assertThat(signers.counts(old.publicKey(), LIMIT + 1)).isFalse();
        assertThat(signers.retiringUntil()).isZero();
    }

    @Test
    void norDoesAChangeThatWasUnderWay(@TempDir Path dir) {
        ClusterPlan plan = ClusterPlan.loopback(1, 3, 7000);
        ClusterFolder cluster = plan.withFirstPort(FreePorts.find(plan.ports())).create(dir);
        Member old = cluster.config().member(2);
        ClusterConfig config = halfReplaced(cluster.config(), old);
        try (var admin = new AdminClient(cluster)) {
            Signers ended = FormerSigners.ended(config, admin, new Watch(Duration.ofSeconds(1), _ -> {}));
            ClusterConfig finished = config.with(config.changes().with(ended.withRetiringUntil(2 * LIMIT)));

            assertThat(ended.hasEnd(old.publicKey())).isFalse();
            assertThat(finished.signers().counts(old.publicKey(), LIMIT + 1)).isFalse();
        }
    }

    @Test
    void oneThatIsTakenBackLeavesItsKeyNoLimit(@TempDir Path dir) {
        ClusterFolder cluster = ClusterPlan.loopback(1, 3, 7000).create(dir);
        Member old = cluster.config().member(2);
        ClusterFolder begun = ClusterFileText.rewrite(cluster, halfReplaced(cluster.config(), old));

        ClusterFolder refused = ClusterFileText.rewrite(begun, cluster.config());

        assertThat(refused.config().signers().counts(old.publicKey(), LIMIT + 1))
                .isTrue();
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
        Signers signers =
                config.changes().signers().withKeysBegun(List.of(key), 1).withKeysLimited(old.publicKeys(), LIMIT);
        return config.with(new Roster(config.topology(), members))
                .with(config.changes().with(signers));
    }
}
