package dev.stillframe.core.frame;

import dev.stillframe.core.node.Node;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * Ties stamps to this node's monotonic clock, with no trust in any other clock. An anchor says that at some time here, a
 * group had sealed nothing after some stamp. That bounds what this group had acknowledged by then. It bounds any other
 * group's too, once that one's {@link Word} has heard a later seal of the first, since the word must then be younger than
 * the anchor. So one round trip to any group dates them all.
 */
final class Anchors {
    private static final int MOST = 256;

    /** All that a group had acknowledged by a time on this node's clock is stamped at or before {@code stamp}. */
    record Bound(long atMicros, long stamp) {
        static final Bound NONE = new Bound(Long.MIN_VALUE, 0);
    }

    private record Anchor(int group, long sealed, long atMicros) {}

    private final ArrayDeque<Anchor> anchors = new ArrayDeque<>();
    /** By group, the youngest bound that the stable frame has reached. */
    private final Bound[] reached;
    /** By group, the youngest of all. */
    private final Bound[] youngest;

    private Bound last = Bound.NONE;
    private long distrustedUntil = Long.MIN_VALUE;
    private long version;

    Anchors(Node node) {
        this.reached = new Bound[node.settings().groupRoom()];
        this.youngest = new Bound[reached.length];
        forget(Long.MIN_VALUE);
    }

    void add(int group, long sealed, long atMicros) {
        if (atMicros <= distrustedUntil) {
            return;
        }
        Anchor previous = anchors.peekLast();
        if (previous != null && previous.group() == group && previous.sealed() == sealed) {
            if (previous.atMicros() >= atMicros) {
                return;
            }
            anchors.removeLast();
        } else if (anchors.size() == MOST) {
            anchors.removeFirst();
        }
        anchors.add(new Anchor(group, sealed, atMicros));
        last = atMicros > last.atMicros() ? new Bound(atMicros, sealed) : last;
        version++;
    }

    /** Distrusts every time up to this one, since the monotonic clock may have stood still. */
    void forget(long upToMicros) {
        anchors.clear();
        Arrays.fill(reached, Bound.NONE);
        Arrays.fill(youngest, Bound.NONE);
        last = Bound.NONE;
        distrustedUntil = upToMicros;
        version++;
    }

    /** Brings a group's bounds up to date with its word. */
    void date(int group, Word word, long stable) {
        int older = 0;
        for (Anchor anchor : anchors.reversed()) {
            if (anchor.atMicros() <= reached[group].atMicros()) {
                // Anchors come in two streams, pulses and answers, so they are only nearly in order.
                if (++older > 4) {
                    return;
                }
            } else if (anchor.group() == group) {
                offer(group, anchor.atMicros(), anchor.sealed(), stable);
            } else if (word.heardOf(anchor.group()) > anchor.sealed()) {
                long acknowledged = Math.max(anchor.sealed(), word.doubtOf(anchor.group()));
                offer(group, anchor.atMicros(), acknowledged, stable);
            }
        }
    }

    /** The youngest anchor, as a bound on its own group. */
    Bound last() {
        return last;
    }

    Bound[] copyOfReached(int groups) {
        return Arrays.copyOf(reached, groups);
    }

    Bound[] copyOfYoungest(int groups) {
        return Arrays.copyOf(youngest, groups);
    }

    long version() {
        return version;
    }

    private void offer(int group, long atMicros, long stamp, long stable) {
        if (stamp <= stable) {
            reached[group] = new Bound(atMicros, stamp);
        }
        if (atMicros > youngest[group].atMicros()) {
            youngest[group] = new Bound(atMicros, stamp);
        }
    }
}
