package dev.stillframe.core.updates.mail;

import dev.stillframe.core.across.message.Channel;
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
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.LeaderContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Clears one group of a dropped service's mail, a little in each block: the timers to and from it, its failed messages,
 * and the queues to it. Their receivers fail the queued messages, so those are only waited for.
 */
public final class DroppedMail {
    private static final int ROWS_PER_BLOCK = 1000;

    private final LeaderContext leading;
    private final Leftovers.Service service;

    private Timer.@Nullable Place nextTimer = Timer.Place.FIRST;
    private @Nullable FailedMessage lastFailed;
    private boolean failedAreGone;

    public DroppedMail(LeaderContext leading, Leftovers.Service service) {
        this.leading = leading;
        this.service = service;
    }

    /** Does some more, and returns whether nothing is left. */
    public boolean advance(BlockBuilder cut) {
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
        return timer == null && gone && drainQueues(cut);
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
                boolean removed = group < leading.node().topology().groupBound()
                        && !leading.node().topology().hasGroup(group);
                if (removed && !cut.isFull() && !Move.isPaused(state, channel.from())) {
                    failUnsent(cut, channel, backlog);
                }
            }
        }
        return empty;
    }

    /** A group can be removed only if it has received nothing, so none of these has been handled. */
    private void failUnsent(BlockBuilder cut, Channel channel, Channel.Backlog backlog) {
        var failure = new Failure(Code.NOT_FOUND, "the service " + service.name() + " was dropped");
        for (Message message : channel.page(cut.run().state(), backlog.pruned(), backlog.sent())) {
            channel.takeBack(cut.writes(), message.sequence());
            Letter answer = message.letter().answer(service.name(), failure);
            if (answer != null) {
                Mail.post(
                        leading,
                        cut,
                        new Channel(channel.from(), channel.from()),
                        leading.node().group(),
                        answer);
            }
        }
        cut.whenLogged(() -> leading.courier().rearranged());
    }

    private boolean isOwn(BlockBuilder cut, String shard) {
        return service.shards()
                .contains(MergedQueues.heirOf(cut.run().catalog(), cut.run().state(), shard));
    }
}
