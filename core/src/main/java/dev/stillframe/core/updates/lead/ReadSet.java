package dev.stillframe.core.updates.lead;

import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.updates.block.Transaction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What must stay as it is for an update's try to stand.
 *
 * @param reads what the update itself read. It reads these again as it commits, so tries of its frame may change them
 * @param calledReads what its calls read in its shard. Their answers are as at the frame, so nobody may change these
 * @param ids whether its calls depend on the ids that it makes, which any other update's would use up
 * @param timedShard its shard, if its calls depend on the time, which must not be earlier than another update's there
 */
record ReadSet(
        List<Range> reads,
        List<Range> calledReads,
        boolean ids,
        @Nullable String timedShard) {
    static final ReadSet NONE = new ReadSet(List.of(), List.of(), false, null);

    boolean areSpoiltBy(Transaction other, boolean ofTheSameFrame) {
        if ((ids && other.hasMadeIds()) || calledReads.stream().anyMatch(other::writesIn)) {
            return true;
        }
        return !ofTheSameFrame
                && (reads.stream().anyMatch(other::writesIn)
                        || (timedShard != null && timedShard.equals(other.timedShard())));
    }

    /** These, with the reads of a try that was lost in the place of any that reached less far. */
    ReadSet after(List<Range> lostReads, List<Range> lostCalledReads) {
        return new ReadSet(
                lostReads.size() >= reads.size() ? lostReads : reads,
                lostCalledReads.size() >= calledReads.size() ? lostCalledReads : calledReads,
                ids,
                timedShard);
    }

    /** Those that other tries of its frame can share. */
    ReadSet shared() {
        return new ReadSet(reads, List.of(), false, timedShard);
    }

    ReadSet rows() {
        return new ReadSet(reads, calledReads, false, null);
    }

    /** The ids and the time, without the rows. */
    ReadSet turn() {
        return new ReadSet(List.of(), List.of(), ids, timedShard);
    }

    boolean needTurn() {
        return ids || timedShard != null;
    }

    ReadSet withIds() {
        return new ReadSet(reads, calledReads, true, timedShard);
    }

    ReadSet withTimeOf(String shard) {
        return new ReadSet(reads, calledReads, ids, shard);
    }
}
