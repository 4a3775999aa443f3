package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
                        null));

        ClusterFolder last = ClusterFileText.rewrite(ClusterFileText.rewrite(folder, grown), shrunk);

        assertThat(last.config()).usingRecursiveComparison().isEqualTo(shrunk);
        assertThat(last.config().topology().groupNumbers()).containsExactly(0, 2);
        assertThat(dir.resolve(ClusterFile.NAME)).content().contains("# The shop's cluster.", "# deep enough");
        assertThatThrownBy(() -> ClusterFileText.rewrite(folder, grown)).hasMessageContaining("another command");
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
