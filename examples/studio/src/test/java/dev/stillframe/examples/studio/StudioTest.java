package dev.stillframe.examples.studio;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.api.Pending;
import dev.stillframe.api.Row;
import dev.stillframe.testkit.CallFailed;
import dev.stillframe.testkit.StillframeTest;
import dev.stillframe.testkit.TestCluster;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

@StillframeTest(Studio.class)
class StudioTest {
    @Test
    void twoMovesCannotMakeARing(TestCluster cluster) {
        for (long one = 1; one < 40; one += 2) {
            List<Pending<Void>> moves = List.of(
                    cluster.startUpdate(Folders::move, new Folders.Position(one, one + 1)),
                    cluster.startUpdate(Folders::move, new Folders.Position(one + 1, one)));

            assertThat(moves).filteredOn(StudioTest::succeeds).hasSize(1);
            assertThat(List.of(cluster.read(Folders::parent, one), cluster.read(Folders::parent, one + 1)))
                    .containsOnlyOnce(Folders.TOP);
        }
    }

    @Test
    void noEditLandsAfterItsRevocationIsAcknowledged(TestCluster cluster) {
        Set<Boolean> outcomes = new HashSet<>();
        for (long id = 1; id <= 30; id++) {
            var editor = new Folders.Editor(id, 7);
            cluster.update(Folders::grant, editor);
            cluster.update(Drafts::begin, new Drafts.Draft(id, id, 7, "old"));
            Pending<Void> edit = cluster.startUpdate(Drafts::edit, new Drafts.Edit(id, 7, "new"));
            for (int pause = 0; pause < id % 3; pause++) {
                cluster.update(Folders::grant, new Folders.Editor(id, 8));
            }
            cluster.update(Folders::revoke, editor);
            String atRevocation = cluster.read(Drafts::text, id);

            outcomes.add(succeeds(edit));
            assertThat(cluster.read(Drafts::text, id))
                    .isEqualTo(atRevocation)
                    .isEqualTo(succeeds(edit) ? "new" : "old");
        }
        assertThat(outcomes).hasSize(2);
    }

    @Test
    void theCreditsAddUpInEveryReadThoughALeaderCrashes(TestCluster cluster) {
        LongStream.range(0, 10).forEach(id -> cluster.update(Members::join, new Members.Member(id, 100)));
        var random = new SplittableRandom(1);
        List<Pending<Void>> transfers = new ArrayList<>();
        for (int i = 0; i < 300; i++) {
            transfers.add(cluster.startUpdate(
                    Members::transfer,
                    new Members.Transfer(random.nextInt(10), random.nextInt(10), 1 + random.nextInt(60))));
            if (i == 150) {
                cluster.groups().getLast().leader().crash();
            }
            assertThat(cluster.read(Members::total, 10L)).isEqualTo(1_000);
        }

        assertThat(transfers).filteredOn(StudioTest::succeeds).hasSizeBetween(100, 299);
        assertThat(cluster.read(Members::total, 10L)).isEqualTo(1_000);
    }

    @Test
    void aTransferToNobodyTakesNothing(TestCluster cluster) {
        cluster.update(Members::join, new Members.Member(1, 100));

        assertThatThrownBy(() -> cluster.update(Members::transfer, new Members.Transfer(1, 2, 30)))
                .hasMessageContaining("2 is not a member");
        assertThat(cluster.read(Members::credits, 1L)).isEqualTo(100);
    }

    @Test
    void ofTwentyWhoRaceForANameOneGetsItAndTheRestKeepTheirs(TestCluster cluster) {
        LongStream.range(0, 20).forEach(id -> cluster.update(Members::rename, new Members.Rename(id, "guest " + id)));
        List<Pending<Void>> claims = LongStream.range(0, 20)
                .mapToObj(id -> cluster.startUpdate(Members::rename, new Members.Rename(id, "ada")))
                .toList();

        assertThat(claims).filteredOn(StudioTest::succeeds).hasSize(1);
        for (long id = 0; id < 20; id++) {
            boolean won = succeeds(claims.get((int) id));
            assertThat(cluster.read(Members::name, id)).contains(won ? "ada" : "guest " + id);
            assertThat(cluster.read(Members::holder, "guest " + id).isEmpty()).isEqualTo(won);
        }
    }

    @Test
    void aNewDraftIsInItsAuthorsListAtOnce(TestCluster cluster) {
        cluster.update(Folders::grant, new Folders.Editor(1, 7));
        for (long id = 1; id <= 20; id++) {
            cluster.update(Drafts::begin, new Drafts.Draft(id, 1, 7, "text"));

            assertThat(cluster.read(Drafts::byAuthor, new Drafts.Listing(7, Optional.empty()))
                            .rows())
                    .map(Row::key)
                    .hasSize((int) id)
                    .endsWith(id);
        }
    }

    private static boolean succeeds(Pending<?> update) {
        try {
            update.get();
            return true;
        } catch (CallFailed e) {
            assertThat(e.code()).isEqualTo("rejected");
            return false;
        }
    }
}
