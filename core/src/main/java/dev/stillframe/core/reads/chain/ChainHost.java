package dev.stillframe.core.reads.chain;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Placement;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.runtime.host.ServiceLog;
import dev.stillframe.core.runtime.metrics.Counters;
import dev.stillframe.core.runtime.metrics.OwnCounts;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** What the chains of one thread share. */
final class ChainHost {
    private static final int MOST_PLACEMENTS = 256;

    final Settings settings;
    final Limits limits;
    final int mostDepth;
    final long mostValueBytes;
    final Source source;
    final Memory memory;
    final OwnCounts counters;
    final LongSupplier clock;
    final ServiceLog log;
    final Prefetcher prefetcher = new Prefetcher();

    /** The key that a run is looking for. */
    final Encoder key = new Encoder();

    /** The rows that a run has just scanned. */
    final ScannedRows scanned;

    final CompiledRun compiled;

    private final Map<Placement, LinkedCode> linked = new HashMap<>();

    ChainHost(Settings settings, Source source, Memory memory, Counters counters, LongSupplier clock, ServiceLog log) {
        this.settings = settings;
        this.limits = settings.limits();
        this.mostDepth = Math.toIntExact(limits.get(Limit.CALL_DEPTH));
        this.mostValueBytes = limits.get(Limit.VALUE_BYTES);
        this.source = source;
        this.memory = memory;
        this.scanned = new ScannedRows(memory);
        this.counters = counters.newPart();
        this.clock = clock;
        this.log = log;
        this.compiled = new CompiledRun(this);
    }

    LinkedCode codeOf(Shard shard) {
        LinkedCode known = linked.get(shard.placement());
        if (known == null) {
            if (linked.size() == MOST_PLACEMENTS) {
                forgetCode();
            }
            known = new LinkedCode(compiled, shard.placement());
            linked.put(shard.placement(), known);
        }
        return known;
    }

    /** What it has linked and learnt would otherwise keep a replaced release in memory. */
    void forgetCode() {
        linked.clear();
    }

    static int homeGroup(Settings settings) {
        return settings.hasGroup()
                ? settings.group()
                : settings.topology().groupNumbers().getFirst();
    }
}
