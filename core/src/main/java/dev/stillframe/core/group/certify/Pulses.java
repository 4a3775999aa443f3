package dev.stillframe.core.group.certify;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.runtime.frame.Horizon;
import dev.stillframe.core.runtime.health.Health;
import dev.stillframe.core.runtime.node.Node;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A leader's pulses, for one term, and what their echoes show: that a majority still followed it afterwards. A pulse
 * rides on whatever else goes to a follower. One goes by itself only to a follower that others read from, and to the few
 * whose echo is needed at once.
 */
final class Pulses {
    private static final long LONG_AGO = Long.MIN_VALUE / 4;
    /** How long the followers that were asked for an echo have, before all are asked. */
    private static final long ECHO_MICROS = 6_000;

    private static final long RECENT_MICROS = 1_000_000;

    private static final class Follower {
        @Nullable
        Report report;

        long reportedAt;
        /** When it first reported its tip, which tells the quick from the slow. */
        long reachedAt;

        long echo = LONG_AGO;
        /** The follower's time in a report, which is confirmed once a pulse from after {@link #pendingSince} is echoed. */
        long pendingAt = LONG_AGO;

        long pendingSince;
        long confirmedAt = LONG_AGO;
        long toldAt;
        long toldHeight;
        boolean asked;

        boolean isEager() {
            return report != null && report.eager();
        }

        boolean echoesBefore(Follower other, long certifiedHeight) {
            if ((height() < certifiedHeight) != (other.height() < certifiedHeight)) {
                return height() >= certifiedHeight;
            }
            return isEager() != other.isEager() ? isEager() : reachedAt < other.reachedAt;
        }

        long height() {
            return report == null ? -1 : report.tip().height();
        }
    }

    private final Node node;
    private final Ledger ledger;
    private final Horizon horizon;
    private final long term;
    private final Follower[] followers = new Follower[Topology.MOST_REPLICAS];
    private long followedAt = LONG_AGO;
    /** A ledger that is being rebuilt goes back, and this does not. */
    private long sealed;

    private long askedRoundAt;
    private long askAllAt = Long.MAX_VALUE;

    Pulses(Node node, Ledger ledger, Horizon horizon, long term) {
        this.node = node;
        this.ledger = ledger;
        this.horizon = horizon;
        this.term = term;
        Arrays.setAll(followers, _ -> new Follower());
    }

    /** The followers that others read from, a bit for each. */
    int eager() {
        int eager = 0;
        for (int replica = 0; replica < node.topology().replicas(); replica++) {
            eager |= followers[replica].isEager() ? 1 << replica : 0;
        }
        return eager;
    }

    /** How busy the busiest of some followers' shared nodes has lately said that it is. A bit stands for each. */
    int busiestPercent(int chosen) {
        int most = 0;
        for (int replica = 0; replica < node.topology().replicas(); replica++) {
            Report report = followers[replica].report;
            if (report != null
                    && (chosen & 1 << replica) != 0
                    && node.now() - followers[replica].reportedAt < RECENT_MICROS) {
                most = Math.max(most, report.busyPercent());
            }
        }
        return most;
    }

    /** Returns whether the report completes a majority's echo, or its sender has begun to want certificates. */
    boolean receive(int replica, Report report) {
        Follower follower = followers[replica];
        boolean newlyEager = report.eager() && !follower.isEager();
        if (follower.report != null && follower.report.start() != report.start()) {
            follower.pendingAt = LONG_AGO;
            follower.confirmedAt = LONG_AGO;
        }
        follower.reachedAt = report.tip().height() > follower.height() ? node.now() : follower.reachedAt;
        follower.toldAt = newlyEager ? 0 : follower.toldAt;
        follower.report = report;
        follower.reportedAt = node.now();
        if (report.echo() > Math.max(0, follower.echo)) {
            follower.echo = report.echo();
            if (node.now() - report.echo() - report.heldMicros() > Health.SLOW_MICROS) {
                node.health().alarm(node.now());
            }
        }
        long before = followedAt;
        countEchoes();
        if (follower.pendingAt == LONG_AGO) {
            follower.pendingAt = report.askedAt();
            follower.pendingSince = horizon.pulseAt();
        }
        return followedAt > before || newlyEager;
    }

    /** A leader that is not {@code established} knows neither what was committed before it nor the time. */
    void turn(boolean established) {
        countEchoes();
        AppliedBlock certified = ledger.certified();
        sealed = Math.max(sealed, certified.stamp());
        if (established && followedAt > LONG_AGO) {
            horizon.contact(followedAt);
            horizon.anchor(sealed, Math.min(followedAt, node.now()));
        }
        askForEchoes(certified.height());
        for (int replica = 0; replica < node.topology().replicas(); replica++) {
            Follower follower = followers[replica];
            int peer = node.sibling(replica);
            boolean awaited = follower.isEager()
                    && follower.toldAt < horizon.certificateRoundAt()
                    && follower.toldHeight < certified.height();
            if (peer != node.self()
                    && (follower.asked || awaited || node.outbox().isOpen(peer))) {
                node.send(peer, pulseFor(follower, certified, established));
                follower.toldAt = horizon.pulseAt();
                follower.toldHeight = certified.height();
            }
            follower.asked = false;
        }
    }

    private void countEchoes() {
        int voting = node.topology().voting();
        for (int replica = 0; replica < voting; replica++) {
            long echo = echoOf(replica);
            int reached = 0;
            for (int other = 0; echo > followedAt && other < voting; other++) {
                reached += echoOf(other) >= echo ? 1 : 0;
            }
            followedAt = reached >= node.topology().majority() ? echo : followedAt;
        }
        horizon.followed(followedAt);
        for (int replica = 0; replica < node.topology().replicas(); replica++) {
            Follower follower = followers[replica];
            if (follower.pendingAt != LONG_AGO && followedAt > follower.pendingSince) {
                follower.confirmedAt = Math.max(follower.confirmedAt, follower.pendingAt);
                follower.pendingAt = LONG_AGO;
            }
        }
    }

    private long echoOf(int replica) {
        return replica == node.settings().replica() ? horizon.pulseAt() : followers[replica].echo;
    }

    /** Asks just enough followers: those that are up to date, and of them first the ones that get a pulse anyway. */
    private void askForEchoes(long certifiedHeight) {
        if (followedAt >= askedRoundAt) {
            askAllAt = Long.MAX_VALUE;
        }
        boolean all = node.timers().isDue(askAllAt);
        if (!all && askedRoundAt >= horizon.echoRoundAt()) {
            return;
        }
        askedRoundAt = horizon.echoRoundAt();
        // A thread that has a whole node's round to do is slow to echo, and to wake three more nodes would not help it.
        long patienceMicros = Math.max(ECHO_MICROS, horizon.isInLockStep() ? 2 * horizon.blockIntervalMicros() : 0);
        askAllAt = all ? Long.MAX_VALUE : Math.min(askAllAt, node.now() + patienceMicros);
        node.timers().wakeAt(askAllAt);
        for (int left = (all ? node.topology().voting() : node.topology().majority()) - 1; left > 0; left--) {
            Follower best = null;
            for (int replica = 0; replica < node.topology().voting(); replica++) {
                Follower follower = followers[replica];
                if (replica != node.settings().replica()
                        && !follower.asked
                        && (best == null || follower.echoesBefore(best, certifiedHeight))) {
                    best = follower;
                }
            }
            if (best != null) {
                best.asked = true;
            }
        }
    }

    private Pulse pulseFor(Follower follower, AppliedBlock certified, boolean established) {
        Report report = established ? follower.report : null;
        return new Pulse(
                term,
                Mark.of(certified),
                sealed,
                horizon.pulseAt(),
                follower.asked,
                report == null ? 0 : report.start(),
                report == null ? LONG_AGO : follower.confirmedAt,
                report == null ? LONG_AGO : report.askedAt() - Math.max(0, follower.reportedAt - followedAt));
    }
}
