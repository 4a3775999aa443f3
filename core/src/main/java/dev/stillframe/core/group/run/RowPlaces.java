package dev.stillframe.core.group.run;

import dev.stillframe.core.app.RowOwner;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.group.catalog.Shard;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Holds every run to what its tables declare. The invariant is that each row of a table with a shard key lies in that key's
 * shard: a deployment checks the stored rows, and this checks each write. So a {@code get} that finds a row was in the right shard,
 * and only one that finds none is checked. A scan can find rows here and miss others elsewhere, so each is checked.
 * Each method gives the reason for a refusal, or null.
 */
public final class RowPlaces {
    private RowPlaces() {}

    /** For a {@code get} that has found nothing. */
    static @Nullable String whyNotSought(Shard shard, TableType table, Object key) {
        RowOwner owner = table.owner();
        return owner == null ? null : owner.whyNotIn(key, shard.index(), shard.count());
    }

    /** For a scan of the keys with these leading components. */
    static @Nullable String whyNotPrefixed(Shard shard, TableType table, Object[] leading) {
        RowOwner owner = table.owner();
        return owner == null || leading.length == 0 || shard.count() == 1
                ? null
                : owner.whyNotAllPrefixedIn(leading, shard.index(), shard.count());
    }

    /** For a scan that starts at this key, and ends before the other if that is given. */
    static @Nullable String whyNotScannedFrom(Shard shard, TableType table, Object start, @Nullable Object end) {
        RowOwner owner = table.owner();
        return owner == null || shard.count() == 1
                ? null
                : owner.whyNoRangeFrom(start, end, shard.index(), shard.count());
    }

    /** For a {@code put}, or a {@code delete} of a row that is not there, by an update with this shard key. */
    public static @Nullable String whyNotWritten(Shard shard, TableType table, Object key, OptionalLong keyHash) {
        RowOwner owner = table.owner();
        if (owner != null) {
            return owner.whyNotWritten(key, keyHash, shard.index(), shard.count());
        }
        return table.isUndeclared() ? table.service().program().whyUndeclared() : null;
    }
}
