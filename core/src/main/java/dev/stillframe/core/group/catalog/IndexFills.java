package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.IndexFill;
import dev.stillframe.core.app.IndexFill.Stage;
import dev.stillframe.core.app.IndexType;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import org.jspecify.annotations.Nullable;

/** Gives shards their {@link IndexFill}s, in the very block from which their entries cannot be relied on. */
public final class IndexFills {
    private IndexFills() {}

    /**
     * For a release that is activated: begins the fill of each index that the one before has not kept. It does so only in the group's own
     * shards, since a fill would outlast the copy that a move has left behind.
     */
    public static void beginAdded(WritableRows state, @Nullable Placement deployed, Placement next, int group) {
        next.shards().filter(shard -> shard.group() == group).forEach(shard -> {
            for (IndexType index : shard.service().indexes()) {
                if (index.counterpartIn(deployed == null ? null : deployed.program()) == null) {
                    begin(state, shard, index);
                } else if (index.isUnique() && find(state, shard, index).stage().hasSkipped()) {
                    // The new function may give keys to the rows that were passed over.
                    store(state, shard, index, IndexFill.beginning(Stage.FILLING));
                }
            }
        });
    }

    /** Begins from the start, in one of this group's shards. */
    public static void begin(WritableRows state, Shard shard, IndexType index) {
        Stage withNoEntries = hasRows(state, shard, index.table()) ? Stage.FILLING : Stage.WHOLE;
        store(
                state,
                shard,
                index,
                IndexFill.beginning(hasRows(state, shard, index.entries()) ? Stage.CLEARING : withNoEntries));
    }

    /** For a resharding: a new shard has come no further than the hindmost of those whose rows it gets. */
    public static void bequeath(WritableRows state, Shard old, Shard heir) {
        for (IndexType index : old.service().indexes()) {
            IndexFill fill = find(state, old, index);
            var share = new IndexFill(fill.stage(), fill.next(), fill.rows() * old.count() / heir.count());
            byte[] other = state.get(keyOf(heir, index));
            store(state, heir, index, other == null ? share : share.mergedWith(index.readFill(other)));
        }
    }

    public static IndexFill find(Rows state, Shard shard, IndexType index) {
        return index.readFill(state.get(keyOf(shard, index)));
    }

    private static void store(WritableRows state, Shard shard, IndexType index, IndexFill fill) {
        state.put(keyOf(shard, index), index.valueOf(fill));
    }

    private static byte[] keyOf(Shard shard, IndexType index) {
        return IndexType.fillKey(shard.prefixOf(index.fills()));
    }

    private static boolean hasRows(Rows state, Shard shard, TableType table) {
        return !StateKeys.ofTable(state, shard.prefixOf(table), 1).isEmpty();
    }
}
