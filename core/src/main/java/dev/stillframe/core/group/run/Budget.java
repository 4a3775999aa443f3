package dev.stillframe.core.group.run;

import dev.stillframe.core.app.Allowance;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.sandbox.NamesOfZones;
import org.jspecify.annotations.Nullable;

/** Amounts of what a request is limited in: what it has left, or what a part of it has spent. */
public final class Budget {
    private long subReads;
    private long steps;
    private long bytes;

    public Budget(long subReads, long steps, long bytes) {
        this.subReads = subReads;
        this.steps = steps;
        this.bytes = bytes;
    }

    /** What one request may spend. */
    public static Budget of(Limits limits) {
        return new Budget(limits.get(Limit.SUB_READS), limits.get(Limit.STEPS), limits.get(Limit.ALLOCATION_BYTES));
    }

    public static Budget read(Decoder in) {
        return new Budget(in.varint(), in.varint(), in.varint());
    }

    public void write(Encoder out) {
        out.varint(subReads).varint(steps).varint(bytes);
    }

    public Budget copy() {
        return new Budget(subReads, steps, bytes);
    }

    public long subReads() {
        return subReads;
    }

    public long steps() {
        return steps;
    }

    public long bytes() {
        return bytes;
    }

    public void add(long moreSubReads, long moreSteps, long moreBytes) {
        subReads += moreSubReads;
        steps += moreSteps;
        bytes += moreBytes;
    }

    public boolean covers(Budget spent) {
        return subReads >= spent.subReads && steps >= spent.steps && bytes >= spent.bytes;
    }

    public Allowance allowance() {
        return new Allowance(steps, bytes);
    }

    /** The limit of which less than nothing is left, if any. */
    public @Nullable Limit overdrawn() {
        if ((subReads | steps | bytes) >= 0) {
            return null;
        }
        return subReads < 0 ? Limit.SUB_READS : steps < 0 ? Limit.STEPS : Limit.ALLOCATION_BYTES;
    }

    public static Failure over(Limit limit, Limits limits, String path) {
        return new Failure(
                Code.OVER_BUDGET,
                path + " went over the limit on " + limit.meaning() + " (" + limits.describe(limit) + ")");
    }

    public static Failure over(Allowance.Exceeded exceeded, Limits limits, String path) {
        return switch (exceeded) {
            case STEPS -> over(Limit.STEPS, limits, path);
            case ALLOCATION -> over(Limit.ALLOCATION_BYTES, limits, path);
            case HEAP ->
                new Failure(
                        Code.OVER_BUDGET,
                        path
                                + " decodes more than fits in its share of the heap: take less at a time, or give the nodes a larger heap");
            case STACK -> new Failure(Code.OVER_BUDGET, path + " recursed past the limit on stack depth");
            case NAMES_OF_ZONES -> new Failure(Code.SERVICE_ERROR, path + " was refused, since " + NamesOfZones.ADVICE);
        };
    }
}
