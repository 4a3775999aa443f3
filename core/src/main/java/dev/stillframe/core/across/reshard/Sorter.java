package dev.stillframe.core.across.reshard;

import dev.stillframe.core.across.move.Bookmark;
import dev.stillframe.core.across.move.ShardRows;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.app.TableType;
import dev.stillframe.core.base.cluster.Limits;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.Changes;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Entry;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Sorts one group's rows of a service into its new shards. Any one thread may use it. */
final class Sorter {
    /** A row for a new table, whose value is null if it must not be there. */
    record Put(byte[] key, byte @Nullable [] value) {}

    /** An old shard's row of idempotency keys, for a new one. */
    record Keys(String shard, Entry row) {}

    /** {@code misfit} says why a row fits no new shard, if one does not. */
    record Sorted(List<Put> puts, List<Keys> keys, @Nullable String misfit) {}

    private record Source(
            Shard shard, TableType table, @Nullable RowKey key) {}

    private final Plan plan;
    private final Limits limits;
    private final List<Shard> all;
    private final List<Shard> own;
    private final List<Shard> next;
    private final Map<Long, Source> sources = new LinkedHashMap<>();

    Sorter(Plan plan, List<Shard> shards, Homes homes, int group, Limits limits) {
        ServiceType service = shards.getFirst().service();
        this.plan = plan;
        this.limits = limits;
        this.all = shards;
        this.own = shards.stream().filter(shard -> shard.group() == group).toList();
        this.next = shards.getFirst().placement().with(plan.appliedTo(homes)).shardsOf(service);
        for (TableType table : service.tables()) {
            RowKey key = RowKey.all(table).stream()
                    .filter(part -> part.name().equals(plan.keys().get(table.name())))
                    .findAny()
                    .orElse(null);
            own.forEach(shard -> sources.put(shard.prefixOf(table), new Source(shard, table, key)));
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

    /** This runs service code. {@code before} says which of the rows may have been sorted already. */
    Sorted sort(Changes changes, Bookmark before) {
        List<Put> puts = new ArrayList<>();
        List<Keys> keys = new ArrayList<>();
        for (Changes.Cursor cursor = changes.cursor(); cursor.next(); ) {
            Entry row = new Entry(cursor.key(), cursor.value());
            if (ShardRows.isReceipt(row.key())) {
                share(row, keys);
                continue;
            }
            Source source = Objects.requireNonNull(sources.get(StateKeys.tableOf(row.key())));
            int heir = cursor.isDelete() ? -1 : heirOf(source, row);
            if (heir < 0 && !cursor.isDelete()) {
                return new Sorted(List.of(), List.of(), misfit(source));
            }
            // A row whose value holds its shard key may have been in another new shard.
            boolean elsewhere = cursor.isDelete()
                    || (before.covers(row.key())
                            && source.key() != null
                            && !source.key().isInKey());
            plan.heirsOf(source.shard().index())
                    .filter(index -> index == heir || elsewhere)
                    .forEach(index -> puts.add(new Put(
                            keyIn(next.get(index), source.table(), row.key()), index == heir ? row.value() : null)));
        }
        return new Sorted(puts, keys, null);
    }

    /** Nothing says whose each key is, so every heir gets them all. */
    private void share(Entry row, List<Keys> keys) {
        Decoder key = new Decoder(row.key());
        key.skip(StateKeys.Space.KEYED_BUNDLES.key().size());
        String name = key.string();
        own.stream()
                .filter(shard -> shard.name().equals(name))
                .forEach(shard -> plan.heirsOf(shard.index())
                        .filter(heir -> heir != shard.index())
                        .forEach(heir -> keys.add(new Keys(next.get(heir).name(), row))));
    }

    /** Rows of two shards can have equal keys unless those hold the shard key, so only such are merged. */
    private int heirOf(Source source, Entry row) {
        RowKey key = source.key();
        OptionalLong hash =
                key == null || (plan.merges() && !key.isInKey()) ? OptionalLong.empty() : key.hashIn(row, limits);
        ServiceType service = source.shard().service();
        boolean fits = hash.isPresent()
                && service.shardOf(hash.getAsLong(), source.shard().count())
                        == source.shard().index();
        return fits ? service.shardOf(hash.getAsLong(), plan.shards()) : -1;
    }

    private static String misfit(Source source) {
        return source.key() == null
                ? source.table() + " has rows, and no shard key was chosen for it: try again"
                : "the " + source.key().name() + " of a row of " + source.table() + " in "
                        + source.shard().name() + " is not a shard key by which it can be placed";
    }

    private static byte[] keyIn(Shard shard, TableType table, byte[] old) {
        return new Encoder(old.length)
                .i64(shard.prefixOf(table))
                .raw(old, Long.BYTES, old.length - Long.BYTES)
                .toBytes();
    }
}
