package dev.stillframe.core.reads.chain;

import dev.stillframe.core.app.Allowance;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.reads.reuse.Charges;
import dev.stillframe.core.reads.reuse.Prices;
import dev.stillframe.core.sandbox.Meter;
import dev.stillframe.core.sandbox.NamesOfZones;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a compiled read has used. All of its calls share one run of the meter, which rows are charged to as well.
 *
 * <p>The general engine refuses a read when some part of it passes a limit. No part is larger than the whole, so a read whose
 * totals fit would not have been refused. Steps, bytes and calls are counted exactly, and memory is never counted too low.
 */
final class Spending {
    /** How much a read may allocate between two requests for the node's room. */
    private static final long ROOM_STEP_BYTES = 64 << 10;

    final Allowance allowance = new Allowance(0, 0, _ -> hold(this.meter.bytes()));

    private final CallStack stack;

    // The rest is of the read that is under way.
    private @Nullable ChainState chain;
    private Meter meter = Meter.current();
    private long firstSteps;
    private long firstBytes;
    private long firstCalls;
    private long callsLeft;
    private long rowBytes;
    private long heldBytes;

    /** The meter's bytes at which to ask for room again. */
    private long askAt;

    /** What rows take of the heap beyond what they are charged. */
    private long uncountedBytes;

    // What calls are charged that did not have to run.
    private long sparedSteps;
    private long sparedBytes;
    private long sparedCalls;

    /** Beyond calls, steps and the bytes of rows, by the {@link Prices}. */
    private long work;

    Spending(CallStack stack) {
        this.stack = stack;
        allowance.treat(NamesOfZones.REFUSED);
    }

    void begin(ChainState next, Meter current) {
        Budget budget = next.terms.budget();
        chain = next;
        meter = current;
        firstSteps = Math.min(budget.steps(), next.effortLeft());
        firstBytes = budget.bytes();
        // The chain has paid for its first call.
        firstCalls = budget.subReads() + 1;
        callsLeft = firstCalls;
        askAt = firstBytes - ROOM_STEP_BYTES;
        rowBytes = 0;
        heldBytes = 0;
        uncountedBytes = 0;
        sparedSteps = 0;
        sparedBytes = 0;
        sparedCalls = 0;
        work = 0;
        allowance.reset(firstSteps, firstBytes);
        current.mostAsked = 0;
    }

    void end() {
        chain = null;
    }

    /** Counts a call, and returns false if it is one too many. */
    boolean call() {
        return --callsLeft >= 0;
    }

    /** Stops a read that is about to make more calls than it may. */
    void requireCalls(int more) {
        if (more > callsLeft) {
            throw meter.abort();
        }
    }

    /** A scan that has passed this size is not paid for, and so need not go on. */
    long mostRowBytes() {
        return Math.min(meter.bytes(), chain().rowBytesWithinEffort());
    }

    /** Pays for a small row before it is decoded. */
    void row(int bytes) {
        work += Prices.LOOKUP;
        rowBytes += bytes;
        meter.take(bytes);
        keepRoom();
    }

    /** Pays for any rows before they are decoded. */
    void rows(long bytes, long moreHeapBytes) {
        boolean affordable = bytes <= Math.min(mostRowBytes(), Integer.MAX_VALUE);
        uncountedBytes += moreHeapBytes;
        if (!affordable) {
            rowBytes += bytes;
            throw meter.abort();
        }
        row((int) bytes);
    }

    void spare(long steps, long bytes) {
        sparedSteps += steps;
        sparedBytes += bytes;
    }

    /** Charges for a call that is reused. */
    void spare(Charges charges) {
        spare(charges.steps(), charges.bytes());
        sparedCalls += charges.calls();
        callsLeft -= charges.calls();
        uncountedBytes += charges.heapBytes();
        meter.mostAsked = Math.max(meter.mostAsked, charges.mostAsked());
        requireCalls(0);
    }

    void addWork(long more) {
        work += more;
    }

    // While the meter runs: what the read has been charged so far.

    long calls() {
        return firstCalls - callsLeft;
    }

    long steps() {
        return firstSteps - meter.steps() + sparedSteps;
    }

    long bytes() {
        return firstBytes - meter.bytes() + sparedBytes;
    }

    Charges soFar(int depth, int methods) {
        return new Charges(
                calls(),
                steps(),
                bytes(),
                heapBytes(meter.bytes()),
                meter.mostAsked,
                depth,
                methods,
                work
                        + rowBytes
                        + (calls() - sparedCalls) * Prices.CALL
                        + (firstSteps - meter.steps()) / Prices.STEPS_PER_NANO);
    }

    /** Now and then, has what has been allocated counted against the node's room, and the work against the thread's effort. */
    void keepRoom() {
        if (meter.bytes() < askAt) {
            requireRoom();
        }
    }

    void requireRoom() {
        if (hasUsedItsEffort() || !hold(meter.bytes())) {
            throw meter.abort();
        }
    }

    long rowBytes() {
        return rowBytes;
    }

    /** Once the run has been stopped: whether it needs more effort than its thread allows. */
    boolean isTooLong() {
        return hasUsedItsEffort()
                || (allowance.exceeded() == Allowance.Exceeded.STEPS
                        && firstSteps < chain().terms.budget().steps());
    }

    /** Once the run has ended: charges the chain's first call for all, or returns false if that might have been refused. */
    boolean settle(CallTree tree, Call first) {
        long calls = firstCalls - callsLeft - 1;
        long steps = firstSteps - allowance.steps() + sparedSteps;
        long bytes = firstBytes - allowance.bytes() + sparedBytes;
        if (!chain().terms.budget().covers(new Budget(calls, steps + meter.mostAsked, bytes))
                || !hold(allowance.bytes())) {
            return false;
        }
        if (!tree.charge(first, calls, steps, bytes)) {
            throw new IllegalStateException("a compiled read was refused what its budget covers");
        }
        chain().rowBytes += rowBytes;
        return true;
    }

    /** Gives back the room of a run that has come to nothing. */
    void release() {
        chain().memory.subtract(heldBytes);
        // At once, or the general engine would find the room taken by its own read.
        var _ = chain().memory.settle();
    }

    /** The platform's own work. The meter bounds the service's. */
    private boolean hasUsedItsEffort() {
        return (calls() - sparedCalls - 1) * ChainState.RUN_EFFORT + rowBytes / ReadRun.ROW_BYTES_PER_STEP
                > chain().effortLeft();
    }

    private boolean hold(long bytesLeft) {
        long bytes = calls() * CallTree.CALL_BYTES + heapBytes(bytesLeft) + 2L * stack.argumentBytes();
        long more = Math.max(0, bytes - heldBytes);
        heldBytes += more;
        askAt = bytesLeft - ROOM_STEP_BYTES;
        return chain().memory.add(more);
    }

    private long heapBytes(long bytesLeft) {
        return firstBytes - bytesLeft + uncountedBytes + allowance.builtBytes();
    }

    private ChainState chain() {
        return Objects.requireNonNull(chain);
    }
}
