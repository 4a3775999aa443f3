package dev.stillframe.core.updates.lead;

import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.reads.chain.Conclusion;
import dev.stillframe.core.reads.chain.Question;
import dev.stillframe.core.runtime.call.Result;
import dev.stillframe.core.updates.block.Answers;
import dev.stillframe.core.updates.block.Borrowed;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Answers one run of an update from its try, and notes what the run has used and what it lacks. */
final class AnsweredRun implements Answers {
    final List<Conclusion> used = new ArrayList<>();
    final Set<Question> missing = new LinkedHashSet<>();
    private final @Nullable Try attempt;
    private final UpdateAttempt update;
    private final BlockBuilder builder;

    /** An update has no try until it first calls a read. */
    AnsweredRun(@Nullable Try attempt, UpdateAttempt update, BlockBuilder builder) {
        this.attempt = attempt;
        this.update = update;
        this.builder = builder;
    }

    @Override
    public Borrowed borrowed(ServiceMethod method) {
        return update.loanWait().borrow(builder, method);
    }

    @Override
    public @Nullable Result to(Question question) {
        Conclusion known = attempt == null ? null : attempt.answerTo(question);
        if (known == null) {
            missing.add(question);
            return null;
        }
        used.add(known);
        return known.result();
    }
}
