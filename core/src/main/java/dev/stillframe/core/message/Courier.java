package dev.stillframe.core.message;

import dev.stillframe.core.catalog.Leftovers;
import dev.stillframe.core.frame.Leaders;
import dev.stillframe.core.ledger.Ledger;
import dev.stillframe.core.node.Node;
import dev.stillframe.core.state.Entry;
import dev.stillframe.core.state.Rows;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/**
 * A leader's sending of its group's messages, for one term. It sends each again until the receiver has it, and keeps
 * those for a removed service until that is back or dropped.
 */
public final class Courier {
    private static final int WINDOW_MESSAGES = 1024;
    private static final int SEND_BYTES = 1 << 20;
    private static final long RESEND_MICROS = 200_000;

    /** A channel with messages that may not have arrived. */
    private static final class Progress {
        long posted;
        int group;
        long delivered;
        long sent;
        long leaderTerm;
        long resendAt;
        long checkedHeight;
    }

    private final Node node;
    private final Ledger ledger;
    private final Leaders leaders;
    private final Map<Channel, Progress> busy = new LinkedHashMap<>();
    private final Map<Channel, Delivered> prunable = new LinkedHashMap<>();

    public Courier(Node node, Ledger ledger, Leaders leaders) {
        this.node = node;
        this.ledger = ledger;
        this.leaders = leaders;
        Rows state = ledger.tip().state();
        for (Channel channel : Channel.all(state)) {
            if (channel.backlog(state).count() > 0) {
                posted(channel, channel.backlog(state).sent());
            }
        }
    }

    /** Hears that a block, not yet certified, has a channel's messages up to a number. */
    public void posted(Channel channel, long sequence) {
        busy.computeIfAbsent(channel, unused -> new Progress()).posted = sequence;
    }

    public void receive(Delivered delivered) {
        Progress progress = busy.get(delivered.channel());
        if (progress == null || delivered.sequence() <= progress.delivered) {
            return;
        }
        progress.delivered = Math.min(delivered.sequence(), progress.posted);
        progress.resendAt = node.now() + RESEND_MICROS;
        progress.checkedHeight = 0;
        prunable.put(delivered.channel(), new Delivered(delivered.channel(), progress.delivered, delivered.stamp()));
    }

    /**
     * Hands over what the block with a stamp may forget: only what was handled by then. Otherwise a frame could find a
     * message at neither end, and a backup of that frame would lose it.
     */
    public void drainPrunable(long stamp, BiConsumer<Channel, Long> prune) {
        prunable.values().removeIf(delivered -> {
            if (delivered.stamp() <= stamp) {
                prune.accept(delivered.channel(), delivered.sequence());
            }
            return delivered.stamp() <= stamp;
        });
    }

    public void turn() {
        if (!busy.isEmpty()) {
            busy.values().removeIf(progress -> progress.delivered >= progress.posted);
            busy.forEach(this::advance);
        }
    }

    public int busyChannels() {
        return busy.size();
    }

    private void advance(Channel channel, Progress progress) {
        boolean unanswered = progress.sent > progress.delivered;
        if (unanswered
                && (leaders.term(progress.group) != progress.leaderTerm
                        || node.timers().isDue(progress.resendAt))) {
            progress.sent = progress.delivered;
        } else if (progress.sent >= progress.posted
                || progress.checkedHeight == ledger.certified().height()) {
            return;
        }
        Rows state = ledger.certified().state();
        Channel.Backlog backlog = channel.backlog(state);
        progress.checkedHeight = ledger.certified().height();
        progress.group = backlog.group();
        progress.delivered = Math.max(progress.delivered, backlog.pruned());
        progress.sent = Math.max(progress.sent, progress.delivered);
        Leftovers.Service removed = Leftovers.of(state).serviceOf(channel.to());
        if (removed != null && !removed.dropped()) {
            return;
        }
        List<Entry> rows = channel.outgoing(
                state, progress.sent, Math.min(backlog.sent(), progress.delivered + WINDOW_MESSAGES), SEND_BYTES);
        if (rows.isEmpty()) {
            return;
        }
        if (progress.sent == progress.delivered) {
            progress.resendAt = node.now() + RESEND_MICROS;
            progress.leaderTerm = leaders.term(progress.group);
            node.timers().wakeAt(progress.resendAt);
        }
        progress.sent += rows.size();
        node.send(
                leaders.node(progress.group),
                new Deliver(rows.stream().map(Entry::value).toList(), removed != null));
    }
}
