package dev.stillframe.core.reads.chain;

import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.runtime.host.ServiceLog;
import dev.stillframe.core.runtime.metrics.Counters;
import java.util.function.LongSupplier;

/** Starts the chains of one thread. */
public final class Chains {
    private final ChainHost host;

    /** {@code clock} is monotonic, in microseconds. */
    public Chains(
            Settings settings, Source source, Memory memory, Counters counters, LongSupplier clock, ServiceLog log) {
        this.host = new ChainHost(settings, source, memory, counters, clock, log);
    }

    /**
     * Makes a chain, which runs nothing until it is {@linkplain Chain#advance advanced}.
     *
     * @param wake is called when a chain that waits can go on
     */
    public Chain start(Terms terms, Extras extras, Chain.Opening opening, Runnable wake) {
        return new Chain(host, terms, extras, opening, wake);
    }

    /** Drops what has been learnt of the code, so that a release that was replaced can be unloaded. */
    public void forgetCode() {
        host.forgetCode();
    }

    /** The group that a node prefers for a read that may run on any shard, and asks whether a method exists. */
    public static int homeGroup(Settings settings) {
        return ChainHost.homeGroup(settings);
    }
}
