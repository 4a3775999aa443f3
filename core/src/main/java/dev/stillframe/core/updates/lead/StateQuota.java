package dev.stillframe.core.updates.lead;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.Letter;
import dev.stillframe.core.across.message.Message;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.group.catalog.Jars;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.ledger.StateKeys.Space;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.updates.block.Transaction;
import dev.stillframe.core.updates.submit.Deployer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses what would outgrow a group's memory. Only the leader judges, so replicas with other heaps still agree.
 *
 * <p>Rows stop at the limit. Receipts and queued messages go away by themselves, and no delete can do without them, so
 * they have a reserve above it. The more that an update does to make room, the more of the reserve it may use.
 */
public final class StateQuota {
    // In percent of the limit.
    private static final int CLIENT_RESERVE = 5;
    private static final int SWELLING_RESERVE = 6;
    private static final int LENT_RESERVE = 7;
    private static final int HANDLER_RESERVE = 10;
    private static final int DELETE_RESERVE = 15;

    /** About what a receipt or a message takes beside its contents. */
    private static final int ENTRY_BYTES = 64;

    /** Clients may fill one in this many of the limit with long queues, so one that is down leaves room for rows. */
    private static final int QUEUES_PART = 4;

    private static final int SHORT_QUEUE_BYTES = 64 << 10;

    private static final List<Space> PASSING = List.of(Space.OUTGOING, Space.KEYED_BUNDLES, Space.ATTEMPT_BUNDLES);

    private StateQuota() {}

    /** Who wants to add to a queue. */
    public enum Sender {
        CLIENT,
        /** May fill a queue to twice its bound, so that it can drain those that clients have filled. */
        HANDLER,
        /** May overfill the queue to a group that is alive, since full queues in a ring wait for each other for ever. */
        STUCK_HANDLER
    }

    public static void checkCall(LeaderContext leading, BlockBuilder cut, UpdateAttempt.Ready ready) throws Refusal {
        if (!leading.backlog()
                .mayCarry(Objects.requireNonNull(ready.execution().result()).size())) {
            throw Overload.MEMORY.refusal("the leader has no memory for so long a reply now");
        }
        checkMemory(leading, cut, ready, passingBytes(cut, ready, true), CLIENT_RESERVE, 0);
        checkQueues(leading, cut, ready, Sender.CLIENT);
    }

    /**
     * A message that is {@code inTheWay} of one that would make room may put rows into the reserve. Any other may do so as
     * far as the group's own queues take the place of rows, since those may go only once it has run, but stops sooner.
     * One that {@link #swellsAQueue} stops sooner still, so that the queue can be worked off. One that frees
     * more of this group's queues than it adds counts as a delete.
     */
    public static void checkHandler(
            LeaderContext leading, BlockBuilder cut, UpdateAttempt.Ready ready, Message message, boolean inTheWay)
            throws Refusal {
        long limit = leading.node().settings().heapShareBytes(Limit.STATE_HEAP_PERCENT);
        long passing = passingBytes(cut, ready, message.letter().callback() != null);
        Transaction transaction = ready.execution().transaction();
        if (passing + transaction.addedBytes() <= limit - cut.run().stateBytes()) {
            return;
        }
        long queuedBytes = cut.run().bytesBefore(Space.OUTGOING);
        long growth = passing + (ready.inputs().failure() == null ? transaction.growth() : 0);
        if (message.fromGroup() == leading.node().group() && growth < heapBytesOf(message.letter())) {
            checkMemory(leading, cut, ready, passing, DELETE_RESERVE, inTheWay ? Long.MAX_VALUE : queuedBytes);
        } else if (inTheWay) {
            checkMemory(leading, cut, ready, passing, HANDLER_RESERVE, Long.MAX_VALUE);
        } else {
            int reserve = swellsAQueue(cut, ready, message) ? SWELLING_RESERVE : HANDLER_RESERVE;
            checkMemory(leading, cut, ready, passing, reserve, Math.min(limit / 100 * LENT_RESERVE, queuedBytes));
        }
    }

    /**
     * Whether a handler sends a letter that is large, and larger than its own, into a long queue. Its own queue does not count,
     * since that waits for it.
     */
    public static boolean swellsAQueue(BlockBuilder cut, UpdateAttempt.Ready ready, Message message) {
        long mostBytes = Math.max(SHORT_QUEUE_BYTES, message.letter().bytes());
        boolean largeOutcome =
                Objects.requireNonNull(ready.execution().result()).size() > mostBytes;
        return Stream.concat(
                        ready.execution().transaction().postings().stream()
                                .filter(posting -> posting.letter().bytes() > mostBytes)
                                .map(Transaction.Posting::channel),
                        Stream.ofNullable(largeOutcome ? outcomesOf(message) : null))
                .filter(channel -> !channel.equals(message.channel()))
                .anyMatch(channel -> channel.backlog(cut.run().state()).bytes() > SHORT_QUEUE_BYTES);
    }

    private static @Nullable Channel outcomesOf(Message message) {
        return message.letter().callback() == null ? null : message.channel().reversed();
    }

    /** A small jar always has room, so that a full group can be given the code that empties it. */
    public static void checkJar(LeaderContext leading, BlockBuilder cut, Release release, byte[] jar) throws Refusal {
        String group = Topology.groupName(leading.node().group());
        if (!leading.backlog().mayCarry(jar.length)) {
            throw new Refusal(Deployer.noMemoryFor(jar, "the leader of " + group));
        }
        if (!Memory.isSmall(jar.length)
                && Jars.find(cut.run().state(), release) == null
                && !isWithinReserve(leading, cut, HeapBytes.of(jar.length))) {
            throw Overload.DISK.refusal(group + " is at its memory limit ("
                    + leading.node().limits().describe(Limit.STATE_HEAP_PERCENT)
                    + "), and has no room to keep so large a jar");
        }
    }

    /** Whether failed messages may outgrow their share, as they do when an operator frees a queue. */
    public static boolean admitsSkipped(LeaderContext leading, BlockBuilder cut) {
        return isWithinReserve(leading, cut, 0);
    }

    private static boolean isWithinReserve(LeaderContext leading, BlockBuilder cut, long moreBytes) {
        long limit = leading.node().settings().heapShareBytes(Limit.STATE_HEAP_PERCENT);
        return cut.run().stateBytes() + moreBytes < limit + limit / 100 * DELETE_RESERVE;
    }

    /** The log that is kept for a replica under repair is a queue too, to which every update adds. */
    public static void checkQueues(LeaderContext leading, BlockBuilder cut, UpdateAttempt.Ready ready, Sender sender)
            throws Refusal {
        leading.repairs().check(ready.execution());
        if (ready.inputs().failure() != null
                || ready.execution().transaction().postings().isEmpty()) {
            return;
        }
        Transaction transaction = ready.execution().transaction();
        Map<Channel, List<Transaction.Posting>> byChannel = transaction.postings().stream()
                .collect(Collectors.groupingBy(Transaction.Posting::channel, LinkedHashMap::new, Collectors.toList()));
        for (Map.Entry<Channel, List<Transaction.Posting>> queue : byChannel.entrySet()) {
            checkChannel(leading, cut, queue.getKey(), queue.getValue(), sender);
        }
    }

    private static void checkChannel(
            LeaderContext leading, BlockBuilder cut, Channel channel, List<Transaction.Posting> postings, Sender sender)
            throws Refusal {
        Settings settings = leading.node().settings();
        Limits limits = settings.limits();
        Channel.Backlog backlog = channel.backlog(cut.run().state());
        long bytes =
                postings.stream().mapToLong(posting -> posting.letter().bytes()).sum();
        boolean alive = cut.sealOf(cut.run().catalog().groupOf(channel.to(), backlog.group()))
                >= cut.stamp() - limits.micros(Limit.HOLD_MS);
        int slack = sender == Sender.CLIENT ? 1 : sender == Sender.STUCK_HANDLER && alive ? Integer.MAX_VALUE : 2;
        checkQueue(channel, backlog.count(), postings.size(), Limit.QUEUED_MESSAGES, limits, slack);
        checkQueue(channel, backlog.bytes(), bytes, Limit.QUEUED_MESSAGE_BYTES, limits, slack);
        if (sender == Sender.CLIENT && backlog.bytes() > SHORT_QUEUE_BYTES) {
            checkAllQueues(settings, cut, channel);
        }
    }

    /** What an update adds that goes away by itself: its reply, and its messages. */
    private static long passingBytes(BlockBuilder cut, UpdateAttempt.Ready ready, boolean keepsReply) {
        int replyBytes = Objects.requireNonNull(ready.execution().result()).size();
        long passing = keepsReply ? cut.run().growthByReply(ENTRY_BYTES + replyBytes) : 0;
        if (ready.inputs().failure() == null) {
            for (Transaction.Posting posting : ready.execution().transaction().postings()) {
                passing += heapBytesOf(posting.letter());
            }
        }
        return passing;
    }

    private static long heapBytesOf(Letter letter) {
        return HeapBytes.of(ENTRY_BYTES + letter.bytes());
    }

    private static void checkMemory(
            LeaderContext leading,
            BlockBuilder cut,
            UpdateAttempt.Ready ready,
            long passing,
            int reserve,
            long lentToRowsBytes)
            throws Refusal {
        Settings settings = leading.node().settings();
        long limit = settings.heapShareBytes(Limit.STATE_HEAP_PERCENT);
        long free = limit - cut.run().stateBytes();
        long rows = 0;
        if (ready.inputs().failure() == null) {
            Transaction transaction = ready.execution().transaction();
            if (passing + transaction.addedBytes() <= free) {
                return;
            }
            rows = transaction.growth();
        }
        long growth = rows + passing;
        boolean fits = rows > 0
                ? growth <= free + Math.min(lentToRowsBytes, limit / 100 * reserve)
                : fitsReserve(cut, growth, free, limit / 100 * (rows < 0 ? DELETE_RESERVE : reserve));
        if (fits) {
            return;
        }
        String group = Topology.groupName(settings.group());
        String setting = " (" + settings.limits().describe(Limit.STATE_HEAP_PERCENT) + ")";
        throw growth > limit
                ? new Refusal(Code.OVER_BUDGET, "this update alone adds more than " + group + " may hold" + setting)
                : Overload.DISK.refusal(
                        group + " is at its memory limit" + setting + ", and takes no update that would grow it");
    }

    /** Rows that lie past the limit, as after a start on a smaller heap, take nothing from the reserve. */
    private static boolean fitsReserve(BlockBuilder cut, long growth, long free, long reserveBytes) {
        if (growth <= Math.max(0, free + reserveBytes)) {
            return true;
        }
        long used = PASSING.stream().mapToLong(cut.run()::bytesBefore).sum();
        return used + cut.run().addedBytes() + growth <= reserveBytes;
    }

    private static void checkAllQueues(Settings settings, BlockBuilder cut, Channel channel) throws Refusal {
        long mostBytes = Math.max(
                settings.heapShareBytes(Limit.STATE_HEAP_PERCENT) / QUEUES_PART,
                2 * settings.limits().get(Limit.QUEUED_MESSAGE_BYTES));
        if (cut.run().bytesBefore(Space.OUTGOING) > mostBytes) {
            throw Overload.MESSAGE_QUEUE.refusal(
                    "the queues of " + Topology.groupName(settings.group()) + " are full, and the one from "
                            + channel.from() + " to " + channel.to() + " is long: its receiver is down or slow");
        }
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
            throw Overload.MESSAGE_QUEUE.refusal(
                    queue + " is full (" + limits.describe(limit) + "): its receiver is down or slow");
        }
    }
}
