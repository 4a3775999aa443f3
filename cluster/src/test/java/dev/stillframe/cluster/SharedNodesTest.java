package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.NodeSets;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Topology;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SharedNodesTest {
    @TempDir
    Path dir;

    @Test
    void aSharedNodeHasOneFolderWithDataForEachReplica() {
        ClusterConfig made =
                ClusterPlan.loopback(4, 3, 7000).withSharedNodes(3).create(dir).config();
        NodeFolder node = NodeFolder.open(dir.resolve("node-1"));
        NodeFolder replica = node.replica(made, made.member("g2-r1").node());

        assertThat(node.config()).usingRecursiveComparison().isEqualTo(made);
        assertThat(made.processes()).extracting(Member::httpPort).containsExactly(7000, 7001, 7002);
        assertThat(made.readers()).extracting(Member::id).containsExactly("node-1", "node-2");
        assertThat(replica.data()).isEqualTo(dir.resolve("node-1/data/g2-r1")).isNotEmptyDirectory();
        assertThat(replica.signingKey()).isEqualTo(node.signingKey());
        assertThat(dir.resolve("g2-r1")).doesNotExist();
    }

    @Test
    void aReplacementReachesReplicasThatItsCommandDidNotKnowOf() {
        ClusterConfig config = onHosts(2, 3, 3, 3);
        Member old = config.member("node-1");
        var members = new ArrayList<>(config.everyMember());
        members.set(
                old.node(),
                new Member(
                        old.node(), old.id(), "spare", 1, 2, null, Keys.publicKeyOf(Keys.newKey()), old.publicKeys()));
        var replaced = new Roster(config.topology(), members);
        Roster grown = after(config, NextEpoch.addGroups(config.topology(), 1)).roster();

        assertThat(grown.merge(replaced).toBytes())
                .isEqualTo(replaced.merge(grown).toBytes());
        assertThat(grown.merge(replaced).everyMember())
                .filteredOn(member -> member.generation() == 1 && member.host().equals("spare"))
                .extracting(Member::id)
                .containsExactly("g0-r1", "g1-r1", "node-1", "g2-r1");
    }

    @ParameterizedTest
    @CsvSource({"12, 7, 7, 7", "12, 3, 3, 3", "12, 3, 6, 6", "12, 3, 5, 15", "12, 3, 4, 12"})
    void aChangeOfLayoutLoadsAllHostsAlikeAndKeepsSiblingsApart(int groups, int replicas, int hosts, int nodes) {
        ClusterConfig config = onHosts(groups, replicas, hosts, 0);
        assertThat(NodeLayout.sharedNodes(NodeLayout.SHARED, null, config.topology(), hosts(hosts)))
                .isEqualTo(nodes);

        for (int sets : List.of(nodes / replicas, 0)) {
            for (int replica = 0; replica < replicas; replica++) {
                assertThat(new NodeSets(config.topology()).misplaced(sets)).startsWith(replica);
                config = after(
                        config, NextEpoch.move(config.topology(), replica, sets), new Newcomers(hosts(hosts), null));
            }
            assertThat(new NodeSets(config.topology()).misplaced(sets)).isEmpty();
            assertThat(config.readers()).isNotEmpty();
            assertThat(config.voters()).extracting(Member::generation).containsOnly(sets == 0 ? 2 : 1);
            assertThat(config.voters().stream()
                            .collect(Collectors.groupingBy(Member::host, Collectors.counting()))
                            .values())
                    .hasSize(hosts)
                    .allMatch(load -> Math.abs(load - groups * replicas / hosts) <= 2);
            for (int group = 0; group < groups; group++) {
                assertThat(config.membersOf(group)).extracting(Member::host).doesNotHaveDuplicates();
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "12, 3, 0, 0",
        "13, 3, 0, 6",
        "120, 7, 35, 70",
        "12, 7, 0, 7",
        "3, 3, 3, 3",
        "1, 3, 3, 0",
        "12, 7, 14, 14",
        "12, 7, 84, 0"
    })
    void byDefaultNodesAreSharedUnlessTheClusterIsSmallAndLocal(int groups, int replicas, int hosts, int nodes) {
        assertThat(NodeLayout.sharedNodes(
                        null, null, new Topology(groups, replicas), hosts == 0 ? List.of("127.0.0.1") : hosts(hosts)))
                .isEqualTo(nodes);
    }

    @ParameterizedTest
    @CsvSource({"30, 7, 21", "120, 35, 70", "120, 21, 84", "96, 8, 56"})
    void eachSetIsLedFromAnotherHost(int groups, int hosts, int nodes) {
        ClusterConfig config = onHosts(groups, 7, hosts, nodes);
        Topology topology = config.topology();

        assertThat(topology.groupNumbers().stream()
                        .map(group -> config.membersOf(group)
                                .get(topology.preferredLeader(group))
                                .host())
                        .distinct())
                .hasSize(nodes / 7);
    }

    @Test
    void aMoveIsNeverHeldBack() {
        ClusterConfig config = onHosts(2, 3, 3, 0);
        Roster moved = after(config, NextEpoch.move(config.topology(), 0, 1)).roster();

        assertThat(moved.under(config.topology())).isEqualTo(moved);
    }

    @Test
    void nodesComeAndGoWithTheirReplicas() throws IOException {
        ClusterConfig config = onHosts(2, 3, 3, 3);
        for (int size : List.of(5, 3, 4)) {
            while (!NextEpoch.hasSize(config.topology(), size)) {
                Topology before = config.topology();
                config = after(config, NextEpoch.resize(before, size))
                        .with(new Changes("replicas", List.of(), Signers.NONE, before, 0));
                ClusterConfig read = ClusterFile.parse(ClusterFileText.of(config));
                assertThat(read).usingRecursiveComparison().isEqualTo(config);
                assertThat(Roster.parse(read.roster().under(before).toBytes(), read)
                                .topology())
                        .isEqualTo(before);
            }
        }
        assertThat(config.processes()).extracting(Member::id).containsExactly("node-0", "node-1", "node-2", "node-5");
        assertThat(config.member("g1-r3").generation()).isOne();
    }

    @Test
    void aReplicaCannotBeMovedByEditingTheFile() {
        String text = ClusterFileText.of(onHosts(2, 3, 3, 6)).replace("node = \"node-0\"", "node = \"node-3\"");

        assertThatThrownBy(() -> ClusterFile.parse(text)).hasMessageContaining("`stillframe layout`");
    }

    static ClusterConfig onHosts(int groups, int replicas, int hosts, int sharedNodes) {
        var plan = new ClusterPlan(new Topology(groups, replicas), 7000, hosts(hosts), true, Limits.DEFAULTS)
                .withSharedNodes(sharedNodes);
        Roster roster = plan.roster(
                Stream.generate(Keys::newKey).limit(plan.whole().nodes()).toList());
        return new ClusterConfig(roster.topology(), true, Limits.DEFAULTS, roster.everyMember(), List.of());
    }

    static List<String> hosts(int count) {
        return IntStream.range(0, count).mapToObj(host -> "db" + host).toList();
    }

    private static ClusterConfig after(ClusterConfig config, Topology next) {
        return after(config, next, Newcomers.BESIDE_THE_REST);
    }

    static ClusterConfig after(ClusterConfig config, Topology next, Newcomers where) {
        Map<Integer, byte[]> keys = next.processes().stream()
                .filter(node -> !config.topology().processes().contains(node))
                .collect(Collectors.toMap(node -> node, _ -> Keys.newKey()));
        return config.with(where.seat(config, next, keys));
    }
}
