package dev.stillframe.core.replica;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.consensus.Raft;
import java.util.Arrays;
import java.util.List;

/**
 * Has a shared node's groups replace a silent node together. Each replica waits longer when its own turns are late, and the first
 * groups to elect make them late with their backlog. The others would follow 300 ms later, and meanwhile every read of them be stuck.
 */
final class JointElections {
    /** In a crowd, a leader's node sends even its least urgent follower something more often than this. */
    private static final long SILENT_MICROS = 120_000;

    private final Settings settings;

    /** By process. */
    private final long[] heardAt;

    /** By held seat, the process of the last leader that it knew. */
    private final int[] ledBy;

    JointElections(Settings settings) {
        this.settings = settings;
        this.heardAt = new long[settings.nodeRoom()];
        this.ledBy = new int[settings.nodeRoom()];
        Arrays.fill(ledBy, Topology.NO_NODE);
    }

    void heard(int process, long now) {
        if (process < heardAt.length) {
            heardAt[process] = now;
        }
    }

    /** Returns whether some replica has given up its leader, and so needs a turn. */
    boolean turn(long now, List<HostedReplica> held) {
        boolean any = false;
        for (HostedReplica life : held) {
            int leading = leadingProcess(life);
            int former = ledBy[life.seat()];
            if (leading != Topology.NO_NODE && leading != former) {
                ledBy[life.seat()] = leading;
                any |= isSilent(former, now)
                        && life.replica().voter().replication.horizon.isCrowded()
                        && giveUp(former, held);
            }
        }
        return any;
    }

    private boolean isSilent(int process, long now) {
        return process != Topology.NO_NODE && process != settings.self() && now - heardAt[process] >= SILENT_MICROS;
    }

    private static boolean giveUp(int process, List<HostedReplica> held) {
        List<HostedReplica> left =
                held.stream().filter(life -> leadingProcess(life) == process).toList();
        left.forEach(life -> life.run(replica -> raftOf(replica).giveUpLeader()));
        return !left.isEmpty();
    }

    private static int leadingProcess(HostedReplica life) {
        int leader = life.isRunning() ? raftOf(life.replica()).leader() : -1;
        Topology topology = life.settings().topology();
        return leader < 0
                ? Topology.NO_NODE
                : topology.holderOf(topology.node(life.settings().group(), leader));
    }

    private static Raft raftOf(Replica replica) {
        return replica.voter().replication.raft;
    }
}
