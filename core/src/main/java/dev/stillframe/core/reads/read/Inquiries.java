package dev.stillframe.core.reads.read;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.reads.chain.Conclusion;
import dev.stillframe.core.reads.chain.Question;
import dev.stillframe.core.reads.chain.Terms;
import dev.stillframe.core.reads.chain.Trail;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Has the reads of this node's updates run by a reader, in one round trip. Here each would cost a hundred times as much, on cold
 * code, and mostly to the other groups' replicas. So they run here only if the readers are dead, or have long failed where this node
 * might not. A late group is never a reason. {@code journal/stalls.md} has the measurements.
 */
public final class Inquiries {
    /** The questions that one try of one update asked in one turn. */
    public final class Asked implements Relays.Asker {
        private final Terms terms;
        private final IntToLongFunction seals;
        private final List<Question> questions = new ArrayList<>();
        private final List<Consumer<Conclusion>> askers = new ArrayList<>();
        /** Set once it runs on this node. */
        private @Nullable OpenRead here;

        private final Awaited awaited;
        private final long askedAt = node.now();
        private final int askedIn = tenure;

        /** How much of its update's time has gone to readers that failed it, up to {@link #countedUntil}. */
        private long lostMicros;

        /** How often a reader has lacked a group that this node hears. Once may be a group that has just come back. */
        private int strikes;

        private long countedUntil = node.now();

        private Asked(Terms terms, IntToLongFunction seals, @Nullable Asked earlier) {
            this.terms = terms;
            this.seals = seals;
            this.lostMicros = earlier == null ? 0 : earlier.lostMicros;
            this.strikes = earlier == null || earlier.strikes < MOST_STRIKES ? 0 : MOST_STRIKES;
            this.awaited = earlier == null ? new Awaited() : earlier.awaited;
        }

        /** Whether it may be waiting for a group that does not answer, or whose seals have stopped. */
        public boolean mayAwaitSilentGroup(IntPredicate unsealed) {
            List<Integer> groups = here != null ? here.awaitedGroups() : awaited.groups;
            return !groups.isEmpty()
                    && groups.stream()
                            .filter(node.topology()::hasGroup)
                            .anyMatch(unsealed.or(reads.fetches::isSilent)::test);
        }

        @Override
        public void awaits(List<Integer> groups) {
            awaited.groups = groups;
            if (groups.isEmpty() || groups.stream().anyMatch(this::isLate)) {
                countTime(false);
                takenByReader();
            }
        }

        @Override
        public boolean excuses(Outcome.Stuck stuck) {
            boolean excused = stuck.groups().stream().anyMatch(this::isLate);
            strikes += excused ? 0 : 1;
            return excused;
        }

        @Override
        public boolean hasTimeForAnother() {
            return spareMicros(lostMicros + node.now() - countedUntil) > 0;
        }

        @Override
        public long awaitsSilentReaders() {
            if (askedIn != tenure) {
                return 0;
            }
            noteFailure(this);
            return reads.targets.areReadersDead() ? 0 : Math.min(outSince + PATIENCE_MICROS, patientUntil());
        }

        /** Whether this node has long lacked a group's seal too. Any group takes a moment to seal a new frame. */
        private boolean isLate(int group) {
            long lackingMicros = node.topology().hasGroup(group) ? terms.frame() - seals.applyAsLong(group) : 0;
            return lackingMicros > 0
                    && lackingMicros + node.now() - askedAt > node.limits().micros(Limit.HOLD_MS);
        }

        private void countTime(boolean lost) {
            lostMicros += lost ? node.now() - countedUntil : 0;
            countedUntil = node.now();
        }

        private boolean hasLostPatience() {
            return (lostMicros > 0 || strikes > 0) && node.now() >= patientUntil();
        }

        private long patientUntil() {
            return strikes >= MOST_STRIKES ? 0 : node.now() + spareMicros(lostMicros);
        }

        /** No update is refused for a reader's sake, so one keeps twice as much time as it loses. */
        private long spareMicros(long lost) {
            return (terms.deadlineAt() - node.now() - 2 * lost) / 3;
        }
    }

    /**
     * The groups that a reader last said one update's reads wait for, or all while the readers fail it. Its tries share this, or each
     * new one would hold its claims until it had heard the same.
     */
    private static final class Awaited {
        List<Integer> groups = List.of();
    }

    /** Reads that no reader has done, until they are offered again. */
    private record Resting(Asked asked, Inquiry inquiry, long until) {}

    private static final long REST_MICROS = 50_000;

    /** Readers that fail for this long are not merely busy. */
    private static final long PATIENCE_MICROS = 800_000;

    /** The runs in the readers' stead. If these do not end, more would only make the groups slower. */
    private static final int MOST_OPEN = 32;

    private static final int MOST_STRIKES = 2;
    private static final long NEVER = Long.MAX_VALUE;

    private final Node node;
    private final Reads reads;
    private final HomeReads homeReads = new HomeReads();
    private final List<Asked> gathered = new ArrayList<>();

    /** Bounded, with {@link #takenBack}, by the leader's backlog. */
    private final ArrayDeque<Resting> resting = new ArrayDeque<>();

    /** Those that wait for room to run here. */
    private final ArrayDeque<Resting> takenBack = new ArrayDeque<>();

    /** Since when no reader has taken any. */
    private long outSince = NEVER;

    private long takenAt;
    private long sentAt = Long.MIN_VALUE;
    private int open;

    /** Counts the terms that this replica has led. */
    private int tenure;

    Inquiries(Reads reads) {
        this.node = reads.node;
        this.reads = reads;
    }

    /**
     * Hears that this replica no longer leads, and forgets the questions that have no answer yet. After a pause the readers seem to have
     * been silent, so it would otherwise run them all itself, on cold code and for nobody.
     */
    public void abdicate() {
        tenure++;
        gathered.clear();
        resting.clear();
        takenBack.clear();
        outSince = NEVER;
    }

    /** Whether any update has called a read since then. */
    public boolean hasSentSince(long micros) {
        return sentAt >= micros;
    }

    /** Whether any question that has yet to be sent is about a frame up to this one. */
    public boolean hasUnsentUpTo(long frame) {
        return gathered.stream().anyMatch(asked -> asked.terms.frame() <= frame);
    }

    /**
     * {@code done} is called in a later turn, by the deadline, unless the lead is lost first. What the call spent has then been taken from the budget.
     * Questions in a row that share a budget go together.
     *
     * @param seals by group, the newest stamp that this leader knows it to have sealed
     * @param earlier what the same update asked last
     */
    public Asked ask(
            Question question,
            Terms terms,
            IntToLongFunction seals,
            @Nullable Asked earlier,
            Consumer<Conclusion> done) {
        if (gathered.isEmpty() || gathered.getLast().terms.budget() != terms.budget()) {
            gathered.add(new Asked(terms, seals, earlier));
        }
        Asked asked = gathered.getLast();
        asked.questions.add(question);
        asked.askers.add(done);
        return asked;
    }

    /** Sends what has gathered, and returns whether there was anything. */
    boolean flush() {
        boolean any = !gathered.isEmpty();
        for (int i = 0; i < gathered.size(); i++) {
            send(gathered.get(i));
        }
        gathered.clear();

        while (!takenBack.isEmpty() && hasRoom()) {
            Resting next = takenBack.remove();
            standIn(next.asked(), next.inquiry());
        }
        any |= offerAgain(resting);
        return offerAgain(takenBack) || any;
    }

    private boolean offerAgain(ArrayDeque<Resting> line) {
        boolean any = false;
        while (!line.isEmpty() && node.timers().isDue(line.element().until())) {
            Resting rested = line.remove();
            offer(rested.asked(), rested.inquiry());
            any = true;
        }
        return any;
    }

    private void send(Asked asked) {
        sentAt = node.now();
        Terms terms = asked.terms;
        Inquiry inquiry =
                Inquiry.of(asked.questions, terms.frame(), terms.trail(), terms.budget(), Inquiry.Origin.UPDATE);
        if (node.settings().isReader()
                || node.topology().readers().isEmpty()
                || homeReads.staysHome(nameOf(terms.trail()))
                || inquiry.argumentBytes() > Relays.MOST_ARGUMENT_BYTES) {
            runHere(asked, inquiry, () -> {});
        } else if (asked.hasLostPatience() && hasRoom()) {
            standIn(asked, inquiry);
        } else {
            offer(asked, inquiry);
        }
    }

    private void offer(Asked asked, Inquiry inquiry) {
        if (node.now() >= asked.terms.deadlineAt()) {
            refuse(asked, "ran out of time", asked.awaited.groups);
        } else if (reads.mayUseReader(node.now())) {
            reads.relays.sendToReader(
                    inquiry, asked.terms.deadlineAt(), asked, outcome -> returned(asked, inquiry, outcome));
        } else {
            failedByReaders(asked, inquiry);
        }
    }

    private void returned(Asked asked, Inquiry inquiry, Outcome outcome) {
        if (asked.askedIn != tenure) {
            return;
        }
        if (outcome instanceof Outcome.Declined
                || (outcome instanceof Outcome.Replied(Failure failure, int _) && failure.code() == Code.OVERLOADED)) {
            failedByReaders(asked, inquiry);
            return;
        }

        takenByReader();
        // A reader that was silent before this one answered may be so again in the update's next round.
        asked.countTime(reads.targets.hasMetSilence(asked.countedUntil));
        if (!(outcome instanceof Outcome.Stuck(List<Integer> groups, boolean dead))) {
            conclude(asked, outcome);
        } else if (dead) {
            refuse(asked, "cannot go on", groups);
        } else {
            asked.awaited.groups = groups;
            rest(resting, asked, inquiry);
        }
    }

    private void takenByReader() {
        takenAt = node.now();
        outSince = NEVER;
    }

    private void noteFailure(Asked asked) {
        outSince = Math.min(outSince, Math.max(takenAt, asked.countedUntil));
        asked.countTime(true);
        asked.awaited.groups = node.topology().groupNumbers();
    }

    private void failedByReaders(Asked asked, Inquiry inquiry) {
        noteFailure(asked);
        boolean gone = node.now() - outSince >= PATIENCE_MICROS || reads.targets.areReadersDead();
        if (!gone && !asked.hasLostPatience()) {
            rest(resting, asked, inquiry);
        } else if (hasRoom()) {
            standIn(asked, inquiry);
        } else {
            rest(takenBack, asked, inquiry);
        }
    }

    /** Runs that wait for a silent group would otherwise keep all the room, and their updates would fill the backlog. */
    private boolean hasRoom() {
        long holdMicros = node.limits().micros(Limit.HOLD_MS);
        return open < MOST_OPEN
                || node.topology().groupNumbers().stream()
                        .anyMatch(group -> reads.fetches.isUnheard(group, holdMicros, node.now()));
    }

    private void rest(ArrayDeque<Resting> line, Asked asked, Inquiry inquiry) {
        line.add(new Resting(asked, inquiry, node.now() + REST_MICROS));
        node.timers().wakeAt(line.element().until());
    }

    private void standIn(Asked asked, Inquiry inquiry) {
        node.counters().increment(Counter.UPDATE_READS_TAKEN_BACK);
        open++;
        runHere(asked, inquiry, () -> open--);
    }

    private void runHere(Asked asked, Inquiry inquiry, Runnable ended) {
        if (asked.here != null) {
            throw new IllegalStateException("an update's reads have begun twice on its leader");
        }
        reads.fetches.countFinalRuns(1);
        asked.here = reads.assignments.assign(inquiry, Task.Sender.LOCAL, asked.terms.deadlineAt(), outcome -> {
            reads.fetches.countFinalRuns(-1);
            ended.run();
            conclude(asked, outcome);
        });
    }

    private void refuse(Asked asked, String how, List<Integer> awaited) {
        String cause = awaited.stream()
                .filter(asked::isLate)
                .map(group ->
                        "no replica of " + Topology.groupName(group) + " that can be reached has sealed the frame")
                .findFirst()
                .orElse("no reader has run it");
        conclude(
                asked,
                Outcome.refused(new Failure(Code.UNAVAILABLE, asked.questions.getFirst() + " " + how + ": " + cause)));
    }

    private void conclude(Asked asked, Outcome outcome) {
        asked.here = null;
        asked.awaited.groups = List.of();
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
