package dev.stillframe.core.across.reshard;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.move.Bookmark;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A group's row about the resharding that it takes part in. There is one at a time.
 *
 * @param round how often messages have been found on their way, and been let through again
 * @param tables the prefixes of this group's old tables, or once it is decided, of those to delete
 */
public record Reshard(Plan plan, Phase phase, int round, List<Long> tables, Bookmark bookmark) {
    private static final int FORMAT = 1;

    /** Their order is part of the stored format. */
    public enum Phase {
        COPYING,

        /** Only the handlers of messages to and from the service may change it, or send to it. */
        DRAINING,

        /** Nothing may. */
        FROZEN,

        /** The new tables are whole as well. */
        SEALED,

        /** It is done or undone, and the tables that are not wanted are being deleted. */
        DECIDED
    }

    public static @Nullable Reshard of(Rows state) {
        byte[] row = state.get(key());
        if (row == null) {
            return null;
        }
        Decoder in = new Decoder(row);
        int format = in.u8();
        if (format != FORMAT) {
            throw new MalformedException("a resharding has format " + format + ", and this release reads " + FORMAT);
        }
        return new Reshard(
                Plan.read(in),
                in.oneOf(Phase.values()),
                in.below(Integer.MAX_VALUE),
                in.list(Decoder::i64),
                Bookmark.read(in));
    }

    public boolean isDecided() {
        return phase == Phase.DECIDED;
    }

    /** Whether clients' updates of a shard must wait, and so must all that would send it a new message. */
    public boolean holds(String shard) {
        return phase != Phase.COPYING && !isDecided() && plan.covers(shard);
    }

    /** Whether nothing at all may change a shard. */
    public boolean freezes(String shard) {
        return (phase == Phase.FROZEN || phase == Phase.SEALED) && plan.covers(shard);
    }

    /** Whether a channel's handlers may send to the service, though it is held. */
    public boolean drains(Channel channel) {
        return phase == Phase.DRAINING && touches(channel);
    }

    public boolean stops(Channel channel) {
        return freezes(channel.from()) || freezes(channel.to());
    }

    boolean touches(Channel channel) {
        return plan.covers(channel.from()) || plan.covers(channel.to());
    }

    /** Rises with each word of the coordinator's. */
    long progress() {
        return 4L * round + Math.min(phase.ordinal(), Phase.FROZEN.ordinal());
    }

    Reshard in(Phase next, int nextRound) {
        return new Reshard(plan, next, nextRound, tables, bookmark);
    }

    Reshard at(Bookmark reached) {
        return new Reshard(plan, phase, round, tables, reached);
    }

    void store(WritableRows state) {
        Encoder out =
                plan.write(new Encoder().u8(FORMAT)).varint(phase.ordinal()).varint(round);
        state.put(
                key(),
                bookmark.write(out.list(tables, (table, _) -> out.i64(table))).toBytes());
    }

    static void forget(WritableRows state) {
        state.delete(key());
    }

    public String describe() {
        return isDecided()
                ? "the tables that " + plan.service() + " no longer needs are being deleted"
                : plan.service() + " is going from " + plan.holders().size() + " to " + plan.shards() + " shards"
                        + (phase == Phase.COPYING
                                ? ""
                                : ", and takes no updates until " + Topology.groupName(plan.coordinator())
                                        + " has decided");
    }

    private static byte[] key() {
        return PlatformRow.RESHARD.key().toBytes();
    }
}
