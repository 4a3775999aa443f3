package dev.stillframe.core.across.move;

import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.Reservation;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.catalog.Sweep;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.lent.Loan;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One group's row about a shard that is leaving or arriving.
 *
 * @param id the stamp at which the source began it
 * @param peer the other group
 * @param epoch the shard's, once it has moved
 * @param tables the prefixes of the shard's tables
 * @param mergedAway the former shards whose idempotency keys go with it, or null in a row of format 1, which does not say
 */
public record Move(
        String shard,
        long id,
        Phase phase,
        int peer,
        long epoch,
        List<Long> tables,
        @Nullable List<String> mergedAway,
        Bookmark bookmark) {
    private static final int FORMAT = 2;
    private static final byte[] FIRST = PlatformRow.MOVES.key().toBytes();

    /** Their order is part of the stored format. */
    public enum Phase {
        /** The source serves the shard, and copies it. */
        LEAVING,

        /** The source has given the shard up for good, and serves only reads of it. */
        FROZEN,

        /** The target takes parcels. */
        ARRIVING,

        /** The target deletes what it has taken, since the source can no longer tell what has changed. */
        RESTARTING,

        /** The target has every row, and serves only reads. */
        CLAIMED,

        /** Either deletes rows that are no longer its own. */
        PURGING
    }

    public static @Nullable Move find(Rows state, String shard) {
        byte[] row = state.get(key(shard));
        return row == null ? null : read(new Decoder(row));
    }

    public static List<Move> all(Rows state) {
        return StateKeys.under(state, FIRST, Integer.MAX_VALUE).stream()
                .map(row -> read(new Decoder(row.value())))
                .toList();
    }

    /** Whether nothing but the move may change this state's rows of a shard. */
    public static boolean isPaused(Rows state, String shard) {
        Move move = find(state, shard);
        return move != null && move.phase != Phase.LEAVING;
    }

    /** Whether this state's rows of a shard are only some of them, which another group has whole. */
    public static boolean isPartial(Rows state, String shard) {
        Move move = find(state, shard);
        return move != null && !move.isDeparture() && move.phase != Phase.CLAIMED;
    }

    /** Whether a resharding is under way, which no move may disturb. */
    static boolean isBarred(Rows state) {
        return state.get(PlatformRow.RESHARD.key().toBytes()) != null;
    }

    /** Whether no move may begin, since a resharding, a deployment, its sweep or a drop is under way, or the group is yet to be equipped. */
    public static boolean mustWait(Rows state, long stamp) {
        return isBarred(state)
                || Reservation.inForce(state, stamp) != null
                || Sweep.isUnderWay(state)
                || Deployment.isUnconfirmed(state);
    }

    /** The loans that must come back before frozen tables have their last rows. A group that is quarantined takes none back, so it waits for none. */
    public static List<Loan> awaitedLoans(Rows state, List<Long> tables) {
        List<Loan> loans = Loan.on(state, tables);
        return loans.isEmpty() || Deployment.of(state.get(Deployment.key())).quarantined() ? List.of() : loans;
    }

    static List<Long> tablesOf(Shard shard) {
        return shard.service().tables().stream().map(shard::prefixOf).toList();
    }

    static Move read(Decoder in) {
        int format = in.u8();
        if (format < 1 || format > FORMAT) {
            throw new MalformedException("a move has format " + format + ", and this release reads up to " + FORMAT);
        }
        return new Move(
                in.string(),
                in.i64(),
                in.oneOf(Phase.values()),
                in.below(Topology.MOST_GROUPS),
                in.varint(),
                in.list(Decoder::i64),
                format == 1 ? null : in.list(Decoder::string),
                Bookmark.read(in));
    }

    Encoder write(Encoder out) {
        out.u8(mergedAway == null ? 1 : FORMAT)
                .string(shard)
                .i64(id)
                .varint(phase.ordinal())
                .varint(peer)
                .varint(epoch);
        out.list(tables, (table, _) -> out.i64(table));
        if (mergedAway != null) {
            out.list(mergedAway, (name, _) -> out.string(name));
        }
        return bookmark.write(out);
    }

    /** Whether this is the source, and it has not let go yet. */
    boolean isDeparture() {
        return phase == Phase.LEAVING || phase == Phase.FROZEN;
    }

    Move in(Phase next) {
        return at(next, bookmark);
    }

    Move at(Phase next, Bookmark reached) {
        return new Move(shard, id, next, peer, epoch, tables, mergedAway, reached);
    }

    ShardRows rows(Rows state) {
        return new ShardRows(shard, tables, formerShards(state));
    }

    /**
     * Whether both take the idempotency keys that lie under some name. A resharding gives names to other shards, so the deletion of an old
     * copy would otherwise take the keys of one that arrives.
     */
    boolean sharesKeysWith(Move other, Rows state) {
        return !Collections.disjoint(namesOfKeys(state), other.namesOfKeys(state));
    }

    private Set<String> namesOfKeys(Rows state) {
        Set<String> names = new HashSet<>(formerShards(state));
        names.add(shard);
        return names;
    }

    private List<String> formerShards(Rows state) {
        return mergedAway != null ? mergedAway : namesOfHeirs(shard, Homes.of(state));
    }

    /** A resharding notes the home of each shard that it makes. So does the move of a service whose name only looks like a shard's. */
    static List<String> mergedInto(Shard shard, Catalog catalog, Rows state) {
        ServiceType service = shard.service();
        Leftovers removed = Leftovers.of(state);
        return IntStream.iterate(
                        shard.index() + shard.count(),
                        index -> service.isSharded() && index < Homes.MOST_SHARDS,
                        index -> index + shard.count())
                .filter(index ->
                        index < service.shards() || catalog.homes().epochOf(Shard.nameOf(service.name(), index)) > 0)
                .mapToObj(index -> Shard.nameOf(service.name(), index))
                .filter(name -> !catalog.isShard(name) && removed.serviceOf(name) == null)
                .toList();
    }

    /** Every name that its service may have had, and that a split of this shard would bring back. */
    private static List<String> namesOfHeirs(String shard, Homes homes) {
        int dash = shard.lastIndexOf('-');
        Homes.Count count = homes.resharded().get(shard.substring(0, Math.max(0, dash)));
        if (count == null || !shard.substring(dash + 1).matches("\\d{1,9}")) {
            return List.of();
        }
        int first = Integer.parseInt(shard.substring(dash + 1)) + count.shards();
        return IntStream.iterate(first, index -> index < Homes.MOST_SHARDS, index -> index + count.shards())
                .mapToObj(index -> Shard.nameOf(shard.substring(0, dash), index))
                .toList();
    }

    void store(WritableRows state) {
        state.put(key(shard), write(new Encoder()).toBytes());
    }

    void forget(WritableRows state) {
        state.delete(key(shard));
    }

    public String describe() {
        String group = Topology.groupName(peer);
        return switch (phase) {
            case LEAVING -> shard + " is being copied to " + group;
            case FROZEN -> shard + " takes no updates until " + group + " has taken it over";
            case ARRIVING, RESTARTING ->
                shard + " is being copied from " + group + ": " + bookmark.rows() + " rows so far";
            case CLAIMED -> shard + " takes no updates until " + group + " has let go of it";
            case PURGING -> "its copy of " + shard + " is being deleted";
        };
    }

    private static byte[] key(String shard) {
        return PlatformRow.MOVES.key().string(shard).toBytes();
    }
}
