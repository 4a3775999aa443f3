package dev.stillframe.core.updates.loan;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;

/** When an update first had to wait for a row. No two updates have the same, and the lower goes first. */
record Age(long stamp, int group) implements Comparable<Age> {
    static final Age OLDEST = new Age(0, 0);

    /** That of an update which has never waited. */
    static final Age YOUNGEST = new Age(Long.MAX_VALUE, 0);

    static Age read(Decoder in) {
        return new Age(in.i64(), in.below(Topology.MOST_GROUPS));
    }

    Encoder write(Encoder out) {
        return out.i64(stamp).varint(group);
    }

    boolean isBefore(Age other) {
        return compareTo(other) < 0;
    }

    Age min(Age other) {
        return other.isBefore(this) ? other : this;
    }

    @Override
    public int compareTo(Age other) {
        return stamp != other.stamp ? Long.compare(stamp, other.stamp) : Integer.compare(group, other.group);
    }
}
