package dev.stillframe.core.group.log;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The writes that share one sync, as a list of steps. One thread at a time has the round and the journal. While that thread is in a
 * replica's folder, the node's thread may take both away from it, so a folder that hangs keeps only that thread and its own log.
 */
final class LogRound {
    /**
     * A step in a replica's folder, which touches nothing but its log.
     *
     * @param write the one that it is a part of, if any
     */
    record Visit(Segments log, @Nullable LogWrite write, Segments.Step work) {}

    /** The sequel follows a visit that has not been left behind, whether that failed or not. */
    private record Step(@Nullable Visit visit, Segments.Step sequel) {}

    private final Journal journal;
    private final List<LogWrite> writes;
    private final Queue<Step> steps = new ArrayDeque<>();
    /** Whichever thread takes it out has the round. */
    private final AtomicReference<@Nullable Visit> visiting = new AtomicReference<>();

    /**
     * @param upkeep whether to end with the journal's upkeep, which then usually has the round to itself
     * @param first comes before the writes, and may use the journal
     */
    LogRound(Journal journal, List<LogWrite> writes, long nowMicros, boolean upkeep, Segments.Step first) {
        this.journal = journal;
        this.writes = writes;
        steps.add(new Step(null, first));
        int sharers = 0;
        for (LogWrite write : writes) {
            sharers += write.mayShareSync() ? 1 : 0;
        }
        for (LogWrite write : writes) {
            if (write.mayShareSync() && (sharers > 1 || write.segments().hasUnwritten())) {
                Journal.Addition addition = journal.new Addition(write, nowMicros);
                add(write, addition::writeToLog, addition::enter);
            } else {
                add(write, write::append, () -> {});
            }
        }
        steps.add(new Step(null, journal::sync));
        for (LogWrite write : writes) {
            add(write, write::finish, () -> journal.checkDiskIfFailed(write.segments()));
        }
        if (upkeep) {
            steps.add(new Step(null, this::keepUp));
        }
    }

    /** Takes the steps that are left. Returns the visit in which this thread lost the round, if it did. */
    Optional<Visit> run() throws IOException {
        for (Step step = steps.poll(); step != null; step = steps.poll()) {
            Visit visit = step.visit();
            if (visit != null) {
                visiting.set(visit);
                visit.log().attempt(visit.work());
                if (!visiting.compareAndSet(visit, null)) {
                    return Optional.of(visit);
                }
            }
            step.sequel().run();
        }
        return Optional.empty();
    }

    /** The one under way. Any thread may ask. */
    @Nullable
    Visit visit() {
        return visiting.get();
    }

    /** Unless that visit has ended, takes the round from its thread, and its write out of the round. It must then be run again. */
    boolean leaveBehind(Visit visit) {
        if (!visiting.compareAndSet(visit, null)) {
            return false;
        }
        if (visit.write() != null) {
            steps.removeIf(step -> step.visit() != null && step.visit().log().equals(visit.log()));
            writes.removeIf(write -> write.segments().equals(visit.log()));
        }
        return true;
    }

    /** Once it has run to its end, each of these is durable or has failed. */
    List<LogWrite> writes() {
        return writes;
    }

    private void add(LogWrite write, Segments.Step work, Segments.Step sequel) {
        steps.add(new Step(new Visit(write.segments(), write, work), sequel));
    }

    /** One overdue log is synced in a round, so that no round waits for all of them. */
    private void keepUp() throws IOException {
        if (writes.isEmpty()) {
            journal.padIfDue();
        }
        Segments overdue = journal.overdue();
        if (overdue != null) {
            steps.add(new Step(new Visit(overdue, null, overdue::syncAndNoteEnd), () -> journal.settled(overdue)));
        }
    }
}
