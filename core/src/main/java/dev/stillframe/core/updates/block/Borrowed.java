package dev.stillframe.core.updates.block;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.state.Entry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one run of an atomic update gets from beyond its block's state: from the leader's loans, or on other replicas from its record. */
public interface Borrowed {
    /** The loan under which a row may be changed. */
    record Title(int lender, long number, long stamp) {}

    /** A row of a shard in another group. One that is not at hand seems absent. */
    byte @Nullable [] get(Shard shard, ServiceMethod reader, byte[] key);

    /** The same for a scan, which ends where its rows are not at hand. */
    List<Entry> scan(Shard shard, Range range, long maxBytes);

    /** Null if the row is not at hand for changing. */
    @Nullable
    Title titleTo(Shard shard, byte[] key);

    /** Whether anything was not at hand. The run then means nothing, and goes on only to find what else it lacks. */
    boolean hasMissed();

    /** The counts from which its first ids are made. They are those of its earlier runs, so that the rows which it needs stay the same. */
    List<Long> idCounts();
}
