package dev.stillframe.core.read;

import dev.stillframe.core.frame.Horizon;
import dev.stillframe.core.metrics.Counter;
import dev.stillframe.core.node.Node;

/**
 * Sends reads whole to other nodes. Under load the wide ones go to a runner of the {@link Pool}. One that a trailing
 * replica cannot serve goes to any node of another group, which can fetch this group's rows from a better replica.
 */
final class Relays {
    static final int MOST = 6;
    static final long PATIENCE_MICROS = 130_000;

    /** How long a runner that is alive may take over a read. A shorter deadline leaves no time to recover from that. */
    private static final long RUNNER_MICROS = 3 * PATIENCE_MICROS;

    private static final long LEAST_POOLED_MICROS = 2 * RUNNER_MICROS;

    /** Reads are pooled for this long after two have overlapped. A lone client keeps the shortest way. */
    private static final long POOLING_MICROS = 2_000_000;

    private final Node node;
    private final Horizon horizon;
    private final Pool pool;
    private final Breadth breadth;
    private final Voucher voucher;
    private final RelayTargets targets;
    private long poolingUntil;

    Relays(Node node, Horizon horizon, Pool pool, Breadth breadth, Voucher voucher) {
        this.node = node;
        this.horizon = horizon;
        this.pool = pool;
        this.breadth = breadth;
        this.voucher = voucher;
        this.targets = new RelayTargets(node.settings());
    }

    void overlapped() {
        poolingUntil = node.now() + POOLING_MICROS;
    }

    boolean belongsToPool(OpenRead reading) {
        return node.now() < poolingUntil && breadth.isWide(reading.request);
    }

    /**
     * Returns whether the read has gone to a runner.
     *
     * @param frame the oldest that this node would use, or -1
     * @param fit whether this node could run it
     */
    boolean toRunner(OpenRead reading, long frame, boolean fit) {
        if (!(belongsToPool(reading) || isColdFor(reading))
                || reading.relays >= MOST / 2
                || reading.deadlineAt - node.now() + PATIENCE_MICROS * reading.relays < LEAST_POOLED_MICROS) {
            return false;
        }
        reading.runner = pool.pick(fit);
        if (reading.runner == Pool.NOBODY) {
            return false;
        }
        pool.sent(reading.runner);
        node.counters().increment(Counter.READS_POOLED);
        node.outbox().sendSoon(reading.runner, relay(reading, frame, reading.runner));
        return true;
    }

    /** Returns whether the read has gone to another node. */
    boolean toAnyone(OpenRead reading, long frame) {
        if (reading.relays >= MOST || node.topology().nodes() == 1) {
            return false;
        }
        // On a grid, any other node's answer would also load the relays between.
        int target = node.settings().hasGrid() && reading.relays == 0
                ? targets.next(peer ->
                        node.router().isNeighbour(peer) && !node.router().isLagging(peer))
                : targets.next();
        node.send(target, relay(reading, frame, target));
        return true;
    }

    /** Hears that a node will not, or did not, answer a read. */
    void declined(OpenRead reading, int by) {
        targets.avoid(by);
        reading.declined++;
        reading.reviewAt = by == reading.relayedTo ? 0 : reading.reviewAt;
    }

    void avoid(int peer) {
        targets.avoid(peer);
    }

    /**
     * Decides about a read that its runner has not answered. Where cores are short every node is slow, and running the
     * read again elsewhere would make them shorter still, so a starved node waits for as long as the deadline allows.
     */
    Verdict judgeRunner(OpenRead reading) {
        boolean starved = node.load().isStarved();
        long heardSince = node.now() - (starved ? RUNNER_MICROS : PATIENCE_MICROS);
        if (reading.reviewAt == 0 || !pool.hasHeardSince(reading.runner, heardSince)) {
            pool.shun(reading.runner);
            leaveRunner(reading);
            return Verdict.TRY_ANOTHER;
        }
        if (node.now() - reading.relayedAt < RUNNER_MICROS
                || (starved && reading.deadlineAt - node.now() > RUNNER_MICROS)) {
            reading.reviewIn(PATIENCE_MICROS, node);
            return Verdict.WAIT;
        }
        // The runner may be cut off from a group that this node can reach, even from this node's own.
        leaveRunner(reading);
        return Verdict.RUN_HERE;
    }

    enum Verdict {
        WAIT,
        TRY_ANOTHER,
        RUN_HERE
    }

    void leaveRunner(OpenRead reading) {
        if (reading.runner != Pool.NOBODY) {
            pool.back(reading.runner);
            reading.runner = Pool.NOBODY;
        }
    }

    /** The first run of a method holds a new JVM up for tenths of a second, which a pool that is at work can spare it. */
    private boolean isColdFor(OpenRead reading) {
        return pool.hasWarmRunner() && breadth.isUnknown(reading.request);
    }

    private Relay relay(OpenRead reading, long frame, int target) {
        reading.relays++;
        reading.relayedTo = target;
        reading.pooled = reading.runner != Pool.NOBODY;
        reading.relayedAt = node.now();
        reading.reviewIn(PATIENCE_MICROS, node);
        node.counters().increment(Counter.READS_RELAYED);
        return new Relay(
                reading.id,
                Math.max(0, reading.deadlineAt - node.now()),
                horizon.isInTouch() ? frame : Math.max(frame, voucher.frame()),
                reading.pooled,
                reading.request);
    }
}
