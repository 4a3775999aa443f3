package dev.stillframe.core.chain;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.cache.RowCache;
import dev.stillframe.core.call.Refusal;
import dev.stillframe.core.catalog.Catalog;
import dev.stillframe.core.codec.Codec;
import dev.stillframe.core.ledger.StateKeys;
import dev.stillframe.core.metrics.Counter;
import dev.stillframe.core.wire.Decoder;
import dev.stillframe.core.wire.Encoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The results of earlier calls, each with its {@link Lineage}. A read is a function of its argument and of the tables
 * that it and its callees read, so its result stands for as long as none of those tables changes. A result that is
 * reused counts against its new chain's limits exactly as the calls would have.
 */
final class Results {
    private static final int MOST_ARGUMENT_BYTES = 1 << 10;
    private static final int MOST_RESULT_BYTES = 16 << 10;

    /** Results belong to no one group, so all are filed under this. */
    private static final int NO_GROUP = 0;

    /** A call that was looked for in vain, and whose result may be kept. */
    record Miss(Yield yield, byte[] key, int hash) {}

    private final RowCache cache;
    private final Map<ServiceMethod, Yield> yields = new HashMap<>();
    private final Encoder scratch = new Encoder();
    private Catalog newest = Catalog.EMPTY;
    private long nextId;

    Results(long bytes) {
        this.cache = new RowCache(bytes, false);
    }

    /** It would otherwise keep a release that has been replaced from being unloaded. No id is given out twice. */
    void forgetUnless(Catalog catalog) {
        if (catalog != newest) {
            newest = catalog;
            yields.clear();
        }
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
        Object argument = call.invocation.argument();
        if (!yield.takeTry() || !method.argument().weighsAtMost(argument, MOST_ARGUMENT_BYTES)) {
            return false;
        }
        scratch.truncate(0).varint(yield.id).varint(call.invocation.shard().index());
        method.argument().write(argument, scratch);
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
        Codec codec = call.invocation.method().result();
        Lineage lineage = Lineage.of(call);
        if (lineage == null
                || !lineage.isWorthKeeping(call.chain.source())
                || !codec.weighsAtMost(value, MOST_RESULT_BYTES)) {
            miss.yield().refused();
            return;
        }
        lineage.write(scratch.truncate(0));
        codec.write(value, scratch);
        cache.putUnguarded(NO_GROUP, miss.key(), miss.hash(), scratch.toBytes(), lineage.frame());
        miss.yield().kept();
    }

    private static boolean adopt(Call call, Decoder entry, Yield yield) {
        int length = entry.below(entry.remaining() + 1) - 1;
        Decoder in = new Decoder(entry.buffer(), entry.position(), length);
        Lineage lineage = Lineage.read(in);
        if (!lineage.standsFor(call) || !lineage.enterGroups(call)) {
            return false;
        }
        Object value;
        try {
            value = call.convertResult(codec -> rebuild(call, codec, in));
        } catch (Refusal _) {
            return false;
        }
        Chain chain = call.chain;
        yield.saved(lineage.work());
        chain.chains().counters().add(Counter.SUB_READS_REUSED, lineage.subReads());
        call.lineage = lineage;
        if (lineage.chargeTo(call) && chain.hold(call, 2L * length)) {
            call.finish(value, null);
        }
        return true;
    }

    /** A record's constructor that altered its own output would make the copy differ from what the method returned. */
    private static @Nullable Object rebuild(Call call, Codec codec, Decoder in) {
        var program = call.invocation.shard().program();
        long stepsLeft = program.stepsLeft();
        int start = in.position();
        Object value = codec.read(in);
        if (program.stepsLeft() != stepsLeft
                && !Arrays.equals(codec.toBytes(value), Arrays.copyOfRange(in.buffer(), start, in.position()))) {
            throw new IllegalStateException("a constructor changed the value");
        }
        return value;
    }
}
