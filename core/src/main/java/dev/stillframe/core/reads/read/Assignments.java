package dev.stillframe.core.reads.read;

import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The work that the replica's thread has given to this node's lanes: what peers relay, the reads of its own updates, and
 * what has proved too long for an ordinary lane. A lane's thread may stall, so each piece is also timed here.
 */
final class Assignments {
    /** Clients' reads on the slow lanes. Each may take tens of milliseconds, so more could only miss their deadlines. */
    private static final int MOST_LONG_READS = 32;

    /** A lane that is merely busy answers within this time of a deadline. */
    private static final long GRACE_MICROS = 10_000;

    /** So many in a row go to one lane, which is then woken once and answers them in one batch. */
    private static final int TOGETHER = 4;

    private static final class Assignment {
        final Work work;
        final Task.Sender sender;
        final long startedAt;
        final long deadlineAt;
        final boolean slow;
        final Consumer<Outcome> done;

        @Nullable
        Lane lane;

        @Nullable
        Task task;

        Assignment(
                Work work, Task.Sender sender, long startedAt, long deadlineAt, boolean slow, Consumer<Outcome> done) {
            this.work = work;
            this.sender = sender;
            this.startedAt = startedAt;
            this.deadlineAt = deadlineAt;
            this.slow = slow;
            this.done = done;
        }

        boolean isLongRead() {
            return slow && work instanceof Work.Read;
        }
    }

    private final Node node;

    private final List<Lane> lanes = new ArrayList<>();
    private final Set<Assignment> open = new LinkedHashSet<>();
    private final StalledCalls stalled = new StalledCalls();
    private @Nullable Lane last;
    private boolean hadLanes;
    private int longReads;
    private long nextDueAt = Long.MAX_VALUE;

    Assignments(Node node) {
        this.node = node;
    }

    void add(Lane lane) {
        lanes.add(lane);
        hadLanes = true;
    }

    boolean hasHadLanes() {
        return hadLanes;
    }

    List<Lane> lanes() {
        return lanes;
    }

    /** Gives a lane no more, and what it had to the others, but for the call that keeps its thread. */
    void retire(Lane lane) {
        if (lanes.remove(lane)) {
            stalled.add(lane, node.now());
        }
        last = null;
        for (Assignment assignment : open) {
            if (assignment.lane == lane && !isRunning(assignment)) {
                assignment.lane = null;
            }
        }
        nextDueAt = 0;
    }

    /** {@code done} is called once, by the deadline. The result says which task has the work, once one does. */
    Supplier<@Nullable Task> assign(Work work, Task.Sender sender, long deadlineAt, Consumer<Outcome> done) {
        return start(new Assignment(work, sender, node.now(), deadlineAt, false, done));
    }

    Supplier<@Nullable Task> assignSlow(Work work, Task.Sender sender, long deadlineAt, Consumer<Outcome> done) {
        Assignment assignment = new Assignment(work, sender, node.now(), deadlineAt, true, done);
        if (assignment.isLongRead() && longReads >= MOST_LONG_READS) {
            String why = nameOf(work) + " runs long, and this node has " + MOST_LONG_READS + " such reads under way";
            done.accept(Outcome.refused(new Failure(Code.OVERLOADED, why)));
            return () -> null;
        }
        return start(assignment);
    }

    void turn() {
        if (open.isEmpty() || !node.timers().isDue(nextDueAt)) {
            return;
        }
        nextDueAt = Long.MAX_VALUE;
        for (Assignment assignment : List.copyOf(open)) {
            if (node.now() >= assignment.deadlineAt + GRACE_MICROS) {
                end(assignment, Outcome.refused(lateness(assignment)));
            } else if (assignment.lane == null && isHopeless(assignment)) {
                end(assignment, Outcome.refused(keepsAThread(assignment)));
            } else if (assignment.lane == null) {
                give(assignment);
            } else {
                nextDueAt = Math.min(nextDueAt, assignment.deadlineAt + GRACE_MICROS);
            }
        }
        node.timers().wakeAt(nextDueAt);
    }

    void codeChanged() {
        stalled.forget();
    }

    int count() {
        return open.size();
    }

    int longReads() {
        return longReads;
    }

    private Supplier<@Nullable Task> start(Assignment assignment) {
        open.add(assignment);
        longReads += assignment.isLongRead() ? 1 : 0;
        give(assignment);
        return () -> assignment.task;
    }

    /** The same call has already kept a thread for longer than this one may. */
    private boolean isHopeless(Assignment assignment) {
        return stalled.microsOf(assignment.work.request(), node.now())
                > Math.max(0, assignment.deadlineAt - assignment.startedAt);
    }

    /** A call waits while its like is stalled, so that repeats of it cost the node no more threads. */
    private void give(Assignment assignment) {
        boolean held = stalled.microsOf(assignment.work.request(), node.now()) != StalledCalls.NOT_STALLED;
        Lane lane = held ? null : leastBusy(assignment.slow);
        assignment.lane = lane;
        nextDueAt =
                Math.min(nextDueAt, lane == null ? node.now() + GRACE_MICROS : assignment.deadlineAt + GRACE_MICROS);
        if (lane != null) {
            lane.assigned++;
            assignment.task = lane.assign(
                    assignment.work,
                    assignment.sender,
                    assignment.deadlineAt,
                    outcome -> lane.toReplica(() -> {
                        lane.assigned--;
                        if (assignment.lane == lane) {
                            end(assignment, outcome);
                        }
                    }));
        }
    }

    /** Null while a lane that has stalled is being replaced. */
    private @Nullable Lane leastBusy(boolean slow) {
        Lane best = null;
        for (Lane lane : lanes) {
            if (lane.isSlow() == slow && (best == null || lane.assigned < best.assigned)) {
                best = lane;
            }
        }
        if (slow || best == null) {
            return best;
        }
        if (last != null && last.assigned > 0 && last.assigned < best.assigned + TOGETHER) {
            return last;
        }
        last = best;
        return best;
    }

    private void end(Assignment assignment, Outcome outcome) {
        if (open.remove(assignment)) {
            longReads -= assignment.isLongRead() ? 1 : 0;
            assignment.done.accept(outcome);
        }
    }

    /** A call that has kept a thread for most of its time gets a code that no client tries again on another node. */
    private Failure lateness(Assignment assignment) {
        Task task = assignment.task;
        return task != null && isRunning(assignment) && task.hasKeptItsThread(node.now())
                ? keepsAThread(assignment)
                : new Failure(Code.DEADLINE, nameOf(assignment.work) + " missed its deadline, waiting for a thread");
    }

    private static Failure keepsAThread(Assignment assignment) {
        return new Failure(
                Code.OVER_BUDGET,
                nameOf(assignment.work)
                        + " keeps a thread for longer than its deadline: give it less to do in one call");
    }

    private static boolean isRunning(Assignment assignment) {
        return assignment.lane != null && assignment.task != null && assignment.lane.isRunning(assignment.task);
    }

    private static String nameOf(Work work) {
        return work.request().service() + "." + work.request().method();
    }
}
