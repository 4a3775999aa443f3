package dev.stillframe.core.updates.propose;

import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.Job;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A leader's jobs of one kind, oldest first. It belongs to whoever the {@link WorkerHandoff} says. */
final class JobQueue {
    /** The place of a client's update that has not begun. Which update gets it is decided only when its time has come. */
    private record Turn(WaitingRoom room) implements Job {
        @Override
        public boolean attempt(BlockBuilder builder) {
            throw new IllegalStateException("a turn was not given to any update");
        }
    }

    private final Consumer<Job> ended;
    private final ArrayDeque<Job> unattempted = new ArrayDeque<>();
    private final List<Job> waiting = new ArrayList<>();
    private final List<Job> movedOn = new ArrayList<>();
    private final List<Job> over = new ArrayList<>();
    private int size;

    /** Stalled jobs may be many and costly to try, so while others are left over, they get only every second open block. */
    private boolean skipsStalled;

    private boolean metStalled;

    /** {@code ended} hears on the replica's thread of each job that is over. */
    JobQueue(Consumer<Job> ended) {
        this.ended = ended;
    }

    void add(Job job) {
        unattempted.add(job);
        size++;
    }

    /** There must always be as many turns as that room has updates. */
    void addTurnOf(WaitingRoom room) {
        add(new Turn(room));
    }

    /** Takes away the last ones, between open blocks. */
    void removeTurns(int count) {
        List<Job> others = new ArrayList<>();
        for (int left = count; left > 0; ) {
            Job last = unattempted.removeLast();
            if (last instanceof Turn) {
                left--;
            } else {
                others.add(last);
            }
        }
        unattempted.addAll(others.reversed());
        size = unattempted.size();
    }

    /** The replica's thread may ask at any time. */
    int size() {
        return size;
    }

    Iterable<Job> jobs() {
        return unattempted;
    }

    /** Offers an open block to the jobs until it is full. After a stall, this goes on with the job that stalled. */
    void attempt(BlockBuilder builder) {
        attempt(builder, job -> !skipsStalled || !job.isStalled());
    }

    /** The other jobs wait. */
    void attempt(BlockBuilder builder, Predicate<Job> which) {
        while (!unattempted.isEmpty() && !builder.isFull()) {
            WaitingRoom room = unattempted.element() instanceof Turn turn ? turn.room() : null;
            if (room != null) {
                unattempted.remove();
                unattempted.addFirst(room.draw(builder));
            }
            metStalled |= unattempted.element().isStalled();
            boolean done =
                    which.test(unattempted.element()) && unattempted.element().attempt(builder);
            if (room != null) {
                room.charge(builder);
            }
            Job job = unattempted.remove();
            (done ? over : job.hasMovedOnIn(builder) ? movedOn : waiting).add(job);
        }
    }

    boolean hasUnattempted() {
        return !unattempted.isEmpty();
    }

    /** Ends an open block's attempts, and returns for how many jobs it had no room, apart from those that are stalled. */
    int settle(BlockBuilder builder) {
        int leftOver = countUnstalled(unattempted);
        if (hasUnattempted() && !skipsStalled) {
            movedOn.addAll(take(waiting, Job::isStalled));
        }
        skipsStalled = !skipsStalled && metStalled && leftOver > 0;
        metStalled = false;
        List<Job> gone = List.copyOf(over);
        unattempted.addAll(movedOn);
        movedOn.clear();
        putFirst(waiting);
        waiting.clear();
        over.clear();
        gone.forEach(ended);
        builder.whenDiscarded(() -> putFirst(gone));
        return leftOver;
    }

    /** Between open blocks. */
    void bringForward(Predicate<Job> which) {
        putFirst(take(unattempted, which));
    }

    private static int countUnstalled(Collection<Job> jobs) {
        int count = 0;
        for (Job job : jobs) {
            count += job.isStalled() ? 0 : 1;
        }
        return count;
    }

    private static List<Job> take(Collection<Job> jobs, Predicate<Job> which) {
        List<Job> taken = jobs.stream().filter(which).toList();
        jobs.removeIf(which);
        return taken;
    }

    /** Between open blocks. */
    void putFirst(List<Job> jobs) {
        jobs.reversed().forEach(unattempted::addFirst);
        size = unattempted.size();
    }
}
