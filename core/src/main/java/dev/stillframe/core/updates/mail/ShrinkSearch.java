package dev.stillframe.core.updates.mail;

import dev.stillframe.core.across.message.Message;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.updates.block.AtomicRows;
import dev.stillframe.core.updates.block.Transaction;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.LeaderContext;
import dev.stillframe.core.updates.lead.UpdateAttempt;
import org.jspecify.annotations.Nullable;

/**
 * Looks behind a message that a full group has no room for, for one that would make room. It tries each on the present
 * state, and commits none.
 */
final class ShrinkSearch {
    private static final int TRIES_PER_BLOCK = 100;

    /** What a message would do depends on the state, so a search that found nothing begins again. */
    private static final long REPEAT_MICROS = 10_000_000;

    private final LeaderContext leading;

    private long searchedUpTo;
    private long searchedAt;
    private @Nullable UpdateAttempt trial;

    ShrinkSearch(LeaderContext leading) {
        this.leading = leading;
    }

    long searchedUpTo() {
        return searchedUpTo;
    }

    /** Goes on behind the {@code next} message, which need not be at hand, and returns the number of one that would make room, or 0. */
    long advance(BlockBuilder builder, Inbox queued, long next) {
        long now = leading.node().now();
        if (searchedUpTo < next || now - searchedAt > REPEAT_MICROS) {
            searchedUpTo = next;
            searchedAt = now;
            trial = null;
        }
        for (int tries = 0; tries < TRIES_PER_BLOCK && !builder.isFull(); tries++) {
            Message message = queued.get(searchedUpTo + 1);
            if (message == null) {
                break;
            }
            searchedAt = now;
            try {
                trial = trial != null ? trial : InboxJob.trialOf(leading, message);
                UpdateAttempt.Ready ready = trial.attempt(builder, InboxJob.taskOf(leading, message));
                if (ready == null) {
                    break;
                }
                if (makesRoom(ready)) {
                    return message.sequence();
                }
            } catch (Refusal _) {
                // It would change nothing now.
            }
            trial = null;
            // The sender repeats it in its turn. Until then its place is needed for those further back.
            queued.remove(++searchedUpTo);
        }
        return 0;
    }

    /** One that only sends may be passing a delete on. */
    private static boolean makesRoom(UpdateAttempt.Ready ready) {
        Transaction transaction = ready.execution().transaction();
        long growth = transaction.growth();
        AtomicRows atomic = transaction.atomicRows();
        return ready.inputs().failure() == null
                && (growth < 0
                        || (atomic != null && transaction.growth(key -> !atomic.isOwn(key)) < 0)
                        || (growth == 0 && !transaction.postings().isEmpty()));
    }
}
