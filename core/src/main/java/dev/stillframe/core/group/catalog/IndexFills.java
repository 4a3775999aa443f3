package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.Cursors;
import dev.stillframe.core.app.IndexFill;
import dev.stillframe.core.app.IndexFill.Stage;
import dev.stillframe.core.app.IndexType;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Gives shards their {@link IndexFill}s, in the very block from which their entries cannot be relied on. */
public final class IndexFills {
    private IndexFills() {}

    /**
     * For a release that is activated: begins the fill of each index that the one before has not kept. It does so only in the group's own
     * shards, since a fill would outlast the copy that a move has left behind.
     */
    public static void beginAdded(
            WritableRows state, @Nullable Placement deployed, Placement next, int group, byte[] foundingSecret) {
        next.shards().filter(shard -> shard.group() == group).forEach(shard -> {
            for (IndexType index : shard.service().indexes()) {
                IndexType kept = index.counterpartIn(deployed == null ? null : deployed.program());
                if (index.hasCipherIn(shard.index()) && (kept == null || !kept.hasCipherIn(shard.index()))) {
                    giveCipher(state, shard, index, foundingSecret);
                }
                if (kept != null
                        && kept.table().owner() != null
                        && index.table().owner() == null) {
                    voidCursors(state, shard, index, foundingSecret);
                }
                if (kept == null) {
                    begin(state, shard, index);
                } else if (index.isUnique() && find(state, shard, index).stage().hasSkipped()) {
                    // The new function may give keys to the rows that were passed over.
                    store(state, shard, index, IndexFill.beginning(Stage.FILLING));
                }
            }
        });
    }

    /**
     * A row and its entries are lent one by one. So a borrower may have given back some of them, and lost its changes to the rest.
     *
     * @param shards which of this group's to look at
     * @param lent the prefixes of the tables in which it had borrowed. One that no shard has may be from before any resharding
     */
    public static void beginWhereLent(WritableRows state, Catalog catalog, Predicate<Shard> shards, List<Long> lent) {
        Set<Long> former = new HashSet<>(lent);
        catalog.shards()
                .forEach(shard -> shard.service().tables().forEach(table -> former.remove(shard.prefixOf(table))));
        catalog.shards().stream().filter(shards).forEach(shard -> {
            boolean mayBeHeir = !former.isEmpty()
                    && catalog.homes().generationOf(shard.service().name()) != 0;
            for (IndexType index : shard.service().indexes()) {
                if (mayBeHeir
                        || lent.contains(shard.prefixOf(index.table()))
                        || lent.contains(shard.prefixOf(index.entries()))) {
                    begin(state, shard, index);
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
            byte[] cipher = state.get(cipherKeyOf(old, index));
            // The first shard's key is also that of the scans that ask all shards.
            if (cipher != null && (heir.index() == 0 ? old.index() == 0 : index.isLocal())) {
                state.put(cipherKeyOf(heir, index), cipher);
            }
        }
    }

    /** Whether this shard should have the key of the index's cursors, and has not, as after cluster version 5. */
    public static boolean lacksCipher(Rows state, Shard shard, IndexType index) {
        return index.hasCipherIn(shard.index()) && state.get(cipherKeyOf(shard, index)) == null;
    }

    public static void giveCipher(WritableRows state, Shard shard, IndexType index, byte[] foundingSecret) {
        byte[] key =
                Cursors.keyOf(foundingSecret, index, shard.placement().release().version());
        state.put(cipherKeyOf(shard, index), index.fills().value().toBytes(key));
    }

    /** Those of a table whose rows have owners name no shard, which a {@code perShard} table's need. */
    private static void voidCursors(WritableRows state, Shard shard, IndexType index, byte[] foundingSecret) {
        byte[] old = state.get(cipherKeyOf(shard, index));
        if (old != null && shard.count() > 1) {
            giveCipher(
                    state,
                    shard,
                    index,
                    new Encoder().raw(foundingSecret).raw(old).toBytes());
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

    private static byte[] cipherKeyOf(Shard shard, IndexType index) {
        return IndexType.cipherKey(shard.prefixOf(index.fills()));
    }

    private static boolean hasRows(Rows state, Shard shard, TableType table) {
        return !StateKeys.ofTable(state, shard.prefixOf(table), 1).isEmpty();
    }
}
