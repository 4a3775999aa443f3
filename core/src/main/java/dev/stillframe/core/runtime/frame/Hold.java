package dev.stillframe.core.runtime.frame;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which of a leader's replies may go out. One waits until every group has sealed its stamp, so that whatever is sent
 * afterwards is stamped later. A group that has been silent for long enough is left out, so that it stops no other, and
 * the reply is then in <em>doubt</em> with that group, which the next {@link OrderReport} says.
 */
public final class Hold {
    private static final int MOST_STRAGGLERS = 4;

    /** A stamp of this group, and when it was seen certified. */
    private record Certified(long stamp, long atMicros) {}

    private final Node node;
    private final SealTable table;
    /** The stamps of the last hold's length. */
    private final ArrayDeque<Certified> recent = new ArrayDeque<>();

    private final BitSet silent = new BitSet();
    private final long[] doubts;
    /** The doubt about every group. It begins with all that earlier leaders can have acknowledged. */
    private long doubt;

    private int knownGroups;
    /** A group that has not sealed this is silent. */
    private long overdue;

    private long ownSeal;
    private long sealedEverywhere;
    private long released;

    Hold(Node node, SealTable table, long inherited) {
        this.node = node;
        this.table = table;
        this.doubts = new long[node.settings().groupRoom()];
        this.doubt = inherited;
        this.ownSeal = inherited;
        this.knownGroups = node.topology().groupBound();
        // Replies have waited for the election too, so the other groups get half the usual time to answer.
        recent.add(new Certified(inherited, node.now() - holdMicros() / 2));
    }

    /** Returns whether the reply of an update with this stamp may go out, and then takes it as gone. */
    public boolean release(long stamp) {
        if (stamp > released) {
            return false;
        }
        if (stamp > sealedEverywhere) {
            node.counters().increment(Counter.HOLDS_BY_CLOCK);
            releaseUnheld(stamp);
        }
        node.counters().add(Counter.HELD_MICROS, heldMicros(stamp));
        return true;
    }

    /** Takes a certified stamp as acknowledged now, in doubt with every group that has yet to seal it. */
    public void releaseUnheld(long stamp) {
        for (int group : node.topology().groupNumbers()) {
            if (group != node.group() && table.sealed(group) < stamp) {
                doubts[group] = Math.max(doubts[group], stamp);
            }
        }
    }

    /** The groups that are not being waited for. */
    public IntStream silentGroups() {
        return silent.stream();
    }

    public boolean isSilent(int group) {
        return silent.get(group);
    }

    public void turn(long certifiedStamp) {
        if (node.topology().groupBound() > knownGroups) {
            // Nothing so far has waited for a group that has just been added.
            Arrays.fill(doubts, knownGroups, node.topology().groupBound(), ownSeal);
            knownGroups = node.topology().groupBound();
        }
        if (certifiedStamp > ownSeal) {
            ownSeal = certifiedStamp;
            recent.add(new Certified(ownSeal, node.now()));
        }
        table.seal(node.group(), ownSeal);
        while (!recent.isEmpty() && recent.getFirst().atMicros() + holdMicros() <= node.now()) {
            overdue = recent.removeFirst().stamp();
        }
        released = ownSeal;
        sealedEverywhere = ownSeal;
        silent.clear();
        for (int group : node.topology().groupNumbers()) {
            long seal = table.sealed(group);
            silent.set(group, seal < overdue);
            released = seal < overdue ? released : Math.min(released, seal);
            sealedEverywhere = Math.min(sealedEverywhere, seal);
        }
    }

    long ownSeal() {
        return ownSeal;
    }

    /** What this leader would say now. */
    OrderReport draft(long number) {
        List<Integer> groups = node.topology().groupNumbers();
        long heard = commonSeal(groups);
        for (int group : groups) {
            // A doubt that the group has sealed past is behind every frame in use, and needs no entry of its own.
            doubt = doubts[group] <= table.sealed(group) ? Math.max(doubt, doubts[group]) : doubt;
        }
        List<OrderReport.Lag> exceptions = new ArrayList<>();
        for (int group : groups) {
            if (table.sealed(group) < heard || doubts[group] > doubt) {
                exceptions.add(new OrderReport.Lag(group, Math.min(heard, table.sealed(group)), doubts[group]));
            }
        }
        return new OrderReport(ownSeal, number, knownGroups, heard, doubt, List.copyOf(exceptions));
    }

    /** The seal that a word claims of most groups. It leaves out the silent, and only a few more, so that words stay short. */
    private long commonSeal(List<Integer> groups) {
        long[] seals = groups.stream()
                .filter(group -> group != node.group() && !silent.get(group))
                .mapToLong(table::sealed)
                .sorted()
                .toArray();
        return seals.length == 0 ? ownSeal : Math.min(ownSeal, seals[Math.min(MOST_STRAGGLERS, seals.length - 1)]);
    }

    private long heldMicros(long stamp) {
        long certifiedAt = node.now();
        for (Certified certified : recent.reversed()) {
            if (certified.stamp() < stamp) {
                return node.now() - certifiedAt;
            }
            certifiedAt = certified.atMicros();
        }
        return stamp > overdue ? node.now() - certifiedAt : holdMicros();
    }

    private long holdMicros() {
        return node.limits().micros(Limit.HOLD_MS);
    }
}
