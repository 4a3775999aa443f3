package dev.stillframe.core.base.cluster;

/**
 * What one node number stands for. A number is never given out again, so a seat that is given up stays in the list.
 *
 * @param group its group, or {@link Topology#NO_GROUP} for a node with no vote
 * @param index its replica number, or else its number among the nodes with no vote
 */
public record Seat(int group, int index, Kind kind) {
    public enum Kind {
        PLAIN,
        READER,
        GONE
    }

    public static Seat replica(int group, int replica) {
        return new Seat(group, replica, Kind.PLAIN);
    }

    public static Seat apart(int index) {
        return new Seat(Topology.NO_GROUP, index, Kind.READER);
    }

    public boolean hasGroup() {
        return group != Topology.NO_GROUP;
    }

    public Seat as(Kind changed) {
        return new Seat(group, index, changed);
    }

    public String name() {
        return hasGroup() ? Topology.groupName(group) + "-r" + index : "reader-" + index;
    }
}
