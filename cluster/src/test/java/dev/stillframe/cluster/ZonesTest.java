package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Mending;
import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Place;
import dev.stillframe.core.base.cluster.Sharing;
import dev.stillframe.core.base.cluster.Spread;
import dev.stillframe.core.base.cluster.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ZonesTest {
    private static ClusterPlan plan(int groups, int replicas, String zones, int sharedNodes) {
        List<String> hosts = IntStream.range(0, zones.length())
                .mapToObj(host -> "db" + host + "@" + zones.charAt(host))
                .toList();
        return new ClusterPlan(new Topology(groups, replicas), 7000, hosts, true, Limits.DEFAULTS)
                .withSharedNodes(sharedNodes);
    }

    private static ClusterConfig configOf(ClusterPlan plan) {
        Roster roster = plan.roster(
                Stream.generate(Keys::newKey).limit(plan.whole().nodes()).toList());
        return new ClusterConfig(roster.topology(), true, Limits.DEFAULTS, roster.everyMember(), List.of());
    }

    @ParameterizedTest
    @CsvSource({
        "3, 3, aabbcc, 0",
        "12, 3, aabbcc, 6",
        "12, 3, aaaabc, 6",
        "4, 5, aabbc, 5",
        "6, 5, aaabc, 0",
        "12, 7, aaabbbc, 7",
        "8, 4, aabbccdd, 8",
        "120, 7, aaaabbbbcccc, 84"
    })
    void initSpreadsVotesAndReadersWhateverTheOrderOfTheHosts(int groups, int replicas, String zones, int nodes) {
        ClusterConfig config = configOf(plan(groups, replicas, zones, nodes));

        for (int group = 0; group < groups; group++) {
            assertThat(config.membersOf(group).stream()
                            .collect(Collectors.groupingBy(Member::site, Collectors.counting()))
                            .values())
                    .allMatch(votes -> 2 * votes < replicas);
        }
        assertThat(config.readers().stream().map(Member::site).distinct()).hasSizeGreaterThan(1);
    }

    @ParameterizedTest
    @CsvSource({"12, 3, aabbcc, 0", "12, 3, aabbcc, 6", "12, 3, abc, 0", "24, 7, aaabbbc, 14", "6, 5, aabbcc, 0"})
    void equalZonesLoadTheirHostsAlikeAndSpreadTheLeaders(int groups, int replicas, String zones, int nodes) {
        ClusterConfig config = configOf(plan(groups, replicas, zones, nodes));
        Topology topology = config.topology();

        assertThat(Set.copyOf(config.voters().stream()
                        .collect(Collectors.groupingBy(Member::host, Collectors.counting()))
                        .values()))
                .hasSize(1);
        assertThat(topology.groupNumbers().stream()
                        .map(group -> config.member(topology.node(group, topology.preferredLeader(group)))
                                .site())
                        .distinct())
                .hasSizeGreaterThan(1);
        topology.groupNumbers()
                .forEach(group -> assertThat(config.membersOf(group))
                        .extracting(Member::host)
                        .doesNotHaveDuplicates());
    }

    @Test
    void initRefusesOnlyWhatCannotBeSpread() {
        plan(3, 3, "aab", 0).requireSpreadOverZones();
        plan(3, 2, "abc", 0).requireSpreadOverZones();
        plan(3, 3, "abc", 0)
                .withReaderHosts(List.of("r0@a", "r1@a", "r2@b"))
                .withReaders(2)
                .requireSpreadOverZones();

        assertThatThrownBy(plan(3, 4, "abc", 0)::requireSpreadOverZones)
                .hasMessageContainingAll("holds 2 of the 4 replicas of g0", "--allow-same-zone");
        assertThatThrownBy(plan(3, 3, "abc", 0).withReaderHosts(List.of("r0@a", "r1@a"))::requireSpreadOverZones)
                .hasMessageContaining("the zone a holds all readers");
    }

    @Test
    void groupsGrowAndShrinkWithinTheRule() {
        ChangePlan.of(configOf(plan(6, 3, "aabbcc", 6)), Newcomers.BESIDE_THE_REST)
                .requireSafeResize(5);
        ChangePlan.of(configOf(plan(6, 5, "aabbcc", 10)), Newcomers.BESIDE_THE_REST)
                .requireSafeResize(3);
        ChangePlan.of(configOf(plan(6, 5, "aabbcc", 0)), Newcomers.BESIDE_THE_REST)
                .requireSafeResize(3);

        ClusterConfig config = configOf(plan(3, 3, "abc", 3));
        List<String> inOneZone = List.of("x@a", "y@a");
        assertThatThrownBy(() ->
                        ChangePlan.of(config, new Newcomers(inOneZone, null)).requireSafeResize(5))
                .hasMessageContainingAll("the zone a would hold 3 of the 5", "--allow-same-zone");
        ChangePlan.of(config, new Newcomers(inOneZone, null, Sharing.ZONE)).requireSafeResize(5);
    }

    @Test
    void aReplacementStaysOutOfItsSiblingsZonesButALabelIsNeverRefused() {
        Spread before = configOf(plan(3, 3, "abc", 3)).roster().spread();
        int last = before.topology().processes().getLast();

        assertThat(with(before, last, new Place("new", "a")).harmSince(before, Sharing.NOTHING))
                .isPresent();
        assertThat(with(before, last, new Place("new", "d")).harmSince(before, Sharing.NOTHING))
                .isEmpty();
        assertThat(with(before, last, new Place(before.placeOf(last).host(), "a"))
                        .harmSince(before, Sharing.NOTHING))
                .isEmpty();
    }

    @Test
    void aKnownHostKeepsItsZone() {
        ClusterConfig config = configOf(plan(3, 3, "abc", 3));

        assertThat(new Newcomers(List.of("DB0", "db1@b", "new"), null).addresses(config))
                .extracting(Place::zone)
                .containsExactly("a", "b", null);
        assertThatThrownBy(() -> new Newcomers(List.of("db0@b"), null).addresses(config))
                .hasMessageContaining("db0 is in the zone a, and not in b");
    }

    @Test
    void aSpareCoversNoNodeThatItWouldBeLostWith() {
        Spread before = configOf(plan(3, 3, "abc", 3)).roster().spread();
        Spread next = before.under(NextEpoch.addSpares(before.topology(), 1));
        int spare = next.topology().spares().getFirst();

        assertThat(Mending.isLostWithAllItCovers(with(next, spare, new Place("db0", "a")), spare))
                .isTrue();
        assertThat(Mending.isLostWithAllItCovers(with(next, spare, new Place("new", "a")), spare))
                .isFalse();
        assertThat(Mending.coveredBy(with(next, spare, new Place("new", "a")), spare))
                .extracting(process -> before.placeOf(process).host())
                .containsExactly("db0");
    }

    private static Spread with(Spread spread, int process, Place place) {
        var places = new HashMap<>(spread.places());
        places.put(process, place);
        return new Spread(spread.topology(), places);
    }
}
