package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Topology;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadersTest {
    private static final long GIB = 1 << 30;

    @ParameterizedTest
    @CsvSource({"12, 7, 84, 24", "12, 5, 60, 20", "12, 7, 7, 3", "3, 3, 3, 2", "120, 7, 840, 24", "4, 1, 4, 0"})
    void theUsualReadersAreFollowersOnHostsOfTheirOwnAndEvenOverTheGroups(
            int groups, int replicas, int hosts, int expected) {
        List<String> names =
                IntStream.range(0, hosts).mapToObj(host -> "h" + host).toList();

        ClusterConfig config =
                configOf(new ClusterPlan(new Topology(groups, replicas), 7000, names, true, Limits.DEFAULTS));

        Topology topology = config.topology();
        assertThat(config.readers()).hasSize(expected).extracting(Member::host).doesNotHaveDuplicates();
        assertThat(topology.readers().stream().collect(Collectors.groupingBy(topology::groupOf, Collectors.counting())))
                .doesNotContainKey(Topology.NO_GROUP)
                .allSatisfy((_, count) -> assertThat(count).isLessThanOrEqualTo(Math.ceilDiv(expected, groups)));
        assertThat(topology.groupNumbers()).allMatch(group -> topology.preferredLeader(group) == group % replicas);
    }

    @Test
    void readersBeyondTheFollowersHaveNoVoteAndLeaveTheVotersPortsAlone(@TempDir Path dir) {
        ClusterConfig written =
                ClusterPlan.loopback(1, 2, 7000).withReaders(3).create(dir).config();

        assertThat(ClusterFolder.open(dir).config()).usingRecursiveComparison().isEqualTo(written);
        assertThat(written.readers()).extracting(Member::id).containsExactly("g0-r1", "reader-0", "reader-1");
        assertThat(written.members()).extracting(Member::httpPort).containsExactly(7000, 7001, 7004, 7006);
        assertThat(written.members()).extracting(Member::linkPort).containsExactly(7002, 7003, 7005, 7007);
    }

    @Test
    void readersWithHostsOfTheirOwnRunOnlyThere() {
        ClusterConfig config = configOf(ClusterPlan.loopback(2, 3, 7000).withReaderHosts(List.of("a", "b")));

        assertThat(config.readers()).extracting(Member::host).containsExactly("a", "b");
        assertThat(config.tls()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"0", "1", "2", "9"})
    void theHeapsAndStoresOfOneHostFitItsMemory(int readers) {
        ClusterConfig config = configOf(ClusterPlan.loopback(3, 3, 7000).withReaders(readers));

        long stores = config.members().stream()
                .mapToLong(member -> StoreSize.usualBytes(config, member, GIB, 32 * GIB))
                .sum();

        assertThat(stores + config.members().size() * GIB).isBetween(24 * GIB, 29 * GIB);
    }

    private static ClusterConfig configOf(ClusterPlan plan) {
        Roster roster = plan.roster(Collections.nCopies(plan.ports(), new byte[Keys.BYTES]));
        return new ClusterConfig(roster.topology(), plan.tls(), plan.limits(), roster.everyMember(), List.of());
    }
}
