package dev.stillframe.bench.watch;

import dev.stillframe.bench.load.Plan;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Looks at each process every second of a run, each from its own thread, so that a frozen one delays no other. */
public final class Watch {
    /** A larger cluster is looked at less often, since the generator pays for every look. */
    private static final int LOOKS_PER_SECOND = 200;

    private final List<CompletableFuture<Usage>> watching;

    public Watch(Plan plan, List<Subject> subjects) {
        int stride = Math.max(1, Math.ceilDiv(subjects.size(), LOOKS_PER_SECOND));
        watching = subjects.stream()
                .map(subject ->
                        CompletableFuture.supplyAsync(() -> watch(plan, subject, stride), Thread::startVirtualThread))
                .toList();
    }

    /** Waits for the end of the run. */
    public List<Usage> finish() {
        return watching.stream().map(CompletableFuture::join).toList();
    }

    public static void sleepUntil(Instant time) {
        for (Instant now = Instant.now(); now.isBefore(time); now = Instant.now()) {
            LockSupport.parkNanos(Duration.between(now, time).toNanos());
        }
    }

    private static Usage watch(Plan plan, Subject subject, int stride) {
        int seconds = plan.workload().seconds();
        Trace trace = new Trace(seconds);
        for (int second = -plan.workload().warmupS(); second <= seconds; second++) {
            Instant due = plan.origin().plusSeconds(second);
            boolean overtaken = Instant.now().isAfter(due.plusSeconds(1));
            if (second == seconds || (second % stride == 0 && !overtaken)) {
                sleepUntil(due);
                long askedMs = System.currentTimeMillis();
                Reading reading = subject.read().orElse(null);
                if (reading == null) {
                    trace.missed();
                } else {
                    trace.add(second, askedMs, System.currentTimeMillis(), reading);
                }
            }
        }
        return trace.usage(subject.id(), subject.process(), subject.group());
    }
}
