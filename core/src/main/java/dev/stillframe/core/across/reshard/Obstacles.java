package dev.stillframe.core.across.reshard;

import dev.stillframe.core.across.backfill.Backfills;
import dev.stillframe.core.across.message.FailedMessages;
import dev.stillframe.core.across.message.MergedQueues;
import dev.stillframe.core.across.move.Move;
import dev.stillframe.core.across.move.Steps;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Limit;
import dev.stillframe.core.base.cluster.Settings;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Deployment;
import dev.stillframe.core.group.catalog.Leftovers;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Refusal;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Why a group cannot take part in a resharding. */
final class Obstacles {
    /** A link carries no batch of over 128 MiB. */
    private static final long MOST_SETTLED_BYTES = 96 << 20;

    private static final int SETTLED_HEAP_PARTS = 16;

    private Obstacles() {}

    static List<Shard> shardsOf(Catalog catalog, String service) throws Refusal {
        List<Shard> shards = catalog.service(service);
        if (shards == null) {
            throw new Refusal(Code.NOT_FOUND, "no service named " + service + " is deployed");
        }
        if (!shards.getFirst().service().isSharded()) {
            throw new Refusal(
                    Code.BAD_REQUEST,
                    service
                            + " was deployed without shards, so its methods and rows have no shard keys that were ever used. Add a sharded service, and send it the rows");
        }
        return shards;
    }

    /** Rows change shards, so code that knows a shard by its number would silently look in the wrong one. */
    static void requireReshardable(ServiceType service) throws Refusal {
        String reason = service.whyNotResharded();
        if (reason != null) {
            throw new Refusal(
                    Code.BAD_REQUEST, service + " keeps its shards, since " + reason + ", or only move the shards");
        }
    }

    /** What must hold when a group begins. */
    static @Nullable String atFirst(Rows state, Catalog catalog, Plan plan, Settings settings) {
        int group = settings.group();
        List<Shard> shards = Objects.requireNonNullElse(catalog.service(plan.service()), List.of());
        if (shards.size() != plan.holders().size()
                || shards.stream()
                        .anyMatch(shard ->
                                (shard.group() == group) != (plan.holders().get(shard.index()) == group))) {
            return "its shards have just changed: try again";
        }
        String unowned = unownedRows(state, shards);
        if (unowned != null) {
            return unowned;
        }
        // A group that is quarantined repeats what the others have done, and can run no backfill first.
        String unfinished = catalog.isQuarantined() ? null : Backfills.whyNotResharded(state, shards);
        if (unfinished != null) {
            return unfinished;
        }
        for (Move move : Move.all(state)) {
            if (move.phase() != Move.Phase.PURGING || (plan.covers(move.shard()) && !catalog.isShard(move.shard()))) {
                return move.describe() + ": try again when that is done";
            }
        }
        for (Leftovers.Table table : Leftovers.of(state).tables()) {
            if (!table.isOfIndex() && table.service().equals(plan.service())) {
                return "the removed table " + table
                        + " has rows: first deploy a version that has it, or `stillframe drop " + table + "`";
            }
        }
        for (int index = shards.size(); index < plan.shards(); index++) {
            String name = Shard.nameOf(plan.service(), index);
            if (catalog.service(name) != null || Leftovers.of(state).serviceOf(name) != null) {
                return "another service has the name " + name;
            }
        }
        return atLast(state, plan);
    }

    /** Only a declaration says which new shard a row is for. */
    private static @Nullable String unownedRows(Rows state, List<Shard> shards) {
        List<TableType> tables = shards.getFirst().service().declaredTables();
        if (tables.stream().anyMatch(TableType::isUndeclared)) {
            return shards.getFirst().program().whyUndeclared();
        }
        return tables.stream()
                .filter(table -> table.owner() == null && hasRows(state, shards, table))
                .findFirst()
                .map(Obstacles::perShardRows)
                .orElse(null);
    }

    private static boolean hasRows(Rows state, List<Shard> shards, TableType table) {
        return shards.stream()
                .anyMatch(shard ->
                        !StateKeys.ofTable(state, shard.prefixOf(table), 1).isEmpty());
    }

    static String perShardRows(TableType table) {
        return table
                + " is each shard's own and has rows, which no new shard could take over. Keep them for each shard key"
                + " in another table and empty this one, or only move the shards";
    }

    /**
     * A split or a merge copies the idempotency keys that name no shard key, and the originals stay. With the {@code keyBytes} that the group holds, they may
     * fill three quarters of its room, which is a little less than one service may hold. This is work for a worker.
     */
    static @Nullable String oldKeys(
            Rows state, List<Shard> shards, Plan plan, Settings settings, long keyBytes, Steps.SharedKeys shared) {
        long copies = shards.stream()
                .filter(shard -> shard.group() == settings.group())
                .mapToLong(shard -> plan.otherHeirsOf(shard.index()).count() * shared.bytesOf(state, shard.name()))
                .sum();
        if (copies == 0 || keyBytes + copies <= settings.keyRoomBytes() / 4 * 3) {
            return null;
        }
        return "each new shard needs a copy of the idempotency keys from before `stillframe upgrade`, and "
                + Topology.groupName(settings.group()) + " has no room for them ("
                + settings.limits().describe(Limit.IDEMPOTENCY_HEAP_PERCENT)
                + "). Try again when they have expired after the upgrade ("
                + settings.limits().describe(Limit.IDEMPOTENCY_MS) + ")";
    }

    /** One block hands the counts of all messages to the new shards, and every replica must hold it. This is work for a worker. */
    static @Nullable String countsOfMessages(Rows state, Plan plan, Settings settings) {
        long mostBytes = Math.min(MOST_SETTLED_BYTES, settings.heapBytes() / SETTLED_HEAP_PARTS);
        long bytes =
                MergedQueues.bytesToSettle(state, plan.service(), plan.holders().size(), plan.shards());
        // A group that is quarantined repeats what the others have done.
        if (bytes <= mostBytes || Deployment.of(state.get(Deployment.key())).quarantined()) {
            return null;
        }
        return "so many pairs of shards have had messages that " + Topology.groupName(settings.group())
                + " would have to hand on " + (bytes >> 10) + " KiB of their counts at once, and it has room for "
                + (mostBytes >> 10)
                + " KiB. Spread the shards over more groups, or give the replicas more heap";
    }

    /** What must still hold when it is frozen. */
    static @Nullable String atLast(Rows state, Plan plan) {
        return FailedMessages.shards(state).stream().anyMatch(plan::covers)
                ? "it has failed messages. Retry or drop them first"
                : null;
    }
}
