package dev.stillframe.core.across.change;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.Regime;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.host.Directory;
import dev.stillframe.core.runtime.node.Node;
import java.util.List;
import java.util.stream.Stream;

/**
 * A group's record that one replica's disk is no longer a copy. From the block that has it, a leader certifies only what a majority
 * of the voters has synced without that disk. So once that block is certified, the disk may be shut out at any later time.
 *
 * <p>It ends with its epoch, or when the replica's machine has a successor. It is a row, so no crash or delay ends it sooner.
 *
 * @param generation of the machine that has the disk
 */
public record Eviction(int replica, long epoch, int generation) {
    private static final byte[] KEY = PlatformRow.EVICTIONS.key().toBytes();

    /** With those that have ended since the row was written. */
    public static List<Eviction> all(Rows state) {
        byte[] row = state.get(KEY);
        return row == null ? List.of() : new Decoder(row).list(Eviction::read);
    }

    /** Those that hold, as far as this replica knows. */
    public static Stream<Eviction> inForce(Rows state, Node node) {
        return all(state).stream().filter(eviction -> eviction.holdsFor(node));
    }

    /** The generation of the machine that a seat has now, as far as this node knows. */
    public static int generationOf(int seat, Node node) {
        Directory directory = node.host().directory();
        return directory == null ? 0 : directory.generationOf(seat);
    }

    public boolean holdsFor(Node node) {
        return node.topology().epoch() <= epoch && generationOf(node.sibling(replica), node) <= generation;
    }

    /** Adds it to the row, unless it is there. */
    public Answer record(WritableRows state, Regime regime, Node node) throws Refusal {
        Topology now = node.topology();
        if (regime.version() < Version.SEVEN) {
            throw new Refusal(Code.UNAVAILABLE, "its group has yet to take the cluster's version");
        }
        if (epoch != now.epoch() || replica >= now.voting() || !holdsFor(node)) {
            throw new Refusal(Code.CONFLICT, "the cluster's nodes have changed meanwhile. Run the command again");
        }
        List<Eviction> others =
                inForce(state, node).filter(other -> other.replica != replica).toList();
        if (now.voting() - others.size() <= now.majority()) {
            throw new Refusal(
                    Code.CONFLICT,
                    Topology.groupName(node.group()) + " would have no majority without "
                            + now.nodeName(node.sibling(replica)));
        }
        List<Eviction> all = Stream.concat(others.stream(), Stream.of(this)).toList();
        state.put(KEY, new Encoder().list(all, Eviction::write).toBytes());
        return ChangeRow.DONE;
    }

    public static Eviction read(Decoder in) {
        return new Eviction(in.below(Topology.MOST_REPLICAS), in.i64(), in.below(Integer.MAX_VALUE));
    }

    public void write(Encoder out) {
        out.varint(replica).i64(epoch).varint(generation);
    }
}
