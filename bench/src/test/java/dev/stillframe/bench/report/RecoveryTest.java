package dev.stillframe.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.bench.Workloads;
import dev.stillframe.bench.check.Checked;
import dev.stillframe.bench.fault.Strike;
import dev.stillframe.bench.tally.Timeline;
import dev.stillframe.bench.tally.Timeline.Ending;
import dev.stillframe.bench.tally.Timeline.Mark;
import dev.stillframe.bench.watch.Resource;
import dev.stillframe.bench.watch.Usage;
import dev.stillframe.bench.workload.Workload;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run of 60 s on two groups of two, in which g0-r0 is killed at 5 s and started again at 7 s. */
class RecoveryTest {
    private static final long START_MS = 1_000_000;
    private static final String KILL =
            "[[fault]]\nat_s = 5\nfor_s = 2\nkind = \"kill\"\nwho = \"leader\"\ngroup = \"auth\"";

    @TempDir
    Path folder;

    private final List<Mark> marks = new ArrayList<>();
    private final List<Usage> nodes = new ArrayList<>();

    private void node(String id, long[] descriptors, Usage.Sighting... sightings) {
        nodes.add(new Usage(
                id,
                id,
                id.substring(0, 2),
                new long[60],
                0,
                Map.of(),
                List.of(),
                List.of(sightings),
                Map.of(Resource.DESCRIPTORS, descriptors),
                true));
    }

    private static Usage.Sighting seen(long atMs, long term, boolean ready) {
        return new Usage.Sighting(START_MS + atMs, 1, term, ready);
    }

    private Report report() {
        Workload workload = Workloads.parse(Workloads.SMALL.replace("seconds = 2", "seconds = 60") + KILL);
        var results = new Results(
                new Setup(
                        "test.toml",
                        workload,
                        Map.of(),
                        1,
                        1,
                        1,
                        "frame",
                        2,
                        2,
                        0,
                        List.of(),
                        false,
                        1,
                        false,
                        1,
                        Instant.ofEpochMilli(START_MS).toString()),
                List.of(new GeneratorReport(0, 1, true, 0, 0, 0, Hardware.here())),
                new Checked(),
                Timeline.of(marks.stream().limit(1))
                        .plus(Timeline.of(marks.stream().skip(1))),
                nodes,
                List.of(),
                List.of());
        ReportFile.write(folder.resolve("results"), results);
        return Report.of(ReportFile.readResults(folder.resolve("results"))
                .withStrikes(List.of(new Strike(1, "g0-r0", START_MS + 5000, START_MS + 7000, false))));
    }

    @Test
    void updatesResumeWithTheFirstThatWasSentToThatGroupAfterTheStrike() {
        marks.add(new Mark(1, 0, 4990, 15_000, Ending.ANSWERED));
        marks.add(new Mark(1, 1, 5050, 10_000, Ending.ANSWERED));
        marks.add(new Mark(0, 0, 5060, 1_000, Ending.FAILED));
        marks.add(new Mark(2, 0, 5100, 140_000, Ending.ANSWERED));
        marks.add(new Mark(2, 0, 5200, 30_000, Ending.ANSWERED));
        assertThat(report().recovery().faults().getFirst().updatesResumedMs()).isEqualTo(230);
    }

    @Test
    void theVictimsRequestsAreKeptApartUntilItIsReadyAgain() {
        node("g0-r0", new long[0], seen(4000, 1, true), seen(8000, 2, false), seen(10_000, 2, true));
        marks.add(new Mark(0, Mark.PAGE, 5000, 1_000, Ending.FAILED));
        marks.add(new Mark(0, Mark.PAGE, 5010, 1_000, Ending.UNSENT));
        marks.add(new Mark(3, Mark.PAGE, 9500, 42_000, Ending.ANSWERED));
        marks.add(new Mark(3, Mark.PAGE, 20_000, 1_000, Ending.FAILED));

        Aftermath kill = report().recovery().faults().getFirst();
        assertThat(kill.readyS()).isEqualTo(3);
        assertThat(kill.elsewhere()).isEqualTo(new Aftermath.Requests(1, 0, 0, 0, 42));
        assertThat(kill.atVictims()).isEqualTo(new Aftermath.Requests(2, 1, 0, 1, Double.POSITIVE_INFINITY));
        assertThat(kill.updatesResumedMs()).isInfinite();
    }

    @Test
    void anElectionIsCalmUnlessItsOwnGroupWasStruck() {
        node("g0-r0", new long[0], seen(4000, 1, true), seen(8000, 2, true), seen(50_000, 3, true));
        node("g1-r0", new long[0], seen(4000, 1, true), seen(6000, 2, true));
        node("g1-r1", new long[0], seen(4000, 1, true), seen(6000, 2, true));
        assertThat(report().recovery().calmElections()).isEqualTo(2);
    }

    @Test
    void aLeakShowsAmongTheNodesThatWereNeverStruck() {
        node("g0-r0", new long[] {1, 1, 1, 900});
        node("g0-r1", new long[] {50, 50, 50, 50});
        node("g1-r0", new long[] {10, 20, 30, 40});
        assertThat(report().resources().neverStruck().get("descriptors"))
                .isEqualTo(new Resources.Trend(2, List.of(30L, 35L, 40L, 45L), "g1-r0", List.of(10L, 20L, 30L, 40L)));
    }
}
