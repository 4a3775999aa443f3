package dev.stillframe.core.reads.read;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.reads.chain.Conclusion;
import dev.stillframe.core.reads.chain.Extras;
import dev.stillframe.core.reads.chain.Question;
import dev.stillframe.core.reads.chain.Trail;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import java.util.Collections;
import java.util.List;

/**
 * Calls whose caller runs elsewhere: the reads of an update, or one call that has moved to its rows. They share one
 * frame and one budget. Immutable, and so {@code budget} is only ever copied.
 */
record Inquiry(List<Question> questions, long frame, Trail trail, Budget budget, Origin origin, Request request)
        implements Work {
    /** Who asks. */
    enum Origin {
        UPDATE,
        READ,
        /** A read whose proof must cover what the call reads. */
        PROVEN_READ,
        /** A read each of whose calls pays a consensus round. */
        REPLICATED_READ,
        PROVEN_REPLICATED_READ;

        static Origin of(Extras extras) {
            if (extras.gate() == null) {
                return extras.proving() ? PROVEN_READ : READ;
            }
            return extras.proving() ? PROVEN_REPLICATED_READ : REPLICATED_READ;
        }

        boolean proves() {
            return this == PROVEN_READ || this == PROVEN_REPLICATED_READ;
        }

        boolean isReplicated() {
            return this == REPLICATED_READ || this == PROVEN_REPLICATED_READ;
        }
    }

    static Inquiry of(List<Question> questions, long frame, Trail trail, Budget budget, Origin origin) {
        Question first = questions.getFirst();
        Request request = Request.read(first.shard(), first.method(), first.argument(), null);
        return new Inquiry(List.copyOf(questions), frame, trail, budget.copy(), origin, request);
    }

    static Inquiry read(Decoder in) {
        List<Question> questions = in.list(Question::read);
        if (questions.isEmpty()) {
            throw new MalformedException("an inquiry asks nothing");
        }
        return of(questions, in.i64(), Trail.read(in), Budget.read(in), in.oneOf(Origin.values()));
    }

    void write(Encoder out) {
        trail.write(out.list(questions, Question::write).i64(frame));
        budget.write(out);
        out.varint(origin.ordinal());
    }

    /** One conclusion for each of so many questions, however the work ended. */
    static List<Conclusion> conclusionsOf(Outcome outcome, int questions) {
        if (outcome instanceof Outcome.Concluded(List<Conclusion> all) && all.size() == questions) {
            return all;
        }
        Failure why = outcome instanceof Outcome.Replied(Failure failure, int _)
                ? failure
                : new Failure(Code.UNAVAILABLE, "no replica that has the call's rows at its frame can be reached");
        return Collections.nCopies(questions, Conclusion.refused(why));
    }

    Inquiry at(long otherFrame) {
        return new Inquiry(questions, otherFrame, trail, budget, origin, request);
    }

    boolean hasMoved() {
        return origin != Origin.UPDATE;
    }

    long argumentBytes() {
        return questions.stream()
                .mapToLong(question -> question.argument().length)
                .sum();
    }
}
