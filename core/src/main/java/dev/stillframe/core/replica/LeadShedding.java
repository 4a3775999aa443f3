package dev.stillframe.core.replica;

import dev.stillframe.core.group.consensus.Raft;
import dev.stillframe.core.runtime.host.Jit;
import dev.stillframe.core.runtime.time.Load;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the leads of a shared node whose thread is saturated, one at a time. Only a node with time to spare takes one, so where all
 * are busy none moves. The leads come back once the work of both nodes would fit on one.
 */
final class LeadShedding {
    /** Longer than a burst. */
    private static final long PATIENCE_MICROS = 3_000_000;

    /**
     * While its compilers are busy, as after a fault, a node is slow only for a while, and an heir would be colder still. Each lead that
     * moved then would start another node's compilers, and saturate that node's neighbours on its machine.
     */
    private static final long PATIENCE_WHILE_COMPILING_MICROS = 30_000_000;

    /** Long enough for the load to show what the last one has saved. */
    private static final long GAP_MICROS = 1_000_000;

    private final Jit jit;
    private @Nullable BooleanSupplier compilersRest;
    private long saturatedAt;
    private long shedAt;

    LeadShedding(Jit jit) {
        this.jit = jit;
    }

    void turn(Load load, long now, List<HostedReplica> held) {
        if (isDue(load.isSaturated(), now)) {
            held.forEach(life -> life.run(replica -> raftOf(replica).decline()));
            shedOne(held.stream()
                    .filter(life -> life.isRunning() && life.replica().isLeader())
                    .toList());
        }
    }

    boolean isDue(boolean saturated, long now) {
        if (!saturated) {
            compilersRest = null;
        } else if (compilersRest == null) {
            compilersRest = jit.watch();
            saturatedAt = now;
            shedAt = now + PATIENCE_MICROS;
        } else if (now >= shedAt) {
            shedAt = now + GAP_MICROS;
            return compilersRest.getAsBoolean() || now - saturatedAt >= PATIENCE_WHILE_COMPILING_MICROS;
        }
        return false;
    }

    /** The last lead stays, since it would saturate the next node too. */
    private static void shedOne(List<HostedReplica> leaders) {
        boolean[] begun = {false};
        for (int i = leaders.size() - 1; i > 0 && !begun[0]; i--) {
            leaders.get(i).run(replica -> begun[0] = replica.voter().replication.shedLead());
        }
    }

    private static Raft raftOf(Replica replica) {
        return replica.voter().replication.raft;
    }
}
