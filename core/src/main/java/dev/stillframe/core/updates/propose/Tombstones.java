package dev.stillframe.core.updates.propose;

import dev.stillframe.core.across.backup.FinalStop;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.call.Answer;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Json;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.core.runtime.call.Refusal;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.node.Node;
import dev.stillframe.core.updates.block.Identity;
import dev.stillframe.core.updates.block.Item;
import dev.stillframe.core.updates.block.ShardlessTombstones;
import dev.stillframe.core.updates.block.Tombstone;
import dev.stillframe.core.updates.lead.BlockBuilder;
import dev.stillframe.core.updates.lead.UserKeyBytes;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;

/**
 * A leader's part in settling a call: it looks for {@link Tombstone}s and adds them. A call has a receipt or a tombstone, and never both,
 * since each is added only by a job that has just found neither in the same block. It belongs to whoever has the jobs.
 */
final class Tombstones {
    /**
     * Once keys fill half their room, tombstones get one part in this many of it in a key's lifetime. A full room refuses updates, and
     * their tombstones would otherwise keep it full.
     */
    private static final int PARTS = 32;

    /** An end user's tombstones may take one part in this many of the room. */
    private static final int USER_PARTS = 256;

    private final Node node;
    private final String cluster;
    private final UserKeyBytes ofUsers;
    private final long roomBytes;
    private final Ration ration;

    /** The tombstones of the block at {@link #height}, which the index of receipts has only from the next on. */
    private final Set<Identity.Key> newest = new HashSet<>();

    private long height;

    Tombstones(Node node) {
        this.node = node;
        this.cluster = CallDate.nameOf(node.settings());
        this.ofUsers = new UserKeyBytes(node.limits().micros(Limit.IDEMPOTENCY_MS), node.now());
        this.roomBytes = node.settings().heapShareBytes(Limit.IDEMPOTENCY_HEAP_PERCENT);
        this.ration = new Ration(roomBytes / PARTS / 2, node.limits().micros(Limit.IDEMPOTENCY_MS) / 2, node.now());
    }

    /** Refuses a try that has no receipt, if its call may have been settled. */
    void requireOpen(BlockBuilder builder, Request call, String shard) throws Refusal {
        if (holds(builder, call, shard)) {
            throw new Refusal(Tombstone.REFUSAL);
        }
        CallDate date = CallDate.of(call);
        if (date != null) {
            date.requireCurrent(cluster, builder.run());
        }
    }

    private boolean holds(BlockBuilder builder, Request call, String shard) {
        if (call.callId() == null) {
            return false;
        }
        Identity.Key tombstone = Tombstone.identityOf(call);
        return (height == builder.run().height() && newest.contains(tombstone))
                || builder.findReceipt(shard, tombstone) != null
                || builder.findReceipt(Tombstone.NO_SHARD, tombstone) != null;
    }

    /** Bars a call where its shard key, or its lack of one, sends it. */
    void add(BlockBuilder builder, Request call, List<String> shards, OptionalLong shardKeyHash) throws Refusal {
        addEach(
                builder,
                call,
                shards,
                false,
                shard -> Tombstone.inOwnShard(call, shard, shardKeyHash, node.group(), builder.run()));
    }

    void addToEvery(BlockBuilder builder, Request call, List<String> shards) throws Refusal {
        addEach(builder, call, shards, true, shard -> Tombstone.inEveryShard(call, shard, node.group(), builder.run()));
    }

    /** Takes a page of the first group's {@link ShardlessTombstones}. A group that was equipped has been asked to bar all later calls. */
    static Answer adopt(BlockBuilder builder, List<Entry> page) throws Refusal {
        Rows state = builder.run().state();
        if (!Deployment.isUnconfirmed(state) && Deployment.runsAny(state)) {
            throw new Refusal(Code.CONFLICT, "this group is equipped already");
        }
        ShardlessTombstones.take(state, page).forEach(builder::add);
        return new Answer(Json.object(out -> out.writeBooleanField("result", true)));
    }

    /** A resharding treats the two kinds differently, so a tombstone of one kind never stands in for one of the other. */
    private void addEach(
            BlockBuilder builder, Request call, List<String> shards, boolean everywhere, Function<String, Item> item)
            throws Refusal {
        CallDate date = CallDate.of(call);
        if (date == null) {
            // Its receipt may have expired, and its tries would outlast a tombstone.
            throw new Refusal(Tombstone.FORGOTTEN);
        }
        date.requireReached(builder.run());
        Identity.Key tombstone = Tombstone.identityOf(call);
        List<String> open = shards.stream()
                .filter(shard -> builder.findInherited(
                                shard, tombstone.key(), found -> Tombstone.isInEveryShard(found) == everywhere)
                        == null)
                .toList();
        if (!open.isEmpty()) {
            date.requireRemembered(builder.run());
        }
        long bytes = (long) open.size() * Tombstone.BYTES;
        if (!open.isEmpty() && call.byUser() && ofUsers.heldBy(call.owner(), node.now()) > roomBytes / USER_PARTS) {
            throw Overload.IDEMPOTENCY_KEYS.refusal("this user has settled too many calls of late: try again later");
        }
        if (!open.isEmpty() && !hasRoom(builder, bytes)) {
            throw Overload.IDEMPOTENCY_KEYS.refusal(
                    Topology.groupName(node.group()) + " holds too many idempotency keys to settle this call ("
                            + node.limits().describe(Limit.IDEMPOTENCY_HEAP_PERCENT) + ")");
        }
        open.forEach(shard -> builder.add(item.apply(shard)));
        if (call.byUser()) {
            ofUsers.add(call.owner(), bytes, node.now());
        }
        if (height != builder.run().height()) {
            height = builder.run().height();
            newest.clear();
        }
        newest.add(tombstone);
    }

    /** A stopped group forgets no tombstone, so no ration could keep its room from filling. */
    private boolean hasRoom(BlockBuilder builder, long moreBytes) {
        long keyBytes = builder.run().keyBytes();
        long mostBytes = node.settings().keyRoomBytes();
        return keyBytes + moreBytes <= mostBytes / 2
                || (!FinalStop.isIn(builder.run().state())
                        && keyBytes + moreBytes <= mostBytes
                        && ration.take(moreBytes, node.now()));
    }
}
