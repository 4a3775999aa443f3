package dev.stillframe.simulator.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class RunTest {
    private static final int SEEDS = 150;
    private static final int THREADS = Math.min(8, Runtime.getRuntime().availableProcessors());
    private static final List<Outcome> OUTCOMES = new ArrayList<>();

    @BeforeAll
    static void runTheFixedSeeds() {
        Seeds.run(1, SEEDS, THREADS, OUTCOMES::add);
    }

    @Test
    void everyPromiseHolds() {
        assertThat(OUTCOMES.size()).isEqualTo(SEEDS);
        OUTCOMES.forEach(RunTest::assertHolds);
    }

    private static void assertHolds(Outcome outcome) {
        assertThat(outcome.violations())
                .as("stillframe simulate --from %d --trace", outcome.seed())
                .isEmpty();
    }

    @Test
    void aReadJustAfterADeploymentFindsItsService() {
        assertThat(Run.of(1_050_046, _ -> {}).violations()).isEmpty();
    }

    @Test
    void aRefusedDeploymentLeavesNoGroupOnAnotherVersion() {
        assertThat(FollowRun.of(9_202_264, new Coverage(), null)).isEmpty();
    }

    @Test
    void aGroupOnOldDisksIsHeardThoughItRepeatsATermUnderAnotherLeader() {
        for (long seed : List.of(502L, 710L, 1_322L, 2_046L)) {
            assertThat(OldDisksRun.of(seed, new Coverage(), null)).isEmpty();
        }
    }

    @Test
    void aMajorityElectsInTheMiddleOfAChangeOfSize() {
        assertThat(Run.of(1_090, null).violations()).isEmpty();
    }

    @Test
    void triesOfOneJarDoNotKeepAnotherDeploymentOut() {
        assertThat(Run.partitioned(200_301, null).violations()).isEmpty();
    }

    @Test
    void theSeedsReachTheHardCases() {
        Coverage coverage = new Coverage();
        OUTCOMES.forEach(outcome -> coverage.add(outcome.coverage()));

        List<String> cases = List.of(
                "calls_answered",
                "calls_outcome_unknown",
                "calls_cycle",
                "calls_rejected",
                "clock_jumps",
                "calls_too_deep",
                "calls_over_budget",
                "calls_bad_token",
                "calls_moved",
                "calls_barred",
                "conflicts",
                "crowded_blocks",
                "disputes",
                "blocks_discarded",
                "holds_by_clock",
                "merges",
                "reads_relayed",
                "rebuilds",
                "erasing_rollbacks",
                "rollbacks_refused_for_fields",
                "rows_reused",
                "samples_saturated",
                "splits",
                "state_transfers",
                "stricter_deployments",
                "updates_fenced",
                "updates_refused_at_a_limit");
        assertThat(cases)
                .allSatisfy(
                        name -> assertThat(coverage.counts().get(name)).as(name).isPositive());
    }

    @Test
    void aSeedReplaysExactlyOnAnotherThreadAndWhileItIsTraced() {
        for (Outcome first : OUTCOMES.subList(0, 20)) {
            List<String> lines = new ArrayList<>();
            assertThat(Run.of(first.seed(), lines::add).traceHash()).isEqualTo(first.traceHash());
            assertThat(lines).anyMatch(line -> line.contains("has logged"));
        }
        assertThat(OUTCOMES).extracting(Outcome::traceHash).doesNotHaveDuplicates();
    }
}
