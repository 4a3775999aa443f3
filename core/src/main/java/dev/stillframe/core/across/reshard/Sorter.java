package dev.stillframe.core.across.reshard;

import dev.stillframe.core.across.move.ShardRows;
import dev.stillframe.core.app.IndexType;
import dev.stillframe.core.app.RowOwner;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.IndexFills;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.catalog.SortingKeys;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.run.Arguments;
import dev.stillframe.core.group.state.Entry;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Refusal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sorts one group's rows of a service into its new shards. Any one thread may use it. */
final class Sorter {
    /** A row for a new table, whose value is null if it must not be there. A {@code stray} takes no other row's place. */
    record Put(byte[] key, byte @Nullable [] value, boolean stray) {
        Put(byte[] key, byte @Nullable [] value) {
            this(key, value, false);
        }
    }

    /** An old shard's row of idempotency keys, the other shards that may need some, and who owns a shard key's hash. */
    record Keys(Entry row, List<String> heirs, LongFunction<String> ownerOf) {}

    /** {@code misfit} says why a row fits no new shard, if one does not. {@code strays} names the tables that have stray puts. */
    record Sorted(
            List<Put> puts,
            List<Keys> keys,
            Set<String> strays,
            @Nullable String misfit) {}

    private record Source(
            Shard shard, TableType table, @Nullable RowOwner owner) {
        boolean isOfFills() {
            IndexType index = table.hiddenBy();
            return index != null && table.equals(index.fills());
        }
    }

    private static final int NO_HEIR = -1;

    private final Plan plan;

    /** Whether the other groups have made the change already, so that no row can stop it. */
    private final boolean repeated;

    private final @Nullable SortingKeys lost;
    private final Limits limits;
    private final List<Shard> all;
    private final List<Shard> own;
    private final List<Shard> next;
    private final Map<Long, Source> sources = new LinkedHashMap<>();

    Sorter(Plan plan, List<Shard> shards, Catalog catalog, Rows state, int group, Limits limits) {
        ServiceType service = shards.getFirst().service();
        this.plan = plan;
        this.repeated = catalog.isQuarantined();
        this.limits = limits;
        this.all = shards;
        this.own = shards.stream().filter(shard -> shard.group() == group).toList();
        this.next = shards.getFirst()
                .placement()
                .with(plan.appliedTo(catalog.homes()))
                .shardsOf(service);
        this.lost = repeated ? SortingKeys.among(SortingKeys.all(state), plan.service(), plan.id()) : null;
        for (TableType table : service.tables()) {
            IndexType index = table.hiddenBy();
            // An index's entry goes where its row does.
            TableType rows = index == null ? table : index.table();
            RowOwner owner = lost == null ? rows.owner() : lost.ownerOf(rows);
            own.forEach(shard -> sources.put(shard.prefixOf(table), new Source(shard, table, owner)));
        }
    }

    List<Shard> shards() {
        return all;
    }

    boolean hasShards() {
        return !own.isEmpty();
    }

    List<Long> oldTables() {
        return List.copyOf(sources.keySet());
    }

    List<Long> newTables() {
        return sources.values().stream()
                .flatMap(source -> plan.heirsOf(source.shard().index())
                        .mapToObj(heir -> next.get(heir).prefixOf(source.table())))
                .distinct()
                .toList();
    }

    ShardRows rows() {
        return new ShardRows(oldTables(), own.stream().map(Shard::name).toList());
    }

    /** This runs service code. {@code state} has the copies that have been made so far. */
    Sorted sort(Changes changes, Rows state) {
        List<Put> puts = new ArrayList<>();
        List<Keys> keys = new ArrayList<>();
        Set<String> strays = new TreeSet<>();
        for (Changes.Cursor cursor = changes.cursor(); cursor.next(); ) {
            Entry row = new Entry(cursor.key(), cursor.value());
            if (ShardRows.isReceipt(row.key())) {
                share(row, keys);
                continue;
            }
            Source source = Objects.requireNonNull(sources.get(StateKeys.tableOf(row.key())));
            if (source.isOfFills()) {
                continue;
            }
            if (cursor.isDelete()) {
                copiesOf(source, row, state).forEach(key -> puts.add(new Put(key, null)));
                continue;
            }
            try {
                int heir = heirOf(source, row);
                Shard home = next.get(heir == NO_HEIR ? source.shard().index() % plan.shards() : heir);
                puts.add(new Put(keyIn(home, source.table(), row.key()), row.value(), heir == NO_HEIR));
                if (heir == NO_HEIR && source.table().hiddenBy() == null) {
                    strays.add(source.table().toString());
                }
            } catch (Refusal e) {
                return new Sorted(List.of(), List.of(), Set.of(), e.getMessage());
            }
        }
        return new Sorted(puts, keys, strays, null);
    }

    /** In the block that switches to the new shards. Fills are merged, so their rows are not sorted with the others. */
    void bequeathFills(WritableRows state) {
        for (Shard shard : own) {
            plan.heirsOf(shard.index()).forEach(heir -> IndexFills.bequeath(state, shard, next.get(heir)));
        }
    }

    /** The keys to delete for a row that is gone. There is about one, however many heirs its shard has. */
    private Stream<byte[]> copiesOf(Source source, Entry gone, Rows state) {
        IntFunction<byte[]> keyOf = heir -> keyIn(next.get(heir), source.table(), gone.key());
        Stream<byte[]> possible = plan.heirsOf(source.shard().index()).mapToObj(keyOf);
        if (plan.shards() <= all.size()) {
            return possible;
        }
        int heir = heirByKeyAlone(source, gone);
        return heir == NO_HEIR ? possible.filter(key -> state.get(key) != null) : Stream.of(keyOf.apply(heir));
    }

    /** Only the value of an index's entry says where its row's key begins, and a row that is gone may have fitted nowhere. */
    private int heirByKeyAlone(Source source, Entry gone) {
        try {
            return source.table().hiddenBy() == null ? heirOf(source, gone) : NO_HEIR;
        } catch (Refusal _) {
            return NO_HEIR;
        }
    }

    private void share(Entry row, List<Keys> keys) {
        String name = ShardRows.shardOfReceipt(row.key());
        own.stream()
                .filter(shard -> shard.name().equals(name))
                .forEach(shard -> keys.add(new Keys(
                        row,
                        plan.otherHeirsOf(shard.index())
                                .mapToObj(heir -> next.get(heir).name())
                                .toList(),
                        hash -> next.get(shard.service().shardOf(hash, plan.shards()))
                                .name())));
    }

    /**
     * A row in the wrong shard stops the change, since it could take the place of the right one. If the change is repeated, such a row
     * stays with its shard's number. A lost update deleted it, but any copy which that update made is lost too.
     */
    private int heirOf(Source source, Entry row) throws Refusal {
        IndexType index = source.table().hiddenBy();
        TableType table = index == null ? source.table() : index.table();
        Shard shard = source.shard();
        RowOwner owner = source.owner();
        if (owner == null) {
            if (lost != null || (repeated && !table.isUndeclared())) {
                return NO_HEIR;
            }
            throw new Refusal(Code.BAD_REQUEST, Obstacles.perShardRows(table));
        }
        return Arguments.convert(shard, limits, Code.BAD_REQUEST, () -> {
            Object key = table.key()
                    .read(
                            index == null
                                    ? new Decoder(row.key(), Long.BYTES, row.key().length - Long.BYTES)
                                    : index.readEntry(row.key(), row.value()).rowKey());
            String misplaced = owner.whyNotIn(key, shard.index(), shard.count());
            if (misplaced != null) {
                if (repeated) {
                    return NO_HEIR;
                }
                throw new IllegalArgumentException(misplaced + ". Delete it there first");
            }
            return owner.shardOf(key, plan.shards());
        });
    }

    private static byte[] keyIn(Shard shard, TableType table, byte[] old) {
        return new Encoder(old.length)
                .i64(shard.prefixOf(table))
                .raw(old, Long.BYTES, old.length - Long.BYTES)
                .toBytes();
    }
}
