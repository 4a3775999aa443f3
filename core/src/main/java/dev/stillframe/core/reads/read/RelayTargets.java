package dev.stillframe.core.reads.read;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.ToIntFunction;

/** Which nodes this one sends its work to. Soft state: being wrong costs time only. */
final class RelayTargets {
    /** The nodes to try for one piece of work. */
    @FunctionalInterface
    interface Line {
        /** {@link Topology#NO_NODE} once there are no more. */
        int next();
    }

    /** How long an answer, and then the word that one is coming, are waited for. */
    static final long LEAST_PATIENCE_MICROS = 60_000;

    /**
     * A reader that speaks again within this time was only short of processor. To run its reads on voters, at several
     * times the cost, would make that worse, so for a while every reader is given longer.
     */
    private static final long FALSE_ALARM_MICROS = 1_000_000;

    private static final long WARY_MICROS = 10_000_000;

    /** One read that a node declines says little of the next. */
    private static final int DECLINES_BEFORE_REST = 4;

    /** How long a node that has declined is left alone, and how often a silent one is asked for a sign of life. */
    private static final long REST_MICROS = 100_000;

    /** Keeping to one reader makes batches large, so another must have this much less under way to be preferred. */
    private static final int LOYALTY = 8;

    private static final int MOST_READERS = 2;
    private static final int MOST_OTHERS = 4;

    private final Node node;
    private final int[] underWay;
    private final long[] restsUntil;
    private final BitSet silent = new BitSet();

    /** The silent readers that some work would have gone to. */
    private final BitSet missed = new BitSet();

    private final int[] declines;

    /** When each was last taken for silent though its link was up. */
    private final long[] doubtedAt;

    private long waryUntil;
    private int turn;
    private volatile long readersRestUntil;

    RelayTargets(Node node) {
        this.node = node;
        this.underWay = new int[node.settings().nodeRoom()];
        this.declines = new int[underWay.length];
        this.doubtedAt = new long[underWay.length];
        this.restsUntil = new long[underWay.length];
    }

    /** Any thread: false if a trip to the readers would only find that none is to be had. */
    boolean mayHaveReader(long now) {
        return now >= readersRestUntil && !node.topology().readers().isEmpty();
    }

    /** The readers that are well, the least busy first. */
    Line readers() {
        return limited(MOST_READERS, this::bestReader);
    }

    /** Nodes that are unlikely to share this one's trouble: the readers, and then replicas of each other group in turn. */
    Line others() {
        return limited(MOST_OTHERS, tried -> {
            int reader = bestReader(tried);
            return reader != Topology.NO_NODE ? reader : nextVoter();
        });
    }

    /** Each replica of a group once, whatever is known of it. */
    Line replicasOf(int group, int first) {
        List<Integer> nodes = new ArrayList<>(
                node.topology().hasGroup(group) ? node.topology().votersOf(group) : List.of());
        Collections.rotate(nodes, -first);
        Iterator<Integer> each = nodes.iterator();
        return () -> each.hasNext() ? each.next() : Topology.NO_NODE;
    }

    void count(int target, int more) {
        if (target != Topology.NO_NODE) {
            underWay[target] += more;
        }
    }

    void heard(int peer) {
        if (silent.get(peer)) {
            silent.clear(peer);
            restsUntil[peer] = 0;
            readersRestUntil = 0;
            if (doubtedAt[peer] != 0 && node.now() - doubtedAt[peer] < FALSE_ALARM_MICROS) {
                waryUntil = node.now() + WARY_MICROS;
            }
        }
    }

    long patienceMicros() {
        return node.now() < waryUntil ? 4 * LEAST_PATIENCE_MICROS : LEAST_PATIENCE_MICROS;
    }

    void served(int peer) {
        declines[peer] = 0;
    }

    void declined(int peer) {
        declines[peer] = Math.min(DECLINES_BEFORE_REST, declines[peer] + 1);
        if (declines[peer] == DECLINES_BEFORE_REST || !node.topology().isReader(peer)) {
            rest(peer);
        }
    }

    void fellSilent(int peer, boolean mayBeAlive) {
        if (!silent.get(peer)) {
            doubtedAt[peer] = mayBeAlive ? node.now() : 0;
        }
        silent.set(peer, node.topology().isReader(peer));
        rest(peer);
    }

    /** Gives each silent reader that is due to be asked. It gets no work until it has answered. */
    void forEachToProbe(IntConsumer probe) {
        for (int peer = missed.nextSetBit(0); peer >= 0; peer = missed.nextSetBit(peer + 1)) {
            rest(peer);
            probe.accept(peer);
        }
        missed.clear();
    }

    private void rest(int peer) {
        restsUntil[peer] = node.now() + REST_MICROS;
    }

    private int bestReader(List<Integer> tried) {
        List<Integer> readers = node.topology().readers();
        int best = Topology.NO_NODE;
        for (int i = 0; i < readers.size(); i++) {
            int reader = readers.get((node.self() + i) % readers.size());
            if (reader == node.self() || tried.contains(reader) || node.now() < restsUntil[reader]) {
                continue;
            }
            if (silent.get(reader)) {
                missed.set(reader);
            } else if (best == Topology.NO_NODE || underWay[reader] + LOYALTY <= underWay[best]) {
                best = reader;
            }
        }
        if (best == Topology.NO_NODE && tried.isEmpty()) {
            readersRestUntil = node.now() + REST_MICROS / 4;
        }
        return best;
    }

    /** A sibling only if there is no other group, since it is its own group that a node most often loses. */
    private int nextVoter() {
        Topology topology = node.topology();
        List<Integer> groups = topology.groupNumbers();
        int place = Math.max(0, groups.indexOf(node.group()));
        for (int left = groups.size(); left > 0; left--) {
            turn = (turn + 1) % groups.size();
            int group = groups.get((place + turn) % groups.size());
            int found = group == node.group() && groups.size() > 1 ? Topology.NO_NODE : restedReplica(group);
            if (found != Topology.NO_NODE) {
                return found;
            }
        }
        return Topology.NO_NODE;
    }

    private int restedReplica(int group) {
        List<Integer> nodes = node.topology().votersOf(group);
        int best = Topology.NO_NODE;
        for (int i = 0; i < nodes.size(); i++) {
            int peer = nodes.get((node.self() + i) % nodes.size());
            if (peer != node.self() && (best == Topology.NO_NODE || restsUntil[peer] < restsUntil[best])) {
                best = peer;
            }
        }
        return best != Topology.NO_NODE && restsUntil[best] <= node.now() ? best : Topology.NO_NODE;
    }

    private static Line limited(int most, ToIntFunction<List<Integer>> nextAfter) {
        List<Integer> tried = new ArrayList<>(1);
        return () -> {
            tried.add(tried.size() < most ? nextAfter.applyAsInt(tried) : Topology.NO_NODE);
            return tried.getLast();
        };
    }
}
