package dev.stillframe.core.reads.chain;

import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Result;
import dev.stillframe.core.runtime.metrics.Counter;

/** Sends a call that needs a great many of one group's rows to that group, and takes its conclusion back into the chain. */
final class Moves {
    private Moves() {}

    /** Gives a call, and all that it would call in turn, to a replica of a group. */
    static void move(Call call, int group) {
        Chain chain = call.chain;
        Question question;
        Trail trail;
        try {
            question = Question.of(call.invocation, chain.chains.limits);
            trail = Paths.trailOf(call);
        } catch (RuntimeException e) {
            chain.refuse(
                    new Failure(Code.SERVICE_ERROR, "the argument of " + Paths.describe(call) + " cannot be encoded"));
            return;
        }
        call.leave();
        chain.chains.counters.increment(Counter.CALLS_MOVED);
        Budget left = chain.terms.budget();
        // The call itself has been counted here, and will be counted there again.
        Budget share = new Budget(left.subReads() + 1, left.steps(), left.bytes());
        Terms terms = new Terms(chain.terms.frame(), chain.terms.deadlineAt(), trail, share);
        chain.await();
        chain.groups.callLeft();
        chain.chains.source.move(group, question, terms, chain.extras, conclusion -> {
            if (call.isAway() && !chain.hasEnded()) {
                call.editNotes().concluded = conclusion;
                chain.holdFetched(conclusion.result().size());
            }
            chain.arrived();
        });
    }

    /** Ends a call as it ended where it went. This decodes its result, so it belongs in a pass. */
    static void adopt(Call call, Conclusion conclusion) {
        Chain chain = call.chain;
        chain.groups.heights().addAll(conclusion.heights());
        if (conclusion.result() instanceof Failure failure && !failure.wasThrown()) {
            chain.refuse(failure);
            return;
        }
        chain.lookups.note(conclusion.readings());
        Budget used = conclusion.spent();
        if (!chain.charge(call, used.subReads() - 1, used.steps(), used.bytes())
                || !chain.hold(call, conclusion.result().size())) {
            return;
        }
        try {
            switch (conclusion.result()) {
                case Failure thrown -> call.finish(null, thrown);
                case Result.Value value ->
                    call.finish(call.convertResult(codec -> codec.fromBytes(value.bytes())), null);
            }
        } catch (Refusal e) {
            chain.refuse(e.failure());
        }
    }
}
