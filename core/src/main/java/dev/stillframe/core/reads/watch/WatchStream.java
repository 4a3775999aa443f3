package dev.stillframe.core.reads.watch;

import dev.stillframe.core.group.catalog.LostTime;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Heights;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.TokenMark;
import dev.stillframe.core.runtime.frame.Choice;
import dev.stillframe.core.runtime.frame.Verdict;
import dev.stillframe.core.runtime.metrics.Counter;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One client's watches, which move from frame to frame together. Each frame is chosen and judged as that of one read which touches
 * all of their groups, and bears the token of the event before. So every event keeps the promises of a read.
 */
public final class WatchStream {
    public static final long HEARTBEAT_MICROS = 1_000_000;

    /** After this long without an event, both the node and the client give a stream up. */
    public static final long SILENCE_MICROS = 3_000_000;

    /** The least time between two moves, however fast the rows change. */
    private static final long REST_MICROS = 10_000;

    private static final long RETRY_MICROS = 50_000;
    private static final long FRAME_PATIENCE_MICROS = 500_000;

    /** Most reads lack a record only for a moment, as while a row is lent. So the first polls come up to 16 times sooner. */
    private static final long POLL_MICROS = 256_000;

    private static final int QUICK_POLLS = 4;

    /** Heartbeats leave on multiples of this, so that many share one wake-up. */
    private static final long BEAT_GRAIN_MICROS = 8_000;

    private static final long NEVER = Long.MAX_VALUE;

    private enum State {
        /** It waits for its time, or for the frame at which a watch changes. */
        RESTING,
        /** It waits for its turn to move. */
        DUE,
        MOVING,
        CLOSED
    }

    final long number;
    final List<Watch> members;

    // The agenda keeps these.
    long dueAt = NEVER;
    long dueFrame = NEVER;
    long queuedAt;

    private final Watches watches;
    private final Agenda agenda;
    private final Watcher watcher;
    private final long begunAt;
    private State state = State.RESTING;

    // What the client has.
    private @Nullable Summary[] shown;
    private Heights groups = new Heights(0);
    private long token;
    private long mark;

    /** What the client sent, until an event has taken its place. */
    private @Nullable String sentTokens;

    private boolean opened;

    private @Nullable Choice choice;
    private @Nullable Move move;
    private boolean fresh;

    /** Whether the choice was made without the token. */
    private boolean tokenless;

    private long restsUntil;
    private int quickPolls = QUICK_POLLS;
    private long givesUpAt;
    private @Nullable Failure trouble;

    WatchStream(Watches watches, long number, List<Watch> members, WatchRequest request, long token, Watcher watcher) {
        this.watches = watches;
        this.agenda = watches.agenda;
        this.number = number;
        this.members = members;
        this.watcher = watcher;
        this.begunAt = watches.node.host().monotonicMicros();
        this.shown = new Summary[members.size()];
        this.token = token;
        this.mark = TokenMark.of(request.token());
        this.sentTokens = request.token();
        this.fresh = request.fresh();
        this.givesUpAt = watches.now() + request.reads().getFirst().allowedMicros(watches.node.limits());
    }

    /** For the client's end, on the stream's lane. Its watcher hears no more. */
    public void close() {
        if (state != State.CLOSED) {
            state = State.CLOSED;
            dropMove();
            agenda.set(this, NEVER, NEVER);
            watches.closed(this);
        }
    }

    /** All of its watches have one caller. */
    @Nullable
    Share share() {
        return members.getFirst().share;
    }

    /** Hears that one of its watches may differ from a frame on. A stream that is not resting finds that out when it next rests. */
    void changesAt(long frame) {
        if (state == State.RESTING && frame < dueFrame) {
            agenda.set(this, dueAt, frame);
        }
    }

    /** Hears that its time or its frame has come. */
    void wake() {
        if (watches.now() >= givesUpAt) {
            end(trouble != null ? trouble : new Failure(Code.DEADLINE, "the watch had no answer by its deadline"));
        } else if (watches.now() < restsUntil) {
            agenda.set(this, Math.min(restsUntil, givesUpAt), NEVER);
        } else {
            state = State.DUE;
            agenda.set(this, givesUpAt, NEVER);
            agenda.queue(this, watches.now());
        }
    }

    /** Takes its turn. */
    void begin() {
        if (state != State.DUE) {
            return;
        }
        if (watcher.isReady()) {
            state = State.MOVING;
            choose(opened && !fresh);
        } else {
            pause();
        }
    }

    /**
     * While any group is silent, a token costs each read a round of questions. The groups that have been judged with this stream's
     * token need no more than a frame that is no earlier.
     */
    private void choose(boolean mayOmitToken) {
        choice = watches.frames.chooseLasting(token, fresh).marked(mark, sentTokens);
        Verdict verdict = choice.begin();
        tokenless = false;
        if (verdict == Verdict.WAIT && mayOmitToken) {
            Choice without = watches.frames.chooseLasting(0, false);
            if (without.beginsFrom(token)) {
                choice = without;
                verdict = Verdict.RUN;
                tokenless = true;
            }
        }
        follow(verdict);
    }

    private void follow(Verdict verdict) {
        switch (verdict) {
            case RUN -> gather();
            case STAND -> show(Objects.requireNonNull(move));
            case WAIT ->
                watches.lane.awaitFrame(
                        choice(),
                        opened ? watches.now() + FRAME_PATIENCE_MICROS : givesUpAt - 1,
                        next -> resume(() -> follow(next)));
            case REFUSE -> fail(choice().refusal());
        }
    }

    private void gather() {
        dropMove();
        Move next = new Move(watches, choice().frame(), shown, () -> resume(this::judge));
        move = next;
        if (next.begin(members, groups)) {
            judge();
        }
    }

    private void resume(Runnable step) {
        agenda.resume(() -> {
            if (state == State.MOVING) {
                step.run();
            }
        });
    }

    private void judge() {
        Move gathered = Objects.requireNonNull(move);
        Failure refusal = gathered.refusal();
        if (refusal != null && !fresh && choice().mayPredateCall(refusal.code())) {
            fresh = true;
            choose(false);
        } else if (refusal != null) {
            fail(orLostToken(refusal, gathered));
        } else if (tokenless && !gathered.staysWithin(groups)) {
            choose(false);
        } else {
            follow(choice().judge(gathered.groups(groups), gathered.mayBeToldTime()));
        }
    }

    /** The client may have known a deployment that is lost. */
    private Failure orLostToken(Failure refusal, Move gathered) {
        try {
            if (token != 0) {
                LostTime.requireKept(gathered.lostByRefusers(), token, mark);
            }
            return refusal;
        } catch (Refusal e) {
            return e.failure();
        }
    }

    private void show(Move judged) {
        if (judged.frame < token) {
            throw new IllegalStateException("a stream would go back from frame " + token + " to " + judged.frame);
        }
        try {
            Failure excess = watches.whyNoRoom(share(), opened);
            if (excess != null) {
                throw new Refusal(excess);
            }
            if (token != 0) {
                List<LostTime> lost = judged.lost();
                LostTime.requireKept(lost, token, mark);
                mark = LostTime.markAfter(lost, token, mark);
            }
        } catch (Refusal e) {
            end(e.failure());
            return;
        }
        long now = watches.node.host().monotonicMicros();
        long freshMicros = watches.frames.microsUntilStale(choice(), now);
        var event = new WatchEvent(
                judged.changes(mark),
                judged.frame,
                watches.tokens.issue(judged.frame, mark),
                now - begunAt,
                freshMicros);
        groups = judged.groups(groups);
        shown = judged.summaries;
        token = judged.frame;
        sentTokens = null;
        opened = true;
        fresh = false;
        trouble = null;
        givesUpAt = NEVER;
        dropMove();
        rest(freshMicros, judged.isUnrecorded());
        watches.node.counters().add(Counter.WATCH_ANSWERS, event.changes().size());
        watcher.show(event);
    }

    /** Until a watch changes or must be polled, or the client needs a heartbeat. */
    private void rest(long freshMicros, boolean unrecorded) {
        boolean polls = unrecorded;
        long changesAt = NEVER;
        for (int i = 0; i < shown.length; i++) {
            Watch watch = members.get(i);
            Summary latest = watch.latest;
            polls |= watch.isPolled();
            if (latest != null && latest.frame() > token && !latest.hasResultOf(shown[i]) && !watch.isPolled()) {
                changesAt = Math.min(changesAt, latest.frame());
            } else if (!watch.isPolled()) {
                changesAt = Math.min(changesAt, Math.max(watch.changedAt, token + 1));
            }
        }
        long now = watches.now();
        long beatAt = now + Math.min(HEARTBEAT_MICROS, freshMicros / 3 * 2);
        // Streams poll at the same moments, so that equal watches meet at one frame, and share a run.
        long pollMicros = POLL_MICROS >> quickPolls;
        long pollAt = polls ? now - Math.floorMod(now, pollMicros) + pollMicros : NEVER;
        quickPolls = polls ? Math.max(0, quickPolls - 1) : QUICK_POLLS;
        state = State.RESTING;
        choice = null;
        restsUntil = now + REST_MICROS;
        agenda.set(this, Math.min(beatAt - Math.floorMod(beatAt, BEAT_GRAIN_MICROS), pollAt), changesAt);
    }

    /** A client that has no answers yet is told of overload at once, as for a read. */
    private void fail(Failure why) {
        if (!why.code().isPassing() || why.equals(Watches.NO_MEMORY) || (!opened && why.code() == Code.OVERLOADED)) {
            end(why);
            return;
        }
        if (givesUpAt == NEVER) {
            givesUpAt = watches.now() + SILENCE_MICROS;
        }
        trouble = why;
        dropMove();
        pause();
    }

    private void pause() {
        state = State.RESTING;
        restsUntil = watches.now() + RETRY_MICROS;
        agenda.set(this, Math.min(restsUntil, givesUpAt), NEVER);
    }

    private void end(Failure why) {
        close();
        watches.refuse(watcher, why);
    }

    private void dropMove() {
        if (move != null) {
            move.close();
            move = null;
        }
    }

    private Choice choice() {
        return Objects.requireNonNull(choice);
    }
}
