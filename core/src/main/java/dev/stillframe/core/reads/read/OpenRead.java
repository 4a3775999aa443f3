package dev.stillframe.core.reads.read;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Work from its arrival at an {@link Intake} until its outcome, whichever threads run it meanwhile. */
final class OpenRead {
    enum State {
        /** It waits for its turn. */
        QUEUED,
        /** It waits for a stall of its like to end. */
        HELD,
        /** The intake's lane has a task for it. */
        BEGUN,
        /** It has stalled a lane, which now runs nothing else. */
        ALONE,
        ANSWERED
    }

    final Work work;
    final Task.Sender sender;
    final long arrivedAt;
    final long deadlineAt;
    final Consumer<Outcome> done;

    /** Whether it is long, and updates have precedence over it. Set before any lane sees it. */
    boolean givesWay;

    /** The thread that has the intake owns this. */
    State state = State.QUEUED;

    /** Tells a peer that has sent it what it waits for. The replica's thread owns this. */
    Runnable report = () -> {};

    // Its neighbours among the {@link BegunReads}, if it is one.
    @Nullable
    OpenRead earlier;

    @Nullable
    OpenRead later;

    /** Its latest run. */
    volatile @Nullable Task task;

    OpenRead(Work work, Task.Sender sender, long arrivedAt, long deadlineAt, Consumer<Outcome> done) {
        this.work = work;
        this.sender = sender;
        this.arrivedAt = arrivedAt;
        this.deadlineAt = deadlineAt;
        this.done = done;
    }

    /** On the replica's thread: the groups that an inquiry may be waiting for. */
    List<Integer> awaitedGroups() {
        return task instanceof InquiryTask inquiry ? inquiry.awaitedGroups() : List.of();
    }

    String name() {
        return work.request().service() + "." + work.request().method();
    }
}
