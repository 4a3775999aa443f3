package dev.stillframe.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.stillframe.bench.Workloads;
import dev.stillframe.bench.check.Checked;
import dev.stillframe.bench.fault.Strike;
import dev.stillframe.bench.load.Heights;
import dev.stillframe.bench.load.Reply;
import dev.stillframe.bench.load.Visit;
import dev.stillframe.bench.market.Call;
import dev.stillframe.bench.model.Flaw;
import dev.stillframe.bench.model.Wrong;
import dev.stillframe.bench.tally.Findings;
import dev.stillframe.bench.tally.Judgement;
import dev.stillframe.bench.tally.Scorer;
import dev.stillframe.bench.tally.Tally;
import dev.stillframe.bench.tally.Timeline;
import dev.stillframe.bench.watch.Usage;
import dev.stillframe.bench.workload.PageKind;
import dev.stillframe.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs of 20 s with 100 pages a second for each generator, on one node that uses a tenth of a core. */
class ReportTest {
    private static final long START_MS = 1_000_000;
    private static final Reply ANSWER = new Reply.Answer(0, 0, Heights.NONE, 80, Heights.NONE, null);
    private static final String PARTITION =
            "[[fault]]\nat_s = 0\nfor_s = 1\nkind = \"partition\"\nwho = \"leader\"\ngroup = \"auth\"";

    @TempDir
    Path folder;

    private Workload workload = Workloads.parse(Workloads.SMALL).lasting(20);
    private int generators = 1;
    private int refusedAtFirst;
    private double lateShare;
    private List<Usage.Interval> restarts = List.of();
    private List<Usage.Sighting> sightings = List.of();

    private Results results(int generator) {
        Tally tally = IntStream.range(0, 2000)
                .mapToObj(i -> new Visit(
                        new Call.Page(PageKind.HOME, 1, 1, 0, 0),
                        0,
                        0,
                        false,
                        i * 10_000L,
                        0,
                        4_000,
                        0,
                        i < refusedAtFirst ? Reply.Failure.LOST : ANSWER))
                .map(visit -> Judgement.of(visit, true))
                .collect(new Scorer(workload).toTally());
        long[] cpuMicros = IntStream.range(0, 20).mapToLong(_ -> 100_000).toArray();
        var node = new Usage(
                "g0-r0",
                "g0-r0",
                "g0",
                cpuMicros,
                1 << 20,
                Map.of("batches_sent", 8000L),
                restarts,
                sightings,
                Map.of(),
                true);
        return new Results(
                new Setup(
                        "test.toml",
                        workload,
                        Map.of(),
                        100,
                        1,
                        1,
                        "frame",
                        1,
                        1,
                        0,
                        List.of(),
                        false,
                        1,
                        false,
                        generators,
                        Instant.ofEpochMilli(START_MS).toString()),
                List.of(new GeneratorReport(generator, 1, true, lateShare, 0.1, 1, Hardware.here())),
                new Checked(tally, new Findings(), 0),
                Timeline.NONE,
                generator == 0 ? List.of(node) : List.of(),
                List.of(),
                List.of());
    }

    private JsonNode json(Results results) throws IOException {
        ReportFile.write(folder.resolve("report.json"), Report.of(results));
        return new ObjectMapper().readTree(folder.resolve("report.json").toFile());
    }

    private Results throughFile(Results results) {
        ReportFile.write(folder.resolve("results"), results);
        return ReportFile.readResults(folder.resolve("results"));
    }

    @Test
    void hasThePromisedFields() throws IOException {
        JsonNode report = json(results(0));
        assertThat(report.path("passed").asBoolean()).isTrue();
        assertThat(report.required("wrong").asLong()).isZero();
        assertThat(report.path("pages_per_s").asDouble()).isEqualTo(100);
        assertThat(List.of("p50_ms", "p99_ms", "worst_second_p99_ms"))
                .allSatisfy(field -> assertThat(report.path(field).asDouble()).isBetween(4.0, 4.04));
        assertThat(report.required("update_p99_ms").isNull()).isTrue();
        assertThat(report.path("sub_reads_per_page").asDouble()).isEqualTo(80);
        assertThat(report.path("messages_per_page").asDouble()).isEqualTo(4);
        assertThat(report.path("cpu_us_per_page").asDouble()).isEqualTo(1000);
    }

    @Test
    void aRefusedPageIsInfinitelySlowAndOneBadSecondFailsTheRun() throws IOException {
        refusedAtFirst = 11;
        JsonNode report = json(results(0));
        assertThat(report.path("p99_ms").asDouble()).isFinite();
        assertThat(report.path("worst_second_p99_ms").asDouble()).isInfinite();
        assertThat(Report.of(results(0)).broken()).singleElement().asString().contains("89.00% of pages in second 0");
    }

    @Test
    void aLateGeneratorVoidsTheRun() {
        lateShare = 0.011;
        assertThat(Report.of(results(0)).broken()).singleElement().asString().contains("void");
    }

    @Test
    void aRestartThatNoKillExplainsFailsTheRun() {
        restarts = List.of(new Usage.Interval(START_MS + 3000, START_MS + 5000));
        assertThat(Report.of(results(0)).broken()).singleElement().asString().contains("g0-r0 exited unplanned");
    }

    @Test
    void aFaultMustStrikeAndItsVictimsMustNotCommit() throws IOException {
        workload = Workloads.parse(Workloads.SMALL + PARTITION).lasting(20);
        assertThat(Report.of(results(0)).broken()).singleElement().asString().contains("struck nobody");

        Path record = Files.writeString(
                folder.resolve("faults"), "{\"fault\":1,\"node\":\"g0-r0\",\"from_ms\":1000000,\"to_ms\":1010000}\r\n");
        List<Strike> strikes = Strike.read(List.of(record), 1);
        sightings = List.of(
                new Usage.Sighting(START_MS + 4000, 50, 1, true), new Usage.Sighting(START_MS + 11_000, 90, 1, true));
        assertThat(Report.of(results(0).withStrikes(strikes)).broken()).isEmpty();

        sightings = List.of(
                new Usage.Sighting(START_MS + 4000, 50, 1, true), new Usage.Sighting(START_MS + 8000, 51, 1, true));
        assertThat(Report.of(results(0).withStrikes(strikes)).broken())
                .containsExactly("g0-r0 went from height 50 to 51 while it was cut off");
    }

    @Test
    void aBadSecondIsChargedToTheFaultThatBeganLast() {
        String deploy = "[[fault]]\nat_s = %s\nfor_s = 0.1\nkind = \"deploy\"\nbad_seconds = 1\n";
        workload = Workloads.parse(Workloads.SMALL + deploy.formatted(0) + deploy.formatted(0.2))
                .lasting(20);
        List<Strike> strikes = List.of(
                new Strike(1, "cluster", START_MS, START_MS + 1000, false),
                new Strike(2, "cluster", START_MS + 2000, START_MS + 3000, false));

        refusedAtFirst = 202;
        assertThat(Report.of(results(0).withStrikes(strikes)).broken())
                .filteredOn(rule -> rule.startsWith("fault"))
                .containsExactly("fault 1 (deploy at 0 s) cost 2 bad seconds, and may cost 1");
    }

    @Test
    void generatorsResultsAddUp() {
        generators = 2;
        Results second = results(1);
        second.checked().findings().add(new Wrong(Flaw.LOST_UPDATE, "gone"));

        Report merged = Report.of(Results.merge(List.of(throughFile(results(0)), throughFile(second))));
        assertThat(merged.all().pagesPerS()).isEqualTo(200);
        assertThat(merged.all().cpuUsPerPage()).isEqualTo(500);
        assertThat(merged.wrong()).isEqualTo(1);
        assertThat(merged.passed()).isFalse();
    }

    @Test
    void onlyOneRunsDistinctPartsMerge() {
        generators = 2;
        Results first = results(0);
        assertThatThrownBy(() -> Results.merge(List.of(first, first))).hasMessageContaining("twice");
        workload = workload.withSeed(2);
        assertThatThrownBy(() -> Results.merge(List.of(first, results(1)))).hasMessageContaining("not of one run");
    }
}
