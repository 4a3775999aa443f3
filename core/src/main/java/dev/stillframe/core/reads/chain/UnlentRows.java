package dev.stillframe.core.reads.chain;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.KeyWord;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.lent.Loan;
import dev.stillframe.core.reads.store.Cursor;
import dev.stillframe.core.reads.store.RowSink;
import dev.stillframe.core.reads.store.TableHandle;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Spares one thread's compiled reads the lookup of most rows' marks. Once a table has been read often enough at one frame to pay for it,
 * its marks are scanned into a filter. Few rows are lent at a time, so the filter shows nearly every other to be free.
 */
final class UnlentRows {
    private static final int SLOTS = 256;
    private static final int FILTER_BITS = 12;

    /** To scan this many marks costs about as much as to look for one. */
    private static final int MARKS_PER_LOOKUP = 4;

    /** The marks of one table at one frame. */
    private static final class Filter implements RowSink {
        final int group;
        final long table;
        final long[] bits = new long[(1 << FILTER_BITS) / Long.SIZE];
        long frame;
        boolean filled;
        int lookups;
        int marks;

        Filter(TableHandle of) {
            this.group = of.group();
            this.table = of.id();
        }

        @Override
        public void row(byte[] key, int keyLength, byte[] value, int offset, int length) {
            long word = KeyWord.EMPTY;
            for (int at = 2 * Long.BYTES; at < keyLength; at++) {
                word = (word << Byte.SIZE) | (key[at] & 0xFF);
            }
            bits[bitOf(word) / Long.SIZE] |= 1L << bitOf(word);
            marks++;
        }
    }

    private final @Nullable Filter[] filters = new Filter[SLOTS];

    /** Whether the row whose key is a {@link KeyWord} is known not to be lent. */
    boolean has(Cursor store, TableHandle table, long word, long frame) {
        int slot = (int) table.id() & (SLOTS - 1);
        Filter filter = filters[slot];
        if (filter == null || filter.table != table.id() || filter.group != table.group()) {
            if (filter != null && filter.frame == frame) {
                return false;
            }
            filter = new Filter(table);
            filters[slot] = filter;
        }
        if (filter.frame != frame) {
            filter.frame = frame;
            filter.filled = false;
            filter.lookups = 0;
        }
        if (!filter.filled && ++filter.lookups == 2 + filter.marks / MARKS_PER_LOOKUP) {
            fill(filter, store);
        }
        return filter.filled && (filter.bits[bitOf(word) / Long.SIZE] & (1L << bitOf(word))) == 0;
    }

    private static void fill(Filter filter, Cursor store) {
        byte[] prefix = new Encoder(Long.BYTES).i64(filter.table).toBytes();
        Arrays.fill(filter.bits, 0);
        filter.marks = 0;
        filter.filled = store.scan(
                filter.group,
                Loan.marksIn(new Range(prefix, StateKeys.after(prefix), 1, false)),
                filter.frame,
                Long.MAX_VALUE,
                filter);
    }

    private static int bitOf(long word) {
        return (int) ((word * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - FILTER_BITS));
    }
}
