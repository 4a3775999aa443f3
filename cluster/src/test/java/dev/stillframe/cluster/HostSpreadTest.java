package dev.stillframe.cluster;

import static dev.stillframe.cluster.SharedNodesTest.after;
import static dev.stillframe.cluster.SharedNodesTest.hosts;
import static dev.stillframe.cluster.SharedNodesTest.onHosts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.NodeSets;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostSpreadTest {
    @ParameterizedTest
    @CsvSource({
        "2, 3, 3, 1, 4, 2",
        "12, 3, 3, 1, 4, 4",
        "12, 3, 3, 1, 5, 5",
        "12, 3, 3, 1, 6, 2",
        "12, 3, 3, 1, 4, 0",
        "12, 3, 3, 0, 3, 1",
        "12, 3, 5, 0, 5, 5",
        "12, 3, 6, 0, 6, 2",
        "12, 3, 6, 2, 3, 1",
        "12, 3, 4, 4, 4, 0",
        "6, 5, 5, 1, 6, 6",
        "120, 7, 7, 10, 8, 0"
    })
    void noRoundOfALayoutChangePutsSiblingsTogether(
            int groups, int replicas, int hostsBefore, int setsBefore, int hostsAfter, int sets) {
        ClusterConfig config = onHosts(groups, replicas, hostsBefore, setsBefore * replicas);
        var where = new Newcomers(hosts(hostsAfter), null);

        for (int round = 0; round < replicas; round++) {
            int replica = firstToMove(config, where, sets).orElseThrow();
            config = after(config, NextEpoch.move(config.topology(), replica, sets), where);
            for (int group = 0; group < groups; group++) {
                assertThat(config.membersOf(group)).extracting(Member::host).doesNotHaveDuplicates();
            }
        }
        assertThat(new NodeSets(config.topology()).misplaced(sets)).isEmpty();
        assertThat(config.voters()).extracting(Member::host).hasSameElementsAs(hosts(hostsAfter));
    }

    @ParameterizedTest
    @CsvSource({"3, 4, 3, false", "3, 3, 2, false", "3, 3, 1, false", "5, 5, 4, false", "5, 3, 3, true", "3, 1, 1, true"
    })
    void aLayoutHasAPlanOnlyIfNoHostNeedGetMoreOfAGroup(
            int replicas, int hostsBefore, int hostsAfter, boolean planned) {
        ClusterConfig config = onHosts(4, replicas, hostsBefore, replicas == 5 ? 5 : 0);

        assertThat(firstToMove(config, new Newcomers(hosts(hostsAfter), null), replicas == 5 ? 2 : 1)
                        .isPresent())
                .isEqualTo(planned);
    }

    @ParameterizedTest
    @CsvSource({"3, 3, 5", "3, 4, 5", "3, 5, 5", "3, 3, 6", "3, 3, 2", "3, 3, 1", "5, 5, 3", "3, 1, 5", "5, 1, 3"})
    void groupsChangeTheirSizeOnTheHostsThatTheyHave(int replicas, int hosts, int wanted) {
        ChangePlan plan = ChangePlan.of(onHosts(6, replicas, hosts, 0), Newcomers.BESIDE_THE_REST);

        assertThatNoException().isThrownBy(() -> plan.requireSafeResize(wanted));
    }

    @Test
    void growthGivesNoHostAMajority() {
        ChangePlan plan = ChangePlan.of(onHosts(2, 3, 3, 0), new Newcomers(hosts(1), null));

        assertThatThrownBy(() -> plan.requireSafeResize(5))
                .hasMessageContainingAll("db0 would hold 3 of the 5 replicas of g0", "--hosts", "--allow-same-host");
    }

    @Test
    void norDoesShrinking() {
        ChangePlan plan = ChangePlan.of(onHosts(5, 5, 3, 0), Newcomers.BESIDE_THE_REST);

        assertThatThrownBy(() -> plan.requireSafeResize(3))
                .hasMessageContainingAll("would hold 2 of the 3 replicas", "stillframe replace");
    }

    private static Optional<Integer> firstToMove(ClusterConfig config, Newcomers where, int sets) {
        return ChangePlan.of(config, where).firstToMove(new NodeSets(config.topology()).misplaced(sets), sets);
    }
}
