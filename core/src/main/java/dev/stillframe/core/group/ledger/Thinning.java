package dev.stillframe.core.group.ledger;

import java.util.List;

/**
 * One pass behind the certified height, which takes states out of a {@link Ledger}'s window. Each state that is kept has its own
 * copies of the tree's upper nodes and hot leaves, which every collection must mark. A state goes only once the next is known, so a
 * gap that this leaves never passes its bounds, and any height in it can be worked out again in a bounded time.
 */
final class Thinning {
    /**
     * @param ageMicros newer heights can be read as cheaply as before
     * @param gapBytes the most changes in a gap
     * @param leastBytes a state stays if keeping it costs less
     */
    record Rule(long ageMicros, long gapMicros, long gapBytes, long leastBytes) {}

    /** What lies after one height, up to another. */
    private record Sizes(long changedBytes, long retainedBytes) {
        static final Sizes NONE = new Sizes(0, 0);

        Sizes plus(long changed, long retained) {
            return new Sizes(changedBytes + changed, retainedBytes + retained);
        }
    }

    private final Rule rule;
    private final long gapMicros;

    // The last state that stays, the one after it whose fate is open, and the last height that has been looked at.
    private long keptStamp;
    private long openHeight = -1;
    private long passedHeight;

    private Sizes sinceKept = Sizes.NONE;
    private Sizes sinceOpen = Sizes.NONE;

    /** A gap at the window's end makes that longer, so none takes over half of it. */
    Thinning(Rule rule, long windowMicros) {
        this.rule = rule;
        this.gapMicros = Math.min(rule.gapMicros(), windowMicros / 2);
    }

    void restart() {
        openHeight = -1;
    }

    /** {@code mostRetainedBytes} bounds a gap too, since the window's end can only move from one state to the next. */
    void advance(List<AppliedBlock> window, long certifiedStamp, long mostRetainedBytes) {
        long oldest = window.getFirst().height();
        if (openHeight < oldest) {
            openHeight = oldest;
            passedHeight = oldest;
            sinceOpen = Sizes.NONE;
        }
        for (int i = Math.toIntExact(passedHeight - oldest) + 1;
                i < window.size() && window.get(i).stamp() < certifiedStamp - rule.ageMicros();
                i++) {
            AppliedBlock block = window.get(i);
            passedHeight = block.height();
            sinceOpen = sinceOpen.plus(block.changedBytes(), block.retainedBytes());
            if (block.hasState()) {
                settle(window, Math.toIntExact(openHeight - oldest), block.stamp(), mostRetainedBytes);
                openHeight = block.height();
                sinceOpen = Sizes.NONE;
            }
        }
    }

    private void settle(List<AppliedBlock> window, int index, long nextStamp, long mostRetainedBytes) {
        AppliedBlock open = window.get(index);
        Sizes gap = sinceKept.plus(sinceOpen.changedBytes(), sinceOpen.retainedBytes());
        if (index > 0
                && nextStamp - keptStamp <= gapMicros
                && gap.changedBytes() <= rule.gapBytes()
                && gap.retainedBytes() <= mostRetainedBytes
                && sinceOpen.retainedBytes() >= rule.leastBytes()
                && open.mayLoseState()) {
            window.set(index, open.withoutState(window.get(index - 1), window.get(index + 1)));
            sinceKept = gap;
        } else {
            keptStamp = open.stamp();
            sinceKept = sinceOpen;
        }
    }
}
