package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.runtime.node.Node;

/**
 * A reader's last frame that was <em>whole</em>: in order for all groups, in its store, and not amid a switch of releases. The stable frame moves on
 * without a late group, and every read that touches that group would then fetch from it, wait and run again, just when it
 * is short of time. So reads keep to the whole frame for most of the staleness limit. They are judged as any others are.
 */
final class LastCompleteFrame {
    private final boolean reader;
    private final long mostAgeMicros;
    private Vantage lastWhole = Vantage.NONE;

    /** None while the stable frame is whole itself. */
    private volatile Vantage kept = Vantage.NONE;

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
    void note(Vantage stable, boolean whole) {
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
        return whole.vouchedAt() >= nowMicros - mostAgeMicros ? whole : Vantage.NONE;
    }
}
