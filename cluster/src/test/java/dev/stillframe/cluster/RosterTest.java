package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.across.change.Change;
import dev.stillframe.core.across.change.Enrolment;
import dev.stillframe.core.across.change.Goal;
import dev.stillframe.core.across.change.Progress;
import dev.stillframe.core.across.change.Step;
import dev.stillframe.core.across.change.Wait;
import dev.stillframe.core.across.change.Wish;
import dev.stillframe.core.base.cluster.Epoch;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Transition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RosterTest {
    private static final String KEY = "\"" + "1".repeat(64) + "\"";
    private static final String FIRST_FORMAT = """
            # The shop's cluster.
            format = 1
            groups = 1
            replicas = 3
            tls = false

            [limits]
            call_depth = 5 # deep enough
            """ + table(2) + table(0) + table(1);

    @TempDir
    Path dir;

    @Test
    void aFileOfTheFirstFormatGetsReaders() throws IOException {
        ClusterConfig config = ClusterFile.parse(FIRST_FORMAT);

        assertThat(config.members()).extracting(Member::id).containsExactly("g0-r0", "g0-r1", "g0-r2");
        assertThat(config.readers()).extracting(Member::id).containsExactly("g0-r1", "g0-r2");
    }

    @Test
    void aRosterOfTheFirstFormatStillFencesAReplacedMachine() throws IOException {
        ClusterConfig config = ClusterFile.parse(FIRST_FORMAT);
        String kept = table(1).replace("127.0.0.1", "127.0.0.9") + "retired_keys = [" + KEY + "]\n";

        Roster merged = config.roster().merge(Roster.parse(kept.getBytes(UTF_8), config));

        assertThat(merged.everyMember()).extracting(Member::generation).containsExactly(0, 1, 0);
        assertThat(merged.everyMember().get(1).host()).isEqualTo("127.0.0.9");
    }

    @Test
    void aChangeIsReadBackAndKeepsTheOperatorsComments() throws IOException {
        Files.writeString(dir.resolve(ClusterFile.NAME), FIRST_FORMAT);
        ClusterFolder folder = ClusterFolder.open(dir);
        ClusterConfig grown =
                after(folder.config(), NextEpoch.addGroups(folder.config().topology(), 2));
        ClusterConfig shrunk = after(grown, NextEpoch.removeGroup(grown.topology(), 1))
                .with(new Changes(
                        "group remove g1",
                        List.of(3, 4, 5),
                        new Signers(
                                List.of(new Signers.Voters(0, 5, 0, 310), new Signers.Voters(2, 3, 300, Signers.OPEN)),
                                Map.of("ab", 300L),
                                Map.of("cd", 320L),
                                250,
                                List.of(
                                        new Signers.FormerSize(1, Signers.OPEN, 99),
                                        new Signers.FormerSize(5, 99, 200)),
                                330,
                                Map.of()),
                        null,
                        2));

        ClusterFolder last = ClusterFileText.update(ClusterFileText.update(folder, _ -> grown), _ -> shrunk);

        assertThat(last.config()).usingRecursiveComparison().isEqualTo(shrunk);
        assertThat(last.config().topology().groupNumbers()).containsExactly(0, 2);
        assertThat(dir.resolve(ClusterFile.NAME)).content().contains("# The shop's cluster.", "# deep enough");
    }

    @Test
    void theLaterEpochWinsWhicheverSideHasIt() throws IOException {
        ClusterConfig first = ClusterFile.parse(FIRST_FORMAT);
        Roster later =
                after(first, NextEpoch.addReadersApart(first.topology(), 1)).roster();

        assertThat(first.roster().merge(Roster.parse(later.toBytes(), first)).toBytes())
                .isEqualTo(later.toBytes());
        assertThat(later.merge(first.roster()).toBytes()).isEqualTo(later.toBytes());
    }

    @Test
    void twoChangesOfOneEpochAreNeverMerged() throws IOException {
        ClusterConfig first = ClusterFile.parse(FIRST_FORMAT);
        Topology withReader = NextEpoch.addReadersApart(first.topology(), 1);
        Roster one = after(first, withReader).roster();

        for (Topology other :
                List.of(withReader, NextEpoch.resize(first.topology(), 1), NextEpoch.addGroups(first.topology(), 1))) {
            assertThatThrownBy(() -> one.merge(after(first, other).roster())).hasMessageContaining("disagree");
        }
    }

    @Test
    void anEpochKeepsAReplacementThatItsMachinesDoNotKnow() throws IOException {
        ClusterConfig first = ClusterFile.parse(FIRST_FORMAT);
        Roster planned =
                after(first, NextEpoch.addReadersApart(first.topology(), 1)).roster();
        var epoch = new Epoch(planned.topology(), Signers.NONE, planned.toBytes());
        Roster replaced = withSuccessor(first.roster(), 1);

        assertThat(replaced.fits(epoch, first)).isTrue();
        assertThat(replaced.reaching(epoch, first).everyMember())
                .map(Member::generation)
                .containsExactly(0, 1, 0, 0);
    }

    @Test
    void aMoveDoesNotFitOnceItsOldNodeHasBeenReplaced(@TempDir Path other) {
        ClusterConfig shared = ClusterPlan.loopback(2, 3, 7000)
                .withSharedNodes(3)
                .create(other)
                .config();
        Topology next = NextEpoch.move(shared.topology(), 0, 0);
        var keys = new HashMap<Integer, byte[]>();
        new Transition(shared.topology(), next).newProcesses().forEach(node -> keys.put(node, Keys.newKey()));
        var epoch = new Epoch(
                next,
                Signers.NONE,
                Newcomers.BESIDE_THE_REST.seat(shared, next, keys).toBytes());

        assertThat(shared.roster().fits(epoch, shared)).isTrue();
        assertThat(withSuccessor(shared.roster(), shared.member("node-0").node())
                        .fits(epoch, shared))
                .isFalse();
    }

    @Test
    void aFilesOwnAddressStandsUnlessOthersWereAppliedLater() throws IOException {
        Roster file = ClusterFile.parse(FIRST_FORMAT).roster();
        Roster moved = ClusterFile.parse(FIRST_FORMAT.replace("http_port = 7001", "http_port = 7101"))
                .roster();
        var applied = new Roster(moved.topology(), moved.everyMember(), Signers.NONE, 1);

        assertThat(file.merge(moved).everyMember().get(1).httpPort()).isEqualTo(7001);
        assertThat(file.merge(applied).everyMember().get(1).httpPort()).isEqualTo(7101);
        assertThat(applied.merge(file).everyMember().get(1).httpPort()).isEqualTo(7101);
    }

    @Test
    void aFileGivesUpAnEpochThatNeverBeganOnceTheClusterHasTakenAnother() throws IOException {
        ClusterConfig first = ClusterFile.parse(FIRST_FORMAT);
        ClusterConfig ahead = after(first, NextEpoch.addGroups(first.topology(), 1))
                .with(new Changes("group add", List.of(3, 4, 5), Signers.NONE, first.topology(), 0));
        Roster other =
                after(first, NextEpoch.addReadersApart(first.topology(), 1)).roster();

        assertThat(new Refresh(List.of(first.roster()))
                        .appliedTo(ahead)
                        .changes()
                        .from())
                .isEqualTo(first.topology());
        ClusterConfig refreshed = new Refresh(List.of(other)).appliedTo(ahead);
        assertThat(refreshed.topology()).isEqualTo(other.topology());
        assertThat(refreshed.changes().unfinished()).isEmpty();

        assertThatThrownBy(() -> new Refresh(List.of(other, ahead.roster())).appliedTo(ahead))
                .hasMessageContainingAll("has forgotten this folder's `group add`", "Stop g1-r0, g1-r1, g1-r2");
    }

    @Test
    void aReplicaThatIsAboutToMoveIsNoNewNode() throws IOException {
        Topology now = ClusterFile.parse(FIRST_FORMAT).topology();
        Topology next = NextEpoch.move(now, 1, 1);
        var wish = new Wish(1, "layout shared", new Goal.Layout(1, 1), now, Signers.NONE, Enrolment.NONE);
        Change agreed = new Change(wish, 0, true, now.epoch(), null, List.of(), null)
                .agreeing(now, new Step(new Epoch(next, Signers.NONE, new byte[0]), new byte[0], wish.id()));

        assertThat(Changes.NONE
                        .asOf(new Progress(now, agreed, Wait.NEXT_STEP), now)
                        .moving())
                .isEmpty();
        assertThat(Changes.NONE
                        .asOf(new Progress(next, agreed, Wait.NEXT_STEP), next)
                        .moving())
                .containsExactly(1, 3);
    }

    private static Roster withSuccessor(Roster roster, int node) {
        var members = new ArrayList<>(roster.everyMember());
        Member old = members.get(node);
        members.set(
                node,
                new Member(
                        node,
                        old.id(),
                        old.host(),
                        old.httpPort(),
                        old.linkPort(),
                        null,
                        Keys.publicKeyOf(Keys.newKey()),
                        old.publicKeys()));
        return new Roster(roster.topology(), members);
    }

    private static ClusterConfig after(ClusterConfig config, Topology next) {
        var keys = new HashMap<Integer, byte[]>();
        next.nodeNumbers().stream()
                .filter(node -> !config.topology().hasNode(node))
                .forEach(node -> keys.put(node, Keys.newKey()));
        return config.with(Newcomers.BESIDE_THE_REST.seat(config, next, keys));
    }

    private static String table(int replica) {
        return """

                [[nodes]]
                id = "g0-r%1$s"
                host = "127.0.0.1"
                http_port = 700%1$s
                link_port = 701%1$s
                public_key = %2$s
                """.formatted(replica, KEY);
    }
}
