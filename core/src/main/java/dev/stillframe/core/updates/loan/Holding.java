package dev.stillframe.core.updates.loan;

import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A loan that this leader has asked for. It is granted at most once, and once it has ended it is never used again. */
final class Holding {
    final Shard shard;
    final long number;
    final Range asked;
    final boolean exclusive;

    /** All the rows of its span, as this group's updates have left them. */
    final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

    LoanNote.@Nullable Grant grant;
    long bytes;
    boolean ended;

    /** A grant up to this stamp lacks what this group has since written under another loan. */
    long staleUpTo;

    // The oldest update here that needs it, the oldest that the lender has heard of, and the oldest that wants it back.
    Age pinned = Age.YOUNGEST;
    Age told = Age.YOUNGEST;
    Age recalled = Age.YOUNGEST;

    long askAgainAt;
    long stuckUntil = Long.MIN_VALUE;

    Holding(Shard shard, long number, Range asked, boolean exclusive) {
        this.shard = shard;
        this.number = number;
        this.asked = asked;
        this.exclusive = exclusive;
    }

    long table() {
        return StateKeys.tableOf(asked.from());
    }

    int lender() {
        return shard.group();
    }

    LoanNote.Grant granted() {
        return Objects.requireNonNull(grant);
    }

    Range span() {
        return grant == null ? asked : grant.span();
    }

    boolean isUsableAt(long stamp) {
        return grant != null && !ended && grant.stamp() < stamp;
    }

    /** Whether a scan would begin within its span. */
    boolean hasStartOf(Range scan) {
        int fromOrder = Arrays.compareUnsigned(span().from(), scan.backward() ? scan.to() : scan.from());
        int toOrder = Arrays.compareUnsigned(span().to(), scan.backward() ? scan.to() : scan.from());
        return scan.backward() ? fromOrder < 0 && toOrder >= 0 : fromOrder <= 0 && toOrder > 0;
    }

    /** Whether it was asked for by a scan of the same keys, which wanted no fewer rows. */
    boolean wasAskedAs(Range scan) {
        return Arrays.equals(asked.from(), scan.from())
                && Arrays.equals(asked.to(), scan.to())
                && asked.backward() == scan.backward()
                && asked.limit() >= scan.limit();
    }
}
