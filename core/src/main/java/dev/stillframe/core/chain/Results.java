package dev.stillframe.core.chain;

import dev.stillframe.core.app.Allowance;
import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.cache.RowCache;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.ledger.StateKeys;
import dev.stillframe.core.metrics.Counter;
import dev.stillframe.core.wire.Decoder;
import dev.stillframe.core.wire.Encoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The results of earlier calls, each with its {@link Lineage}. A read is a function of its argument and of the tables
 * that it and its callees read, so its result stands for as long as none of those tables changes. A result that is
 * reused counts against its new chain's limits exactly as the calls would have.
 */
final class Results {
    private static final int MOST_ARGUMENT_BYTES = 1 << 10;
    private static final int MOST_RESULT_BYTES = 16 << 10;

    /** What reading a result back may cost beyond what its calls did, for records that are constants. */
    private static final long SPARE_STEPS = 500;

    private static final long SPARE_BYTES = 4 << 10;

    /** Results belong to no one group, so all are filed under this. */
    private static final int NO_GROUP = 0;

    /** A call that was looked for in vain, and whose result may be kept. */
    record Miss(Yield yield, byte[] key, int hash) {}

    private final RowCache cache;
    private final Map<ServiceMethod, Yield> yields = new HashMap<>();
    private final Encoder scratch = new Encoder();
    private final Allowance allowance = new Allowance(0, 0);
    private long nextId;

    Results(long bytes) {
        this.cache = new RowCache(bytes, false);
    }

    /** Makes every result so far unreachable, since no id is given out twice. */
    void forget() {
        yields.clear();
    }

    long usedBytes() {
        return cache.usedBytes();
    }

    /** Ends a call that has not begun with an earlier one's result, and returns whether there was one. */
    boolean reuse(Call call) {
        ServiceMethod method = call.invocation.method();
        Yield yield = yields.get(method);
        if (yield == null) {
            yield = new Yield(nextId++);
            yields.put(method, yield);
        }
        if (!yield.takeTry()) {
            return false;
        }
        scratch.truncate(0).varint(yield.id).varint(call.invocation.shard().index());
        if (!append(call, method.argument(), call.invocation.argument(), MOST_ARGUMENT_BYTES)) {
            return false;
        }
        byte[] key = scratch.toBytes();
        int hash = StateKeys.hash(key);
        Decoder entry = cache.find(NO_GROUP, key, hash, 0, call.group.frame());
        if (entry != null && adopt(call, entry, yield)) {
            return true;
        }
        call.miss = new Miss(yield, key, hash);
        return false;
    }

    /** Keeps the result of a call that was missed, if it is likely to be of use. */
    void keep(Call call, Miss miss, @Nullable Object value) {
        Lineage lineage = Lineage.of(call);
        if (lineage != null && lineage.isWorthKeeping(call.chain.source())) {
            lineage.write(scratch.truncate(0));
            if (append(call, call.invocation.method().result(), value, MOST_RESULT_BYTES)) {
                cache.putUnguarded(NO_GROUP, miss.key(), miss.hash(), scratch.toBytes(), lineage.frame());
                miss.yield().kept();
                return;
            }
        }
        miss.yield().refused();
    }

    /**
     * Writes a value to {@link #scratch}, unless it is too large or that runs service code, as a view of a sorted set
     * does. The run that is under way must not pay for that, or its limits would depend on this cache.
     */
    private boolean append(Call call, Codec codec, @Nullable Object value, long mostBytes) {
        allowance.reset(0, 0);
        return succeeds(call, () -> {
            if (!codec.weighsAtMost(value, mostBytes)) {
                return false;
            }
            codec.write(value, scratch);
            return true;
        });
    }

    private boolean adopt(Call call, Decoder entry, Yield yield) {
        int length = entry.below(entry.remaining() + 1) - 1;
        Decoder in = new Decoder(entry.buffer(), entry.position(), length);
        Lineage lineage = Lineage.read(in);
        Chain chain = call.chain;
        if (!lineage.standsFor(call) || !lineage.enterGroups(call)) {
            if (lineage.hasChangedAfter(lineage.frame(), chain.source())) {
                chain.chains().counters().increment(Counter.RESULTS_OUTDATED);
            }
            return false;
        }
        if (!rebuild(call, lineage, in)) {
            return false;
        }
        yield.saved(lineage.work());
        chain.chains().counters().add(Counter.SUB_READS_REUSED, lineage.subReads());
        call.lineage = lineage;
        if (lineage.chargeTo(call) && chain.hold(call, 2L * length)) {
            call.finish(call.value, null);
        }
        return true;
    }

    /**
     * Reads a result back into its call. No chain pays for its records' constructors, so they may use no more than its
     * calls did, and no more than a short run.
     */
    private boolean rebuild(Call call, Lineage lineage, Decoder in) {
        Program program = call.invocation.shard().program();
        Codec codec = call.invocation.method().result();
        long steps = Math.min(lineage.steps() + SPARE_STEPS, SlowLane.SHORT_RUN_STEPS);
        allowance.reset(steps, lineage.bytes() + SPARE_BYTES);
        boolean rebuilt = succeeds(call, () -> {
            long stepsLeft = program.stepsLeft();
            int start = in.position();
            call.value = codec.read(in);
            // A constructor that altered its own output would make the copy differ from what the method returned.
            return program.stepsLeft() == stepsLeft
                    || Arrays.equals(codec.toBytes(call.value), Arrays.copyOfRange(in.buffer(), start, in.position()));
        });
        call.chain.chains().countSteps(steps - allowance.steps());
        return rebuilt;
    }

    /** Does work that may run service code, within the {@link #allowance}. If it fails, the call simply runs. */
    private boolean succeeds(Call call, Supplier<Boolean> work) {
        try {
            return call.invocation.shard().program().metered(allowance, work);
        } catch (Throwable _) {
            // A constructor can throw an error, or a checked exception that it never declared.
            return false;
        }
    }
}
