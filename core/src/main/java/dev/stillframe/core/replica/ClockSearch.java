package dev.stillframe.core.replica;

import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.runtime.time.Hello;
import java.util.List;

/**
 * How a starting node comes by a clock that it may stamp blocks with: from a running peer's prompt answer, or else, once
 * it leads, from the agreed time. Any batch sets the cluster clock, but leaves it behind by that batch's unknown delay.
 */
final class ClockSearch {
    private static final long HELLO_MICROS = 50_000;

    /** How long after its start a node listens for a running peer's clock before it goes by wall clocks. */
    private static final long LISTEN_MICROS = 300_000;

    /** A leader is about to set the clock for its group, so it asks more groups than the one that a follower asks. */
    private static final int GROUPS_A_LEADER_ASKS = 16;

    /** After that it stays with its strangers for this long. Each new one costs both ends a handshake. */
    private static final long STAY_MICROS = 2_000_000;

    private static final long UNBOUNDED = Long.MAX_VALUE;

    private final Node node;
    private final long startedAt;

    /** Added to the time of a question, so that an answer to an earlier run of this node matches none. */
    private final long nonce;

    private long helloAt;
    private long drawAt;
    private int first;
    private int firstReplica;
    private boolean settled;

    /** The furthest that a peer's clock can be from the monotonic one here, going by its slow answers. */
    private long mostOffset = UNBOUNDED;

    ClockSearch(Node node, long nonce) {
        this.node = node;
        this.startedAt = node.now();
        this.nonce = nonce;
    }

    /** Asks its own group and others from time to time, until the clock is settled. */
    void ask(boolean leading) {
        Topology topology = node.topology();
        List<Integer> all = topology.groupNumbers();
        if (settled || all.size() == 1 || !node.timers().isDue(helloAt)) {
            return;
        }
        helloAt = node.now() + HELLO_MICROS;
        node.timers().wakeAt(helloAt);
        Hello question = new Hello(node.now() + nonce, 0);
        int groups = Math.min(all.size() - 1, leading ? GROUPS_A_LEADER_ASKS : 1);
        if (node.now() >= drawAt) {
            drawAt = node.now() < startedAt + LISTEN_MICROS ? 0 : node.now() + STAY_MICROS;
            first = node.host().random().nextInt(all.size());
            firstReplica = node.host().random().nextInt(topology.replicas());
        }
        for (int asked = 0; asked < groups; asked++) {
            int group = all.get((all.indexOf(node.group()) + 1 + (first + asked) % (all.size() - 1)) % all.size());
            node.send(topology.node(group, (firstReplica + asked) % topology.replicas()), question);
        }
        for (int replica = 0; replica < topology.replicas(); replica++) {
            if (node.sibling(replica) != node.self()) {
                node.send(node.sibling(replica), question);
            }
        }
    }

    void receive(int from, Hello hello) {
        if (hello.asking()) {
            if (settled) {
                node.send(from, new Hello(hello.question(), node.clock().now()));
            }
            return;
        }
        long askedAt = hello.question() - nonce;
        if (askedAt >= startedAt && askedAt <= node.now()) {
            node.clock().hear(hello.clock());
            mostOffset = Math.min(mostOffset, hello.clock() - askedAt);
            settled |= node.clock().isSet()
                    && node.now() - askedAt <= node.limits().micros(Limit.CLOCK_MARGIN_MS) / 2;
        }
    }

    /** Whether it answers those that ask. */
    boolean isSettled() {
        return settled;
    }

    /** Whether a peer that is past its own start has answered since this node's. */
    boolean isAnswered() {
        return mostOffset != UNBOUNDED;
    }

    /**
     * Whether the clock is settled. If no peer has answered promptly in time, this pulls it up to the last block's stamp
     * plus the wall clocks' account of the downtime, as far as the slow answers allow. A new group counts no downtime: the
     * cluster that it joins has been running, and would be pulled along by its guess.
     */
    boolean settle(AppliedBlock tip) {
        Header last = tip.header();
        boolean onlyGroup = node.topology().groupNumbers().size() == 1;
        settled |= onlyGroup && node.clock().isSet();
        if (!settled && (onlyGroup || node.timers().isDue(startedAt + LISTEN_MICROS))) {
            boolean joining = Deployment.isUnconfirmed(tip.state());
            long downtime = joining ? 0 : Math.max(0, downtimeAfter(last));
            long latest = mostOffset == UNBOUNDED ? UNBOUNDED : node.now() + mostOffset;
            node.clock().hear(Math.max(1, Math.min(last.stamp() + downtime, latest)));
            settled = true;
        }
        return settled;
    }

    /** A follower has not asked for the agreed time, so its own wall clock has to do. */
    private long downtimeAfter(Header last) {
        return node.time().isKnown()
                ? node.time().now() - node.time().skewMicros() - last.stamp()
                : node.host().wallMicros() - last.tally().wallMicros();
    }
}
