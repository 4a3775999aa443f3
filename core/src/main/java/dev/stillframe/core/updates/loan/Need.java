package dev.stillframe.core.updates.loan;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.updates.block.AtomicRows;
import dev.stillframe.core.updates.block.Transaction;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Rows that an update reads, or one that it writes. */
final class Need {
    final Range range;

    /** All that its scan has asked for, of which other loans may hold the start. */
    Range whole;

    /** Null if they are this group's own. */
    final @Nullable Shard shard;

    /** The method that read it, if it is one row of another group. */
    @Nullable
    ServiceMethod reader;

    boolean exclusive;

    /** Whether its run had taken a row that was not at hand for absent. The update may then have no use for it. */
    boolean guessed;

    /** What this group has, or has asked for, to meet it. */
    @Nullable
    Holding holding;

    Need(@Nullable Shard shard, Range range, boolean exclusive) {
        this.shard = shard;
        this.range = range;
        this.whole = range;
        this.exclusive = exclusive;
    }

    /** What a run has used of its own group's rows: those that it wrote, if it {@code writes}, and then its reads in their order. */
    static List<Need> ownOf(Transaction transaction, List<Range> alsoRead, boolean writes) {
        AtomicRows rows = transaction.atomicRows();
        List<Need> own = new ArrayList<>();
        for (byte[] key : writes ? transaction.writtenKeys() : Set.<byte[]>of()) {
            if (rows == null || rows.isOwn(key)) {
                own.add(new Need(null, Range.of(key), true));
            }
        }
        for (List<Range> reads : List.of(transaction.reads(), alsoRead)) {
            for (Range read : reads) {
                boolean written = writes && Spans.isOneKey(read) && transaction.writesIn(read);
                if (!written && (rows == null || rows.isOwn(read.from()))) {
                    own.add(new Need(null, read, false));
                }
            }
        }
        return own;
    }

    boolean isOfSameKeysAs(Need other) {
        return Arrays.equals(whole.from(), other.whole.from()) && Arrays.equals(whole.to(), other.whole.to());
    }
}
