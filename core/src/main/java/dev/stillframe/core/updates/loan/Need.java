package dev.stillframe.core.updates.loan;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import java.util.Arrays;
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

    /** What this group has, or has asked for, to meet it. */
    @Nullable
    Holding holding;

    Need(@Nullable Shard shard, Range range, boolean exclusive) {
        this.shard = shard;
        this.range = range;
        this.whole = range;
        this.exclusive = exclusive;
    }

    boolean isOfSameKeysAs(Need other) {
        return Arrays.equals(whole.from(), other.whole.from()) && Arrays.equals(whole.to(), other.whole.to());
    }
}
