package dev.stillframe.core.base.cluster;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;

/**
 * What one node number stands for. A number is never given out again, so a seat that is given up stays in the list.
 *
 * <p>A seat is a process of its own, unless it is a replica that a shared node holds. A shared node has a seat too, with no
 * group, so that it outlasts any of its replicas.
 *
 * @param group its group, or {@link Topology#NO_GROUP} for a node with no vote
 * @param index its replica number, or else its number among the readers apart, or among the shared nodes
 * @param holder the number of the shared node that holds it, or else {@link #ALONE} or {@link #SHARED}
 */
public record Seat(int group, int index, Kind kind, int holder) {
    /** For a seat that has a process to itself. */
    public static final int ALONE = -1;
    /** For a shared node's own seat. */
    public static final int SHARED = -2;

    public enum Kind {
        PLAIN,
        READER,
        GONE
    }

    public static Seat replica(int group, int replica) {
        return new Seat(group, replica, Kind.PLAIN, ALONE);
    }

    public static Seat apart(int index) {
        return new Seat(Topology.NO_GROUP, index, Kind.READER, ALONE);
    }

    /** A node that may hold replicas. It is no reader until it is given the role. */
    public static Seat shared(int index) {
        return new Seat(Topology.NO_GROUP, index, Kind.PLAIN, SHARED);
    }

    static Seat read(Decoder in) {
        return new Seat(
                in.below(Topology.MOST_GROUPS + 1) + Topology.NO_GROUP,
                in.below(Integer.MAX_VALUE),
                in.oneOf(Kind.values()),
                in.below(Integer.MAX_VALUE) + SHARED);
    }

    void write(Encoder out) {
        out.varint(group - Topology.NO_GROUP).varint(index).u8(kind.ordinal()).varint(holder - SHARED);
    }

    public boolean isShared() {
        return holder == SHARED;
    }

    public boolean isHeld() {
        return holder >= 0;
    }

    public boolean hasGroup() {
        return group != Topology.NO_GROUP;
    }

    public Seat as(Kind changed) {
        return new Seat(group, index, changed, holder);
    }

    /** {@code node} may be {@link #ALONE}. */
    public Seat heldBy(int node) {
        return new Seat(group, index, kind, node);
    }

    public String name() {
        return hasGroup() ? Topology.groupName(group) + "-r" + index : (isShared() ? "node-" : "reader-") + index;
    }
}
