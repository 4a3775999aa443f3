package dev.stillframe.core.submit;

import dev.stillframe.core.node.Node;

/** What this node's own commands tell it about each group's leader. */
final class Traffic {
    /** More commands a second than a leader should take from the whole cluster, each in a batch of its own. */
    private static final int HOT_COMMANDS = 3_500;

    /** With fewer groups a leader has so few senders that their batches fill anyway. */
    private static final int LEAST_GROUPS = 4;

    private static final long WINDOW_MICROS = 1_000_000;

    private final Node node;
    private final int[] sent;
    private final int[] sentBefore;
    private final long[] settledAt;
    private long windowEndsAt;

    Traffic(Node node) {
        this.node = node;
        this.sent = new int[node.settings().groupRoom()];
        this.sentBefore = new int[sent.length];
        this.settledAt = new long[sent.length];
    }

    void submitted(int group) {
        if (node.now() >= windowEndsAt) {
            for (int each = 0; each < sent.length; each++) {
                sentBefore[each] = node.now() < windowEndsAt + WINDOW_MICROS ? sent[each] : 0;
                sent[each] = 0;
            }
            windowEndsAt = node.now() + WINDOW_MICROS;
        }
        sent[group]++;
    }

    /** Whether the leader would be flooded if every node were as busy as this one, and sent straight to it. */
    boolean isHot(int group) {
        return node.load().isPaced()
                && node.topology().groupNumbers().size() >= LEAST_GROUPS
                && (long) Math.max(sent[group], sentBefore[group])
                                * node.topology().nodeNumbers().size()
                        > HOT_COMMANDS;
    }

    void settled(int group) {
        settledAt[group] = node.now();
    }

    boolean hasSettledWithin(int group, long micros) {
        return settledAt[group] > 0 && node.now() - settledAt[group] < micros;
    }
}
