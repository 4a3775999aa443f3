package dev.stillframe.core.reads.chain;

import dev.stillframe.core.app.Allowance;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.host.ServiceLog;
import dev.stillframe.core.runtime.metrics.Counters;
import java.util.Arrays;
import java.util.function.LongSupplier;

/** Starts the chains of one thread, and holds what they share. */
public final class Chains {
    final Settings settings;
    final Limits limits;
    final long mostDepth;
    final long mostValueBytes;
    final Source source;
    final Footprint footprint;
    final Counters counters;
    final LongSupplier clock;
    final ServiceLog log;

    /** A thread runs one path of calls at a time, so each depth needs only one. */
    private final Allowance[] allowances;

    final Prefetcher prefetcher = new Prefetcher();

    /** The key that a run is looking for. */
    final Encoder key = new Encoder();

    /** {@code clock} is monotonic, in microseconds. */
    public Chains(
            Settings settings,
            Source source,
            Footprint footprint,
            Counters counters,
            LongSupplier clock,
            ServiceLog log) {
        this.settings = settings;
        this.limits = settings.limits();
        this.mostDepth = limits.get(Limit.CALL_DEPTH);
        this.mostValueBytes = limits.get(Limit.VALUE_BYTES);
        this.source = source;
        this.footprint = footprint;
        this.counters = counters;
        this.clock = clock;
        this.log = log;
        this.allowances = new Allowance[Math.toIntExact(mostDepth) + 1];
        Arrays.setAll(allowances, _ -> new Allowance(0, 0));
    }

    /**
     * Makes a chain, which runs nothing until it is {@linkplain Chain#advance advanced}.
     *
     * @param wake is called when a chain that waits can go on
     */
    public Chain start(Terms terms, Extras extras, Chain.Opening opening, Runnable wake) {
        return new Chain(this, terms, extras, opening, wake);
    }

    /** Drops what has been learnt of the code, so that a release that was replaced can be unloaded. */
    public void forgetCode() {
        prefetcher.forget();
    }

    /** The group that a node prefers for a read that may run on any shard, and asks whether a method exists. */
    public static int homeGroup(Settings settings) {
        return settings.hasGroup()
                ? settings.group()
                : settings.topology().groupNumbers().getFirst();
    }

    Allowance allowanceAt(int depth) {
        return allowances[depth];
    }
}
