package dev.stillframe.core.updates.block;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.reads.chain.Question;
import dev.stillframe.core.runtime.call.Result;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** What an update's leader was told, in the order in which the update asks. */
record RecordedAnswers(Iterator<Result> answers) implements Answers {
    @Override
    public @Nullable Result to(Question question) {
        return next();
    }

    @Override
    public Borrowed borrowed(ServiceMethod method) {
        return BorrowedRecord.of(next());
    }

    private @Nullable Result next() {
        return answers.hasNext() ? answers.next() : null;
    }
}
