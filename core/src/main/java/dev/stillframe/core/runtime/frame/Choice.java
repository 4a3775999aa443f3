package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Heights;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One read's frame, and what that frame must satisfy. One thread owns it at a time. In each group that the read touches,
 * the frame must have:
 *
 * <ol>
 *   <li>all that was acknowledged longer ago than the staleness limit, or for a fresh read, before it arrived;
 *   <li>all that was acknowledged before an update in the token's frame was sent, to whichever group;
 *   <li>all that was acknowledged before an update in this frame was sent to another group that it touches.
 * </ol>
 *
 * <p>A frame from before an outage can meet all three, since nothing was acknowledged meanwhile. So a read that is told the time
 * needs a frame that is itself recent, by the cluster clock.
 */
public final class Choice {
    /** How much older than a fresh read its time may be. An idle group's last frame will mostly do. */
    private static final long TIME_LAG_MICROS = Seals.IDLE_MICROS;

    private final Frames frames;
    final long token;
    final long arrivedAt;

    /** The time for the first rule. */
    final long since;

    private long frame;

    /** No later run goes below this. */
    private long oldest;

    /** The groups for which {@link #oldest} meets the first two rules. Without it, a read would chase newer bounds. */
    private @Nullable BitSet settled;

    /** What vouches for the frame, if anything does. */
    private @Nullable Vantage vantage;

    /** The groups of the run that is being judged, or null before a run. */
    private @Nullable Heights touched;

    private @Nullable View considered;
    /** The group that an unfinished run has found to be behind its frame. */
    private int late = Topology.NO_GROUP;

    /** Whether it may wait for such a group. A frame that was only guessed says that attestations are not to be had. */
    private boolean patient;

    private @Nullable String tokens;
    private long mark;
    private boolean tokenTaken;
    private @Nullable Failure tokenRefusal;

    /** Whether the frame may be no block's stamp, and nothing has shown that any group ran then. */
    private boolean guessed;

    private boolean keptToOldRelease;
    private boolean toldTime;
    private long needed;
    private int lacking = Topology.NO_GROUP;

    Choice(Frames frames, long token, long arrivedAt, long since) {
        this.frames = frames;
        this.token = token;
        this.arrivedAt = arrivedAt;
        this.since = since;
        this.oldest = token;
    }

    /** Has the token's mark checked with it, and the names in its text, if that is a client's. */
    public Choice marked(long tokenMark, @Nullable String text) {
        tokens = text;
        mark = tokenMark;
        return this;
    }

    /** The first step: {@link Verdict#RUN} or {@link Verdict#WAIT}. */
    public Verdict begin() {
        tokenTaken = tokenTaken || frames.tokenCheck().takes(token, mark, tokens);
        if (!tokenTaken) {
            return Verdict.WAIT;
        }
        Vantage kept = frames.refuge().at(arrivedAt);
        if (kept.suits(token, since, arrivedAt)) {
            keptToOldRelease = frames.refuge().isOfOldRelease();
            return run(kept.frame(), kept);
        }

        View now = frames.view();
        if (prepare(now) == Verdict.RUN) {
            return Verdict.RUN;
        }

        // The groups that it touches may have dated themselves.
        Vantage stable = now.stable();
        boolean ready = stable.frame() > 0 && now.anchors().last().atMicros() >= since && !isFresh();
        return ready && token <= Math.min(stable.frame(), stable.tokensUpTo())
                ? run(stable.frame(), null)
                : Verdict.WAIT;
    }

    /** In place of {@link #begin}: returns whether it can run at once at this frame or a later one. It then never steps below that. */
    public boolean beginsFrom(long least) {
        boolean begins = begin() == Verdict.RUN && frame >= least;
        oldest = Math.max(oldest, least);
        return begins;
    }

    public long frame() {
        return frame;
    }

    /** Whether a call may have been refused only because its frame is from before an acknowledged deployment. A fresh frame never is. */
    public boolean mayPredateCall(@Nullable Code refusal) {
        return refusal == Code.NOT_FOUND
                || (keptToOldRelease && (refusal == Code.BAD_REQUEST || refusal == Code.UNAUTHORIZED));
    }

    /** Judges a run that touched these groups, whether it ended in a result or in a refusal that depends on state. */
    public Verdict judge(Heights groups) {
        return judge(groups, false);
    }

    /** The same for a run that may have called {@code cx.now()}. */
    public Verdict judge(Heights groups, boolean wasToldTime) {
        touched = groups;
        toldTime = wasToldTime;
        if (toldTime && frame < oldestForTime(frames.view())) {
            vantage = null;
        }
        return vantage != null && vantage.includes(groups) ? Verdict.STAND : review(groups, frames.view());
    }

    /**
     * During a run that lacks rows: whether it had better end, and {@link Verdict#WAIT} for this group, which has yet to reach
     * the frame. Its replicas could only keep each fetch waiting, and be asked again, just when they are short of time.
     */
    public boolean waitsFor(int group) {
        Cover cover = frames.view().cover();
        boolean waits =
                patient && cover.live().has(group) && cover.attestationOf(group).high() < frame;
        late = waits ? group : late;
        return waits;
    }

    /** Whether its wait may rightly be as long as a slow group is late. */
    public boolean awaitsLateGroup() {
        return late != Topology.NO_GROUP;
    }

    /** Moves to the newest frame, since a group no longer has this one. Returns whether there was a newer one. */
    public boolean moveOn() {
        long newest = frames.view().cover().newest();
        if (newest <= frame) {
            return false;
        }
        runAgain(newest);
        return true;
    }

    public Failure refusal() {
        if (tokenRefusal != null) {
            return tokenRefusal;
        }
        String whom = lacking == Topology.NO_GROUP ? "any group" : Topology.groupName(lacking);
        return new Failure(
                Code.UNAVAILABLE,
                needed > 0
                        ? whom
                                + " is late, or does not share timekeepers with every group that this read touches, so their order is unknown"
                        : "this node has lost touch with the leader of " + whom
                                + ", and cannot tell how old its state is");
    }

    /** While it waits: the refusal that names a late group which it waits for, if there is one. */
    public @Nullable Failure whyLate() {
        return frames.whyLate(IntStream.of(late, lacking).filter(group -> group != Topology.NO_GROUP));
    }

    public static Failure late(int group) {
        return new Failure(
                Code.UNAVAILABLE,
                "this read needs " + Topology.groupName(group) + ", which is late or down: see `stillframe status`");
    }

    public boolean isFresh() {
        return since == arrivedAt;
    }

    boolean awaitsTokenCheck() {
        return !tokenTaken;
    }

    @Nullable
    String tokens() {
        return tokens;
    }

    long mark() {
        return mark;
    }

    Verdict tokenChecked(@Nullable Failure refusal) {
        tokenRefusal = refusal;
        tokenTaken = refusal == null;
        return tokenTaken ? begin() : Verdict.REFUSE;
    }

    /** Once it stands: how much newer its frame is known to be than the first rule asks. */
    long spareMicros() {
        long spare = vantage != null && touched != null && vantage.includes(touched)
                ? Math.min(vantage.vouchedAt(), arrivedAt) - since
                : 0;
        return toldTime ? Math.min(spare, Math.max(0, frame - frames.view().clockOffset() - since)) : spare;
    }

    @Nullable
    Heights touched() {
        return touched;
    }

    /** While it waits after a run: whether it lacks a bound on what this group has acknowledged. */
    boolean lacksBoundOf(int group) {
        return settled == null || !settled.get(group);
    }

    /** While it waits after a run: the frame that its groups' attestations must reach, or 0 while it lacks a bound. */
    long needed() {
        return needed;
    }

    /** The earliest frame that it could take, as far as is known. */
    long earliest() {
        return Math.max(oldest, needed);
    }

    /** The group that it {@linkplain #awaitsLateGroup waits for}, or {@link Topology#NO_GROUP}. */
    public int lateGroup() {
        return late;
    }

    /** Gives up its wait for a late group, and fetches from that. */
    Verdict losePatience() {
        patient = false;
        return run(frame, null);
    }

    /** While it waits. */
    @SuppressWarnings("ReferenceEquality") // The same view would give the same verdict.
    Verdict reconsider(View now) {
        if (now == considered) {
            return Verdict.WAIT;
        }
        Verdict verdict = touched == null ? prepare(now) : review(touched, now);
        considered = verdict == Verdict.WAIT ? now : null;
        return verdict;
    }

    /** In place of {@link #reconsider}: takes the frame up to which this node has the late group's attestation and rows. */
    Verdict catchUp(long reach) {
        needed = oldest;
        lacking = late;
        return reach < oldest ? Verdict.WAIT : run(Math.min(frame, reach), null);
    }

    /** While it waits: whether it has yet to run, and a frame of this view suits it. */
    boolean canBeginAt(View now) {
        return touched == null
                && (now.prompt().suits(token, since, arrivedAt) || now.stable().suits(token, since, arrivedAt));
    }

    /** Before a run: looks for a frame that is at hand, and would stand whichever of the prompt groups the read touches. */
    private Verdict prepare(View now) {
        Vantage best = now.stable().suits(token, since, arrivedAt) ? now.stable() : now.prompt();
        return best.suits(token, since, arrivedAt) ? run(best.frame(), best) : Verdict.WAIT;
    }

    /** Before a run, when no frame has been vouched for in time: takes the likeliest, since the read may need few groups. */
    Verdict guess(View now) {
        Anchors.Anchor last = now.anchors().last();
        if (last.atMicros() < since) {
            return Verdict.WAIT;
        }
        long stable = now.stable().frame();
        Verdict verdict = run(Math.max(isFresh() || stable == 0 ? last.stamp() : 0, stable), null);
        guessed = frame != stable && frame != token;
        return verdict;
    }

    /** After a run that nothing had vouched for. It may step down to a late group's frame, once. */
    private Verdict review(Heights groups, View now) {
        needed = 0;
        oldest = Math.max(oldest, toldTime ? oldestForTime(now) : 0);
        if (!settle(groups, now)) {
            return Verdict.WAIT;
        }

        Cover cover = now.cover();
        if (frame >= oldest && cover.latestInOrder(groups, frame) == frame && (!guessed || cover.isSteadyAt(frame))) {
            return Verdict.STAND;
        }

        long least = Math.max(oldest, 1);
        long wished = Math.max(least, now.prompt().frame());
        boolean nameable = wished == now.prompt().frame() || wished == token || cover.isSteadyAt(wished);
        long atHand = nameable ? cover.latestInOrder(groups, wished) : 0;
        long found = atHand >= least ? atHand : cover.latestInOrder(groups, cover.reachedBy(groups));
        if (found >= least) {
            return runAgain(found);
        }

        needed = Math.max(least, cover.earliestInOrder(groups));
        lacking = furthestBehind(groups, cover);
        return Verdict.WAIT;
    }

    /** The frame must be one at which some group is known to have run. It may be the very one that was guessed. */
    private Verdict runAgain(long at) {
        guessed = false;
        oldest = Math.max(oldest, at);
        return run(at, null);
    }

    private Verdict run(long at, @Nullable Vantage by) {
        if (by != null && at < oldest) {
            throw new IllegalStateException("frame " + at + " was vouched for, though the read needs " + oldest);
        }
        long before = frame;
        frame = Math.max(oldest, at);
        guessed &= frame == before;
        vantage = by;
        patient |= by != null;
        late = Topology.NO_GROUP;
        touched = null;
        considered = null;
        return Verdict.RUN;
    }

    /** Raises {@link #oldest} by the first two rules, and returns whether that is done for all of these groups. */
    private boolean settle(Heights groups, View now) {
        settled = settled == null ? new BitSet() : settled;
        lacking = Topology.NO_GROUP;
        for (int group = groups.next(0); group >= 0; group = groups.next(group + 1)) {
            long bound = settled.get(group) ? 0 : oldestFor(group, now);
            if (bound == Anchors.UNKNOWN) {
                lacking = group;
            } else {
                oldest = Math.max(oldest, bound);
                settled.set(group);
            }
        }
        return lacking == Topology.NO_GROUP;
    }

    /** Over a start or a jump the cluster clock may have missed some time, which only later blocks make up for. */
    private long oldestForTime(View now) {
        return now.clockOffset() + Math.max(now.jumpedAt(), Math.min(since, arrivedAt - TIME_LAG_MICROS));
    }

    private long oldestFor(int group, View now) {
        Cover cover = now.cover();
        long recent = now.anchors().acknowledgedBy(group, cover.attestationOf(group), since);
        if (token == 0) {
            return recent;
        }

        // Until every group has vouched for the token's frame, only a fresh read can be sure.
        return token <= cover.completeUpTo() && cover.attestationOf(group).high() >= cover.completeUpTo()
                ? Math.max(recent, cover.completeFrom())
                : now.anchors().acknowledgedBy(group, cover.attestationOf(group), arrivedAt);
    }

    private static int furthestBehind(Heights groups, Cover cover) {
        int worst = groups.next(0);
        for (int group = worst; group >= 0; group = groups.next(group + 1)) {
            if (cover.attestationOf(group).era() == Era.ALONE) {
                return group;
            }
            worst = cover.attestationOf(group).high()
                            < cover.attestationOf(worst).high()
                    ? group
                    : worst;
        }
        return worst;
    }
}
