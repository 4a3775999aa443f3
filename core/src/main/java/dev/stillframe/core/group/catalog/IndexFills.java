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

    /** For a release that is activated: begins the fill of each index that the one before has not kept. */
    public static void beginAdded(WritableRows state, @Nullable Placement deployed, Placement next) {
        next.shards().forEach(shard -> {
            for (IndexType index : shard.service().indexes()) {
                if (index.counterpartIn(deployed == null ? null : deployed.program()) == null) {
                    begin(state, shard, index);
                }
            }
        });
    }

    /** Begins from the start, unless this group has nothing of that table and shard. */
    public static void begin(WritableRows state, Shard shard, IndexType index) {
        byte[] key = keyOf(shard, index);
        if (hasRows(state, shard, index.entries()) || state.get(key) != null) {
            state.put(key, index.valueOf(IndexFill.beginning(Stage.CLEARING)));
        } else if (hasRows(state, shard, index.table())) {
            state.put(key, index.valueOf(IndexFill.beginning(Stage.FILLING)));
        }
    }

    /** For a resharding: a new shard has come as far as the hindmost of those whose rows it gets. */
    public static void bequeath(WritableRows state, Shard old, Shard heir) {
        for (IndexType index : old.service().indexes()) {
            IndexFill fill = find(state, old, index);
            IndexFill other = find(state, heir, index);
            if (fill != null && (other == null || fill.isBehind(other))) {
                long rows = fill.rows() * old.count() / heir.count();
                state.put(keyOf(heir, index), index.valueOf(new IndexFill(fill.stage(), fill.next(), rows)));
            }
        }
    }

    /** Null if the index is whole in that shard. */
    public static @Nullable IndexFill find(Rows state, Shard shard, IndexType index) {
        return index.readFill(state.get(keyOf(shard, index)));
    }

    private static byte[] keyOf(Shard shard, IndexType index) {
        return IndexType.fillKey(shard.prefixOf(index.fills()));
    }

    private static boolean hasRows(Rows state, Shard shard, TableType table) {
        return !StateKeys.ofTable(state, shard.prefixOf(table), 1).isEmpty();
    }
}
