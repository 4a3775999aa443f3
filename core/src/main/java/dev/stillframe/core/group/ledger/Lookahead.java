package dev.stillframe.core.group.ledger;

import dev.stillframe.core.group.state.Draft;
import dev.stillframe.core.group.state.RowBatch;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Runs ahead of the changes that are being applied to a draft, and has it prepare for the rows of tables. Those are scattered, so a
 * write would spend most of its time waiting for memory. The platform's own rows lie in a few places, which stay in the cache.
 */
final class Lookahead {
    private final Draft draft;
    private final Iterator<Changes> rest;
    private final List<byte[]> keys = new ArrayList<>();
    private Changes.Cursor row = Changes.NONE.cursor();
    private int prepared;

    Lookahead(Draft draft, List<Changes> changes) {
        this.draft = draft;
        this.rest = changes.iterator();
    }

    /** Call it before each change. */
    void reach(byte[] key) {
        if (isScattered(key, 0, key.length) && --prepared < 0) {
            keys.clear();
            while (keys.size() < RowBatch.STRIDE && next()) {
                if (isScattered(row.buffer(), row.keyOffset(), row.keyLength())) {
                    keys.add(row.key());
                }
            }
            prepared = keys.size() - 1;
            if (keys.size() > 1) {
                draft.prepare(keys);
            }
        }
    }

    private boolean next() {
        while (!row.next()) {
            if (!rest.hasNext()) {
                return false;
            }
            row = rest.next().cursor();
        }
        return true;
    }

    private static boolean isScattered(byte[] bytes, int offset, int length) {
        return length > 0 && bytes[offset] != 0;
    }
}
