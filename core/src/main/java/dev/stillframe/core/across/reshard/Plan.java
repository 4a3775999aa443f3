package dev.stillframe.core.across.reshard;

import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.catalog.Homes;
import dev.stillframe.core.group.catalog.Shard;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * One resharding, as every group is told it.
 *
 * @param id the stamp at which it began, which becomes the service's generation
 * @param holders the group of each of the old shards. The first decides
 * @param keys for each table that has rows, the {@link RowKey} that holds their shard key
 * @param groups all that take part
 */
public record Plan(
        String service,
        long id,
        int shards,
        List<Integer> holders,
        SortedMap<String, String> keys,
        List<Integer> groups) {
    static Plan read(Decoder in) {
        var plan = new Plan(
                in.string(), in.i64(), in.below(Homes.MOST_SHARDS + 1), readGroups(in), readKeys(in), readGroups(in));
        if (plan.shards == 0 || plan.holders.isEmpty()) {
            throw new MalformedException("a service cannot have no shards");
        }
        return plan;
    }

    public static SortedMap<String, String> readKeys(Decoder in) {
        SortedMap<String, String> keys = new TreeMap<>();
        in.list(_ -> Map.entry(in.string(), in.string())).forEach(key -> keys.put(key.getKey(), key.getValue()));
        return keys;
    }

    public static Encoder writeKeys(SortedMap<String, String> keys, Encoder out) {
        return out.list(keys.entrySet(), (key, _) -> out.string(key.getKey()).string(key.getValue()));
    }

    private static List<Integer> readGroups(Decoder in) {
        return in.list(_ -> in.below(Topology.MOST_GROUPS));
    }

    Encoder write(Encoder out) {
        out.string(service).i64(id).varint(shards).list(holders, (group, _) -> out.varint(group));
        return writeKeys(keys, out).list(groups, (group, _) -> out.varint(group));
    }

    int coordinator() {
        return holders.getFirst();
    }

    boolean merges() {
        return shards < holders.size();
    }

    /** Whether a shard of this name is the service's, before or after. */
    public boolean covers(String shard) {
        String index = shard.startsWith(service + "-") ? shard.substring(service.length() + 1) : "";
        return index.matches("\\d{1,9}") && Integer.parseInt(index) < Math.max(shards, holders.size());
    }

    /** The new shards among which an old one's rows end up. */
    IntStream heirsOf(int index) {
        return IntStream.iterate(index % shards, heir -> heir < shards, heir -> heir + holders.size());
    }

    Homes appliedTo(Homes before) {
        Homes after = before.with(service, new Homes.Count(shards, id));
        for (int index = 0; index < shards; index++) {
            after = after.with(Shard.nameOf(service, index), new Homes.Home(holders.get(index % holders.size()), id));
        }
        return after;
    }
}
