package dev.stillframe.core.replica;

import dev.stillframe.core.runtime.host.Jit;
import dev.stillframe.core.runtime.time.Load;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Relieves a shared node whose thread is saturated. If the thread really runs all that time, its leads spread one at a time, and come back
 * once the work of both nodes would fit on one. If it mostly waits for a core, they all go to the next in line, provided that the
 * others have cores. In between, the cores are simply full, and spreading the leads would only make more work (journal/warm-successors.md).
 */
final class LeadShedding {
    enum Relief {
        NONE,
        ONE_LEAD,
        ALL_LEADS
    }

    /** Longer than a burst. */
    private static final long PATIENCE_MICROS = 3_000_000;

    /**
     * While its compilers are busy, as after a fault, a node is slow only for a while, and an heir would be colder still. Each lead that
     * moved then would start another node's compilers, and saturate that node's neighbours on its machine.
     */
    private static final long PATIENCE_WHILE_COMPILING_MICROS = 30_000_000;

    /** Long enough for the load to show what the last one has saved. */
    private static final long GAP_MICROS = 1_000_000;

    // The shares of a core with which a saturated thread is full, and starved.
    private static final int FULL_PERCENT = 90;
    private static final int STARVED_PERCENT = 40;

    private final Jit jit;
    private final LongSupplier cpuMicros;
    private @Nullable BooleanSupplier compilersRest;
    private long saturatedAt;
    private long lookedAt;
    private long lookedCpuMicros;

    /** @param cpuMicros what the thread has used, or -1 if that is not known */
    LeadShedding(Jit jit, LongSupplier cpuMicros) {
        this.jit = jit;
        this.cpuMicros = cpuMicros;
    }

    void turn(Load load, long now, List<HostedReplica> held) {
        Relief relief = reliefAt(now, load.isSaturated());
        if (relief == Relief.NONE) {
            return;
        }
        held.forEach(
                life -> life.run(replica -> replica.voter().replication.raft.decline()));
        List<HostedReplica> leaders = held.stream()
                .filter(life -> life.isRunning() && life.replica().isLeader())
                .toList();
        if (relief == Relief.ONE_LEAD) {
            shedOne(leaders);
        } else {
            leaders.forEach(life ->
                    life.run(replica -> replica.voter().replication.tenure.leaveToIdleFollower()));
        }
    }

    Relief reliefAt(long now, boolean saturated) {
        if (!saturated) {
            compilersRest = null;
        } else if (compilersRest == null) {
            compilersRest = jit.watch();
            saturatedAt = now;
            var _ = ranPercent(now);
        } else if (now >= Math.max(saturatedAt + PATIENCE_MICROS, lookedAt + GAP_MICROS)) {
            long ranPercent = ranPercent(now);
            boolean warm = compilersRest.getAsBoolean() || now - saturatedAt >= PATIENCE_WHILE_COMPILING_MICROS;
            if (ranPercent < STARVED_PERCENT) {
                return Relief.ALL_LEADS;
            }
            return ranPercent >= FULL_PERCENT && warm ? Relief.ONE_LEAD : Relief.NONE;
        }
        return Relief.NONE;
    }

    /** Since the last look. */
    private long ranPercent(long now) {
        long used = cpuMicros.getAsLong();
        boolean known = lookedCpuMicros >= 0 && used >= lookedCpuMicros && now > lookedAt;
        long percent = known ? 100 * (used - lookedCpuMicros) / (now - lookedAt) : 100;
        lookedAt = now;
        lookedCpuMicros = used;
        return percent;
    }

    /** The last lead stays, since it would saturate the next node too. */
    private static void shedOne(List<HostedReplica> leaders) {
        boolean[] begun = {false};
        for (int i = leaders.size() - 1; i > 0 && !begun[0]; i--) {
            leaders.get(i)
                    .run(replica ->
                            begun[0] = replica.voter().replication.tenure.shed());
        }
    }
}
