package dev.stillframe.core.cluster;

/**
 * A large cluster's groups, laid out in rows. A node's neighbours are its siblings, and the replicas with its own number
 * in its row and column. Any other node is at most three such steps away. The last row may be short.
 */
public record Grid(Topology topology, int columns) {
    /** What {@link #step} returns if there is no such step. */
    public static final int NONE = -1;

    /** The ways in which two nodes can differ, in the order in which a message would rather cross them. */
    public enum Axis {
        REPLICA,
        COLUMN,
        ROW
    }

    public static Grid of(Topology topology) {
        return new Grid(topology, (int) Math.ceil(Math.sqrt(topology.groups())));
    }

    /** The neighbour of {@code from} that agrees with {@code to} on one more axis. */
    public int step(int from, int to, Axis axis) {
        int here = topology.groupOf(from);
        int there = topology.groupOf(to);
        int group = switch (axis) {
            case REPLICA -> here;
            case COLUMN -> here - here % columns + there % columns;
            case ROW -> there - there % columns + here % columns;
        };
        int next = group >= topology.groups()
                ? from
                : topology.node(group, topology.replicaOf(axis == Axis.REPLICA ? to : from));
        return next == from ? NONE : next;
    }

    public boolean areNeighbours(int one, int other) {
        for (Axis axis : Axis.values()) {
            if (step(one, other, axis) == other) {
                return true;
            }
        }
        return false;
    }
}
