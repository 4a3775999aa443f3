package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.stillframe.cluster.Upgrade.Consent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UpgradeTest {
    @TempDir
    Path dir;

    @Test
    void theOperatorNamesEachShardOfWhichNoReplicaHasARow() throws IOException {
        ClusterConfig config = ClusterPlan.loopback(1, 3, 7000).create(dir).config();
        Preparation behind =
                new Preparation(false, 4, 1, List.of("a", "b", "c"), List.of(), List.of(), List.of(), List.of());
        Preparation ahead =
                new Preparation(false, 9, 2, List.of("b", "c"), List.of("a"), List.of(), List.of(), List.of());
        List<NodeStatus> nodes = statuses(config, behind, ahead, Preparation.EMPTY);

        for (Set<String> confirmed : List.of(Set.<String>of(), Set.of("b"), Set.of("a", "c"))) {
            assertThatThrownBy(() -> Upgrade.requireFit(config.topology(), nodes, new Consent(confirmed, true)))
                    .hasMessageEndingWith("--empty b,c`");
        }
        assertThatCode(() -> Upgrade.requireFit(config.topology(), nodes, new Consent(Set.of("b", "c"), false)))
                .doesNotThrowAnyException();
    }

    @Test
    void anApplicationThatThisReleaseCannotLoadHoldsItUp() throws IOException {
        ClusterConfig config = ClusterPlan.loopback(1, 1, 7000).create(dir).config();
        List<NodeStatus> nodes = statuses(
                config,
                new Preparation(
                        false, 4, 1, List.of(), List.of(), List.of("shop cannot be loaded"), List.of(), List.of()));

        assertThatThrownBy(() -> Upgrade.requireFit(config.topology(), nodes, new Consent(Set.of(), true)))
                .hasMessageContaining("on g0-r0, shop cannot be loaded");
    }

    @Test
    void undeclaredTablesHoldItUpUntilTheOperatorConsents() throws IOException {
        ClusterConfig config = ClusterPlan.loopback(1, 3, 7000).create(dir).config();
        List<NodeStatus> nodes = statuses(config, lacking(4, "a.old"), lacking(9, "a.t", "a.u"), Preparation.EMPTY);

        assertThatThrownBy(() -> Upgrade.requireFit(config.topology(), nodes, new Consent(Set.of("b"), false)))
                .hasMessageContaining("belong: a.t, a.u.")
                .hasMessageContaining("`stillframe upgrade --empty b --declare-later`");
        assertThatCode(() -> Upgrade.requireFit(config.topology(), nodes, new Consent(Set.of(), true)))
                .doesNotThrowAnyException();
    }

    @Test
    void aReplicaThatMissedTheDeclaringJarDoesNotHoldItUp() throws IOException {
        ClusterConfig config = ClusterPlan.loopback(1, 3, 7000).create(dir).config();
        List<NodeStatus> nodes = statuses(config, lacking(4, "a.t"), lacking(9), lacking(9));

        assertThatCode(() -> Upgrade.requireFit(config.topology(), nodes, new Consent(Set.of(), false)))
                .doesNotThrowAnyException();
    }

    @Test
    void storedFieldsThatTheJarLacksHoldItUpUntilTheOperatorConsents() throws IOException {
        ClusterConfig config = ClusterPlan.loopback(1, 1, 7000).create(dir).config();
        List<NodeStatus> nodes = statuses(
                config,
                new Preparation(false, 4, 1, List.of(), List.of(), List.of(), List.of(), List.of("a.t has a memo")));

        assertThatThrownBy(() -> Upgrade.requireFit(config.topology(), nodes, new Consent(Set.of(), false)))
                .hasMessageContainingAll("a.t has a memo", "--declare-later");
        assertThatCode(() -> Upgrade.requireFit(config.topology(), nodes, new Consent(Set.of(), true)))
                .doesNotThrowAnyException();
    }

    @Test
    void theFileMustHaveTheKeysOfMostNodes() throws IOException {
        ClusterFolder folder = ClusterPlan.loopback(1, 3, 7000).create(dir);
        ClusterConfig old = folder.config();
        ClientKeys.add(folder, "shop", false, false, false, List.of());
        ClusterConfig present = ClusterFolder.open(dir).config();
        var nodes = new ArrayList<>(statuses(present, lacking(1), lacking(1), lacking(1)));
        nodes.set(0, statuses(old, lacking(1)).getFirst());

        assertThatThrownBy(() -> Upgrade.requireLikeMost(old, nodes))
                .hasMessageContainingAll("nothing was changed", "[shop]", "g0-r1, g0-r2");
        assertThatCode(() -> Upgrade.requireLikeMost(present, nodes)).doesNotThrowAnyException();
    }

    @Test
    void andTheLimitsOfMostNodes() throws IOException {
        ClusterConfig old = ClusterPlan.loopback(1, 3, 7000).create(dir).config();
        ClusterConfig raised = ClusterFile.parse(
                ClusterFileText.of(old).replaceFirst("value_bytes = [0-9]+", "value_bytes = 4194304"));
        var nodes = new ArrayList<>(statuses(raised, lacking(1), lacking(1), lacking(1)));
        nodes.set(0, statuses(old, lacking(1)).getFirst());

        assertThatThrownBy(() -> Upgrade.requireLikeMost(old, nodes))
                .hasMessageContainingAll("nothing was changed", "value_bytes = 4194304");
        assertThatCode(() -> Upgrade.requireLikeMost(raised, nodes)).doesNotThrowAnyException();
    }

    @Test
    void disksFromBeforeTheCheckHoldItUp() throws IOException {
        ClusterFolder folder = ClusterPlan.loopback(1, 3, 7000).create(dir);
        List<NodeStatus> old = statuses(folder.config(), lacking(4), lacking(8), Preparation.EMPTY);
        List<NodeStatus> latest = statuses(folder.config(), lacking(4), lacking(9), lacking(9));
        assertThatCode(() -> Upgrade.requireLatestDisks(folder, old)).doesNotThrowAnyException();

        CheckedHeights.save(folder, Map.of(0, 9L));

        assertThatThrownBy(() -> Upgrade.requireLatestDisks(folder, old))
                .hasMessageContainingAll("nothing was changed", "the disks of g0 are old copies", CheckedHeights.NAME);
        assertThatCode(() -> Upgrade.requireLatestDisks(folder, latest)).doesNotThrowAnyException();
    }

    private static Preparation lacking(long height, String... undeclared) {
        return new Preparation(false, height, 1, List.of(), List.of(), List.of(), List.of(undeclared), List.of());
    }

    private static List<NodeStatus> statuses(ClusterConfig config, Preparation... prepared) throws IOException {
        List<String> keys = KeyReport.entriesOf(config.clientKeys());
        var nodes = new ArrayList<NodeStatus>();
        for (Preparation each : prepared) {
            Member member = config.member(nodes.size());
            nodes.add(new NodeStatus(
                    member,
                    new ObjectMapper().readTree(Preparation.status(member.id(), 0, 0, keys, config.limits(), each))));
        }
        return nodes;
    }
}
