package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.runtime.node.Node;

/**
 * A reader's last frame that was <em>whole</em>: in order for all groups, and in its store. The stable frame moves on
 * without a late group, and every read that touches that group would then fetch from it, wait and run again, just when it
 * is short of time. So reads keep to the whole frame for most of the staleness limit. They are judged as any others are.
 *
 * <p>After a deployment they keep to the last frame of the old release, each for another time, so that the new code gets its load by degrees.
 */
final class LastCompleteFrame {
    /** All reads keep to the old release for a fifth of {@link #mostAgeMicros}, and none for over four fifths. */
    private static final int FIFTHS = 5;

    private static final long SCATTER = 0x9E3779B97F4A7C15L;

    private final boolean reader;
    private final long mostAgeMicros;
    private Vantage lastWhole = Vantage.NONE;

    /** None while the stable frame is whole itself. */
    private volatile Vantage kept = Vantage.NONE;

    private volatile boolean fading;
    private volatile boolean ofOldRelease;

    LastCompleteFrame(Node node) {
        this.reader = node.settings().isReader();
        // The rest of the limit is left, so that reads of the other groups are not as old as they may be.
        this.mostAgeMicros = Math.min(
                node.limits().micros(Limit.STALENESS_MS) / 4 * 3, node.limits().micros(Limit.SNAPSHOT_WINDOW_MS) / 2);
    }

    long mostAgeMicros() {
        return mostAgeMicros;
    }

    /** The replica's thread: takes each new stable frame. */
    void note(Vantage stable, boolean complete, boolean hasFreshCode) {
        boolean whole = complete && !hasFreshCode;
        fading = complete && hasFreshCode;
        ofOldRelease = hasFreshCode;
        lastWhole = whole && reader ? stable : lastWhole;
        kept = whole ? Vantage.NONE : lastWhole;
    }

    /** The replica's thread: the clock that dated the frame is no longer trusted. */
    void forget() {
        lastWhole = Vantage.NONE;
        kept = Vantage.NONE;
    }

    /** Any thread: the frame that a read should take instead of the stable one, if there is one. */
    Vantage at(long nowMicros) {
        Vantage whole = kept;
        return whole.vouchedAt() >= nowMicros - mostAgeMicros && !(fading && hasFaded(whole, nowMicros))
                ? whole
                : Vantage.NONE;
    }

    /** Any thread: whether that frame is known to be from before a deployment. */
    boolean isOfOldRelease() {
        return ofOldRelease;
    }

    private boolean hasFaded(Vantage whole, long nowMicros) {
        long fifth = Math.max(1, mostAgeMicros / FIFTHS);
        return nowMicros - whole.vouchedAt() > fifth + ((nowMicros * SCATTER) >>> Integer.SIZE) % (3 * fifth);
    }
}
