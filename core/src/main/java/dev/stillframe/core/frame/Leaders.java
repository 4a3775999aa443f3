package dev.stillframe.core.frame;

import dev.stillframe.core.cluster.Topology;
import java.util.Arrays;

/** The newest leader that this node has heard of in each group. Soft state: being wrong costs time only. */
public final class Leaders {
    private final Topology topology;
    private final int[] replicas;
    private final long[] terms;
    private long version = 1;

    public Leaders(Topology topology) {
        this.topology = topology;
        this.replicas = new int[topology.groups()];
        this.terms = new long[topology.groups()];
        Arrays.setAll(replicas, group -> group % topology.replicas());
    }

    /** Notes that a node led its group in a term, and returns whether that is news. */
    public boolean learn(int node, long term) {
        int group = topology.groupOf(node);
        if (term <= terms[group]) {
            return false;
        }
        terms[group] = term;
        replicas[group] = topology.replicaOf(node);
        version++;
        return true;
    }

    /** The leader of {@link #term}, or a guess while that is 0. */
    public int node(int group) {
        return topology.node(group, replicas[group]);
    }

    public long term(int group) {
        return terms[group];
    }

    /** Grows with every change. */
    public long version() {
        return version;
    }
}
