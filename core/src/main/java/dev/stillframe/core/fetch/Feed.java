package dev.stillframe.core.fetch;

import dev.stillframe.core.cache.RowCache;
import dev.stillframe.core.cache.Warming;
import dev.stillframe.core.chain.GroupView;
import dev.stillframe.core.chain.Lookup;
import dev.stillframe.core.ledger.StateKeys;
import dev.stillframe.core.state.Entry;
import dev.stillframe.core.wire.Decoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far this node has followed one group's changes, without a gap. Within that stretch a cached row is exactly the
 * group's row, and the group's height in a frame is known.
 */
final class Feed {
    private static final int KEPT_STAMPS = 256;
    private static final int KEPT_BLOCKS = 32;
    private static final int MOST_KEPT_HASHES = 4096;

    private static final class CopiedTable {
        final long prefix;
        boolean used;

        CopiedTable(long prefix) {
            this.prefix = prefix;
        }
    }

    private final int group;
    private final RowCache cache;
    private final RowCache copies;

    /** The tables whose rows lie among the copies. There are few, so a list is quickest. */
    private final List<CopiedTable> copied = new ArrayList<>();

    private final long[] stamps = new long[KEPT_STAMPS];
    private final Changes.@Nullable Block[] recent = new Changes.Block[KEPT_BLOCKS];

    /** By {@link StateKeys#tableSlot}, the stamp of the last change. */
    private final long[] tablesChangedAt = new long[StateKeys.TABLE_SLOTS];

    private long firstHeight;
    private long firstStamp;
    private long height;

    Feed(int group, RowCache cache, RowCache copies) {
        this.group = group;
        this.cache = cache;
        this.copies = copies;
    }

    long height() {
        return height;
    }

    long stamp() {
        return stamps[slot(height)];
    }

    /** Whether every change up to a frame has been heard. */
    boolean covers(long frame) {
        return frame <= stamp();
    }

    void receive(Changes changes) {
        if (changes.height() > height) {
            firstHeight = changes.height();
            firstStamp = Math.max(firstStamp, changes.stamp());
            height = firstHeight;
            stamps[slot(height)] = changes.stamp();
        }
        long next = changes.height();
        for (Changes.Block block : changes.blocks()) {
            if (++next > height) {
                height = next;
                stamps[slot(height)] = block.stamp();
                recent[(int) (height % recent.length)] =
                        block.written().keys().length > MOST_KEPT_HASHES ? null : block;
                for (int hash : block.written().keys()) {
                    cache.changed(group, hash, block.stamp());
                    copies.changed(group, hash, block.stamp());
                }
                for (int table : block.written().tables()) {
                    tablesChangedAt[table] = block.stamp();
                }
            }
        }
    }

    /** Stops vouching for whatever was read at frames up to a stamp. */
    void forgetThrough(long stamp) {
        firstStamp = Math.max(firstStamp, stamp + 1);
    }

    /** A stamp after which a table is not known to have changed, or to have gone unwatched. */
    long changedAt(int table) {
        return Math.max(firstStamp, tablesChangedAt[table]);
    }

    /** The changes after a height, for another follower, or null if they are not all at hand. */
    @Nullable
    Changes after(long reached) {
        long from = Math.min(reached, height);
        if (height == 0 || from < Math.max(firstHeight, height - recent.length)) {
            return null;
        }
        List<Changes.Block> blocks = new ArrayList<>();
        for (long at = from + 1; at <= height; at++) {
            Changes.Block block = recent[(int) (at % recent.length)];
            if (block == null) {
                return null;
            }
            blocks.add(block);
        }
        return new Changes(from, stamps[slot(from)], blocks);
    }

    /** Fills a lookup from the cache, if the cache is sure of it. */
    boolean reuse(Lookup lookup) {
        GroupView view = lookup.group();
        byte[] row = cached(lookup.key(), lookup.hash(), view.frame());
        if (row == null) {
            return false;
        }
        if (view.height() < 0) {
            long known = heightAt(view.frame());
            if (known < 0) {
                return false;
            }
            view.setHeight(known);
        }
        lookup.fill(row == RowCache.ABSENT ? null : row, -1);
        return true;
    }

    /** The row at a frame, {@link RowCache#ABSENT}, or null if the cache is not sure of it. */
    byte @Nullable [] cached(byte[] key, int hash, long frame) {
        return RowCache.copy(find(key, hash, frame));
    }

    @Nullable
    Decoder find(byte[] key, int hash, long frame) {
        return covers(frame) ? cacheOf(key).find(group, key, hash, firstStamp, frame) : null;
    }

    void addTo(Warming warming, byte[] key, int hash) {
        warming.add(cacheOf(key), group, hash);
    }

    void remember(byte[] key, int hash, byte @Nullable [] row, long frame) {
        cacheOf(key).put(group, key, hash, row, frame);
    }

    /**
     * Keeps part of a copied table, but for the rows that have changed since its height. Returns false if those are no
     * longer known. The cache's own guard is coarser, and would leave holes.
     */
    boolean rememberAll(List<Entry> rows, long frame, long rowsHeight) {
        Changes since = after(rowsHeight);
        if (since == null) {
            return false;
        }
        for (Entry row : rows) {
            copies.putUnguarded(group, row.key(), StateKeys.hash(row.key()), row.value(), frame);
        }
        for (Changes.Block block : since.blocks()) {
            for (int hash : block.written().keys()) {
                copies.changed(group, hash, block.stamp());
            }
        }
        return true;
    }

    void setCopied(long table, boolean isCopied) {
        copied.removeIf(each -> each.prefix == table);
        if (isCopied) {
            copied.add(new CopiedTable(table));
        }
    }

    /** Whether a copied table has been read since this was last asked. */
    boolean takeUse(long table) {
        CopiedTable found = copiedTable(table);
        if (found == null || !found.used) {
            return false;
        }
        found.used = false;
        return true;
    }

    /** The group's height in a frame, or -1 if that lies outside the stretch. */
    long heightAt(long frame) {
        if (height == 0 || !covers(frame)) {
            return -1;
        }
        for (long at = height; at >= firstHeight && at > height - KEPT_STAMPS; at--) {
            if (stamps[slot(at)] <= frame) {
                return at;
            }
        }
        return -1;
    }

    private RowCache cacheOf(byte[] key) {
        CopiedTable table = copied.isEmpty() ? null : copiedTable(StateKeys.tableOf(key));
        if (table == null) {
            return cache;
        }
        table.used = true;
        return copies;
    }

    private @Nullable CopiedTable copiedTable(long prefix) {
        for (CopiedTable table : copied) {
            if (table.prefix == prefix) {
                return table;
            }
        }
        return null;
    }

    private static int slot(long height) {
        return (int) (height & (KEPT_STAMPS - 1));
    }
}
