package dev.stillframe.examples.permissions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.examples.permissions.Relations.Grant;
import dev.stillframe.examples.permissions.Relations.Question;
import dev.stillframe.testkit.StillframeTest;
import dev.stillframe.testkit.TestCluster;
import org.junit.jupiter.api.Test;

@StillframeTest(Permissions.class)
class PermissionsTest {
    @Test
    void aFileOpensThroughNestedSetsUntilOneLinkIsRevoked(TestCluster cluster) {
        var link = new Grant("folder:work#viewer", "team:design#member");
        cluster.update(Files::save, new Files.File("plan", "ship it"));
        cluster.update(Relations::grant, new Grant("file:plan#viewer", "folder:work#viewer"));
        cluster.update(Relations::grant, link);
        cluster.update(Relations::grant, new Grant("team:design#member", "user:ann"));
        var opening = new Files.Opening("plan", "user:ann");

        assertThat(cluster.read(Files::open, opening)).isEqualTo("ship it");
        assertThat(cluster.read(Relations::members, "team:design#member")).containsExactly("user:ann");

        cluster.update(Relations::revoke, link);
        assertThatThrownBy(() -> cluster.read(Files::open, opening)).hasMessageContaining("may not view");
    }

    @Test
    void aRingOfSetsEnds(TestCluster cluster) {
        for (int team = 0; team < 9; team++) {
            cluster.update(
                    Relations::grant, new Grant("team:" + team + "#member", "team:" + (team + 1) % 9 + "#member"));
        }
        cluster.update(Relations::grant, new Grant("team:8#member", "user:ann"));

        assertThat(cluster.read(Relations::check, new Question("team:0#member", "user:ann")))
                .isTrue();
        assertThat(cluster.read(Relations::check, new Question("team:0#member", "user:bob")))
                .isFalse();
    }
}
