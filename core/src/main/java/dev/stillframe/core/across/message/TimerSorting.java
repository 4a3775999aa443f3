package dev.stillframe.core.across.message;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Shard;
import dev.stillframe.core.group.ledger.PlatformRow;
import dev.stillframe.core.group.state.Rows;
import dev.stillframe.core.group.state.WritableRows;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A group's row while it hands a resharded service's timers to their new shards, soonest first. That begins when the
 * resharding is decided, so no timer is ever kept twice, and no shard moves until it is over.
 *
 * @param before how many shards the service had
 * @param next the timers before this place are with their new shards, and only those may be sent
 */
public record TimerSorting(String service, int before, int after, Timer.Place next) {
    private static final byte[] KEY = PlatformRow.TIMER_SORTING.key().toBytes();

    public static @Nullable TimerSorting of(Rows state) {
        byte[] row = state.get(KEY);
        if (row == null) {
            return null;
        }
        Decoder in = new Decoder(row);
        return new TimerSorting(
                in.string(),
                in.below(Integer.MAX_VALUE), // Release 0.6.0 stored merges from any number.
                in.below(Homes.MOST_SHARDS + 1),
                new Timer.Place(in.varint(), in.varint()));
    }

    /** Writes nothing if this group has no timer of the service. */
    public static void begin(WritableRows state, String service, int before, int after) {
        var sorting = new TimerSorting(service, before, after, Timer.Place.FIRST);
        if (!sorting.sources(state).isEmpty()) {
            sorting.reached(state, Timer.Place.FIRST);
        }
    }

    /** Cancels a shard's timer, also if that still lies with a shard from which it came. */
    public static boolean cancel(WritableRows state, Shard shard, long id) {
        if (Timer.cancel(state, shard.name(), id)) {
            return true;
        }
        TimerSorting sorting = of(state);
        if (sorting == null || !sorting.service.equals(shard.service().name())) {
            return false;
        }
        int step = Math.min(sorting.before, sorting.after);
        return IntStream.iterate(shard.index() % step, index -> index < sorting.before, index -> index + step)
                .anyMatch(index -> Timer.cancel(state, Shard.nameOf(sorting.service, index), id));
    }

    /** Whether a shard of this name is the service's, before or after. */
    public boolean covers(String shard) {
        int index = MergedQueues.indexOf(service, shard);
        return index >= 0 && index < Math.max(before, after);
    }

    /** The service's shards that have timers here. */
    public List<String> sources(Rows state) {
        return Timer.activeShards(state).stream().filter(this::covers).toList();
    }

    public void reached(WritableRows state, Timer.Place place) {
        Encoder row = new Encoder().string(service).varint(before).varint(after);
        state.put(KEY, row.varint(place.dueMicros()).varint(place.id()).toBytes());
    }

    public static void end(WritableRows state) {
        state.delete(KEY);
    }
}
