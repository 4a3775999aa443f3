package dev.stillframe.core.across.message;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Erasures;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.catalog.Sweep;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import java.util.List;
import java.util.function.Predicate;

/**
 * Keeps as failed the messages whose fate a group cannot know, since it has lost updates. They are the group's own and no shard's,
 * for it may hold neither of their ends. Each took room where it was, so no limit applies.
 */
public record Salvage(WritableRows state, int group) {
    private static final String MARK = "@";
    private static final String DUE = ". It was a timer, so it may also have been cancelled";
    private static final String NOT_DUE =
            ". It is a timer whose time has not come, so drop it: unless the clocks have been set back, it has moved with its shard";
    private static final int TIMERS_PER_BLOCK = 500;

    /** The name under which a group keeps such messages, and from which it sends them again. No shard can have it. */
    public static String keeper(int group) {
        return MARK + Topology.groupName(group);
    }

    public static boolean isKeeper(String name) {
        return name.startsWith(MARK);
    }

    /** Such a timer would most likely run twice, so it is retried only by its id. */
    public static boolean isLaterTimer(FailedMessage failed) {
        return failed.isSalvaged() && failed.failure().message().endsWith(NOT_DUE);
    }

    /** Saves the messages of a shard's old copy, which is to be deleted. */
    public void takeFromCopy(String shard) {
        for (Channel channel : Channel.queuedFrom(state, shard)) {
            if (mayLeadOut(channel)) {
                takeQueue(channel, moveOf(shard));
            }
        }
        if (wasResharded(shard)) {
            takeFailed(message -> message.channel().to().equals(shard), moveOf(shard));
        }
    }

    /**
     * Saves the first of such a copy's timers, and returns whether there may be more. Even one whose time has not come may have fired,
     * if the clocks have been set back since.
     */
    public boolean takeTimers(String shard, long nowMicros, long stamp) {
        List<Timer> page = Timer.first(state, List.of(shard), Timer.Place.FIRST, TIMERS_PER_BLOCK);
        for (Timer timer : page) {
            timer.remove(state);
            // An outside call has gone with its shard, and its callback must not run again.
            if (!timer.isCall() && mayLeadOut(timer.channel())) {
                // It is filed under the next free number.
                var message = new Message(
                        timer.channel(),
                        MessageName.withoutRun(1),
                        MessageName.NONE,
                        null,
                        group,
                        stamp,
                        timer.letter().dueAt(timer.dueMicros()));
                keep(
                        message,
                        doubtOf(message, moveOf(shard)) + (timer.dueMicros() > nowMicros ? NOT_DUE : DUE),
                        timer.toGroup());
            }
        }
        return !page.isEmpty();
    }

    /** What a shard sent to itself has taken effect in its new home or still lies there, unless a split has given its key to another. */
    private boolean mayLeadOut(Channel channel) {
        return !channel.to().equals(channel.from()) || wasResharded(channel.from());
    }

    private boolean wasResharded(String shard) {
        return Homes.of(state).generationOf(Shard.withoutNumber(shard)) != 0;
    }

    private static String moveOf(String shard) {
        return "a move of " + shard;
    }

    /** Empties a queue. {@code event} is what the group has lost. */
    void takeQueue(Channel channel, String event) {
        Channel.Backlog backlog = channel.backlog(state);
        NameSet handled = channel.received(state);
        for (List<Message> page = channel.page(state, backlog.pruned(), backlog.sent());
                !page.isEmpty();
                page = channel.page(state, page.getLast().sequence(), backlog.sent())) {
            for (Message message : page) {
                // The set is exact only for the runs that it lists.
                if (handled.endOf(message.name().run()) == null || !handled.has(message.name())) {
                    keep(message, doubtOf(message, event), backlog.group());
                }
            }
        }
        channel.prune(state, backlog.sent());
    }

    /** The lost updates may have retried these. */
    void takeFailed(Predicate<Message> chosen, String event) {
        for (FailedMessage failed : FailedMessages.all(state)
                .filter(each -> !each.isSalvaged() && chosen.test(each.message()))
                .toList()) {
            FailedMessages.remove(state, failed);
            keep(
                    failed.message(),
                    doubtOf(failed.message(), event) + ". It had failed before: "
                            + failed.failure().message(),
                    group);
        }
    }

    private static String doubtOf(Message message, String event) {
        return "it may have run already, since " + event
                + " came after it in updates that its group has lost. Once no queue to "
                + message.channel().to()
                + " waits, look in the data of that service: if it has run, drop it, and otherwise retry it"
                + (message.letter().callback() == null ? "" : ". No callback is called for it");
    }

    private void keep(Message message, String cause, int toGroup) {
        Letter letter = message.letter();
        Message kept = letter.callback() == null ? message : message.with(letter.withoutCallback());
        var _ = FailedMessages.keep(
                state,
                new FailedMessage(kept, new Failure(Code.CONFLICT, cause), message.stamp(), keeper(group), toGroup),
                Long.MAX_VALUE);
        if (Deployment.of(state.get(Deployment.key())).releases().stream()
                .anyMatch(release -> !Erasures.of(state, release.application()).isEmpty())) {
            // It may hold an erased field, and now lies where the sweep has been.
            Sweep.begin(state);
        }
    }
}
