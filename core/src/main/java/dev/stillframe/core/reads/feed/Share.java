package dev.stillframe.core.reads.feed;

import dev.stillframe.core.reads.store.Store;
import dev.stillframe.core.reads.store.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses the tables that a node holds whole: those with the most reads for each byte, while they fit. A page waits a whole
 * round trip for a single missing row, so nearly all of a table saves far less than all of it. Hot rows have what is left.
 */
final class Share {
    /** A table that is held counts this many times over, so that two near rivals do not take turns. */
    private static final double HELD_BONUS = 4;

    /** It also stays until it is over the room by this part of it, since the room and the sizes waver. */
    private static final int HELD_SLACK = 16;

    /** A table that takes less than this part of the memory is not worth dropping. */
    private static final int TINY_PART = 1024;

    /** About how many bytes can be copied for the cost of fetching one row. */
    private static final double BYTES_PER_FETCH = 512;

    private Share() {}

    /** A reader's tables may take its disk too. If they need it, a large one that its reads do without is not held at all. */
    static List<Holding> choose(List<Holding> tables, Store store, boolean reader, long now) {
        long memoryBytes = store.wholeRoomBytes();
        if (!reader || tables.stream().mapToLong(Holding::bytes).sum() <= memoryBytes) {
            return choose(tables, memoryBytes, reader, now);
        }
        List<Holding> used = tables.stream()
                .filter(table -> !table.isUnused() || table.bytes() <= memoryBytes / TINY_PART)
                .toList();
        return choose(used, memoryBytes + store.disk().roomBytes(), reader, now);
    }

    /** A reader also takes the tables that nobody has read, unless one that is read lacks room. */
    static List<Holding> choose(List<Holding> tables, long roomBytes, boolean reader, long now) {
        List<Holding> ranked = new ArrayList<>(tables);
        ranked.sort(Comparator.comparingDouble(Share::worth).reversed().thenComparingLong(Holding::bytes));
        List<Holding> chosen = new ArrayList<>();
        long left = roomBytes;
        boolean takesUnread = reader;
        for (Holding table : ranked) {
            boolean read = table.recentReads() >= 1;
            boolean pays = table.isBegun() || table.recentReads() * BYTES_PER_FETCH >= table.bytes();
            if (read
                    ? !(reader || pays)
                    : !(takesUnread || table.bytes() <= Table.EMPTY_BYTES || table.table.id() > 0)) {
                continue;
            }
            if (table.bytes() <= left + (table.isBegun() ? roomBytes / HELD_SLACK : 0) && !table.isResting(now)) {
                left -= table.bytes();
                table.rank = chosen.size();
                chosen.add(table);
            } else if (read) {
                takesUnread = false;
            }
        }
        return chosen;
    }

    private static double worth(Holding table) {
        return readsPerByte(table) * (table.isBegun() ? HELD_BONUS : 1);
    }

    private static double readsPerByte(Holding table) {
        return table.recentReads() >= 1 ? table.recentReads() / table.bytes() : 0;
    }
}
