package dev.stillframe.core.reads.read;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.codec.JsonOutput;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.group.run.Budget;
import dev.stillframe.core.reads.chain.Chain;
import dev.stillframe.core.reads.chain.Chains;
import dev.stillframe.core.reads.chain.Extras;
import dev.stillframe.core.reads.chain.Reservation;
import dev.stillframe.core.reads.chain.Terms;
import dev.stillframe.core.reads.chain.Trail;
import dev.stillframe.core.reads.fetch.FetchBudget;
import dev.stillframe.core.reads.proof.Proven;
import dev.stillframe.core.reads.proof.TraceDigest;
import dev.stillframe.core.reads.watch.Observation;
import dev.stillframe.core.reads.watch.Summary;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Consistency;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.MethodSums;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.runtime.call.TokenMark;
import dev.stillframe.core.runtime.frame.Choice;
import dev.stillframe.core.runtime.frame.Verdict;
import dev.stillframe.core.runtime.metrics.Counter;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A client's read. On a reader it takes one step: it picks a frame, runs its chain, has the frame judged and writes the
 * answer. Any other node sends it to a reader, and runs it only if none will. A run of a watched read is the same, but for its frame.
 */
final class ReadTask extends Task {
    /** How long a read waits for this node to vouch for a frame, which is about what an election takes. */
    private static final long FRAME_PATIENCE_MICROS = 500_000;

    private static final long SECOND_TRY_MICROS = 15_000;
    private static final int MOST_DEFERRALS = 4;

    /** Parsed, an argument can take this many times the room of its JSON. */
    private static final int PARSED_PER_ARGUMENT_BYTE = 7;

    private static final int SMALL_ARGUMENT_BYTES = 1024;

    private static final JsonOutput.Literal BEFORE_SUB_READS = JsonOutput.Literal.of(",\"sub_reads\":");

    private static final Failure NO_TIME_TO_FETCH = Overload.FETCHES.failure(
            "this node lacks the read's rows, and is fetching as many as it can: try a reader that is ready");

    private static final Failure NO_ROOM_TO_WAIT =
            Overload.WAITING_CALLS.failure("this node has too many reads that wait for a frame");

    private static final Failure NO_TIME_TO_PROVE =
            Overload.PROOFS.failure("this node has too many proofs under way for one of so many rows");

    /** What this node is doing about it. */
    private enum State {
        NEW,
        /** Nothing yet, since a reader has it. */
        AT_READER,
        /** The replica's thread has its {@link #choice}. */
        AWAITING_FRAME,
        /** Its {@link #verdict} has come back. */
        JUDGED,
        RUNNING,
        /** Groups are switching releases at its frame, and it will pick another at its next review. */
        AMID_SWITCH,
        /** It found no room to fetch, and will run again at its next review. */
        DEFERRED,
        /** Its answer waits for a proof, or the work is on a slow lane. */
        HANDED_ON,
        /** It cannot be served here, and {@link #response} says why. Another node still has it. */
        UNAVAILABLE
    }

    private final Reads reads;
    private final Request request;
    private State state = State.NEW;
    private long token;

    /** That of the token which the last run's response gives. */
    private long mark;

    private @Nullable Choice choice;
    private Verdict verdict = Verdict.WAIT;
    private @Nullable Chain chain;

    /** What the last run came to, until its frame has been judged. */
    private @Nullable Response response;

    /** Of that response's trace, if a proof is to cover it. */
    private byte @Nullable [] traceDigest;

    /** Set while it counts among the {@link Reads#beingProved}. */
    private @Nullable Proven proving;

    private @Nullable Reservation argumentMemory;
    private @Nullable PaidRounds rounds;
    private boolean fresh;
    private boolean movedOn;

    /** That of its latest run, as a proof names it. */
    private int firstGroup;

    /** The late group that it last waited for, if any. */
    private int lateGroup = Topology.NO_GROUP;

    private int deferrals;
    /** Set once the {@link FetchBudget} has let it in. */
    private long deposit = FetchBudget.REFUSED;

    private long admittedAt;
    /** Whether, on a stand-in, it has met a group that does not answer. */
    private boolean troubled;

    /** Whether it has been offered to another node because it was stuck here, and whether that offer is still open. */
    private boolean offered;

    private boolean offerOpen;

    ReadTask(Lane lane, OpenRead read) {
        super(lane, read);
        this.reads = lane.reads;
        this.request = work.request();
        this.offered = lane.intake.isBackstage();
    }

    @Override
    void step() {
        try {
            switch (state) {
                case NEW -> route();
                case AT_READER, AMID_SWITCH -> begin(isFresh());
                case JUDGED -> follow(verdict);
                case RUNNING -> advance();
                case AWAITING_FRAME, DEFERRED, HANDED_ON, UNAVAILABLE -> {}
            }
        } catch (Refusal e) {
            refuse(e.failure());
        }
    }

    private void route() throws Refusal {
        token = lane.tokens.frameOf(request.token());
        holdArgument();
        if (request.consistency() == Consistency.REPLICATED) {
            rounds = new PaidRounds(lane.gate(deadlineAt));
        }
        if (sender == Sender.LOCAL && rounds == null && lane.prefersReader(request)) {
            state = State.AT_READER;
            reviewAt = Long.MAX_VALUE;
            lane.toReplica(() -> reads.toReader(work, deadlineAt, outcome -> passOn(outcome, this::backFromReader)));
        } else {
            begin(isFresh());
        }
    }

    private void backFromReader(Outcome outcome) {
        if (outcome instanceof Outcome.Replied replied && !mayBeOfItsRelease(replied)) {
            lane.learn(request, replied);
            end(replied);
        } else if (isObserved(outcome)) {
            end(outcome);
        } else {
            lane.reviewIn(this, PATIENCE_MICROS);
            wake();
        }
    }

    /**
     * For the replica's thread. The node that ran the read may have room for a longer answer than this one has. A proof
     * comes on top of the limit.
     */
    private void passOn(Outcome outcome, Consumer<Outcome> onLane) {
        long mostBytes = reads.node.memory().answerBytes();
        Outcome fitting = switch (outcome) {
            case Outcome.Replied(Answer answer, int _)
            when answer.json().length > mostBytes && !request.proof() -> Outcome.refused(tooLong(mostBytes));
            case Outcome.Observed(Observation(Summary summary, Answer answer, var _))
            when answer.json().length > mostBytes ->
                new Outcome.Observed(new Observation(summary, tooLong(mostBytes), null));
            default -> outcome;
        };
        lane.post(() -> onLane.accept(fitting));
    }

    private Failure tooLong(long mostBytes) {
        return Json.tooLong(request.service() + "." + request.method(), mostBytes);
    }

    /** During an upgrade, another node may not know a method or an argument that this node's group does. */
    private static boolean mayBeOfItsRelease(Outcome.Replied replied) {
        return replied.response() instanceof Failure failure
                && (failure.code() == Code.NOT_FOUND || failure.code() == Code.BAD_REQUEST);
    }

    private boolean isObserved(Outcome outcome) {
        return outcome instanceof Outcome.Observed && work instanceof Work.Watched;
    }

    private boolean isFresh() {
        return request.consistency() != Consistency.FRAME;
    }

    private void begin(boolean atFreshFrame) throws Refusal {
        if (work instanceof Work.Watched) {
            run();
            return;
        }
        fresh = atFreshFrame;
        choice = reads.frames.choose(token, fresh).marked(TokenMark.of(request.token()), request.token());
        follow(choice.begin());
    }

    private void runUnlessAmidSwitch() throws Refusal {
        if (!fresh && choice != null && lane.switches.holdsBack(choice.frame(), lane.now())) {
            closeChain();
            state = State.AMID_SWITCH;
            lane.reviewIn(this, SwitchWatch.RETRY_MICROS);
        } else {
            run();
        }
    }

    private void follow(Verdict next) throws Refusal {
        switch (next) {
            case RUN -> runUnlessAmidSwitch();
            case STAND -> stand();
            case WAIT -> awaitFrame();
            case REFUSE -> unavailable(choice().refusal());
        }
    }

    private void run() throws Refusal {
        closeChain();
        Limits limits = reads.node.limits();
        long frame = work instanceof Work.Watched watched ? watched.frame() : choice().frame();
        Terms terms = new Terms(frame, deadlineAt, Trail.outside(request.caller()), Budget.of(limits));
        Extras extras = new Extras(
                request.trace(),
                request.proof(),
                rounds == null ? null : rounds.nextRun(),
                false,
                mostEffort(),
                mostRowBytes());
        int home = Chains.homeGroup(reads.node.settings());
        firstGroup = reads.node.settings().hasGroup() ? 0 : home;
        chain = lane.chains.start(terms, extras, catalog -> Arguments.bind(request, catalog, limits, home), this::wake);
        if (work instanceof Work.Watched) {
            chain.recordFootprint();
        }
        state = State.RUNNING;
        advance();
    }

    /** Reads of many rows that want proofs take turns on the slow lane, so that each knows whether the node could prove it. */
    private long mostRowBytes() {
        if (!request.proof()) {
            return Extras.ANY_ROWS;
        }
        return lane.isSlow() ? reads.beingProved.mostRowBytes() : reads.beingProved.mostRowBytesOutOfTurn();
    }

    private void advance() throws Refusal {
        Chain running = chain();
        long lookups = lane.source.remoteLookups();
        switch (running.advance()) {
            case WAITING -> {
                if (token != 0 && rounds == null && running.hasEntered(choice()::waitsFor)) {
                    closeChain();
                    awaitFrame();
                } else if (!payForFetches(lane.source.remoteLookups() > lookups)) {
                    deferOrShed();
                }
            }
            case ENDED -> ended(running);
            case TOO_LONG -> {
                if (lane.isSlow()) {
                    throw new Refusal(NO_TIME_TO_PROVE);
                }
                state = State.HANDED_ON;
                handToSlowLane(running);
            }
        }
    }

    /** Returns whether it may go on. A replicated read is no fallback, and its consensus rounds ration it. */
    private boolean payForFetches(boolean fetches) throws Refusal {
        if (!fetches || rounds != null || troubled || staysInHeldGroup()) {
            return true;
        }
        if (sender == Sender.LOCAL && lane.intake.isBackstage()) {
            throw new Refusal(NOT_REHEARSED);
        }
        FetchBudget budget = reads.fetches.budget();
        if (meetsTrouble()) {
            return budget.admitToTroubledGroup(lane.now());
        }
        if (deposit == FetchBudget.REFUSED) {
            admittedAt = lane.now();
            deposit = budget.admit(admittedAt);
        }
        if (deposit != FetchBudget.REFUSED && budget.isStandIn()) {
            long now = lane.clock();
            budget.spend(now - lane.now(), now);
        }
        return deposit != FetchBudget.REFUSED;
    }

    /** A group answers the reads that stay inside it whatever happens to the readers, so those are no fallback either. */
    private boolean staysInHeldGroup() {
        Topology topology = reads.node.topology();
        if (!topology.isShared(reads.node.self())) {
            return false;
        }
        int[] entered = chain().enteredGroups().limit(2).toArray();
        return entered.length == 1 && topology.groupsOn(reads.node.self()).contains(entered[0]);
    }

    /** If it does, it gets its deposit back, since its lateness says nothing of the groups that answer. */
    private boolean meetsTrouble() {
        FetchBudget budget = reads.fetches.budget();
        troubled |= budget.isStandIn() && chain().hasEntered(group -> reads.fetches.isDown(group, lane.now()));
        if (troubled && deposit != FetchBudget.REFUSED) {
            budget.giveBack(deposit, lane.now());
            deposit = FetchBudget.REFUSED;
        }
        return troubled;
    }

    private void deferOrShed() {
        FetchBudget budget = reads.fetches.budget();
        // A burst gets in by parts, each when the one before has given back its deposits.
        boolean mayWait =
                deferrals == 0 ? budget.allowsSecondTry(lane.now()) : deferrals < MOST_DEFERRALS && budget.isPrompt();
        if (!mayWait) {
            shed(Objects.requireNonNullElse(reads.frames.whyLate(chain().enteredGroups()), NO_TIME_TO_FETCH));
            return;
        }
        closeChain();
        deferrals++;
        troubled = false;
        state = State.DEFERRED;
        lane.reviewIn(this, SECOND_TRY_MICROS);
    }

    /** For want of room in a fallback. A peer may know a node that needs none. */
    private void shed(Failure why) {
        lane.intake.context.counters().increment(Counter.FALLBACKS_REFUSED);
        end(sender == Sender.PEER ? new Outcome.Declined() : Outcome.refused(why));
    }

    private void ended(Chain ran) throws Refusal {
        Failure failure = ran.failure();
        Code code = failure == null ? null : failure.code();
        if (code == null || !code.isPassing()) {
            ran.requireNoneStopped();
        }
        if (work instanceof Work.Watched) {
            observe(ran, failure);
        } else if (!fresh && choice().mayPredateCall(code)) {
            begin(true);
        } else if (code == Code.UNAVAILABLE && mayMoveOn() && choice().moveOn()) {
            movedOn = true;
            run();
        } else if (failure != null && code == Code.UNAVAILABLE) {
            unavailable(traced(failure));
        } else if (failure != null && failure.code().isPassing()) {
            refuse(traced(failure));
        } else {
            if (token != 0) {
                mark = ran.requireKept(request.service(), token, TokenMark.of(request.token()));
            }
            response = responseOf(ran);
            follow(choice().judge(ran.heights(), ran.mayBeToldTime()));
        }
    }

    private void observe(Chain ran, @Nullable Failure failure) {
        Response content = failure != null ? failure : resultOf(ran);
        if (content instanceof Failure passing && passing.code().isPassing()) {
            refuse(passing);
        } else {
            end(new Outcome.Observed(Observation.of(ran, content)));
        }
    }

    /** A result that cannot be written is that one read's failure, and must not end its stream. */
    private static Response resultOf(Chain ran) {
        try {
            return new Answer(ran.resultJson());
        } catch (Refusal e) {
            return e.failure();
        }
    }

    /** A read runs once more if its frame has left a group's window, and a replicated one for as long as it gets further. */
    private boolean mayMoveOn() {
        return !movedOn || (rounds != null && rounds.hasAdvanced());
    }

    private Response responseOf(Chain ran) throws Refusal {
        Failure failure = ran.failure();
        JsonOutput.Text position =
                out -> lane.tokens.writeJson(ran.heights(), ran.terms().frame(), 0, mark, out);
        if (failure != null) {
            return traced(failure.wasThrown() ? failure.at(position) : failure);
        }
        String trace = request.trace() ? ran.trace(request.traceparent()) : null;
        traceDigest = trace != null && request.proof() ? TraceDigest.of(trace) : null;
        byte[] json = ran.toJson(out -> {
            position.write(out);
            out.write(BEFORE_SUB_READS);
            out.number(ran.subReads());
            if (trace != null) {
                out.bare(",\"trace\":");
                out.write(trace.getBytes(UTF_8));
            }
        });
        return new Answer(json, trace == null ? null : MethodSums.summaryOf(trace));
    }

    /** Only the general engine refuses a read as over its budget, so the tree of its calls is there anyway. */
    private Failure traced(Failure failure) {
        return chain != null && (request.trace() || failure.code() == Code.OVER_BUDGET)
                ? failure.withTrace(chain.trace(request.traceparent()))
                : failure;
    }

    /** Sends the last run's response on its way. */
    private void stand() throws Refusal {
        Chain ran = chain();
        Outcome.Replied replied = new Outcome.Replied(
                Objects.requireNonNull(response), ran.heights().onlyGroup());
        if (replied.response() instanceof Answer) {
            lane.counts.add(Counter.SUB_READS, ran.subReads());
            lane.learn(request, replied);
        }
        if (request.proof() && replied.response() instanceof Answer answer) {
            Runnable runAgain = movedOn ? null : () -> lane.post(this::proveLaterFrame);
            Proven proven = new Proven(
                    request,
                    ran.terms(),
                    ran.heights(),
                    ran.readings(),
                    ran.rowBytes(),
                    answer,
                    mark,
                    traceDigest,
                    firstGroup,
                    ran.pickedShard(),
                    runAgain);
            proving = proven;
            reads.beingProved.add(proven);
            boolean small = Memory.isSmall(proven.rowBytes());
            if (!small) {
                // Its proof needs the room that its rows took.
                closeChain();
            }
            state = State.HANDED_ON;
            // A large proof is slow anywhere. A small one may be slow only over this node's links, so a peer gets it
            // back.
            reviewAt = small && sender == Sender.PEER ? reviewAt : Long.MAX_VALUE;
            lane.toReplica(() ->
                    reads.proofs.prove(proven, proved -> lane.post(() -> proved(proved, replied.onlyGroup()))));
        } else {
            end(replied);
        }
    }

    /** The rows were at hand here, but their frame has left the windows of those who must sign for them. */
    private void proveLaterFrame() {
        stopProving();
        movedOn = true;
        var _ = choice().moveOn();
        runAgain();
    }

    private void runAgain() {
        verdict = Verdict.RUN;
        state = State.JUDGED;
        lane.reviewIn(this, PATIENCE_MICROS);
        wake();
    }

    private void proved(Response proved, int onlyGroup) {
        if (sender == Sender.PEER && proved instanceof Failure failure && failure.code() == Code.UNAVAILABLE) {
            end(new Outcome.Declined());
        } else {
            end(new Outcome.Replied(proved, onlyGroup));
        }
    }

    private void awaitFrame() {
        Choice waiting = choice();
        long untilMicros = fresh || waiting.awaitsLateGroup()
                ? deadlineAt
                : Math.min(deadlineAt, lane.now() + FRAME_PATIENCE_MICROS);
        lateGroup = waiting.lateGroup();
        state = State.AWAITING_FRAME;
        lane.toReplica(() -> {
            if (reads.hasRoomToAwaitFrame(lane.intake)) {
                reads.frames.await(waiting, untilMicros, judged -> lane.post(() -> judged(judged)));
            } else {
                lane.post(() -> shed(Objects.requireNonNullElse(waiting.whyLate(), NO_ROOM_TO_WAIT)));
            }
        });
        if (!reads.frames.isPrompt()) {
            lookElsewhere();
        }
    }

    private void judged(Verdict judged) {
        verdict = judged;
        state = State.JUDGED;
        wake();
    }

    @Override
    void review() {
        if (state == State.RUNNING) {
            var _ = meetsTrouble();
        } else if (state == State.DEFERRED) {
            runAgain();
        } else if (state == State.AMID_SWITCH) {
            wake();
        }
        boolean slow = state == State.AWAITING_FRAME
                || (state == State.RUNNING && isStuck(chain()))
                || (proving != null && isDueBack());
        if (slow
                && (sender == Sender.PEER || (!offered && reads.fetches.budget().admitOffer(lane.now())))) {
            lookElsewhere();
        }
    }

    /** This node may be the only one that cannot reach a group. The read goes on here too, and the first answer wins. */
    private void lookElsewhere() {
        if (sender == Sender.PEER) {
            List<Integer> late = reads.node.settings().isReader() ? lateGroups() : List.of();
            end(late.isEmpty() ? new Outcome.Declined() : new Outcome.Stuck(late, false));
        } else if (!offered) {
            offered = true;
            offerOpen = true;
            lane.toReplica(() -> reads.toAnother(work, deadlineAt, outcome -> passOn(outcome, this::offerEnded)));
        }
    }

    /** Those that it has entered, or has waited for. */
    private List<Integer> lateGroups() {
        return IntStream.concat(IntStream.of(lateGroup), chain == null ? IntStream.empty() : chain.enteredGroups())
                .filter(group -> group != Topology.NO_GROUP && reads.frames.isLate(group))
                .distinct()
                .boxed()
                .toList();
    }

    /** Another node's load or lateness is no reason to refuse a read that may yet succeed here. */
    private void offerEnded(Outcome outcome) {
        offerOpen = false;
        if (outcome instanceof Outcome.Replied replied
                && !mayBeOfItsRelease(replied)
                && !(replied.response() instanceof Failure failure
                        && failure.code().isPassing())) {
            end(replied);
        } else if (isObserved(outcome)) {
            end(outcome);
        } else if (state == State.UNAVAILABLE && response instanceof Failure failure) {
            refuse(failure);
        }
    }

    private void unavailable(Failure failure) {
        closeChain();
        state = State.UNAVAILABLE;
        response = failure;
        lookElsewhere();
        if (!offerOpen) {
            refuse(failure);
        }
    }

    @Override
    Failure lateness() {
        Failure late;
        if (state == State.UNAVAILABLE && response instanceof Failure failure) {
            late = failure;
        } else if (state == State.RUNNING) {
            late = chain().lateness();
        } else if (state == State.AWAITING_FRAME && lateGroup != Topology.NO_GROUP) {
            late = Choice.late(lateGroup);
        } else if (state == State.AWAITING_FRAME) {
            late = new Failure(Code.UNAVAILABLE, "this node could not vouch for a frame by the read's deadline");
        } else {
            late = new Failure(Code.DEADLINE, request.service() + "." + request.method() + " missed its deadline");
        }
        return traced(
                late.code() != Code.DEADLINE
                        ? late
                        : new Failure(
                                Code.DEADLINE,
                                late.message() + " (" + request.describeDeadline(reads.node.limits()) + ")"));
    }

    private void holdArgument() throws Refusal {
        if (request.argument().length > SMALL_ARGUMENT_BYTES) {
            argumentMemory = new Reservation(reads.node.memory());
            if (!argumentMemory.add((long) PARSED_PER_ARGUMENT_BYTE * request.argument().length)
                    || !argumentMemory.settle()) {
                throw Overload.MEMORY.refusal("this node has too many large reads under way");
            }
        }
    }

    @Override
    void release() {
        closeChain();
        stopProving();
        if (deposit != FetchBudget.REFUSED) {
            reads.fetches.budget().settle(deposit, admittedAt, lane.now());
            deposit = FetchBudget.REFUSED;
        }
        if (argumentMemory != null) {
            argumentMemory.release();
        }
    }

    private void stopProving() {
        if (proving != null) {
            reads.beingProved.remove(proving);
            proving = null;
        }
    }

    private void closeChain() {
        if (chain != null) {
            chain.close();
            chain = null;
        }
    }

    private Choice choice() {
        return Objects.requireNonNull(choice);
    }

    private Chain chain() {
        return Objects.requireNonNull(chain);
    }
}
