package dev.stillframe.core.move;

import dev.stillframe.core.ledger.AppliedBlock;
import dev.stillframe.core.ledger.Changes;
import dev.stillframe.core.ledger.Ledger;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Packs a leaving shard's certified rows. It keeps nothing between parcels, so a copy holds no snapshot back. */
final class Parcels {
    private Parcels() {}

    /**
     * What has changed in the rows that the target has, and then the next that it lacks. Null if those changes have left
     * the window.
     */
    static MoveNote.@Nullable Parcel pack(Ledger ledger, Move move, Bookmark from, long mostBytes) {
        AppliedBlock certified = ledger.certified();
        if (!from.isAtStart() && from.height() < ledger.oldest().height()) {
            return null;
        }
        ShardRows shard = move.rows();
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
        boolean frozen = move.phase() == Move.Phase.FROZEN;
        return new MoveNote.Parcel(
                move.shard(),
                move.id(),
                from,
                new Bookmark(height, certified.stamp(), next, copied),
                changes.build(),
                frozen,
                frozen && next == null && height == certified.height(),
                certified.header().tally().ids());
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
