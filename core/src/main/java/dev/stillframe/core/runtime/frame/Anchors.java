package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;

/**
 * Ties stamps to this node's monotonic clock, with no trust in any other clock. An anchor says that at some time here, a
 * group had sealed nothing after some stamp. That bounds what this group had acknowledged by then. It bounds any other
 * group's too, once that one's {@link OrderReport} has heard a later seal of the first, since the word must then be younger than
 * the anchor. So one round trip to any group dates them all.
 */
final class Anchors {
    private static final int MOST = 256;
    /** Anchors come in two streams, pulses and answers, so they are only nearly in order. */
    private static final int MOST_OUT_OF_ORDER = 4;

    /** All that a group had acknowledged by a time on this node's clock is stamped at or before {@code stamp}. */
    record Bound(long atMicros, long stamp) {
        static final Bound NONE = new Bound(Long.MIN_VALUE, 0);
    }

    private record Anchor(int group, long sealed, long atMicros, long number) {}

    private final ArrayDeque<Anchor> anchors = new ArrayDeque<>();
    /** By group, the youngest bound that the stable frame has reached. */
    private final Bound[] reached;
    /** By group, the youngest of all. */
    private final Bound[] youngest;

    /** By group, the word that has been tried with every anchor up to {@link #triedNumber}. */
    private final OrderReport[] tried;

    private long triedNumber;
    private long triedStable;
    private Bound last = Bound.NONE;
    private long distrustedUntil = Long.MIN_VALUE;
    private long version;

    Anchors(Node node) {
        this.reached = new Bound[node.settings().groupRoom()];
        this.youngest = new Bound[reached.length];
        this.tried = new OrderReport[reached.length];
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
        anchors.add(new Anchor(group, sealed, atMicros, version + 1));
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

    /** Brings the bounds of these groups up to date with their words. */
    @SuppressWarnings("ReferenceEquality") // The table keeps one object for each word.
    void date(List<Integer> groups, OrderReport[] words, long stable) {
        for (int group : groups) {
            boolean unreached = stable > triedStable && youngest[group].atMicros() > reached[group].atMicros();
            date(group, words[group], stable, unreached || words[group] != tried[group] ? 0 : triedNumber);
            tried[group] = words[group];
        }
        triedNumber = version;
        triedStable = stable;
    }

    /** The youngest anchor, as a bound on its own group. */
    Bound last() {
        return last;
    }

    /** The oldest time among the bounds that the stable frame has reached, for these groups. */
    long reachedByAllAt(List<Integer> groups) {
        long oldest = Long.MAX_VALUE;
        for (int group : groups) {
            oldest = Math.min(oldest, reached[group].atMicros());
        }
        return oldest;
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

    private void date(int group, OrderReport word, long stable, long afterNumber) {
        int witness = group;
        long heard = Long.MAX_VALUE;
        long doubt = 0;
        int older = 0;
        for (Anchor anchor : anchors.reversed()) {
            older += anchor.atMicros() <= reached[group].atMicros() ? 1 : 0;
            if (anchor.number() <= afterNumber || older > MOST_OUT_OF_ORDER) {
                return;
            }
            if (anchor.group() != witness) {
                witness = anchor.group();
                heard = witness == group ? Long.MAX_VALUE : word.heardOf(witness);
                doubt = witness == group ? 0 : word.doubtOf(witness);
            }
            if (heard > anchor.sealed()) {
                offer(group, anchor.atMicros(), Math.max(anchor.sealed(), doubt), stable);
            }
        }
    }

    private void offer(int group, long atMicros, long stamp, long stable) {
        if (stamp <= stable && atMicros > reached[group].atMicros()) {
            reached[group] = new Bound(atMicros, stamp);
        }
        if (atMicros > youngest[group].atMicros()) {
            youngest[group] = new Bound(atMicros, stamp);
        }
    }
}
