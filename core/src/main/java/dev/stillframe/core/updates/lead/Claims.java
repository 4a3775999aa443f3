package dev.stillframe.core.updates.lead;

import dev.stillframe.core.group.ledger.Range;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one update claims once it has lost a try, so that a hot key cannot starve it. Younger updates that would spoil that wait. */
final class Claims {
    /** What its lost tries rested on. A new try may come to those rows only after its calls. */
    private ReadSet lost = ReadSet.NONE;

    private boolean laid;

    /** The groups that the reads of its present try may be waiting for. */
    private BitSet awaited = new BitSet();

    /** While they do, it claims nothing. A group that is down must not stop this one's updates. */
    private boolean awaitsSilentGroup;

    boolean areLaid() {
        return laid;
    }

    ReadSet lost() {
        return lost;
    }

    /** Notes that the calls of a try depended on ids or on a shard's time, which another update has taken. */
    void loseTurn(boolean ids, @Nullable String timedShard) {
        lost = ids ? lost.withIds() : lost;
        lost = timedShard != null ? lost.withTimeOf(timedShard) : lost;
    }

    /**
     * A new try takes the place of one that has lost what it read. That may still wait for a silent group, or each update that it has
     * let through would make it claim again, and stop the next.
     */
    void lose(List<Range> reads, List<Range> calledReads) {
        laid = true;
        lost = lost.after(reads, calledReads);
        awaited = new BitSet();
    }

    /** A new try begins for another reason. */
    void beginAnew() {
        awaited = new BitSet();
        awaitsSilentGroup = false;
    }

    /** On the replica's thread, notes what a try's reads wait for. */
    void watch(Try attempt, IntPredicate isSilent) {
        awaitsSilentGroup = attempt.mayAwait(isSilent);
        if (!awaitsSilentGroup) {
            // No group matches, so this is asked about each that is awaited.
            awaited.clear();
            var _ = attempt.mayAwait(group -> {
                awaited.set(group);
                return false;
            });
        }
    }

    /** The rows that it claims, which must not be lent to younger updates either. */
    List<Range> rows(Try attempt, List<Range> reads) {
        return awaitsSilentGroup
                ? List.of()
                : Stream.of(reads, attempt.calledReads(), lost.reads(), lost.calledReads())
                        .flatMap(List::stream)
                        .toList();
    }

    /** One that is no longer {@code waiting} claims only so that the others of its frame get in behind it. */
    void lay(BlockBuilder builder, Try attempt, List<Range> reads, boolean waiting, boolean carried) {
        if (!laid) {
            throw new IllegalStateException("an update claims only once it has lost a try");
        }
        if (!awaitsSilentGroup) {
            var read = new ReadSet(reads, attempt.calledReads(), false, null);
            for (ReadSet readSet : List.of(read, lost.rows(), lost.turn())) {
                ReadSet claimed = waiting ? readSet : readSet.shared();
                builder.claim(new BlockBuilder.Claim(claimed, attempt.frame, awaited, carried));
            }
        }
    }
}
