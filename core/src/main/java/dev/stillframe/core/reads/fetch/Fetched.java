package dev.stillframe.core.reads.fetch;

import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.runtime.call.Failure;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How an {@link FetchBatch} ended. */
public sealed interface Fetched {
    /** A replica's answer: as many of the rows and then the ranges, in order, as fitted in one message. */
    record Served(int node, long height, List<byte @Nullable []> values, List<List<Entry>> scans) implements Fetched {}

    /** The group is this node's own, and here is its whole state at the frame, which is good for one {@link Fetches#loanEpoch}. */
    record Lent(long height, Snapshot state, long epoch) implements Fetched {}

    /** Nothing was fetched, since this node's store has now reached the frame. */
    record CaughtUp() implements Fetched {}

    record Failed(Failure failure) implements Fetched {}
}
