package dev.stillframe.core.updates.lead;

import dev.stillframe.core.across.message.Channel;
import dev.stillframe.core.across.message.Message;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Memory;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.group.catalog.Jars;
import dev.stillframe.core.group.catalog.Release;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.DiskRoom;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.AtomicRows;
import dev.stillframe.core.updates.block.Transaction;
import dev.stillframe.core.updates.loan.LoanNote;
import dev.stillframe.core.updates.submit.Deployer;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Refuses what would outgrow a group's {@link DiskRoom}, or a table's declared limit. Rows and queues have separate rooms, so
 * neither ever waits for the other. An update that adds no rows never needs room for rows, so a full group can delete.
 *
 * <p>Only clients are held back by one queue's own limits, since that queue may be waiting for the very handler that adds to it.
 * Handlers wait only when the queues' room runs short. None fails for that, since an outage elsewhere may be the cause. If they
 * wait for each other, an {@link Overdraft} gets them moving.
 *
 * <p>It belongs to whoever the {@link WorkerHandoff} says.
 */
public final class StateQuota {
    /** Rows may pass their limit by one part in this many, to get to a message that deletes some. */
    private static final int MARGIN_PART = 10;

    /** About what a receipt or a message takes beside its contents. */
    private static final int ENTRY_BYTES = 64;

    private static final int SHORT_QUEUE_BYTES = 64 << 10;
    private static final int OVERDRAFT_STEPS = 4;

    /** For how long a refusal shows in the group's status. */
    private static final long SHOWN_MICROS = 10_000_000;

    private record Refused(String reason, long atMicros) {}

    private final Node node;
    private final DiskRoom room;
    private final RepairPace repairs;
    private final String group;
    private final LimitedTables tables = new LimitedTables();

    /** Of the state before the present block, or negative until that is needed. */
    private long queuedBytes = -1;

    /** What the present block has been allowed to add to that. */
    private long newlyQueuedBytes;

    private volatile @Nullable Refused lastRefused;

    private volatile long reservedBytes;

    public StateQuota(Node node, DiskRoom room, RepairPace repairs) {
        this.repairs = repairs;
        this.node = node;
        this.room = room;
        this.group = Topology.groupName(node.group());
    }

    /** Call it before each block, with the last one in the log. */
    public void renew(AppliedBlock logged) {
        queuedBytes = -1;
        newlyQueuedBytes = 0;
        tables.renew(logged.state(), logged.header());
    }

    /** Why an update has lately been refused for want of room, or null. Any thread may ask. */
    public @Nullable String recentRefusal() {
        Refused last = lastRefused;
        return last != null && node.now() - last.atMicros() < SHOWN_MICROS ? last.reason() : null;
    }

    /**
     * Keeps room for the entries that unique indexes lack. A handler that gives a row a key waits for those, and so would any delete
     * behind it. Any thread may call this.
     */
    public void reserveForKeys(long bytes) {
        reservedBytes = bytes;
    }

    /** Why a release may not add unique indexes of that size, or null. */
    public @Nullable String whyNoRoomForKeys(BlockBuilder builder, long bytes) {
        return bytes == 0 || rowsFit(builder, bytes, room.rowBytes())
                ? null
                : "its new unique indexes need about " + Math.ceilDiv(bytes, 1 << 20) + " MiB, and " + group
                        + " has no room for that (" + room.describe()
                        + "); first delete rows, move a shard, or give it more room";
    }

    /** For a step that makes such entries. It has the margin too, since their size is only estimated. */
    public void checkKeys(BlockBuilder builder, String shard, UpdateAttempt.Ready ready) throws Refusal {
        checkCall(builder, shard, ready, withMargin(room.rowBytes()) + reservedBytes);
    }

    public void checkCall(BlockBuilder builder, String shard, UpdateAttempt.Ready ready) throws Refusal {
        checkCall(builder, shard, ready, room.rowBytes());
    }

    private void checkCall(BlockBuilder builder, String shard, UpdateAttempt.Ready ready, long rowBytes)
            throws Refusal {
        int replyBytes = Objects.requireNonNull(ready.execution().result()).size();
        if (!node.memory().mayCarry(replyBytes)) {
            throw Overload.MEMORY.refusal("the leader has no memory for so long a reply now");
        }
        long moreBytes = ENTRY_BYTES + (long) replyBytes;
        Collection<Sending> sendings = sendingsOf(ready);
        for (Sending sending : sendings) {
            checkQueue(builder, sending);
            moreBytes += sending.storedBytes();
        }
        boolean fits =
                sendings.isEmpty() ? replyFits(builder, moreBytes) : queuesFit(builder, moreBytes, messageBytes());
        if (!fits && !pays(ready, moreBytes)) {
            throw noted(Overload.DISK.failure(noRoomInQueues()));
        }
        checkRows(builder, shard, ready, false, rowBytes);
        repairs.check(ready.execution());
        newlyQueuedBytes += moreBytes;
    }

    /** A message may be {@code inTheWay} of one that would make room. */
    public void checkHandler(
            BlockBuilder builder, UpdateAttempt.Ready ready, Message message, boolean inTheWay, Overdraft.Claim claim)
            throws Refusal {
        Collection<Sending> sendings = sendingsOf(ready);
        long moreBytes = 0;
        for (Sending sending : sendings) {
            moreBytes += sending.storedBytes();
        }
        if (message.letter().callback() != null && ready.inputs().failure() == null) {
            moreBytes += HeapBytes.of(
                    Objects.requireNonNull(ready.execution().result()).size());
        }
        long freedBytes = storedBytesOf(
                message.fromGroup() == node.group() ? message.letter().bytes() : 0);
        if (moreBytes > freedBytes) {
            try {
                checkRoomForHandler(builder, sendings, moreBytes);
            } catch (Refusal e) {
                if (!mayOverdraw(builder, message, sendings, moreBytes)) {
                    claim.waitWithoutLoan();
                    throw e;
                }
                if (!claim.draw(message.stamp(), moreBytes, builder.stamp())) {
                    throw e;
                }
            }
        }
        checkRows(
                builder,
                message.channel().to(),
                ready,
                inTheWay,
                inTheWay ? withMargin(room.rowBytes()) : room.rowBytes());
        repairs.check(ready.execution());
        newlyQueuedBytes += moreBytes;
    }

    /** How much may be on its way beyond the queues' room at one time. */
    public long overdraftStepBytes() {
        return Math.min(room.queueBytes(), room.jammedQueueBytes() - messageBytes()) / OVERDRAFT_STEPS;
    }

    /** A small jar always has room, so that a full group can be given the code that empties it. */
    public void checkJar(BlockBuilder builder, Release release, byte[] jar) throws Refusal {
        if (!node.memory().mayCarry(jar.length)) {
            throw new Refusal(Deployer.noMemoryFor(jar, "the leader of " + group));
        }
        if (!Memory.isSmall(jar.length)
                && Jars.find(builder.run().state(), release) == null
                && !rowsFit(builder, jar.length, withMargin(room.rowBytes()))) {
            throw Overload.DISK.refusal(full() + ", and cannot keep so large a jar");
        }
    }

    /** Whether failed messages may outgrow their share, as they do when an operator frees a queue. */
    public boolean admitsSkipped(BlockBuilder builder) {
        return rowsFit(builder, 0, withMargin(withMargin(room.rowBytes())));
    }

    private void checkRoomForHandler(BlockBuilder builder, Collection<Sending> sendings, long moreBytes)
            throws Refusal {
        for (Sending sending : sendings) {
            checkLongQueue(builder, sending.channel(), forLongQueues(room.queueBytes()));
        }
        if (!queuesFit(builder, moreBytes, messageBytes())) {
            throw noted(Overload.DISK.failure(noRoomInQueues()));
        }
    }

    /** A handler that adds several messages to long queues may be multiplying them round a ring, which no room would satisfy. */
    private boolean mayOverdraw(BlockBuilder builder, Message message, Collection<Sending> sendings, long moreBytes) {
        long toLongQueues = sendings.stream()
                .filter(sending -> isLong(builder, sending.channel()))
                .mapToLong(Sending::count)
                .sum();
        boolean lengthens = toLongQueues > 0
                || (message.letter().callback() != null
                        && isLong(builder, message.channel().reversed()));
        long mostBytes = room.jammedQueueBytes();
        return toLongQueues <= 1 && queuesFit(builder, moreBytes, lengthens ? forLongQueues(mostBytes) : mostBytes);
    }

    /** The last quarter of a room is for the queues that still move. */
    private static long forLongQueues(long roomBytes) {
        return roomBytes / 4 * 3;
    }

    /** The last eighth of the room is for the replies to this group's own clients, and for ending a jam. */
    private long messageBytes() {
        return room.queueBytes() / 8 * 7;
    }

    /** An overdraft takes nothing from the clients that send no messages. */
    private boolean replyFits(BlockBuilder builder, long moreBytes) {
        if (queuesFit(builder, moreBytes, room.queueBytes())) {
            return true;
        }
        long overdrawnBytes = builder.run().bytesBefore(PlatformRow.OUTGOING) - messageBytes();
        return queuesFit(builder, moreBytes, room.queueBytes() + overdrawnBytes);
    }

    private void checkRows(
            BlockBuilder builder, String shardName, UpdateAttempt.Ready ready, boolean inTheWay, long mostBytes)
            throws Refusal {
        if (ready.inputs().failure() != null) {
            return;
        }
        Transaction transaction = ready.execution().transaction();
        if (ready.borrowed() != null) {
            ready.borrowed().requireRoom(transaction, inTheWay);
        }
        if (!rowsFit(builder, transaction.addedBytes(), mostBytes)) {
            long growth = transaction.growth();
            if (growth > 0 && !rowsFit(builder, growth, mostBytes)) {
                throw noted(groupIsFull());
            }
        }
        AtomicRows atomic = transaction.atomicRows();
        if (atomic == null) {
            checkTables(builder, builder.run().catalog().shard(shardName), transaction, inTheWay);
            return;
        }
        for (Shard shard : atomic.shards()) {
            if (shard.group() == node.group()) {
                checkTables(builder, shard, transaction, inTheWay);
            }
        }
    }

    /** Why another group's updates may add nothing to a table, or null. What they add to rows that are already lent may pass the limit. */
    LoanNote.@Nullable Full whyFull(BlockBuilder builder, Shard shard, TableType table) {
        long bytes = table.limitBytes() < Long.MAX_VALUE ? tables.bytesOf(shard.prefixOf(table)) : 0;
        boolean groupHasRoom = rowsFit(builder, 0, room.rowBytes());
        if (groupHasRoom && bytes < table.limitBytes()) {
            return null;
        }
        return new LoanNote.Full(
                groupHasRoom ? tableIsFull(shard, table) : groupIsFull(),
                rowsFit(builder, 0, withMargin(room.rowBytes())) && bytes < withMargin(table.limitBytes()));
    }

    /** Hears that the block with a stamp has taken back a lent row of a table. */
    void noteUncounted(long table, long stamp) {
        tables.noteUncounted(table, stamp);
    }

    private Failure groupIsFull() {
        return Overload.DISK.failure(
                full() + ", and takes no update that adds to it: delete rows, move a shard, or give it more room");
    }

    private static Failure tableIsFull(Shard shard, TableType table) {
        return Overload.TABLE_LIMIT.failure("the table " + table + " is at its limit of " + table.limitBytes()
                + " bytes in " + shard.name() + ": delete rows, or deploy a version with a higher limitedTo");
    }

    private void checkTables(BlockBuilder builder, Shard shard, Transaction transaction, boolean inTheWay)
            throws Refusal {
        for (TableType table : shard.service().tables()) {
            long limit = table.limitBytes();
            if (limit < Long.MAX_VALUE
                    && !tables.admit(
                            shard.prefixOf(table),
                            transaction,
                            builder.stamp(),
                            inTheWay ? withMargin(limit) : limit)) {
                throw noted(tableIsFull(shard, table));
            }
        }
    }

    /** Whether an update deletes rows, and frees more than it keeps or keeps little. */
    private static boolean pays(UpdateAttempt.Ready ready, long keptBytes) {
        long freedBytes = ready.inputs().failure() == null
                ? -ready.execution().transaction().growth()
                : 0;
        return freedBytes > 0 && keptBytes <= Math.max(freedBytes, SHORT_QUEUE_BYTES);
    }

    private static long withMargin(long limitBytes) {
        return limitBytes + Math.min(limitBytes / MARGIN_PART, Long.MAX_VALUE - limitBytes);
    }

    private boolean rowsFit(BlockBuilder builder, long moreBytes, long mostBytes) {
        long allBytes = builder.run().stateBytes() + reservedBytes + moreBytes;
        return allBytes <= mostBytes || allBytes - queuedBytes(builder) <= mostBytes;
    }

    private boolean queuesFit(BlockBuilder builder, long moreBytes, long mostBytes) {
        return builder.run().stateBytes() + moreBytes <= mostBytes
                || queuedBytes(builder) + newlyQueuedBytes + moreBytes <= mostBytes;
    }

    private long queuedBytes(BlockBuilder builder) {
        if (queuedBytes < 0) {
            queuedBytes = DiskRoom.queuedIn(builder.run()::bytesBefore);
        }
        return queuedBytes;
    }

    /** What one update adds to one queue. */
    private record Sending(Channel channel, long count, long bytes, long storedBytes) {
        Sending plus(Sending more) {
            return new Sending(channel, count + more.count, bytes + more.bytes, storedBytes + more.storedBytes);
        }
    }

    /** What a message counts for in the size of a state. */
    private static long storedBytesOf(long letterBytes) {
        return HeapBytes.of(ENTRY_BYTES + letterBytes);
    }

    private Collection<Sending> sendingsOf(UpdateAttempt.Ready ready) throws Refusal {
        List<Transaction.Posting> postings = ready.execution().transaction().postings();
        if (postings.isEmpty() || ready.inputs().failure() != null) {
            return List.of();
        }
        Map<Channel, Sending> sendings = new LinkedHashMap<>();
        for (Transaction.Posting posting : postings) {
            long bytes = posting.letter().bytes();
            sendings.merge(
                    posting.channel(), new Sending(posting.channel(), 1, bytes, storedBytesOf(bytes)), Sending::plus);
        }
        for (Sending sending : sendings.values()) {
            Limit passed = passedBy(sending.count(), sending.bytes());
            if (passed != null) {
                throw new Refusal(
                        Code.OVER_BUDGET,
                        "this update alone sends more than " + nameOf(sending.channel()) + " holds ("
                                + node.limits().describe(passed) + ")");
            }
        }
        return sendings.values();
    }

    /** Clients fill only half of the room with long queues, so that the handlers of what they have sent have the rest. */
    private void checkQueue(BlockBuilder builder, Sending sending) throws Refusal {
        Channel.Backlog queued = sending.channel().backlog(builder.run().state());
        Limit passed = passedBy(queued.count() + sending.count(), queued.bytes() + sending.bytes());
        if (passed != null) {
            throw Overload.MESSAGE_QUEUE.refusal(nameOf(sending.channel()) + " is full ("
                    + node.limits().describe(passed) + "): its receiver is down or slow");
        }
        checkLongQueue(builder, sending.channel(), room.queueBytes() / 2);
    }

    /** Once all queues together take so much, only short ones may grow. */
    private void checkLongQueue(BlockBuilder builder, Channel channel, long mostBytes) throws Refusal {
        if (!queuesFit(builder, 0, mostBytes) && isLong(builder, channel)) {
            throw Overload.MESSAGE_QUEUE.refusal("the queues of " + group + " are full, and " + nameOf(channel)
                    + " is long: its receiver is down or slow");
        }
    }

    private static boolean isLong(BlockBuilder builder, Channel channel) {
        return channel.backlog(builder.run().state()).bytes() > SHORT_QUEUE_BYTES;
    }

    private @Nullable Limit passedBy(long messages, long bytes) {
        if (messages > node.limits().get(Limit.QUEUED_MESSAGES)) {
            return Limit.QUEUED_MESSAGES;
        }
        return bytes > node.limits().get(Limit.QUEUED_MESSAGE_BYTES) ? Limit.QUEUED_MESSAGE_BYTES : null;
    }

    private static String nameOf(Channel channel) {
        return "the queue from " + channel.from() + " to " + channel.to();
    }

    private String full() {
        return group + " is at its limit of data (" + room.describe()
                + (reservedBytes > 0 ? ", with what a unique index has yet to fill)" : ")");
    }

    private String noRoomInQueues() {
        return group + " has no room for more queued messages and kept replies (" + (room.queueBytes() >> 20)
                + " MiB): see `stillframe messages list`, or give it more room";
    }

    private Refusal noted(Failure failure) {
        lastRefused = new Refused(failure.message(), node.now());
        return new Refusal(failure);
    }
}
