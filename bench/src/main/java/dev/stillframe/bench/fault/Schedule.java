package dev.stillframe.bench.fault;

import dev.stillframe.bench.market.Layout;
import dev.stillframe.bench.watch.Watch;
import dev.stillframe.bench.workload.Fault;
import dev.stillframe.bench.workload.Workload;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Plays a workload's faults in the order of their times, and returns when the last has been undone. */
public final class Schedule {
    /** Victims are chosen this long ahead, so that no host sees the election that another host's strike sets off. */
    private static final double LEAD_S = 0.5;

    private record Step(double atS, Runnable action) {}

    private Schedule() {}

    public static List<Strike> play(
            Workload workload, Instant origin, Layout layout, Striker striker, PrintWriter progress) {
        var stage = new Stage(striker, layout, progress);
        List<Step> steps = new ArrayList<>();
        List<Episode> episodes = new ArrayList<>();
        for (Fault fault : workload.faults()) {
            Episode episode = episodeOf(stage, episodes.size() + 1, fault);
            episodes.add(episode);
            steps.add(new Step(fault.atS() - LEAD_S, episode::choose));
            steps.add(new Step(fault.atS(), episode::strike));
            steps.add(new Step(Math.min(fault.atS() + fault.forS(), workload.seconds()), episode::heal));
        }
        // The first request costs this JVM seconds of CPU, which it should not take from its nodes at a fault.
        steps.add(new Step(
                -workload.warmupS(),
                () -> striker.admin()
                        .status(striker.nodes().stream()
                                .map(striker.config()::member)
                                .toList())));
        steps.sort(Comparator.comparingDouble(Step::atS));
        for (Step step : steps) {
            Watch.sleepUntil(origin.plusMillis((long) (step.atS() * 1000)));
            step.action().run();
        }
        episodes.forEach(Episode::finish);
        return stage.record().stream()
                .sorted(Comparator.comparingInt(Strike::fault).thenComparing(Strike::node))
                .toList();
    }

    private static Episode episodeOf(Stage stage, int number, Fault fault) {
        return switch (fault.kind()) {
            case DEPLOY -> new Deployment(stage, number);
            case ROLL -> new RollingRestart(stage, number);
            case LATE -> new LateGroup(stage, number, fault);
            case KILL, PAUSE, LAG, PARTITION, STOP, WIPE, REPLACE, OUTAGE, LOSSY -> new NodeFault(stage, number, fault);
        };
    }
}
