package dev.stillframe.core.across.backup;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.MergedQueues;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.state.Rows;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks that groups' states agree about their messages. At one frame they always do: a message is handled at a later
 * stamp than it was sent, and pruned at no earlier stamp than it was handled. So a restored sender still has all that
 * its receiver lacks, and the receiver knows which of those to skip.
 */
public final class ChannelAudit {
    private final Map<Channel, Channel.Backlog> sent = new HashMap<>();
    private final Map<Channel, Long> received = new HashMap<>();

    public void add(Rows state) {
        sent.putAll(MergedQueues.sent(state));
        received.putAll(MergedQueues.received(state));
    }

    /**
     * How many messages were sent and not yet handled, once every group has been added.
     *
     * @throws MalformedException if one would be lost, or was handled without having been sent
     */
    public long messagesInFlight() {
        received.keySet().forEach(channel -> sent.putIfAbsent(channel, new Channel.Backlog(0, 0, 0, 0)));
        long inFlight = 0;
        for (var each : sent.entrySet()) {
            Channel.Backlog backlog = each.getValue();
            long handled = received.getOrDefault(each.getKey(), 0L);
            if (handled < backlog.pruned() || handled > backlog.sent()) {
                throw new MalformedException(
                        "the states are not of one frame: " + each.getKey().from() + " has sent "
                                + backlog.sent() + " messages and forgotten " + backlog.pruned() + ", but "
                                + each.getKey().to() + " has handled " + handled);
            }
            inFlight += backlog.sent() - handled;
        }
        return inFlight;
    }
}
