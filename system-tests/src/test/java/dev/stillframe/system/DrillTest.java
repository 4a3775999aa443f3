package dev.stillframe.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.cluster.LocalCluster;
import dev.stillframe.drill.Drill;
import dev.stillframe.drill.Report;
import dev.stillframe.drill.Scenario;
import dev.stillframe.drill.Script;
import dev.stillframe.history.Block;
import dev.stillframe.history.History;
import dev.stillframe.history.check.Checker;
import dev.stillframe.history.check.Rule;
import dev.stillframe.history.check.Verdict;
import dev.stillframe.history.check.Violation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The drill on a small cluster. Its two rules about time are left out, because a test may get little CPU. */
class DrillTest {
    private static final Set<Rule> ABOUT_TIME = Set.of(Rule.CALM_GROUPS_SERVE, Rule.DEADLINE_IS_KEPT);

    private static Report report;
    private static Report withNodeLeftDown;

    @BeforeAll
    static void drill(@TempDir Path dir) {
        Script script = Script.of(List.of(
                Scenario.FREEZE_LEADER, Scenario.KILL_ALL, Scenario.CUT_OFF_READERS, Scenario.OLD_DISK_WHILE_DOWN));
        try (LocalCluster cluster = LocalCluster.start(Drill.plan(2, 3, 0).create(dir), TestCluster.OPTIONS)) {
            report = Drill.of(cluster, script, new Drill.Options(40, 1, TestCluster.PATIENCE, _ -> {}));

            Consumer<String> operator = line -> {
                if (line.equals("the load has started")) {
                    cluster.kill(5);
                }
            };
            withNodeLeftDown = Drill.underOperator(
                    cluster.folder(), Duration.ofSeconds(2), new Drill.Options(40, 2, Duration.ofSeconds(5), operator));
        }
    }

    @Test
    void everyAnswerIsRightThroughCrashesAndAnOldDisk() {
        assertThat(report.violations())
                .filteredOn(violation -> !ABOUT_TIME.contains(violation.rule()))
                .isEmpty();
        assertThat(report.unmet()).isEmpty();
        assertThat(report.outages()).containsOnlyKeys("a leader's freeze");
        assertThat(report.terms()).isGreaterThanOrEqualTo(3);
    }

    @Test
    void theSameRecordWithItsUpdatesLostFailsTheCheck() {
        History real = report.history();
        List<Block> emptied = real.blocks().stream()
                .map(block -> new Block(block.group(), block.height(), block.stamp(), List.of()))
                .toList();

        Verdict verdict = Checker.check(new History(real.setup(), real.operations(), emptied, List.of()));

        assertThat(verdict.violations())
                .extracting(Violation::rule)
                .contains(Rule.ACKNOWLEDGED_IS_LOGGED, Rule.READ_MATCHES_FRAME);
    }

    @Test
    void aNodeThatNeverReturnsIsReportedAndMakesNoAnswerLookWrong() {
        assertThat(withNodeLeftDown.violations()).extracting(Violation::rule).containsOnly(Rule.RECOVERS);
        assertThat(withNodeLeftDown.violations().getFirst().evidence()).contains("g1-r2 is down");
    }

    @Test
    void theCommandNamesAMistake() {
        assertThat(Cli.run("drill", "kill-everybody").complaint()).contains("there is no scenario 'kill-everybody'");
    }
}
