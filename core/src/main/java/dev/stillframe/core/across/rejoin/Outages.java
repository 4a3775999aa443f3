package dev.stillframe.core.across.rejoin;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.frame.Testimony;
import dev.stillframe.core.runtime.frame.Testimony.Outage;
import java.util.List;
import java.util.stream.Stream;

/**
 * A group's row of the last times in which it was down, each from a block to the start of the node that made the next. If its disks
 * are old copies, all that it has forgotten lies in such a time.
 */
public final class Outages {
    private static final byte[] KEY = PlatformRow.OUTAGES.key().toBytes();
    private static final int MOST = 64;

    private Outages() {}

    public static void note(WritableRows state, Outage outage, Topology topology) {
        List<Outage> all = Stream.concat(Stream.of(outage), of(state, topology).stream())
                .limit(MOST)
                .toList();
        state.put(
                KEY,
                new Encoder()
                        .varint(removedGroups(topology))
                        .list(all, Outage::write)
                        .toBytes());
    }

    /** Takes the state and the stamp of the block that is being made. */
    public static Testimony testimonyOf(Rows state, long stamp, Topology topology) {
        return new Testimony(stamp, topology.epoch(), of(state, topology));
    }

    /** The removal of a group voids them, since that group may have run meanwhile, and can no longer say so. */
    private static List<Outage> of(Rows state, Topology topology) {
        byte[] row = state.get(KEY);
        Decoder in = row == null ? null : new Decoder(row);
        return in == null || in.varint() != removedGroups(topology) ? List.of() : in.list(Outage::read);
    }

    private static int removedGroups(Topology topology) {
        return topology.groupBound() - topology.groupNumbers().size();
    }
}
