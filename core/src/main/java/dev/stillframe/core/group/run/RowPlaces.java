package dev.stillframe.core.group.run;

import dev.stillframe.api.Row;
import dev.stillframe.core.app.GapRead;
import dev.stillframe.core.app.RowOwner;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.codec.KeyBounds;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import java.util.List;
import java.util.Objects;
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
        return owner == null || shard.count() == 1
                ? null
                : owner.whyNotAllPrefixedIn(leading, shard.index(), shard.count());
    }

    /** For a scan of a range with these bounds. One that has reached its limit has looked no further than its last row. */
    static @Nullable String whyNotScanned(
            Shard shard,
            TableType table,
            Range range,
            @Nullable Object from,
            @Nullable Object to,
            List<? extends Row<?, ?>> found) {
        RowOwner owner = table.owner();
        if (owner == null || shard.count() == 1 || range.isEmpty()) {
            return null;
        }
        String reason = owner.whyNotAllIn(new KeyBounds(from, to, false), shard.index(), shard.count());
        if (reason == null || found.size() < range.limit()) {
            return reason;
        }
        Object last = found.getLast().key();
        KeyBounds seen = range.backward() ? new KeyBounds(last, to, false, from) : new KeyBounds(from, last, true);
        return owner.whyNotAllIn(seen, shard.index(), shard.count());
    }

    /** For a scan that {@link #whyNotScanned} has passed. If what it has looked at has a gap, that {@linkplain GapRead gap's shard is asked}. */
    static @Nullable String whyNotWhole(
            Run run,
            TableType table,
            Range range,
            @Nullable Object from,
            @Nullable Object to,
            List<? extends Row<?, ?>> found) {
        Shard shard = run.shard;
        RowOwner owner = table.owner();
        boolean full = found.size() >= range.limit();
        if (owner == null || shard.count() == 1 || range.isEmpty() || to == null || (full && !range.backward())) {
            return null;
        }
        int next = owner.shardOf(to, shard.count());
        if (next == shard.index() || KeyBounds.isFirstWithIts(owner.field(), to, table.key())) {
            return null;
        }
        run.proceed();
        byte[] gap =
                GapRead.ask(table, Objects.requireNonNull(full ? found.getLast().key() : from), to);
        Object hasRows = run.start(
                        shard.placement().shard(shard.service(), next),
                        Objects.requireNonNull(table.gapRead()),
                        gap,
                        true)
                .get();
        run.proceed();
        return hasRows.equals(false)
                ? null
                : "the next shard key has rows below the scan's upper bound, and "
                        + owner.whyNotIn(to, shard.index(), shard.count());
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
