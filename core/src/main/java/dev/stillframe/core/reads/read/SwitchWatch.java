package dev.stillframe.core.reads.read;

import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.reads.chain.GroupState;
import java.util.List;

/**
 * Groups switch to a new release a few milliseconds apart. A read at a frame in between needs the general engine, which is cold, and which
 * makes the JVM discard both releases' compiled code. So on a reader that has just rehearsed, reads wait a moment for a later frame. For one
 * lane's thread.
 */
final class SwitchWatch {
    static final long RETRY_MICROS = 5_000;

    /** Groups that differ for longer may do so for good. */
    private static final long LONGEST_MICROS = 200_000;

    private final Reads reads;
    private final LaneSource source;
    private long judgedFrame = -1;
    private boolean mixed;
    private long mixedAt = Long.MIN_VALUE / 2;
    private long waitsUntil;

    SwitchWatch(Reads reads, LaneSource source) {
        this.reads = reads;
        this.source = source;
    }

    boolean holdsBack(long frame, long now) {
        if (!reads.releaseRehearsal.expectsSwitch(now)) {
            return false;
        }
        // Looking also has the source guess that frame's code for the read.
        if (frame != judgedFrame || !source.remembersCode()) {
            judgedFrame = frame;
            mixed = isMixed(frame);
        }
        if (mixed) {
            // Reads of earlier frames come in between, so only a long gap shows that this is another switch.
            waitsUntil = now - mixedAt > LONGEST_MICROS ? now + LONGEST_MICROS : waitsUntil;
            mixedAt = now;
        }
        return mixed && now < waitsUntil;
    }

    private boolean isMixed(long frame) {
        List<Release> first = null;
        for (int group : reads.node.topology().groupNumbers()) {
            GroupState state = source.stateOf(group, frame);
            if (state != null && first == null) {
                first = state.catalog().releases();
            } else if (state != null && !state.catalog().releases().equals(first)) {
                return true;
            }
        }
        return false;
    }
}
