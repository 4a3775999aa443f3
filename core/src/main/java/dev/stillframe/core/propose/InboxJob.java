package dev.stillframe.core.propose;

import dev.stillframe.core.block.Execution;
import dev.stillframe.core.block.Inputs;
import dev.stillframe.core.block.Item;
import dev.stillframe.core.block.Task;
import dev.stillframe.core.call.Code;
import dev.stillframe.core.call.Failure;
import dev.stillframe.core.call.Refusal;
import dev.stillframe.core.catalog.Leftovers;
import dev.stillframe.core.cluster.Limit;
import dev.stillframe.core.message.Channel;
import dev.stillframe.core.message.Letter;
import dev.stillframe.core.message.Message;
import dev.stillframe.core.node.Node;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The messages that have arrived on one channel. It handles them in order, so one that waits holds up only its own. */
final class InboxJob implements Job {
    private static final int MOST_QUEUED = 2048;
    private static final long RETRY_MICROS = 100_000;

    /** Each message waits this long before it overfills a queue, which bounds how fast that queue can grow. */
    private static final long STUCK_MICROS = 200_000;

    private final Leading leading;
    private final Node node;
    private final Channel channel;
    private final TreeMap<Long, Message> queued = new TreeMap<>();
    private @Nullable Trial trial;
    private @Nullable String missing;
    private long droppedUpTo;
    private long retryAt;
    private long stuckSince;

    InboxJob(Leading leading, Channel channel) {
        this.leading = leading;
        this.node = leading.node();
        this.channel = channel;
    }

    Channel channel() {
        return channel;
    }

    /** Says so if its next message waits for a deployment to finish. */
    Stream<String> warnings() {
        return Stream.ofNullable(missing)
                .map(reason -> "messages from " + channel.from() + " wait, since " + reason + ": deploy again");
    }

    void add(Message message, boolean dropped) {
        droppedUpTo = Math.max(droppedUpTo, dropped ? message.sequence() : 0);
        queued.put(message.sequence(), message);
        if (queued.size() > MOST_QUEUED) {
            queued.pollLastEntry();
        }
    }

    @Override
    public long frame() {
        return trial == null ? Long.MAX_VALUE : trial.frame();
    }

    @Override
    public long heldBytes() {
        return trial == null ? 0 : trial.heldBytes();
    }

    /** It is over when the next message has not arrived. The sender repeats whatever came after a gap. */
    @Override
    public boolean attempt(Cut cut) {
        for (long next = channel.received(cut.run().state()) + 1; queued.containsKey(next); next++) {
            Message message = queued.get(next);
            if (cut.isFull() || node.now() < retryAt || !handle(cut, message)) {
                return false;
            }
            queued.remove(next);
            trial = null;
            missing = null;
            stuckSince = 0;
            leading.acknowledgements().handled(message, cut.stamp());
        }
        return true;
    }

    private boolean handle(Cut cut, Message message) {
        if (trial == null) {
            trial = new Trial(
                    leading, message.stamp(), node.now() + node.limits().micros(Limit.MAX_DEADLINE_MS));
        }
        try {
            Trial.Ready ready = trial.attempt(cut, catalog -> Task.of(message, catalog, node.limits()));
            if (ready == null) {
                return false;
            }
            boolean stuck = stuckSince != 0 && node.now() - stuckSince >= STUCK_MICROS;
            Room.check(leading, cut, ready, stuck ? Room.Sender.STUCK_HANDLER : Room.Sender.HANDLER);
            add(cut, new Item.Delivery(message, ready.inputs()), ready.execution());
            return true;
        } catch (Refusal e) {
            return refused(cut, message, e.failure());
        }
    }

    /**
     * A passing refusal is retried, and so is a handler that a deployment has yet to bring. A lasting one is the message's
     * outcome, so that it blocks none behind it.
     */
    private boolean refused(Cut cut, Message message, Failure failure) {
        trial = null;
        stuckSince = stuckSince == 0 ? node.now() : stuckSince;
        boolean undeployed = failure.code() == Code.NOT_FOUND;
        Leftovers.Service removed = undeployed ? Leftovers.of(cut.run().state()).serviceOf(channel.to()) : null;
        missing = undeployed && removed == null ? failure.message() : null;
        if (failure.code().isPassing() || (undeployed && !isDropped(message, removed))) {
            retryAt = node.now() + RETRY_MICROS;
            return false;
        }
        add(cut, new Item.Delivery(message, new Inputs(cut.stamp(), null, List.of(), failure)), null);
        return true;
    }

    /**
     * The sender's group judges a request, since this one may never have run the service, or be about to run it again. A
     * reply may come from a group that never knew the service, but is always to a request from before it was removed.
     */
    private boolean isDropped(Message message, Leftovers.@Nullable Service removed) {
        return message.sequence() <= droppedUpTo
                || (message.letter().reply() != null && removed != null && removed.dropped());
    }

    private void add(Cut cut, Item.Delivery delivery, @Nullable Execution execution) {
        Letter letter = delivery.message().letter();
        if (cut.add(delivery, execution).result() instanceof Failure failure && letter.callback() == null) {
            node.host().serviceLog().unheard(channel.to() + "." + letter.method(), failure);
        }
    }
}
