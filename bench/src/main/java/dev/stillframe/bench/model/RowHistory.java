package dev.stillframe.bench.model;

import com.carrotsearch.hppc.LongObjectHashMap;
import dev.stillframe.bench.market.Market;
import dev.stillframe.bench.market.Table;

/** What some rows have been at every stamp. One thread writes it, in the order of the stamps, and then many read. */
public final class RowHistory {
    private final Market market;
    private final LongObjectHashMap<Versions> changed = new LongObjectHashMap<>();
    private long stamp;

    RowHistory(Market market) {
        this.market = market;
    }

    /** Changes belong to this stamp until the next. */
    void moveTo(long next) {
        stamp = next;
    }

    long[] get(Table table, int id) {
        return at(table, id, Long.MAX_VALUE);
    }

    long[] at(Table table, int id, long frame) {
        Versions versions = changed.get(key(table, id));
        long[] row = versions == null ? null : versions.at(frame);
        return row == null ? market.firstRow(table, id) : row;
    }

    /** As {@link Versions#changeAfter}. */
    long changeAfter(Table table, int id, long frame) {
        Versions versions = changed.get(key(table, id));
        return versions == null ? Long.MAX_VALUE : versions.changeAfter(frame);
    }

    long[] put(Table table, int id, long... row) {
        Versions versions = changed.get(key(table, id));
        if (versions == null) {
            versions = new Versions();
            changed.put(key(table, id), versions);
        }
        versions.put(stamp, row);
        return row;
    }

    boolean isUntouched() {
        return changed.isEmpty();
    }

    private static long key(Table table, int id) {
        return (long) id << 3 | table.ordinal();
    }
}
