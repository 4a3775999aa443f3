package dev.stillframe.core.across.move;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.lent.LateReturns;
import dev.stillframe.core.runtime.frame.Testimony.Outage;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import java.util.List;

/** What one leader tells another about moves. Each says only what its group has certified, and may be lost or repeated. */
public sealed interface MoveNote extends LinkMessage {
    /** Asks the target to take a shard. {@code move} is the target's first row. */
    record Offer(Move move, Deployment deployment) implements MoveNote {}

    /** The target's row at a stamp, whenever it changes and from time to time. Its peer is the target here. */
    record Arrival(Move move, long stamp) implements MoveNote {}

    /** The target has no room for a shard, or cannot run it. */
    record Decline(String shard, long id, String reason) implements MoveNote {}

    /** The target will take the offer once it has deleted an old copy. It is sent from cluster version 7 on. */
    record Later(String shard, long id) implements MoveNote {}

    /**
     * What takes the target from one bookmark to the next.
     *
     * @param frozen whether the source can no longer give up
     * @param last whether the target then has all that there will ever be
     * @param ids how many ids the source has handed out
     * @param timeMicros the latest time that the source has told
     * @param lateReturns all of the source's, in the last parcel. A resharding may have put their rows into other tables
     * @param lost the times that the source knows of, in the last parcel. It has begun to fill the indexes that those concern
     * @param outages the source's, in the last parcel
     */
    record Parcel(
            String shard,
            long id,
            Bookmark from,
            Bookmark to,
            Changes changes,
            boolean frozen,
            boolean last,
            long ids,
            long timeMicros,
            List<LateReturns.Return> lateReturns,
            List<LostTime> lost,
            List<Outage> outages)
            implements MoveNote {}

    /** The source has forgotten what has changed since a bookmark. */
    record Restart(String shard, long id, Bookmark lost) implements MoveNote {}

    /** By this stamp the source had let go of the shard, if the target had claimed it, or else given up the move. */
    record Gone(String shard, long id, long stamp) implements MoveNote {}

    /**
     * Where a group believed shards to lie at a stamp.
     *
     * @param waiting whether it had a move with the receiver under way
     * @param asking whether it wants the same in return
     */
    record Whereabouts(int group, Homes homes, long stamp, boolean waiting, boolean asking) implements MoveNote {}

    static MoveNote read(Decoder in) {
        int kind = in.below(9);
        return switch (kind) {
            case 0 -> new Offer(Move.read(in), Deployment.of(in.bytes()));
            case 1 -> new Arrival(Move.read(in), in.i64());
            case 2 -> new Decline(in.string(), in.i64(), in.string());
            // The batch's array is used again, so the changes need their own.
            case 3, 7 ->
                new Parcel(
                        in.string(),
                        in.i64(),
                        Bookmark.read(in),
                        Bookmark.read(in),
                        Changes.read(new Decoder(in.bytes())),
                        in.bool(),
                        in.bool(),
                        in.varint(),
                        kind == 7 ? in.i64() : 0,
                        in.list(LateReturns.Return::read),
                        in.list(LostTime::read),
                        in.list(Outage::read));
            case 4 -> new Restart(in.string(), in.i64(), Bookmark.read(in));
            case 8 -> new Later(in.string(), in.i64());
            case 5 -> new Gone(in.string(), in.i64(), in.i64());
            default -> new Whereabouts(in.below(Topology.MOST_GROUPS), Homes.read(in), in.i64(), in.bool(), in.bool());
        };
    }

    @Override
    default Tag tag() {
        return Tag.SHARD_MOVE;
    }

    @Override
    default void write(Encoder out) {
        switch (this) {
            case Offer offer ->
                offer.move().write(out.u8(0)).bytes(offer.deployment().toBytes());
            case Arrival arrival -> arrival.move().write(out.u8(1)).i64(arrival.stamp());
            case Decline decline ->
                out.u8(2).string(decline.shard()).i64(decline.id()).string(decline.reason());
            case Parcel parcel -> {
                parcel.to()
                        .write(parcel.from()
                                .write(out.u8(parcel.timeMicros() == 0 ? 3 : 7)
                                        .string(parcel.shard())
                                        .i64(parcel.id())));
                out.bytes(parcel.changes().write(new Encoder()).toBytes());
                out.bool(parcel.frozen()).bool(parcel.last()).varint(parcel.ids());
                if (parcel.timeMicros() != 0) {
                    out.i64(parcel.timeMicros());
                }
                out.list(parcel.lateReturns(), LateReturns.Return::write)
                        .list(parcel.lost(), LostTime::write)
                        .list(parcel.outages(), Outage::write);
            }
            case Later later -> out.u8(8).string(later.shard()).i64(later.id());
            case Restart restart ->
                restart.lost().write(out.u8(4).string(restart.shard()).i64(restart.id()));
            case Gone gone -> out.u8(5).string(gone.shard()).i64(gone.id()).i64(gone.stamp());
            case Whereabouts news ->
                news.homes()
                        .write(out.u8(6).varint(news.group()))
                        .i64(news.stamp())
                        .bool(news.waiting())
                        .bool(news.asking());
        }
    }
}
