package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;

/** The newest leader that this node has heard of in each group. Soft state: being wrong costs time only. */
public final class Leaders {
    private final Settings settings;
    private final int[] replicas;
    private final long[] terms;
    private long version = 1;

    public Leaders(Settings settings) {
        this.settings = settings;
        this.replicas = new int[settings.groupRoom()];
        this.terms = new long[replicas.length];
    }

    /** Notes that a node led its group in a term, and returns whether that is news. */
    public boolean learn(int node, long term) {
        Topology topology = settings.topology();
        int group = topology.groupOf(node);
        if (!topology.isVoter(node)) {
            return false;
        }
        // A term has two leaders if its group has gone back to old disks. Nobody can tell which is the present one,
        // so the term counts as over, and the group elects again once it hears of that.
        boolean repeated = term > 0 && term == terms[group] && node != node(group);
        if (term <= terms[group] && !repeated) {
            return false;
        }
        terms[group] = repeated ? term + 1 : term;
        // All must guess alike for the next term, or their guesses would end that one too.
        replicas[group] = repeated ? 0 : topology.replicaOf(node);
        version++;
        return true;
    }

    /** The leader of {@link #term}, or a guess while that is 0. A group that was removed has {@link Topology#NO_NODE}. */
    public int node(int group) {
        Topology topology = settings.topology();
        return topology.node(group, terms[group] == 0 ? topology.preferredLeader(group) : replicas[group]);
    }

    public long term(int group) {
        return terms[group];
    }

    /** Grows with every change. */
    public long version() {
        return version;
    }
}
