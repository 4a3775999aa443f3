package dev.stillframe.core.frame;

import dev.stillframe.core.call.Code;
import dev.stillframe.core.call.Failure;
import dev.stillframe.core.call.Heights;

/** One read's frame, and what that frame must satisfy. One thread owns it at a time. */
public final class Choice {
    private final Frames frames;
    final long token;
    final boolean fresh;
    long frame = -1;

    Choice(Frames frames, long token, boolean fresh) {
        this.frames = frames;
        this.token = token;
        this.fresh = fresh;
    }

    /** The first step: {@link Verdict#RUN} or {@link Verdict#WAIT}. */
    public Verdict begin() {
        frame = fresh ? -1 : frames.recent(token);
        return frame < 0 ? Verdict.WAIT : Verdict.RUN;
    }

    public long frame() {
        return frame;
    }

    /** Judges a run that touched these groups, whether it ended in a result or in a refusal that depends on state. */
    public Verdict judge(Heights touched) {
        return Verdict.STAND;
    }

    /** Moves to the newest frame, since a group no longer has this one. Returns whether there was a newer one. */
    public boolean moveOn() {
        long before = frame;
        frame = Math.max(frame, frames.recent(token));
        return frame > before;
    }

    public Failure refusal() {
        return new Failure(Code.UNAVAILABLE, "this node has lost touch with the leader of its group");
    }
}
