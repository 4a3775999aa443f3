package dev.stillframe.core.reads.chain;

import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.runtime.call.Failure;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Whether one chain may go on, what it waits for, and what it has used. All of the chain's parts share it. */
final class ChainState {
    /** About what the platform spends on a run, in steps. */
    static final int RUN_EFFORT = 100;

    final Terms terms;
    final Extras extras;
    final Budget spent = new Budget(0, 0, 0);
    final Reservation memory;

    /** Of the rows that its finished calls read, and those that made it too long. For one that moved, all that it allocated stands in. */
    long rowBytes;

    /** Whether a call has asked for the time on this node. */
    boolean toldTime;

    private final Runnable wake;
    private final Supplier<String> path;
    private @Nullable Failure refusal;

    /** The fetches, moves and consensus rounds that the next pass needs. */
    private int awaited;

    private long effortLeft;
    private boolean running = true;
    private boolean tooLong;
    private boolean ended;

    ChainState(Terms terms, Extras extras, Reservation memory, Runnable wake, Supplier<String> path) {
        this.terms = terms;
        this.extras = extras;
        this.memory = memory;
        this.wake = wake;
        this.path = path;
        this.effortLeft = extras.mostEffort();
    }

    /** Whether calls may still run. Once it is false, each returns as soon as it needs a callee. */
    boolean isRunning() {
        return running;
    }

    boolean hasEnded() {
        return ended;
    }

    boolean isTooLong() {
        return tooLong;
    }

    @Nullable
    Failure refusal() {
        return refusal;
    }

    /** Stops every call. The refusal stands once the code that caused it is confirmed. */
    void refuse(Failure failure) {
        if (running) {
            refusal = failure;
            running = false;
        }
    }

    /** Gives back all that it has drawn from the budget. */
    void refund() {
        spend(-spent.subReads(), -spent.steps(), -spent.bytes());
        rowBytes = 0;
    }

    void forgetRefusal() {
        refusal = null;
        running = !ended && !tooLong;
    }

    void end() {
        ended = true;
        running = false;
    }

    void abort(Failure failure) {
        if (!ended) {
            refusal = failure;
            end();
            wake.run();
        }
    }

    /** Returns false if no pass can run now. A pass counts as awaited, so that what arrives during it wakes nobody. */
    boolean beginPass() {
        boolean due = awaited == 0 && !ended && !tooLong;
        awaited += due ? 1 : 0;
        return due;
    }

    void endPass() {
        awaited--;
    }

    /** Holds the next pass back until there has been one more {@link #arrived}. */
    void await() {
        awaited++;
    }

    void arrived() {
        if (awaited <= 0) {
            throw new IllegalStateException("something arrived that no chain awaited");
        }
        if (--awaited == 0 && !ended) {
            wake.run();
        }
    }

    void spend(long subReads, long steps, long bytes) {
        spent.add(subReads, steps, bytes);
        terms.budget().add(-subReads, -steps, -bytes);
    }

    /** Has all of its memory counted, with so much more that has come between passes. */
    void holdFetched(long bytes) {
        if (!memory.add(bytes) || !memory.settle()) {
            abortAsFull();
        }
    }

    void abortAsFull() {
        abort(memory.full(path.get()));
    }

    /** The steps that the next run may take before the chain is too long for its thread. */
    long effortLeft() {
        return effortLeft;
    }

    /** A scan of more bytes than this makes the chain too long for its thread, and so need not go on. */
    long rowBytesWithinEffort() {
        return (Math.clamp(effortLeft, 0, Integer.MAX_VALUE) + 1L) * ReadRun.ROW_BYTES_PER_STEP;
    }

    /** Counts a run, finished or not, against the effort that its thread allows. */
    void ran(long steps) {
        effortLeft -= RUN_EFFORT + steps;
        if (effortLeft < 0) {
            stopAsTooLong();
        }
    }

    void stopAsTooLong() {
        if (running) {
            tooLong = true;
            running = false;
        }
    }
}
