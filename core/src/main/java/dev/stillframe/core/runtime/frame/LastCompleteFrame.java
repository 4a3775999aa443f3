package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.runtime.node.Node;
import org.jspecify.annotations.Nullable;

/**
 * A reader's last frame that was <em>whole</em>: in order for all groups, and in its store. The stable frame moves on
 * without a late group, and every read that touches that group would then fetch from it, wait and run again, just when it
 * is short of time. So reads keep to the whole frame for most of the staleness limit. They are judged as any others are.
 */
final class LastCompleteFrame {
    private final boolean reader;
    private final long mostAgeMicros;
    private @Nullable View lastWhole;

    /** Null while the stable frame is whole itself. */
    private volatile @Nullable View kept;

    LastCompleteFrame(Node node) {
        this.reader = node.settings().isReader();
        // The rest of the limit is left, so that reads of the other groups are not as old as they may be.
        this.mostAgeMicros = Math.min(
                node.limits().micros(Limit.STALENESS_MS) / 4 * 3, node.limits().micros(Limit.SNAPSHOT_WINDOW_MS) / 2);
    }

    /** The replica's thread: takes each new view. */
    void note(View view, boolean whole) {
        lastWhole = whole && reader ? view : lastWhole;
        kept = whole ? null : lastWhole;
    }

    /** The replica's thread: the clock that dated the frame is no longer trusted. */
    void forget() {
        lastWhole = null;
        kept = null;
    }

    /** Any thread: the view whose stable frame a read should take instead of the present one's, if there is one. */
    @Nullable
    View viewFor(long token, long sinceMicros, long now) {
        View view = kept;
        return view != null && token <= view.stable() && view.vouchedAt() >= Math.max(sinceMicros, now - mostAgeMicros)
                ? view
                : null;
    }
}
