package dev.stillframe.core.updates.mail;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.Courier;
import dev.stillframe.core.across.message.FailedMessage;
import dev.stillframe.core.across.message.FailedMessages;
import dev.stillframe.core.across.message.Letter;
import dev.stillframe.core.across.message.MergedQueues;
import dev.stillframe.core.across.message.Message;
import dev.stillframe.core.across.message.Timer;
import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.Inputs;
import dev.stillframe.core.updates.block.Item;
import dev.stillframe.core.updates.lead.BlockBuilder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Clears one group of a dropped service's mail, a little in each block: the timers to and from it, its failed messages,
 * and the queues to it. Their receivers fail the queued messages, so those are only waited for.
 */
public final class DroppedMail {
    private static final int ROWS_PER_BLOCK = 1000;

    private final Node node;
    private final Courier courier;
    private final Leftovers.Service service;

    /** For each queue from the service, the last message that has no callback any more. */
    private final Map<Channel, Long> unhooked = new HashMap<>();

    private Timer.@Nullable Place nextTimer = Timer.Place.FIRST;
    private @Nullable FailedMessage lastFailed;
    private boolean failedAreGone;

    public DroppedMail(Node node, Courier courier, Leftovers.Service service) {
        this.node = node;
        this.courier = courier;
        this.service = service;
    }

    /** Does some more, and returns whether nothing is left. */
    public boolean advance(BlockBuilder cut) {
        return clearRows(cut) && drainQueues(cut);
    }

    /** The same for a group that is apart, and so sends nothing. The other groups have finished the drop. */
    public boolean advanceAlone(BlockBuilder cut) {
        return clearRows(cut) && Channel.all(cut.run().state()).stream().allMatch(channel -> settle(cut, channel));
    }

    /** Returns whether a queue holds nothing more that could reach a new service of this name. */
    private boolean settle(BlockBuilder cut, Channel channel) {
        Rows state = cut.run().state();
        Channel.Backlog backlog = channel.backlog(state);
        if (isOwn(cut, channel.to())) {
            List<Message> page = channel.page(state, backlog.pruned(), backlog.sent());
            if (page.isEmpty()) {
                return true;
            }
            // A receiver in another group has failed them already.
            boolean here = cut.run().catalog().groupOf(channel.to(), backlog.group()) == node.group();
            page.stream()
                    .filter(message -> here && !channel.received(state).has(message.name()))
                    .forEach(message -> cut.add(
                            new Item.Delivery(message, new Inputs(cut.stamp(), null, List.of(), dropped())), null));
            cut.add(new Item.Prune(channel, page.getLast().sequence()));
            return false;
        }
        if (!isOwn(cut, channel.from())) {
            return true;
        }
        // What it has sent still runs, but its callbacks are gone.
        long after = Math.max(backlog.pruned(), unhooked.getOrDefault(channel, 0L));
        List<Message> page = channel.page(state, after, backlog.sent());
        if (page.isEmpty()) {
            return true;
        }
        page.stream()
                .filter(message -> message.letter().callback() != null)
                .forEach(message -> channel.dropCallback(cut.writes(), message));
        unhooked.put(channel, page.getLast().sequence());
        cut.whenDiscarded(unhooked::clear);
        return false;
    }

    private Failure dropped() {
        return new Failure(Code.NOT_FOUND, "the service " + service.name() + " was dropped");
    }

    /** Does some more for the timers and the failed messages, and returns whether none was left. */
    private boolean clearRows(BlockBuilder cut) {
        Timer.Place timer = nextTimer;
        FailedMessage failed = lastFailed;
        boolean gone = failedAreGone;
        cut.whenDiscarded(() -> {
            nextTimer = timer;
            lastFailed = failed;
            failedAreGone = gone;
        });
        if (timer != null) {
            nextTimer = cancelTimers(cut, timer);
        } else if (!gone) {
            failedAreGone = removeFailed(cut);
        }
        return timer == null && gone;
    }

    /** Returns where to go on, or null at the end. */
    private Timer.@Nullable Place cancelTimers(BlockBuilder cut, Timer.Place from) {
        Rows state = cut.run().state();
        List<Timer> timers = Timer.first(state, Timer.activeShards(state), from, ROWS_PER_BLOCK);
        for (Timer timer : timers) {
            if (isOwn(cut, timer.channel().from()) || isOwn(cut, timer.channel().to())) {
                Timer.cancel(cut.writes(), timer.channel().from(), timer.id());
            }
        }
        return timers.isEmpty() ? null : timers.getLast().place().next();
    }

    private boolean removeFailed(BlockBuilder cut) {
        List<FailedMessage> page = FailedMessages.after(cut.run().state(), lastFailed, ROWS_PER_BLOCK);
        for (FailedMessage failed : page) {
            if (isOwn(cut, failed.message().channel().to())) {
                FailedMessages.remove(cut.writes(), failed);
            }
            lastFailed = failed;
        }
        return page.isEmpty();
    }

    private boolean drainQueues(BlockBuilder cut) {
        Rows state = cut.run().state();
        boolean empty = true;
        for (Channel channel : Channel.all(state)) {
            Channel.Backlog backlog = channel.backlog(state);
            if (backlog.count() > 0 && isOwn(cut, channel.to())) {
                empty = false;
                int group = cut.run().catalog().groupOf(channel.to(), backlog.group());
                // A group that this one has yet to hear of lies beyond the bound.
                boolean removed = node.topology().hasRemoved(group);
                if (removed && !cut.isFull() && !Move.isPaused(state, channel.from())) {
                    failUnsent(cut, channel, backlog);
                }
            }
        }
        return empty;
    }

    /** A group can be removed only if it has received nothing, so none of these has been handled. */
    private void failUnsent(BlockBuilder cut, Channel channel, Channel.Backlog backlog) {

        for (Message message : channel.page(cut.run().state(), backlog.pruned(), backlog.sent())) {
            channel.takeBack(cut.writes(), message.sequence());
            Letter answer = message.letter().answer(service.name(), dropped());
            if (answer != null) {
                cut.post(new Channel(channel.from(), channel.from()), node.group(), answer);
            }
        }
        cut.whenLogged(() -> courier.rearranged());
    }

    private boolean isOwn(BlockBuilder cut, String shard) {
        return service.shards()
                .contains(MergedQueues.heirOf(cut.run().catalog(), cut.run().state(), shard));
    }
}
