package dev.stillframe.core.updates.block;

import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Goes once through the receipts of idempotency keys that were stored before the block in which it began, a slice in each block. */
public final class EarlierReceipts {
    private static final byte[] ALL = PlatformRow.KEYED_BUNDLES.key().toBytes();
    private static final long SLICE_BYTES = 128 << 10;

    private byte @Nullable [] next = ALL;
    private long firstHeight;
    private long lastHeight;

    /** {@code take} is given each receipt with its age in microseconds. */
    public void goOn(BlockRun run, ObjLongConsumer<Receipt> take) {
        if (next == null || run.height() == lastHeight) {
            return;
        }
        List<Entry> rows = run.state().scan(next, StateKeys.after(ALL), Integer.MAX_VALUE, SLICE_BYTES, false);
        lastHeight = run.height();
        firstHeight = firstHeight == 0 ? lastHeight : firstHeight;
        next = null;
        for (Entry row : rows) {
            if (ReceiptTable.heightOf(row.key()) >= firstHeight) {
                next = StateKeys.after(Arrays.copyOf(row.key(), row.key().length - Long.BYTES - Integer.BYTES));
            } else {
                long ageMicros = run.moment().runningMicros() - ReceiptBatch.timeOf(row.value());
                ReceiptBatch.all(row.value()).forEach(receipt -> take.accept(receipt, Math.max(0, ageMicros)));
                next = Range.of(row.key()).to();
            }
        }
    }
}
