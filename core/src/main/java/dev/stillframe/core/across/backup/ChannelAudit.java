package dev.stillframe.core.across.backup;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.MergedQueues;
import dev.stillframe.core.across.message.MessageName;
import dev.stillframe.core.across.message.NameSet;
import dev.stillframe.core.group.state.Rows;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Compares groups' states at one frame. They agree about their messages unless a group has lost history: a message is handled
 * at a later stamp than it was sent, and pruned at no earlier stamp than it was handled. So a restored sender still has all that
 * its receiver lacks, and the receiver knows which of those to skip.
 */
public final class ChannelAudit {
    private final Map<Channel, Channel.Backlog> sent = new HashMap<>();
    private final Map<Channel, NameSet> received = new HashMap<>();

    public void add(Rows state) {
        sent.putAll(MergedQueues.sent(state));
        received.putAll(MergedQueues.received(state));
        received.keySet().forEach(channel -> sent.putIfAbsent(channel, Channel.Backlog.NONE));
    }

    /** How many messages were sent and not yet handled, once every group has been added. */
    public long messagesInFlight() {
        return sent.entrySet().stream()
                .mapToLong(each -> agree(each.getKey(), each.getValue())
                        ? each.getValue().sent() - lastHandled(each.getKey()).sequence()
                        : each.getValue().count())
                .sum();
    }

    /** The channels on which a message was forgotten without having been handled, or handled without having been sent. */
    public List<Channel> disagreeing() {
        return sent.entrySet().stream()
                .filter(each -> !agree(each.getKey(), each.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private boolean agree(Channel channel, Channel.Backlog backlog) {
        MessageName last = lastHandled(channel);
        return last.sequence() >= backlog.pruned() && backlog.posted().has(last);
    }

    private MessageName lastHandled(Channel channel) {
        return received.getOrDefault(channel, NameSet.EMPTY).last();
    }
}
