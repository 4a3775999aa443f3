package dev.stillframe.core.reads.fetch;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.runtime.node.Peers;
import java.util.function.IntUnaryOperator;

/**
 * The replica of one group that this node asks. Keeping to one makes batches large. A node that is no reader asks the one
 * with its own number, which asks it in turn, so that one batch carries both ways. A read waits for its slowest group, so a
 * replica that fails, or is much slower than other groups' are, is reported to {@link Peers} until a probe finds it well.
 */
final class SteadyReplica {
    private static final long LEAST_PATIENCE_MICROS = 25_000;

    private static final long MOST_PATIENCE_MICROS = 200_000;
    private static final long FIRST_PROBE_MICROS = 1_000_000;

    /** Differences below this are the phase of two nodes' turns, not a fault of either. */
    private static final long NOISE_MICROS = 3_000;

    private static final int LEAST_SAMPLES = 64;

    /** A moving average of round trips. */
    static final class RoundTrip {
        private final int memory;
        private long micros;

        RoundTrip(int memory) {
            this.memory = memory;
        }

        void add(long sample) {
            micros += (Math.min(sample, MOST_PATIENCE_MICROS) - micros) / memory;
        }
    }

    private final Node node;
    private final int group;

    private final RoundTrip usual = new RoundTrip(32);
    private final RoundTrip everywhere;
    private int current;
    private int samples;
    private long probeAt;

    /** {@code everywhere} averages this node's round trips to all groups. */
    SteadyReplica(Node node, int group, RoundTrip everywhere) {
        this.node = node;
        this.group = group;
        this.current = home();

        this.everywhere = everywhere;
    }

    int current() {
        Topology topology = node.topology();
        int replicas = topology.voting();
        int home = home();
        // Groups go on to different neighbours, so that a failed replica's load spreads.
        IntUnaryOperator order = place ->
                place == 0 ? home : (home + 1 + Math.floorMod(node.group() + place - 1, replicas - 1)) % replicas;
        int chosen = topology.hasGroup(group)
                ? topology.replicaOf(node.peers().choose(replicas, order.andThen(this::nodeOf)))
                : home;
        if (chosen != current) {
            probeAt = current == home && chosen != home ? node.now() + probeGapMicros() : probeAt;
            current = chosen;
            samples = 0;
        }
        return current;
    }

    /** Whoever is asked needs each block at once, so readers keep to the followers that a quorum needs, and a spare. */
    int home() {
        Topology topology = node.topology();
        int reader = topology.readers().indexOf(node.self());
        if (reader < 0) {
            boolean numbered = node.settings().hasGroup() || topology.isShared(node.self());
            return (numbered ? node.settings().replica() : node.self()) % topology.voting();
        }
        return (topology.preferredLeader(group) + 1 + reader % topology.majority()) % topology.voting();
    }

    /**
     * How long to wait for a fetch before asking another replica. A node whose own links are slow hears every answer only
     * after it has moved on, so it must learn from those too.
     */
    long patienceMicros() {
        return Math.clamp(3 * Math.max(usual.micros, everywhere.micros), LEAST_PATIENCE_MICROS, MOST_PATIENCE_MICROS);
    }

    void answered(int replica, long tookMicros) {
        everywhere.add(tookMicros);
        if (replica != current) {
            return;
        }
        usual.add(tookMicros);
        if (++samples >= LEAST_SAMPLES && usual.micros > everywhere.micros * 3 / 2 + NOISE_MICROS) {
            avoid(replica);
        }
    }

    /** Moves on from a replica. */
    void avoid(int replica) {
        if (replica == current() && node.topology().hasGroup(group)) {
            node.peers().failed(nodeOf(replica));
            var _ = current();
        }
    }

    /** Whether to try the home replica now. */
    boolean takeProbe() {
        if (current() == home() || node.now() < probeAt) {
            return false;
        }
        probeAt = node.now() + probeGapMicros();
        return true;
    }

    void probed(long tookMicros) {
        if (tookMicros <= usual.micros + NOISE_MICROS && node.topology().hasGroup(group)) {
            node.peers().recovered(nodeOf(home()));
        }
    }

    private long probeGapMicros() {
        return node.peers().trialGapMicros(nodeOf(home()), FIRST_PROBE_MICROS);
    }

    private int nodeOf(int replica) {
        return node.topology().node(group, replica);
    }
}
