package dev.stillframe.core.updates.propose;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.updates.block.Transaction;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Refuses what would outgrow a group's memory. Only the leader judges, so replicas with other heaps still agree. */
final class Room {
    /** A full group still keeps replies up to this size, or it could not answer a delete. */
    private static final int SMALL_REPLY_BYTES = 4096;

    /** How far past the limit messages may take the state, if that lets one behind them shrink it. */
    private static final int RESERVE_PERCENT = 10;

    private Room() {}

    /** Who wants to add to a queue. */
    enum Sender {
        CLIENT,
        /** May fill a queue to twice its bound, so that it can drain those that clients have filled. */
        HANDLER,
        /** May overfill the queue to a group that is alive, since full queues in a ring wait for each other for ever. */
        STUCK_HANDLER
    }

    static void check(Leading leading, Cut cut, Trial.Ready ready, Sender sender) throws Refusal {
        checkMemory(leading, cut, ready, false);
        checkQueues(leading, cut, ready, sender);
    }

    static void checkQueues(Leading leading, Cut cut, Trial.Ready ready, Sender sender) throws Refusal {
        if (ready.inputs().failure() != null
                || ready.execution().transaction().postings().isEmpty()) {
            return;
        }
        Settings settings = leading.node().settings();
        Limits limits = settings.limits();
        Transaction transaction = ready.execution().transaction();
        Map<Channel, List<Transaction.Posting>> byChannel = transaction.postings().stream()
                .collect(Collectors.groupingBy(Transaction.Posting::channel, LinkedHashMap::new, Collectors.toList()));
        for (Map.Entry<Channel, List<Transaction.Posting>> queue : byChannel.entrySet()) {
            Channel.Backlog backlog = queue.getKey().backlog(cut.run().state());
            long bytes = queue.getValue().stream()
                    .mapToLong(posting -> posting.letter().bytes())
                    .sum();
            boolean alive =
                    cut.sealOf(cut.run().catalog().groupOf(queue.getKey().to(), backlog.group()))
                            >= cut.stamp() - limits.micros(Limit.HOLD_MS);
            int slack = sender == Sender.CLIENT ? 1 : sender == Sender.STUCK_HANDLER && alive ? Integer.MAX_VALUE : 2;
            checkQueue(queue.getKey(), backlog.count(), queue.getValue().size(), Limit.QUEUED_MESSAGES, limits, slack);
            checkQueue(queue.getKey(), backlog.bytes(), bytes, Limit.QUEUED_MESSAGE_BYTES, limits, slack);
        }
    }

    /** A reply counts, because the state keeps it for a retry or for a callback. */
    static void checkMemory(Leading leading, Cut cut, Trial.Ready ready, boolean withReserve) throws Refusal {
        Settings settings = leading.node().settings();
        long limit = settings.heapShareBytes(Limit.STATE_HEAP_PERCENT);
        long reserve = withReserve ? limit / 100 * RESERVE_PERCENT : 0;
        long free = Math.max(0, limit + reserve - cut.run().stateBytes());
        int replyBytes = Objects.requireNonNull(ready.execution().result()).size();
        long growth = replyBytes > SMALL_REPLY_BYTES ? cut.run().growthByReply(replyBytes) : 0;
        Transaction transaction = ready.execution().transaction();
        if (ready.inputs().failure() == null && growth + transaction.addedBytes() > free) {
            growth += transaction.growth();
        }
        if (growth <= free) {
            return;
        }
        String group = Topology.groupName(settings.group());
        String setting = " (" + settings.limits().describe(Limit.STATE_HEAP_PERCENT) + ")";
        throw growth > limit
                ? new Refusal(Code.OVER_BUDGET, "this update alone adds more than " + group + " may hold" + setting)
                : new Refusal(
                        Code.OVERLOADED,
                        group + " is at its memory limit" + setting + ", and takes no update that would grow it");
    }

    private static void checkQueue(Channel channel, long queued, long more, Limit limit, Limits limits, int slack)
            throws Refusal {
        String queue = "the queue from " + channel.from() + " to " + channel.to();
        if (more > limits.get(limit)) {
            throw new Refusal(
                    Code.OVER_BUDGET,
                    "this update alone sends more than " + queue + " holds (" + limits.describe(limit) + ")");
        }
        if (Math.ceilDiv(queued + more, slack) > limits.get(limit)) {
            throw new Refusal(
                    Code.OVERLOADED, queue + " is full (" + limits.describe(limit) + "): its receiver is down or slow");
        }
    }
}
