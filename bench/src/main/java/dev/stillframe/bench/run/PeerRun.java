package dev.stillframe.bench.run;

import dev.stillframe.bench.check.Checked;
import dev.stillframe.bench.check.PeerCheck;
import dev.stillframe.bench.http.Target;
import dev.stillframe.bench.load.Plan;
import dev.stillframe.bench.market.Layout;
import dev.stillframe.bench.market.Market;
import dev.stillframe.bench.report.Results;
import dev.stillframe.bench.tally.Timeline;
import dev.stillframe.bench.watch.Subject;
import dev.stillframe.core.base.cluster.Topology;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** The same load on another system that serves Quillmarket's calls and has its data. CPU is that of the given pids. */
public record PeerRun(List<URI> urls, List<Long> pids, PrintWriter progress) {

    public Results run(Job job) {
        Plan plan = job.plan(new Market(job.workload().seed(), job.workload().data(), new Layout(1, 1)));
        List<Subject> processes = pids.stream().map(Subject::process).toList();
        Load load = Load.play(job, plan, Target.plain(urls), processes, progress);
        Instant began = Instant.now();
        Checked checked = PeerCheck.run(plan, load.recording());
        return new Results(
                job.setup(plan, new Topology(0, 0), true, false),
                List.of(load.report(checked, Duration.between(began, Instant.now()))),
                checked,
                Timeline.NONE,
                load.servers(),
                List.of(),
                load.servers().stream()
                        .filter(usage -> !usage.alive())
                        .map(usage -> usage.id() + " exited")
                        .toList());
    }
}
