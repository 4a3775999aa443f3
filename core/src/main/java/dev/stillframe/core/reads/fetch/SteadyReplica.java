package dev.stillframe.core.reads.fetch;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.node.Node;

/**
 * The replica of one group that this node asks. Keeping to one makes batches large. A node that is no reader asks the one
 * with its own number, which asks it in turn, so that one batch carries both ways. A read waits for its slowest group, so a
 * replica that fails, or is much slower than other groups' are, is left until a probe finds it well again.
 */
final class SteadyReplica {
    private static final long LEAST_PATIENCE_MICROS = 25_000;

    private static final long MOST_PATIENCE_MICROS = 200_000;
    private static final long FIRST_PROBE_MICROS = 1_000_000;
    private static final long LAST_PROBE_MICROS = 8_000_000;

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
    private long probeGapMicros = FIRST_PROBE_MICROS;
    private long homeSince;

    /** {@code everywhere} averages this node's round trips to all groups. */
    SteadyReplica(Node node, int group, RoundTrip everywhere) {
        this.node = node;
        this.group = group;
        this.current = home();

        this.everywhere = everywhere;
    }

    int current() {
        // The group may have shrunk.
        current %= node.topology().voting();
        return current;
    }

    /** Whoever is asked needs each block at once, so readers keep to the followers that a quorum needs, and a spare. */
    int home() {
        Topology topology = node.topology();
        int reader = topology.readers().indexOf(node.self());
        if (reader < 0) {
            return (node.settings().hasGroup() ? node.settings().replica() : node.self()) % topology.voting();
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

    /** Moves on from a replica. Groups start from different neighbours, so that its load spreads. */
    void avoid(int replica) {
        int replicas = node.topology().voting();
        int home = home();
        if (replica != current() || replicas == 1) {
            return;
        }
        if (current == home) {
            // One that fails again soon after it was taken back is left for longer.
            boolean relapsed = homeSince > 0 && node.now() - homeSince < LAST_PROBE_MICROS;
            probeGapMicros = relapsed ? Math.min(2 * probeGapMicros, LAST_PROBE_MICROS) : FIRST_PROBE_MICROS;
            probeAt = node.now() + probeGapMicros;
        }
        int first = Math.floorMod(node.group(), replicas - 1);
        int distance = Math.floorMod(current - home, replicas);
        int next = distance == 0 ? first : distance % (replicas - 1);
        current = distance != 0 && next == first ? home : (home + 1 + next) % replicas;
        samples = 0;
    }

    /** Whether to try the home replica now. */
    boolean takeProbe() {
        if (current == home() || node.now() < probeAt) {
            return false;
        }
        probeAt = node.now() + probeGapMicros;
        return true;
    }

    void probed(long tookMicros) {
        if (current != home() && tookMicros <= usual.micros + NOISE_MICROS) {
            current = home();
            homeSince = node.now();
            samples = 0;
        }
    }
}
