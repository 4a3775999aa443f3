package dev.stillframe.core.reads.chain;

import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Result;
import dev.stillframe.core.runtime.metrics.Counter;
import java.util.stream.Stream;

/** Sends a call that needs a great many of one group's rows to that group, and takes its conclusion back into the chain. */
final class Moves {
    private Moves() {}

    /** Gives a call, and all that it would call in turn, to a replica of a group. */
    static void move(CallTree tree, Call call, int group) {
        ChainState chain = tree.state;
        Question question;
        Trail trail;
        try {
            question = Question.toSend(call.invocation(), tree.host.limits);
            trail = tree.paths.trailOf(call);
        } catch (Refusal e) {
            chain.refuse(e.failure());
            return;
        } catch (RuntimeException e) {
            chain.refuse(new Failure(
                    Code.SERVICE_ERROR, "the argument of " + tree.paths.describe(call) + " cannot be encoded"));
            return;
        }
        long encodedBytes = Stream.concat(Stream.of(question), trail.hops().stream())
                .mapToLong(each -> HeapBytes.of(each.argument().length))
                .sum();
        if (!tree.hold(call, encodedBytes)) {
            return;
        }
        // The replica that it goes to will call its callees again.
        tree.abandonCallees(call);
        call.away = true;
        tree.host.counters.increment(Counter.CALLS_MOVED);
        Budget left = chain.terms.budget();
        // The call and its argument have been paid for here, and will be paid for there again.
        Budget share = new Budget(left.subReads() + 1, left.steps() + call.steps, left.bytes());
        Terms terms = new Terms(chain.terms.frame(), chain.terms.deadlineAt(), trail, share);
        chain.await();
        tree.groups.callLeft();
        tree.host.source.move(group, question, terms, chain.extras, conclusion -> {
            if (call.away && !chain.hasEnded()) {
                call.editNotes().concluded = conclusion;
                chain.holdFetched(conclusion.result().size());
            }
            chain.arrived();
        });
    }

    /** Ends a call as it ended where it went. This decodes its result, so it belongs in a pass. */
    static void adopt(CallTree tree, Call call, Conclusion conclusion) {
        ChainState chain = tree.state;
        tree.groups.note(conclusion);
        Failure refusal = conclusion.refusal();
        if (refusal != null) {
            chain.refuse(refusal);
            return;
        }
        tree.lookups.note(conclusion);
        Budget used = conclusion.spent();
        chain.rowBytes += used.bytes();
        if (!tree.charge(call, used.subReads() - 1, used.steps() - call.steps, used.bytes())
                || !tree.hold(call, conclusion.result().size())) {
            return;
        }
        try {
            switch (conclusion.result()) {
                case Failure thrown -> tree.fail(call, thrown);
                case Result.Value value -> {
                    Object result = tree.decode(
                            () -> tree.paths.describe(call),
                            () -> tree.convertResult(call, codec -> codec.fromBytes(value.bytes())));
                    tree.finish(call, result);
                }
            }
        } catch (Refusal e) {
            chain.refuse(e.failure());
        }
    }
}
