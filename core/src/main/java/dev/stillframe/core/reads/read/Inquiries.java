package dev.stillframe.core.reads.read;

import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.reads.chain.Conclusion;
import dev.stillframe.core.reads.chain.Question;
import dev.stillframe.core.reads.chain.Terms;
import dev.stillframe.core.reads.chain.Trail;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Has the reads of this node's updates run: by a reader, in one round trip, or else by one of its own lanes. */
public final class Inquiries {

    /** The questions that one try of one update asked in one turn. */
    public final class Asked {
        private final Terms terms;
        private final boolean watched;
        private final List<Question> questions = new ArrayList<>();
        private final List<Consumer<Conclusion>> askers = new ArrayList<>();

        /** Set once it runs on this node. */
        private @Nullable OpenRead here;

        private final long askedAt = node.now();
        private boolean concluded;
        private boolean atReader;
        private boolean metSilentReader;

        private Asked(Terms terms, boolean watched) {
            this.watched = watched;
            this.terms = terms;
        }

        /** Whether it has lost time to a reader that did not answer. Its update cannot afford that in every round and try. */
        public boolean hasMetSilentReader() {
            return atReader ? reads.targets.hasMetSilence(askedAt) : metSilentReader;
        }

        /**
         * Whether it may be waiting for a group that does not answer, or whose seals have stopped. What a reader is slow
         * with may be waiting for any group.
         */
        public boolean mayAwaitSilentGroup(IntPredicate unsealed) {
            IntPredicate silent = unsealed.or(reads.fetches::isSilent);
            if (concluded) {
                return false;
            }
            if (here != null) {
                return here.task instanceof InquiryTask running && running.mayAwait(silent);
            }
            return node.now() - askedAt > RelayTargets.LEAST_PATIENCE_MICROS && isAnySilent(unsealed);
        }
    }

    /** Reads that no reader has done, until they are offered again. */
    private record Resting(Asked asked, Inquiry inquiry, long until) {}

    private static final long REST_MICROS = 100_000;

    /** No update is refused for a reader's sake, so one with only this long to go needs no ration to run its reads here. */
    private static final long URGENT_MICROS = 2_000_000;

    private final Node node;
    private final Reads reads;
    private final HomeReads homeReads = new HomeReads();
    private final LocalRuns localRuns = new LocalRuns();
    private final List<Asked> gathered = new ArrayList<>();

    /** Bounded by the leader's backlog. */
    private final ArrayDeque<Resting> resting = new ArrayDeque<>();

    Inquiries(Reads reads) {
        this.node = reads.node;
        this.reads = reads;
    }

    /**
     * {@code done} is called in a later turn, by the deadline. What the call spent has then been taken from the budget.
     * Questions in a row that share a budget go together.
     *
     * @param watched whether it must run on this node, where what it waits for can be seen
     */
    public Asked ask(Question question, Terms terms, boolean watched, Consumer<Conclusion> done) {
        if (gathered.isEmpty() || gathered.getLast().terms.budget() != terms.budget()) {
            gathered.add(new Asked(terms, watched));
        }
        Asked asked = gathered.getLast();
        asked.questions.add(question);
        asked.askers.add(done);
        return asked;
    }

    /** Whether some group does not answer, or is one whose seals have stopped. */
    public boolean isAnySilent(IntPredicate unsealed) {
        return node.topology().groupNumbers().stream().anyMatch(unsealed.or(reads.fetches::isSilent)::test);
    }

    /** Sends what has gathered, and returns whether there was anything. */
    boolean flush() {
        boolean any = !gathered.isEmpty();
        for (int i = 0; i < gathered.size(); i++) {
            send(gathered.get(i));
        }
        gathered.clear();
        while (!resting.isEmpty() && node.timers().isDue(resting.element().until())) {
            Resting rested = resting.remove();
            offer(rested.asked(), rested.inquiry());
            any = true;
        }
        return any;
    }

    private void send(Asked asked) {
        Terms terms = asked.terms;
        Inquiry inquiry =
                Inquiry.of(asked.questions, terms.frame(), terms.trail(), terms.budget(), Inquiry.Origin.UPDATE);
        Request update = nameOf(terms.trail());
        if (node.settings().isReader()
                || node.topology().readers().isEmpty()
                || homeReads.staysHome(update)
                || inquiry.argumentBytes() > Relays.MOST_ARGUMENT_BYTES
                || (asked.watched && mayWatch(terms))) {
            runHere(asked, inquiry);
        } else {
            offer(asked, inquiry);
        }
    }

    private void offer(Asked asked, Inquiry inquiry) {
        if (!reads.mayUseReader(node.now())) {
            takeBack(asked, inquiry);
            return;
        }
        asked.atReader = true;
        reads.toReader(inquiry, asked.terms.deadlineAt(), outcome -> {
            asked.metSilentReader = asked.hasMetSilentReader();
            asked.atReader = false;
            if (outcome instanceof Outcome.Declined
                    || (outcome instanceof Outcome.Replied(Failure failure, int _)
                            && failure.code() == Code.OVERLOADED)) {
                takeBack(asked, inquiry);
            } else {
                localRuns.servedByReader();
                conclude(asked, outcome);
            }
        });
    }

    private boolean mayWatch(Terms terms) {
        return needsNoRation(terms) || localRuns.takeRation(node.now());
    }

    /** Reads of a silent group fail at once here. Held back, their updates would fill the backlog and crowd out all others. */
    private boolean needsNoRation(Terms terms) {
        return terms.deadlineAt() - node.now() <= URGENT_MICROS || isAnySilent(_ -> false);
    }

    private void takeBack(Asked asked, Inquiry inquiry) {
        long now = node.now();
        if (localRuns.takeBack(now) || needsNoRation(asked.terms)) {
            runHere(asked, inquiry);
        } else {
            resting.add(new Resting(asked, inquiry, now + REST_MICROS));
            node.timers().wakeAt(resting.element().until());
        }
    }

    private void runHere(Asked asked, Inquiry inquiry) {
        localRuns.began();
        asked.here = reads.assignments.assign(inquiry, Task.Sender.LOCAL, asked.terms.deadlineAt(), outcome -> {
            localRuns.ended();
            conclude(asked, outcome);
        });
    }

    private void conclude(Asked asked, Outcome outcome) {
        asked.concluded = true;
        List<Conclusion> conclusions = Inquiry.conclusionsOf(outcome, asked.questions.size());
        if (outcome instanceof Outcome.Concluded) {
            homeReads.learn(
                    nameOf(asked.terms.trail()),
                    conclusions.stream().allMatch(each -> each.heights().onlyGroup() == node.group()));
        }
        for (int i = 0; i < conclusions.size(); i++) {
            Budget spent = conclusions.get(i).spent();
            asked.terms.budget().add(-spent.subReads(), -spent.steps(), -spent.bytes());
            asked.askers.get(i).accept(conclusions.get(i));
        }
    }

    private static Request nameOf(Trail trail) {
        Question update = trail.hops().getFirst();
        return Request.update(update.shard(), update.method(), update.argument(), null);
    }
}
