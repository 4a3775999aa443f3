package dev.stillframe.core.read;

import dev.stillframe.core.call.Answer;
import dev.stillframe.core.call.Code;
import dev.stillframe.core.call.Consistency;
import dev.stillframe.core.call.Failure;
import dev.stillframe.core.call.Refusal;
import dev.stillframe.core.call.Request;
import dev.stillframe.core.call.Response;
import dev.stillframe.core.chain.Chain;
import dev.stillframe.core.chain.Chains;
import dev.stillframe.core.chain.Extras;
import dev.stillframe.core.chain.Terms;
import dev.stillframe.core.chain.Trail;
import dev.stillframe.core.frame.Choice;
import dev.stillframe.core.frame.Frames;
import dev.stillframe.core.frame.Tokens;
import dev.stillframe.core.frame.Verdict;
import dev.stillframe.core.metrics.Counter;
import dev.stillframe.core.node.Node;
import dev.stillframe.core.proof.Proofs;
import dev.stillframe.core.run.Arguments;
import dev.stillframe.core.run.Budget;
import dev.stillframe.core.submit.Command;
import dev.stillframe.core.submit.Submissions;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Runs a client's read on this node, at a frame that its consistency allows. */
public final class LocalReads {
    /** How often a read runs again at a later frame, when a group could not serve the first. See also {@link PaidRounds}. */
    private static final int MOST_RERUNS = 1;

    static final int NO_WITNESS = -1;

    private record Run(
            Request request, long deadlineAt, @Nullable PaidRounds rounds, Consumer<Response> done) {
        boolean mayRerun(int reruns) {
            return reruns < MOST_RERUNS || (rounds != null && rounds.hasAdvanced());
        }
    }

    private final Node node;

    private final Chains chains;
    private final Submissions submissions;
    private final Tokens tokens;
    private final Proofs proofs;
    final Frames frames;
    final Breadth breadth;
    final Voucher voucher;

    public LocalReads(Node node, Frames frames, Chains chains, Submissions submissions, Tokens tokens, Proofs proofs) {
        this.node = node;
        this.frames = frames;
        this.chains = chains;
        this.submissions = submissions;
        this.tokens = tokens;
        this.proofs = proofs;
        this.breadth = new Breadth(node.settings());
        this.voucher = new Voucher(node, submissions);
    }

    /** The consensus round that each call of a replicated read pays in its group. */
    public Extras.Gate gate(long deadlineAt) {
        return (group, passed, refused) -> barrier(group, deadlineAt, _ -> passed.run(), refused);
    }

    /**
     * @param frame the oldest that the read's token and the staleness limit allow
     * @param witness the group of the node that relayed the read, if that node could not pick its frame. This node's clock
     *     says nothing certain about that group, so a read that touches it runs again at a block that it commits
     */
    void run(Request request, long frame, int witness, long deadlineAt, Consumer<Response> done) {
        PaidRounds rounds = request.consistency() == Consistency.REPLICATED ? new PaidRounds(gate(deadlineAt)) : null;
        Run run = new Run(request, deadlineAt, rounds, done);
        choose(run, frame, request.consistency() != Consistency.FRAME);
    }

    private void choose(Run run, long token, boolean fresh) {
        Choice choice = frames.choose(token, fresh);
        follow(choice.begin(), run, choice, 0, () -> {});
    }

    private void follow(Verdict verdict, Run run, Choice choice, int reruns, Runnable stand) {
        switch (verdict) {
            case RUN -> start(run, choice, reruns);
            case STAND -> stand.run();
            case WAIT -> frames.await(choice, run.deadlineAt(), next -> follow(next, run, choice, reruns, stand));
            case REFUSE -> run.done().accept(choice.refusal());
        }
    }

    private void start(Run run, Choice choice, int reruns) {
        Request request = run.request();
        Terms terms =
                new Terms(choice.frame(), run.deadlineAt(), Trail.outside(request.caller()), Budget.of(node.limits()));
        chains.start(
                terms,
                extrasOf(request, run.rounds()),
                catalog -> Arguments.bind(request, catalog, node.limits(), node.group()),
                chain -> {
                    Failure failure = chain.failure();
                    if (failure == null || failure.wasThrown()) {
                        follow(choice.judge(chain.heights()), run, choice, reruns, () -> conclude(run, chain));
                    } else if (failure.code() == Code.NOT_FOUND && !choice.isFresh()) {
                        // The frame may be from just before an acknowledged deployment. A fresh one is not.
                        choose(run, choice.frame(), true);
                    } else if (failure.code() == Code.UNAVAILABLE
                            && run.mayRerun(reruns)
                            && node.now() < run.deadlineAt()
                            && choice.moveOn()) {
                        start(run, choice, reruns + 1);
                    } else if (failure.code() == Code.DEADLINE) {
                        String why = failure.message() + " (" + request.describeDeadline(node.limits()) + ")";
                        run.done().accept(new Failure(Code.DEADLINE, why));
                    } else {
                        run.done().accept(failure);
                    }
                });
    }

    private void conclude(Run run, Chain chain) {
        Failure failure = chain.failure();
        if (failure == null) {
            reply(run.request(), chain, run.done());
        } else {
            run.done()
                    .accept(failure.at(out ->
                            tokens.writeJson(chain.heights(), chain.terms().frame(), out)));
        }
    }

    private static Extras extrasOf(Request request, @Nullable PaidRounds rounds) {
        if (rounds != null) {
            return new Extras(request.trace(), request.proof(), rounds.nextRun(), false);
        }
        return request.trace() || request.proof()
                ? new Extras(request.trace(), request.proof(), null, false)
                : Extras.NONE;
    }

    private void barrier(int group, long deadlineAt, LongConsumer passed, Consumer<? super Failure> refused) {
        submissions.submit(group, new Command.Barrier(), 0, deadlineAt, (response, stamp) -> {
            if (response instanceof Failure failure) {
                refused.accept(new Failure(Code.UNAVAILABLE, failure.message()));
            } else {
                passed.accept(stamp);
            }
        });
    }

    private void reply(Request request, Chain chain, Consumer<Response> done) {
        breadth.answered(request, chain.heights().count());
        Response response = answer(request, chain);
        if (request.proof() && response instanceof Answer answer) {
            proofs.prove(request, chain, answer, done);
        } else {
            done.accept(response);
        }
    }

    private Response answer(Request request, Chain chain) {
        try {
            Answer answer = new Answer(chain.toJson(out -> {
                tokens.writeJson(chain.heights(), chain.terms().frame(), out);
                out.writeNumberField("sub_reads", chain.subReads());
                if (request.trace()) {
                    out.writeFieldName("trace");
                    chain.writeTrace(request.traceparent(), out);
                }
            }));
            node.counters().add(Counter.SUB_READS, chain.subReads());
            return answer;
        } catch (Refusal e) {
            return e.failure();
        }
    }
}
