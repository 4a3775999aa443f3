package dev.stillframe.core.updates.block;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.reads.chain.Question;
import dev.stillframe.core.runtime.call.Result;
import org.jspecify.annotations.Nullable;

/** Where an update's reads are answered: by running them, on the leader, or from the block, on every other replica. */
public interface Answers {
    /** The answer, or null if it is not there yet. */
    @Nullable
    Result to(Question question);

    /** An atomic update asks no questions, and runs its calls itself on these rows. A run that is only a forecast has none. */
    default Borrowed borrowed(ServiceMethod method) {
        return new BorrowedRecord();
    }
}
