package dev.stillframe.core.reads.feed;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.metrics.Counter;
import dev.stillframe.core.runtime.node.Node;
import java.util.ArrayList;
import java.util.List;

/**
 * Whom this node hears one group from: a replica, or a {@link FeedRelay}. It never leaves a source on suspicion. It subscribes to a rival as well, and
 * moves there only if that one stays ahead, since a stall is more often the whole group's. Its home is the relay, or else a replica that readers
 * share, so that few followers wake for them. That one is tried again from time to time.
 */
final class Sources {
    private static final int NONE = Topology.NO_NODE;
    private static final int READERS_PER_SOURCE = 8;
    private static final long FIRST_RIVAL_MICROS = 40_000;
    private static final long LAST_RIVAL_MICROS = 160_000;
    private static final long LEAD_MICROS = 20_000;
    private static final long NO_LEAD = Long.MAX_VALUE;
    private static final long HOME_TRIAL_MICROS = 600_000;
    private static final long FIRST_RETURN_MICROS = 2_000_000;

    private final Node node;
    private final int group;
    private final RelayPlan plan;
    private int source;
    private int rival = NONE;
    private int rivalsTried;
    /** The rivals since each replica last had its turn. */
    private final List<Integer> tried = new ArrayList<>();

    /** A height that the rival has delivered and the source has not. */
    private long leadHeight = NO_LEAD;

    private long rivalUntil;
    private long returnAt;

    /** {@code first} is a replica that is already sending, or no node. */
    Sources(Node node, int group, RelayPlan plan, int first) {
        this.plan = plan;
        this.node = node;
        this.group = group;
        this.source = first == NONE ? home() : first;
        this.returnAt = first == NONE ? 0 : node.now() + FIRST_RETURN_MICROS;
    }

    int source() {
        return source;
    }

    /** Tells the source, and a rival if there is one. */
    void tell(Subscribe message) {
        send(source, message);
        if (rival != NONE) {
            send(rival, message);
        }
    }

    /** Hears that a replica has delivered up to a height, when this node had {@code before}. */
    void delivered(int from, long height, long before) {
        if (from == source && height >= leadHeight) {
            leadHeight = NO_LEAD;
        } else if (from == rival && from == home() && height >= before) {
            promoteRival();
        } else if (from == rival && height > before && leadHeight == NO_LEAD) {
            leadHeight = height;
            rivalUntil = node.now() + LEAD_MICROS;
        }
    }

    private void promoteRival() {
        int from = rival;
        if (from != home()) {
            node.peers().failed(source);
        }
        node.peers().recovered(from);
        returnAt = node.now() + returnGapMicros();
        rival = source;
        source = from;
        dismissRival();
        rivalsTried = 0;
        node.counters().increment(Counter.FEED_MOVES);
    }

    /** Starts and ends trials, and returns when to be called again. {@code height} is the last that this node has. */
    long turn(boolean overdue, long height) {
        if (leadHeight != NO_LEAD && node.now() >= rivalUntil) {
            promoteRival();
        }
        if (rival != NONE && node.now() < rivalUntil && (leadHeight != NO_LEAD || !overdue || rivalsTried > 0)) {
            return rivalUntil;
        }
        if (overdue) {
            if (node.now() >= rivalUntil || rivalsTried == 0) {
                challenge(
                        nextRival(),
                        height,
                        Math.min(FIRST_RIVAL_MICROS << Math.min(rivalsTried++, 8), LAST_RIVAL_MICROS));
            }
            return rivalUntil;
        }
        dismissRival();
        rivalsTried = 0;
        if (source == home()) {
            return Long.MAX_VALUE;
        }
        if (node.now() >= returnAt) {
            returnAt = node.now() + returnGapMicros();
            challenge(home(), height, HOME_TRIAL_MICROS);
            return rivalUntil;
        }
        return returnAt;
    }

    /**
     * A rival that has not done better is likely to share the source's trouble, so the next is another. The source itself
     * has its turn among them, since what it last sent may have been lost.
     */
    private int nextRival() {
        List<Integer> nodes = node.topology().votersOf(group);
        int first = nodes.contains(source) ? nodes.indexOf(source) + 1 : nodes.indexOf(homeReplica());
        if (rivalsTried == 0 || tried.size() >= nodes.size()) {
            tried.clear();
        }
        int next = node.peers().choose(nodes.size(), place -> {
            int peer = nodes.get(Math.floorMod(first + place, nodes.size()));
            return tried.contains(peer) || (peer == source && tried.size() < nodes.size() - 1) ? NONE : peer;
        });
        next = next == NONE ? source : next;
        tried.add(next);
        return node.peers().mayTry(next) || rivalsTried == 0 ? next : tried.getFirst();
    }

    private long returnGapMicros() {
        return node.peers().trialGapMicros(home(), FIRST_RETURN_MICROS);
    }

    private void challenge(int replica, long height, long trialMicros) {
        if (replica != rival) {
            dismissRival();
        }
        rival = replica == source ? NONE : replica;
        rivalUntil = node.now() + trialMicros;
        send(replica, new Subscribe(Subscribe.Kind.START, height));
    }

    private void dismissRival() {
        leadHeight = NO_LEAD;
        if (rival != NONE) {
            send(rival, new Subscribe(Subscribe.Kind.STOP, Subscribe.NO_HEIGHT));
            rival = NONE;
        }
    }

    private void send(int replica, Subscribe message) {
        if (node.topology().hasNode(replica)) {
            node.send(replica, isReplica(replica) ? message : new RelaySubscribe(group, message));
        }
    }

    boolean isReplica(int peer) {
        return node.topology().isVoter(peer) && node.topology().groupOf(peer) == group;
    }

    private int home() {
        int relay =
                node.settings().isReader() && group != node.group() ? plan.relayOf(node.topology(), node.self()) : NONE;
        return relay == NONE || relay == node.self() ? homeReplica() : relay;
    }

    /** A node that is no reader hears the replica that it fetches from, so that one batch can carry both. */
    int homeReplica() {
        Topology topology = node.topology();
        if (group == node.group() || !node.settings().isReader()) {
            return group == node.group()
                    ? node.self()
                    : topology.node(group, node.settings().replica() % topology.voting());
        }
        int follower =
                topology.readers().indexOf(node.self()) / READERS_PER_SOURCE % Math.max(1, topology.voting() - 1);
        return topology.node(group, (topology.preferredLeader(group) + 1 + follower) % topology.voting());
    }
}
