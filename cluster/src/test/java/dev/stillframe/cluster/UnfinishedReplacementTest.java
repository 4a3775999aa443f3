package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.base.cluster.Sharing;
import dev.stillframe.core.base.cluster.Signers;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnfinishedReplacementTest {
    private static final long LIMIT = 100;

    @Test
    void itIsNamedWhileItsSuccessorIsDown(@TempDir Path dir) {
        ClusterConfig before = ClusterPlan.loopback(1, 3, 7000).create(dir).config();
        ClusterConfig config = halfReplaced(before, before.member(2));

        assertThat(Replacement.unfinished(config, List.of(NodeStatus.down(config.member(2), "refused"))))
                .singleElement()
                .asString()
                .contains("`stillframe replace g0-r2` has not finished");
    }

    @Test
    void aChangeOfTheNodesProlongsNoKeyThatItHasLimited(@TempDir Path dir) {
        ClusterConfig before = ClusterPlan.loopback(1, 3, 7000).create(dir).config();
        ClusterConfig config = halfReplaced(before, before.member(2));

        ClusterConfig changed = config.with(config.roster().with(Signers.NONE.withRetiringUntil(2 * LIMIT)));

        assertThat(changed.signers().counts(before.member(2).publicKey(), LIMIT + 1))
                .isFalse();
    }

    @Test
    void oneThatNoNodeHasHeardOfIsTakenBackAndLeavesItsKeyNoLimit(@TempDir Path dir) {
        ClusterConfig before = ClusterPlan.loopback(1, 3, 7000).create(dir).config();
        Member old = before.member(2);
        ClusterConfig file = halfReplaced(before, old);

        ClusterConfig unheard = new Refresh(List.of(before.roster())).appliedTo(file);
        ClusterConfig heard = new Refresh(List.of(before.roster(), file.roster())).appliedTo(before);

        assertThat(unheard.member(2).generation()).isZero();
        assertThat(unheard.signers().counts(old.publicKey(), LIMIT + 1)).isTrue();
        assertThat(heard.member(2).generation()).isOne();
        assertThat(heard.signers().counts(old.publicKey(), LIMIT + 1)).isFalse();
    }

    @Test
    void twoThatHaveSplitTheNodesBarEverythingButAnother(@TempDir Path dir) {
        ClusterConfig before = ClusterPlan.loopback(1, 3, 7000).create(dir).config();
        var split = new Refresh(List.of(
                halfReplaced(before, before.member(2)).roster(),
                halfReplaced(before, before.member(2)).roster()));

        assertThatThrownBy(() -> split.appliedTo(before)).hasMessageContaining("run `stillframe replace g0-r2` again");
        assertThat(split.appliedTo(before, node -> node == 2).member(2).generation())
                .isOne();
    }

    @Test
    void aReplacementOfAnotherNodeProlongsNeitherItsKeyNorThoseOfAChange(@TempDir Path dir) {
        ClusterPlan plan = ClusterPlan.loopback(1, 3, 7000);
        ClusterFolder cluster = plan.withFirstPort(FreePorts.find(plan.ports())).create(dir);
        Member old = cluster.config().member(2);
        ClusterFolder interrupted = ClusterFileText.update(cluster, file -> halfReplaced(file, old));

        new Replacement("g0-r1", "127.0.0.1", null, true, Sharing.NOTHING, true, true).apply(interrupted);

        Signers signers = ClusterFolder.open(dir).config().signers();
        assertThat(signers.counts(old.publicKey(), LIMIT)).isTrue();
        assertThat(signers.counts(old.publicKey(), LIMIT + 1)).isFalse();
        assertThat(signers.retiringUntil()).isZero();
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
