package dev.stillframe.core.runtime.node;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.link.Ration;
import dev.stillframe.core.runtime.time.Timers;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;

/**
 * The one way to choose a peer, for a feed, a fetch or a relayed read. Each names its candidates in a fixed order, so that
 * batches are large and links few, and gets the first that is well. Each also reports what it finds, so a follower that the
 * feed has left for lagging is not asked for rows. Soft state, for the replica's thread: being wrong costs time only.
 */
public final class Peers {
    /** A peer that fails within this time of its recovery has relapsed. */
    private static final long RELAPSE_MICROS = 8_000_000;

    private static final int MOST_RELAPSES = 3;
    /** A new link's handshake takes both ends a millisecond or more, so optional ones are spaced out. */
    private static final long INTRODUCTION_MICROS = 20_000;

    private final Timers timers;
    /** By node, the number of its last failure, or 0 while it is well. */
    private final long[] failures;

    private final long[] relapsesUntil;
    private final int[] relapses;
    private final BitSet met = new BitSet();
    private final Ration introductions = new Ration(1_000_000);
    private long lastFailure;

    Peers(int nodeRoom, Timers timers) {
        this.timers = timers;
        this.failures = new long[nodeRoom];
        this.relapsesUntil = new long[nodeRoom];
        this.relapses = new int[nodeRoom];
    }

    /**
     * The first candidate that is well, or else the one whose failure is oldest, so that each has its turn.
     *
     * @param candidates gives the node at each place below {@code count}, or {@link Topology#NO_NODE} to leave it out
     */
    public int choose(int count, IntUnaryOperator candidates) {
        int best = Topology.NO_NODE;
        for (int place = 0; place < count && (best == Topology.NO_NODE || !isWell(best)); place++) {
            int peer = candidates.applyAsInt(place);
            if (peer != Topology.NO_NODE && (best == Topology.NO_NODE || failures[peer] < failures[best])) {
                best = peer;
            }
        }
        return best;
    }

    public boolean isWell(int peer) {
        return failures[peer] == 0;
    }

    /** Hears that a peer was silent, slow or behind. */
    public void failed(int peer) {
        if (isWell(peer)) {
            boolean relapsed = relapsesUntil[peer] != 0 && timers.now() < relapsesUntil[peer];
            relapses[peer] = relapsed ? Math.min(MOST_RELAPSES, relapses[peer] + 1) : 0;
        }
        failures[peer] = ++lastFailure;
    }

    /** Hears that a peer has passed a trial. */
    public void recovered(int peer) {
        if (!isWell(peer)) {
            failures[peer] = 0;
            relapsesUntil[peer] = timers.now() + RELAPSE_MICROS;
        }
    }

    /** How long to leave between a peer's trials. It doubles with each relapse. */
    public long trialGapMicros(int peer, long leastMicros) {
        return leastMicros << relapses[peer];
    }

    /** Whether to try a peer on a hunch. When every group is late, a node must not shake hands with the whole cluster. */
    public boolean mayTry(int peer) {
        if (!met.get(peer) && introductions.hasRoom(timers.now())) {
            introductions.spend(INTRODUCTION_MICROS, timers.now());
            met.set(peer);
        }
        return met.get(peer);
    }
}
