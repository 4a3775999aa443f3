package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Heights;
import java.util.BitSet;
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
 */
public final class Choice {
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

    private View view = View.NONE;
    private OrderReport[] words = view.words();
    /** The groups of the run that is being judged, or null before a run. */
    private @Nullable Heights touched;

    private @Nullable View considered;
    private long needed;
    private int lacking = Topology.NO_GROUP;

    Choice(Frames frames, long token, long arrivedAt, long since) {
        this.frames = frames;
        this.token = token;
        this.arrivedAt = arrivedAt;
        this.since = since;
        this.oldest = token;
    }

    /** The first step: {@link Verdict#RUN} or {@link Verdict#WAIT}. */
    public Verdict begin() {
        View kept = frames.refuge().viewFor(token, since, arrivedAt);
        if (kept != null) {
            return run(kept.stable(), kept, kept.stableWords());
        }
        View now = frames.view();
        boolean ready = now.stable() > 0 && now.anchor().atMicros() >= since && !isFresh();
        return ready && token <= now.heardByAll() ? run(now.stable(), now, now.stableWords()) : Verdict.WAIT;
    }

    public long frame() {
        return frame;
    }

    /** Judges a run that touched these groups, whether it ended in a result or in a refusal that depends on state. */
    public Verdict judge(Heights groups) {
        touched = groups;
        if (view.vouchesFor(frame, words, since, groups)) {
            return Verdict.STAND;
        }
        boolean stands = View.earliestInOrder(groups, words) <= frame && View.latestInOrder(groups, words) >= frame;
        for (int group = groups.next(0); stands && group >= 0; group = groups.next(group + 1)) {
            stands = isSettled(group) || oldestFor(group, view, words) <= frame;
        }
        return stands ? Verdict.STAND : review(groups, frames.view());
    }

    /** Moves to the newest frame, since a group no longer has this one. Returns whether there was a newer one. */
    public boolean moveOn() {
        View now = frames.view();
        if (now.newest() <= frame) {
            return false;
        }
        run(now.newest(), now, now.words());
        return true;
    }

    public Failure refusal() {
        String whom = lacking == Topology.NO_GROUP ? "any group" : Topology.groupName(lacking);
        return new Failure(
                Code.UNAVAILABLE,
                needed > 0
                        ? whom + " has not heard from every group that this read touches, so their order is unknown"
                        : "this node has lost touch with the leader of " + whom
                                + ", and cannot tell how old its state is");
    }

    public boolean isFresh() {
        return since == arrivedAt;
    }

    @Nullable
    Heights touched() {
        return touched;
    }

    /** While it waits after a run: whether it lacks a bound on what this group has acknowledged. */
    boolean lacksBoundOf(int group) {
        return settled == null || !settled.get(group);
    }

    /** While it waits after a run: the frame that its groups' words must reach, or 0 while it lacks a bound. */
    long needed() {
        return needed;
    }

    /** The earliest frame that it could take, as far as is known. */
    long earliest() {
        return Math.max(oldest, needed);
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

    /** Before a run: looks for a frame that is at hand, and would stand whichever groups the read touches. */
    private Verdict prepare(View now) {
        boolean found = Math.max(oldest, now.liveEarliest()) <= now.stable()
                && now.live().next(0) >= 0
                && settle(now.live(), now)
                && oldest <= now.stable();
        return found ? run(now.stable(), now, now.words()) : Verdict.WAIT;
    }

    /** Before a run, when some group is late: takes the likeliest frame, since the read may not touch that group. */
    Verdict guess(View now) {
        if (now.anchor().atMicros() < since) {
            return Verdict.WAIT;
        }
        long recent = isFresh() || now.stable() == 0 ? now.anchor().stamp() : 0;
        return run(Math.max(Math.max(oldest, recent), now.stable()), now, now.words());
    }

    /** After a run that its own view could not vouch for. */
    private Verdict review(Heights groups, View now) {
        needed = 0;
        if (!settle(groups, now)) {
            return Verdict.WAIT;
        }
        long earliest = Math.max(oldest, View.earliestInOrder(groups, now.words()));
        long latest = View.latestInOrder(groups, now.words());
        if (earliest > latest) {
            needed = earliest;
            lacking = firstBehind(groups, now);
            return Verdict.WAIT;
        }
        return earliest <= frame ? Verdict.STAND : run(Math.clamp(now.stable(), earliest, latest), now, now.words());
    }

    private Verdict run(long at, View by, OrderReport[] byWords) {
        frame = Math.max(oldest, at);
        oldest = frame;
        view = by;
        words = byWords;
        touched = null;
        considered = null;
        return Verdict.RUN;
    }

    /** Raises {@link #oldest} by the first two rules, and returns whether that is done for all of these groups. */
    private boolean settle(Heights groups, View now) {
        settled = settled == null ? new BitSet() : settled;
        lacking = Topology.NO_GROUP;
        for (int group = groups.next(0); group >= 0; group = groups.next(group + 1)) {
            long bound = settled.get(group) ? 0 : oldestFor(group, now, now.words());
            if (bound == View.UNKNOWN) {
                lacking = group;
            } else {
                oldest = Math.max(oldest, bound);
                settled.set(group);
            }
        }
        return lacking == Topology.NO_GROUP;
    }

    private boolean isSettled(int group) {
        return settled != null && settled.get(group) && frame >= oldest;
    }

    private long oldestFor(int group, View by, OrderReport[] byWords) {
        long recent = by.acknowledgedBy(group, since);
        if (token == 0) {
            return recent;
        }
        // The token may be from any group. If this one has not heard them all, only a fresh read can be sure.
        OrderReport word = View.wordOf(group, byWords);
        return word.groups() >= byWords.length && word.leastHeard(0) >= token
                ? Math.max(recent, word.mostDoubt())
                : by.acknowledgedBy(group, arrivedAt);
    }

    private int firstBehind(Heights groups, View now) {
        int group = groups.next(0);
        while (View.wordOf(group, now.words()).heardOf(groups) >= needed) {
            group = groups.next(group + 1);
        }
        return group;
    }
}
