package dev.stillframe.core.across.move;

import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.node.Node;
import java.util.List;
import java.util.function.Predicate;

/** What a group does about its moves when its history has gone back, and it cannot tell how far they had come. */
public final class LostMoves {
    /** In place of a move's id. */
    private static final long EVICTION = 0;

    private LostMoves() {}

    /**
     * Gives up a move, or deletes some of the rows that one has left, and returns false if there was no need. The target of a
     * departure then hears that it is gone, and the source of an arrival offers it again.
     *
     * @param heldElsewhere whether another group names a shard as its own
     * @param saveTimers saves some timers of a copy that is {@linkplain #evict evicted}, and says whether it may have more to save
     */
    public static boolean clear(
            Steps.Edit edit,
            Node node,
            Gathering gathering,
            Predicate<String> heldElsewhere,
            Predicate<String> saveTimers) {
        for (Move move : Move.all(edit.state())) {
            if (gathering.has(move)) {
                continue;
            }
            boolean claimed = move.phase() == Move.Phase.CLAIMED;
            if (move.isDeparture() || (claimed && !heldElsewhere.test(move.shard()))) {
                move.forget(edit.state());
                return true;
            }
            if (!claimed) {
                boolean wholeCopy = move.id() == EVICTION && move.bookmark().rows() == 0;
                if (!wholeCopy || !saveTimers.test(move.shard())) {
                    Mover.purge(node, move.in(Move.Phase.PURGING), edit);
                }
                return true;
            }
        }
        return false;
    }

    /** Whether {@link #clear} has work for which it needs no other group's word. */
    public static boolean canClearAlone(Rows state, Gathering gathering) {
        return Move.all(state).stream().anyMatch(move -> move.phase() != Move.Phase.CLAIMED && !gathering.has(move));
    }

    /** Marks the rows of a shard that has left in the lost entries, for {@link #clear} to delete. */
    public static void evict(Node node, WritableRows state, Shard shard, Homes.Home home) {
        evict(node, state, shard.name(), Move.tablesOf(shard), home);
    }

    /** The same for a shard of a removed service, given the prefixes of its tables. */
    public static void evict(Node node, WritableRows state, String shard, List<Long> tables, Homes.Home home) {
        new Move(shard, EVICTION, Move.Phase.PURGING, home.group(), home.epoch(), tables, List.of(), Bookmark.start(0))
                .store(state);
    }
}
