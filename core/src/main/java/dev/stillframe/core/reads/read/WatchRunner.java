package dev.stillframe.core.reads.read;

import dev.stillframe.core.reads.watch.Observation;
import dev.stillframe.core.reads.watch.WatchLane;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.frame.Choice;
import dev.stillframe.core.runtime.frame.Verdict;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * Has the runs of one lane's watches done. They queue with clients' reads, but only a few at a time, so a client waits behind no
 * more than those. When the lane has its few, the node's other lanes get the rest.
 */
final class WatchRunner implements WatchLane {
    private static final int FEW = 16;
    private static final int MOST_UNDER_WAY = 512;

    /** Runs that have left the queue and take longer are waiting for rows, and need not hold up the others. */
    private static final long WAITING_MICROS = 20_000;

    /** So that watches leave most of the room to reads. */
    private static final int MOST_AWAITING_FRAMES = Reads.MOST_AWAITING_FRAMES / 4;

    /** The runs that one intake was last given. */
    private static final class Batch {
        int open;
        long grownAt;
    }

    private final Reads reads;
    private final Intake own;

    /** Its own comes first. */
    private final List<Intake> intakes = new ArrayList<>();

    private final List<Batch> batches = new ArrayList<>();
    private int underWay;
    private int next;

    WatchRunner(Reads reads, Intake own) {
        this.reads = reads;
        this.own = own;
        reads.assignments.intakes().stream().filter(intake -> !intake.slow).forEach(intakes::add);
        // Clients are gathered on the first lanes, so the last are the likeliest to be idle.
        Collections.reverse(intakes);
        intakes.remove(own);
        intakes.addFirst(own);
        intakes.forEach(_ -> batches.add(new Batch()));
    }

    @Override
    public boolean hasRoom(long now) {
        for (next = 0; underWay < MOST_UNDER_WAY && next < intakes.size(); next++) {
            Batch batch = batches.get(next);
            if (batch.open < FEW) {
                return true;
            }
            if (now - batch.grownAt > WAITING_MICROS && intakes.get(next).queuedCount() == 0) {
                batches.set(next, new Batch());
                return true;
            }
        }
        return false;
    }

    @Override
    public void run(Request read, long frame, long now, Consumer<Observation> ended, Consumer<Failure> refused) {
        Intake intake = intakes.get(next);
        Batch batch = batches.get(next);
        batch.open++;
        batch.grownAt = now;
        underWay++;
        Consumer<Outcome> done = outcome -> {
            batch.open--;
            underWay--;
            if (outcome instanceof Outcome.Observed(Observation observation)) {
                ended.accept(observation);
            } else {
                refused.accept(
                        outcome instanceof Outcome.Replied(Failure failure, int _)
                                ? failure
                                : new Failure(Code.UNAVAILABLE, "no node could run the watched read"));
            }
        };
        var work = new Work.Watched(read, frame);
        long deadlineAt = now + read.allowedMicros(reads.node.limits());
        if (intake == own) {
            own.admit(new OpenRead(work, Task.Sender.LOCAL, now, deadlineAt, done), now);
        } else {
            intake.post(new OpenRead(
                    work, Task.Sender.LOCAL, now, deadlineAt, outcome -> own.post(() -> done.accept(outcome))));
        }
    }

    @Override
    public void awaitFrame(Choice choice, long untilMicros, Consumer<Verdict> done) {
        Consumer<Verdict> back = verdict -> own.post(() -> done.accept(verdict));
        own.toReplica(() -> {
            if (reads.frames.count() < MOST_AWAITING_FRAMES) {
                reads.frames.await(choice, untilMicros, back);
            } else {
                back.accept(Verdict.REFUSE);
            }
        });
    }

    @Override
    public void wake() {
        own.lane().thread().wake();
    }
}
