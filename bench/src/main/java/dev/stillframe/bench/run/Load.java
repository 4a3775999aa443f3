package dev.stillframe.bench.run;

import dev.stillframe.bench.check.Checked;
import dev.stillframe.bench.http.Target;
import dev.stillframe.bench.load.Generator;
import dev.stillframe.bench.load.Plan;
import dev.stillframe.bench.load.Recording;
import dev.stillframe.bench.report.GeneratorReport;
import dev.stillframe.bench.report.Hardware;
import dev.stillframe.bench.tally.PhaseTally;
import dev.stillframe.bench.watch.Subject;
import dev.stillframe.bench.watch.Usage;
import dev.stillframe.bench.watch.Watch;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;

/** A load that has been played, while the servers and the generator itself were watched. */
record Load(
        Plan plan,
        int threads,
        boolean sharesConnections,
        Recording recording,
        List<Usage> servers,
        List<Usage> generator) {

    static Load play(Job job, Plan plan, Target target, List<Subject> servers, PrintWriter progress) {
        int threads = job.threads() > 0 ? job.threads() : Generator.lanesFor(plan);
        progress.printf(
                "playing %s at %,.0f pages/s: %d s of warm-up from %s, then %d s%n",
                job.file(),
                plan.rate(),
                plan.workload().warmupS(),
                plan.start(),
                plan.workload().seconds());
        Watch theirs = new Watch(plan, servers);
        Watch own =
                new Watch(plan, List.of(Subject.process(ProcessHandle.current().pid())));
        Recording recording =
                Generator.play(plan, target.sharingConnections(job.sharesConnections()), threads, progress);
        return new Load(plan, threads, job.sharesConnections(), recording, theirs.finish(), own.finish());
    }

    GeneratorReport report(Checked checked, Duration checking) {
        PhaseTally all = checked.tally().allPhases();
        int seconds = plan.workload().seconds();
        return new GeneratorReport(
                plan.generator().index(),
                threads,
                sharesConnections,
                (double) all.count(PhaseTally.Count.SENT_LATE) / (double) Math.max(1, all.count(PhaseTally.Count.SENT)),
                Usage.cpuSeconds(generator, 0, seconds) / seconds,
                (double) checking.toMillis() / 1000,
                Hardware.here());
    }
}
