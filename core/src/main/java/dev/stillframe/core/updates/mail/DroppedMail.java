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
    public boolean advance(BlockBuilder builder) {
        return clearRows(builder) && drainQueues(builder);
    }

    /** The same for a group that is quarantined, and so sends nothing. The other groups have finished the drop. */
    public boolean advanceAlone(BlockBuilder builder) {
        return clearRows(builder)
                && Channel.queued(builder.run().state()).stream().allMatch(channel -> settle(builder, channel));
    }

    /** Returns whether a queue holds nothing more that could reach a new service of this name. */
    private boolean settle(BlockBuilder builder, Channel channel) {
        Rows state = builder.run().state();
        Channel.Backlog backlog = channel.backlog(state);
        if (isOwn(builder, channel.to())) {
            List<Message> page = channel.page(state, backlog.pruned(), backlog.sent());
            if (page.isEmpty()) {
                return true;
            }
            // A receiver in another group has failed them already.
            boolean here = builder.run().catalog().groupOf(channel.to(), backlog.group()) == node.group();
            page.stream()
                    .filter(message -> here && !channel.received(state).has(message.name()))
                    .forEach(message -> builder.add(
                            new Item.Delivery(message, new Inputs(builder.stamp(), null, List.of(), dropped())), null));
            builder.add(new Item.Prune(channel, page.getLast().sequence()));
            return false;
        }
        if (!isOwn(builder, channel.from())) {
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
                .forEach(message -> channel.dropCallback(builder.writes(), message));
        unhooked.put(channel, page.getLast().sequence());
        builder.whenDiscarded(unhooked::clear);
        return false;
    }

    private Failure dropped() {
        return new Failure(Code.NOT_FOUND, "the service " + service.name() + " was dropped");
    }

    /** Does some more for the timers and the failed messages, and returns whether none was left. */
    private boolean clearRows(BlockBuilder builder) {
        Timer.Place timer = nextTimer;
        FailedMessage failed = lastFailed;
        boolean gone = failedAreGone;
        builder.whenDiscarded(() -> {
            nextTimer = timer;
            lastFailed = failed;
            failedAreGone = gone;
        });
        if (timer != null) {
            nextTimer = cancelTimers(builder, timer);
        } else if (!gone) {
            failedAreGone = removeFailed(builder);
        }
        return timer == null && gone;
    }

    /** Returns where to go on, or null at the end. */
    private Timer.@Nullable Place cancelTimers(BlockBuilder builder, Timer.Place from) {
        Rows state = builder.run().state();
        List<Timer> timers = Timer.first(state, Timer.activeShards(state), from, ROWS_PER_BLOCK);
        for (Timer timer : timers) {
            if (isOwn(builder, timer.channel().from())
                    || isOwn(builder, timer.channel().to())) {
                timer.remove(builder.writes());
            }
        }
        return timers.isEmpty() ? null : timers.getLast().place().next();
    }

    private boolean removeFailed(BlockBuilder builder) {
        List<FailedMessage> page = FailedMessages.after(builder.run().state(), lastFailed, ROWS_PER_BLOCK);
        for (FailedMessage failed : page) {
            if (isOwn(builder, failed.message().channel().to())) {
                FailedMessages.remove(builder.writes(), failed);
            }
            lastFailed = failed;
        }
        return page.isEmpty();
    }

    private boolean drainQueues(BlockBuilder builder) {
        Rows state = builder.run().state();
        boolean empty = true;
        for (Channel channel : Channel.queued(state)) {
            if (isOwn(builder, channel.to())) {
                Channel.Backlog backlog = channel.backlog(state);
                empty = false;
                int group = builder.run().catalog().groupOf(channel.to(), backlog.group());
                // A group that this one has yet to hear of lies beyond the bound.
                boolean removed = node.topology().hasRemoved(group);
                if (removed && !builder.isFull() && !Move.isPaused(state, channel.from())) {
                    failUnsent(builder, channel, backlog);
                }
            }
        }
        return empty;
    }

    /** A group can be removed only if it has received nothing, so none of these has been handled. */
    private void failUnsent(BlockBuilder builder, Channel channel, Channel.Backlog backlog) {

        for (Message message : channel.page(builder.run().state(), backlog.pruned(), backlog.sent())) {
            channel.takeBack(builder.writes(), message.sequence());
            Letter answer = message.letter().answer(service.name(), dropped());
            if (answer != null) {
                builder.post(new Channel(channel.from(), channel.from()), node.group(), answer);
            }
        }
        builder.whenLogged(() -> courier.rearranged());
    }

    private boolean isOwn(BlockBuilder builder, String shard) {
        return service.shards()
                .contains(MergedQueues.heirOf(
                        builder.run().catalog(), builder.run().state(), shard));
    }
}
