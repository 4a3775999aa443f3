package dev.stillframe.core.updates.lead;

import dev.stillframe.core.base.thread.DiskWaits;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.PageMiss;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.sandbox.Meter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state as one run sees it. A row that lies on disk is noted, and seems absent, so the run goes on and finds its other misses
 * too. Such a run means nothing, and must be thrown away. One that has missed too many is halted.
 */
final class RowsAtHand implements Rows {
    private static final int MOST_MISSES = 4096;

    final List<PageMiss> misses = new ArrayList<>(0);
    final List<Range> ranges = new ArrayList<>(0);

    private final Rows state;
    private int waits;

    /** For its first {@code waits} misses it waits for the disk. */
    RowsAtHand(Rows state, int waits) {
        this.state = state;
        this.waits = waits;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        try {
            return state.get(key);
        } catch (PageMiss miss) {
            List<Entry> row = after(miss, Range.of(key), 0);
            return row.isEmpty() ? null : row.getFirst().value();
        }
    }

    @Override
    public List<Entry> scan(byte[] from, byte[] to, int limit, long maxBytes, boolean backward) {
        try {
            return state.scan(from, to, limit, maxBytes, backward);
        } catch (PageMiss miss) {
            return after(miss, new Range(from, to, limit, backward), maxBytes);
        }
    }

    boolean isFull() {
        return misses.size() == MOST_MISSES;
    }

    private List<Entry> after(PageMiss miss, Range range, long maxBytes) {
        if (waits > 0) {
            waits--;
            return DiskWaits.allowed(() -> range.scan(state, maxBytes));
        }
        if (isFull()) {
            Meter.current().halt();
            return List.of();
        }
        misses.add(miss);
        ranges.add(range);
        return List.of();
    }
}
