package dev.stillframe.core.replica;

import dev.stillframe.core.group.catalog.Catalog;
import dev.stillframe.core.group.catalog.Catalogs;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.DiskRoom;
import dev.stillframe.core.group.ledger.Ledger;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.ledger.StateKeys;
import dev.stillframe.core.group.state.Snapshot;
import dev.stillframe.core.runtime.node.Node;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What takes the room in a replica's state, for its status. The replica's thread could only guess at pages that are on disk, so
 * while there are any, the page worker measures every other second. The replica's thread owns this.
 */
final class Census {
    private static final long PERIOD_MICROS = 2_000_000;

    record Sizes(long dataBytes, long messageBytes, long timerBytes, long timers) {
        static Sizes of(Snapshot state) {
            byte[] timers = PlatformRow.TIMER_IDS.key().toBytes();
            return new Sizes(
                    DiskRoom.rowsIn(state),
                    PlatformRow.OUTGOING.bytesIn(state),
                    PlatformRow.TIMERS.bytesIn(state),
                    state.estimateRows(timers, StateKeys.after(timers)));
        }
    }

    private record Count(Sizes sizes, Map<String, ShardFigures> shards) {
        static Count of(Snapshot state, List<Shard> shards) {
            return new Count(
                    Sizes.of(state),
                    shards.stream().collect(Collectors.toMap(Shard::name, shard -> ShardFigures.of(shard, state))));
        }
    }

    private final Node node;
    private final Ledger ledger;
    private final Catalogs catalogs;
    private @Nullable Count last;
    private long dueAt;
    private boolean hadShards;

    Census(Node node, Ledger ledger, Catalogs catalogs) {
        this.node = node;
        this.ledger = ledger;
        this.catalogs = catalogs;
    }

    Sizes sizes() {
        return last == null ? Sizes.of(ledger.newestState()) : last.sizes();
    }

    /** For each shard of the node's own group. */
    List<ShardFigures> shards(Catalog catalog) {
        return ownShardsIn(catalog).stream()
                .map(shard -> figuresOf(shard).with(node.counters().updatesOf(shard.name())))
                .toList();
    }

    /** Only a leader reports its shards. */
    void turn(boolean leads) {
        Snapshot state = ledger.newestState();
        if (!state.hasPagesOnDisk()) {
            last = null;
        } else if (node.now() >= dueAt || (leads && !hadShards && dueAt < Long.MAX_VALUE)) {
            Catalog catalog = leads ? catalogs.of(state) : null;
            List<Shard> shards = catalog == null ? List.of() : ownShardsIn(catalog);
            hadShards = leads;
            dueAt = Long.MAX_VALUE;
            node.host().pageWorker().submit(() -> Count.of(state, shards), count -> {
                last = count;
                dueAt = node.now() + PERIOD_MICROS;
            });
        }
    }

    private ShardFigures figuresOf(Shard shard) {
        ShardFigures counted = last == null ? null : last.shards().get(shard.name());
        return counted != null ? counted : ShardFigures.of(shard, ledger.newestState());
    }

    private List<Shard> ownShardsIn(Catalog catalog) {
        return catalog.shards().stream()
                .filter(shard -> shard.group() == node.group())
                .toList();
    }
}
