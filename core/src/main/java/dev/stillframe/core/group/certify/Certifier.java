package dev.stillframe.core.group.certify;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.runtime.frame.Horizon;
import dev.stillframe.core.runtime.node.Node;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A leader's side of certification, for one term. */
public final class Certifier {
    private static final int MOST_PERCENT_OF_HEIR = 60;
    private static final int NEARLY_IDLE_PERCENT = 40;

    private final Node node;
    private final Ledger ledger;
    private final Pulses pulses;
    private final long term;
    private final @Nullable Report[] reports;
    private final long[] agreed;

    private final BitSet differing = new BitSet();
    private int otherRelease;

    public Certifier(Node node, Ledger ledger, Horizon horizon, long term) {
        this.node = node;
        this.ledger = ledger;
        this.pulses = new Pulses(node, ledger, horizon, term);
        this.term = term;
        this.reports = new Report[Topology.MOST_REPLICAS];
        this.agreed = new long[reports.length];
    }

    /** Returns whether the report calls for a turn, unless a commit awaits its certificate, when any does. */
    public boolean receive(int replica, Report report) {
        if (report.term() != term) {
            return false;
        }

        reports[replica] = report;
        otherRelease = report.release() == node.host().software().mark()
                ? otherRelease & ~(1 << replica)
                : otherRelease | 1 << replica;
        boolean news = pulses.receive(replica, report);
        compare(replica, report.tip());
        return news || !differing.isEmpty();
    }

    /** The followers whose last report came from another release, a bit for each. */
    public int otherRelease() {
        return otherRelease;
    }

    /** The followers that others read from, a bit for each. */
    public int eager() {
        return pulses.eager();
    }

    /** How busy its shared node is, or that of a reproducer if more so. Other followers do less, and one that is slow is passed over. */
    public int busiestPercent(int reproducers) {
        return Math.max(node.load().sharedPercent(), pulses.busiestPercent(reproducers));
    }

    /** Whether a follower's shared node has time to lead on cold code. One that is short of cores, or has just started, has none. */
    public boolean hasTimeToLead(int replica) {
        return pulses.busiestPercent(1 << replica) < MOST_PERCENT_OF_HEIR;
    }

    /** Whether the shared nodes of some followers, with a bit for each, have most of their time to spare. */
    public boolean areNearlyIdle(int followers) {
        return pulses.busiestPercent(followers) < NEARLY_IDLE_PERCENT;
    }

    /** Whether its shared node's work and that of one of some followers, with a bit for each, would together be too much for one thread. */
    public boolean wouldOverload(int heirs) {
        return heirs != 0 && node.load().sharedPercent() + pulses.busiestPercent(heirs) >= 100;
    }

    /** Whether so many followers computed another digest that this leader's can never be certified. */
    public boolean isOutvoted() {
        return !differing.isEmpty()
                && differing.get(0, node.topology().voting()).cardinality()
                        >= node.topology().majority();
    }

    /** Certifies the newest committed height on which a majority agrees. A digest covers all heights before it. */
    public void certify(long commitIndex) {
        if (commitIndex <= ledger.certified().height()) {
            return;
        }
        for (int replica = 0; replica < node.topology().voting(); replica++) {
            Report report = reports[replica];
            if (report != null && report.tip().height() > agreed[replica]) {
                compare(replica, report.tip());
            }
        }
        agreed[node.settings().replica()] = ledger.tip().height();
        ledger.certify(Math.min(commitIndex, reachedByMajority(agreed)));
    }

    /** Tells the followers what is new. It is {@code established} once it has certified an entry of its own. */
    public void pulse(boolean established) {
        pulses.turn(established);
    }

    private void compare(int replica, Mark tip) {
        switch (tip.against(ledger)) {
            case AGREES -> {
                agreed[replica] = Math.max(agreed[replica], tip.height());
                differing.clear(replica);
            }
            case DIFFERS -> differing.set(replica);
            case UNKNOWN -> {}
        }
    }

    private long reachedByMajority(long[] values) {
        long[] sorted = Arrays.copyOf(values, node.topology().voting());
        Arrays.sort(sorted);
        return sorted[sorted.length - node.topology().majority()];
    }
}
