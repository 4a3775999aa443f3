package dev.stillframe.cluster;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.base.cluster.NextEpoch;
import dev.stillframe.core.base.cluster.Signers;
import dev.stillframe.core.base.cluster.Signers.FormerSize;
import dev.stillframe.core.base.cluster.Topology;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GrowthLimitTest {
    @ParameterizedTest
    @CsvSource({"1, 1", "2, 4", "3, 6", "5, 10"})
    void theDisksOfOneSizeNeverBecomeAMinority(int size, int most) {
        assertLimit(resized(size), most);
    }

    @Test
    void norInSeveralSteps() {
        assertLimit(resized(3, 5), 6);
        assertLimit(resized(7, 2, 3), 4);
        assertLimit(resized(3, 1), 1);
    }

    @Test
    void aSoleVoterGivesNoVoteToReplicasThatAnEarlierReleaseHasAdded() {
        ClusterConfig alone = resized(1);
        Topology begun = NextEpoch.resize(alone.topology(), 3);

        assertLimit(alone.with(new Roster(begun, alone.everyMember())), 1);
    }

    @Test
    void anEarlierReleasesSizesCountUnlessTheyAreOutgrownAlready() {
        assertLimit(formerly(3, resized(5)), 6);
        assertLimit(formerly(1, resized(3)), 6);
    }

    private static void assertLimit(ClusterConfig config, int most) {
        assertThatCode(() -> GrowthLimit.require(config, most)).doesNotThrowAnyException();
        assertThatThrownBy(() -> GrowthLimit.require(config, most + 1))
                .hasMessageContainingAll("backup --final", "--replicas " + (most + 1) + " --port 8000");
    }

    private static ClusterConfig formerly(int size, ClusterConfig config) {
        var notes = new Signers(
                List.of(), Map.of(), Map.of(), 2, List.of(new FormerSize(size, Signers.OPEN, 1)), 0, Map.of());
        return config.with(Changes.NONE.with(notes));
    }

    private static ClusterConfig resized(int first, int... later) {
        ClusterPlan plan = ClusterPlan.loopback(1, first, 7000);
        Roster roster = plan.roster(Stream.generate(Keys::newKey).limit(first).toList());
        Topology now = roster.topology();
        Signers signers = Signers.NONE;
        for (int wanted : later) {
            while (!NextEpoch.hasSize(now, wanted)) {
                Topology next = NextEpoch.resize(now, wanted);
                signers = signers.withVoters(now, next, 0);
                now = next;
            }
        }
        return new ClusterConfig(now, false, plan.limits(), roster.everyMember(), List.of())
                .with(Changes.NONE.with(signers));
    }
}
