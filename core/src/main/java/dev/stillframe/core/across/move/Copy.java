package dev.stillframe.core.across.move;

import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.Ledger;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The next piece of a copy of some certified rows. Nothing is kept between pieces, so a copy holds no snapshot back.
 *
 * @param changes what has changed in the rows that were copied before, and the next that were not
 * @param isWhole whether the copy then equals the newest certified height
 */
public record Copy(Changes changes, Bookmark to, boolean isWhole) {

    /** Null if the changes since the bookmark have left the window. */
    public static @Nullable Copy next(Ledger ledger, ShardRows shard, Bookmark from, long mostBytes) {
        AppliedBlock certified = ledger.certified();
        if (!from.isAtStart() && from.height() < ledger.oldest().height()) {
            return null;
        }
        SortedMap<byte[], Optional<byte[]>> rows = new TreeMap<>(Arrays::compareUnsigned);
        long height = from.isAtStart() ? certified.height() : from.height();
        long bytes = 0;
        while (height < certified.height() && bytes < mostBytes) {
            AppliedBlock block = Objects.requireNonNull(ledger.atHeight(++height));
            bytes += gather(block.changes(), shard, from, rows) + gather(block.internal(), shard, from, rows);
        }
        byte[] next = from.next();
        long copied = from.rows();
        if (next != null && height == certified.height()) {
            ShardRows.Page page = shard.page(certified.state(), next, mostBytes - bytes);
            page.rows().forEach(row -> rows.put(row.key(), Optional.of(row.value())));
            next = page.next();
            copied += page.rows().size();
        }
        Changes.Builder changes = new Changes.Builder();
        rows.forEach((key, value) -> value.ifPresentOrElse(row -> changes.put(key, row), () -> changes.delete(key)));
        return new Copy(
                changes.build(),
                new Bookmark(height, certified.stamp(), next, copied),
                next == null && height == certified.height());
    }

    private static long gather(Changes changes, ShardRows shard, Bookmark from, Map<byte[], Optional<byte[]>> rows) {
        long bytes = 0;
        for (Changes.Cursor row = changes.cursor(); row.next(); ) {
            byte[] key = row.key();
            if (from.covers(key) && shard.has(key) && !(row.isDelete() && ShardRows.isReceipt(key))) {
                rows.put(key, row.isDelete() ? Optional.empty() : Optional.of(row.value()));
                bytes += key.length + row.valueLength();
            }
        }
        return bytes;
    }
}
