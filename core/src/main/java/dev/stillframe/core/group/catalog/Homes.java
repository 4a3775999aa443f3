package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.base.cluster.Topology;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.group.state.Rows;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/**
 * Where the shards that have ever moved now lie, and how many the resharded services have, as far as one group knows. Its word is final about the shards that it
 * names as its own. Of any other it names a group that had the shard at an earlier stamp, and whose epoch is no lower. So at
 * every frame, going from group to named group ends at one that has the shard's rows.
 */
public record Homes(SortedMap<String, Home> moved, SortedMap<String, Count> resharded) {
    public static final Homes NONE = new Homes(new TreeMap<>(), new TreeMap<>());
    public static final int MOST_SHARDS = 1_000;

    /** @param generation rises with each resharding of the service, and gives its tables new prefixes */
    public record Count(int shards, long generation) {}

    /** @param epoch rises with each move of the shard */
    public record Home(int group, long epoch) {}

    public static Homes read(Decoder in) {
        SortedMap<String, Home> moved = new TreeMap<>();
        for (int left = in.count(); left > 0; left--) {
            moved.put(in.string(), new Home(in.below(Topology.MOST_GROUPS), in.varint()));
        }
        SortedMap<String, Count> resharded = new TreeMap<>();
        for (int left = in.count(); left > 0; left--) {
            resharded.put(in.string(), new Count(1 + in.below(MOST_SHARDS), in.varint()));
        }
        return new Homes(moved, resharded);
    }

    public static Homes of(Rows state) {
        return Deployment.of(state.get(Deployment.key())).homes();
    }

    public Encoder write(Encoder out) {
        out.list(
                moved.entrySet(),
                (entry, _) -> out.string(entry.getKey())
                        .varint(entry.getValue().group())
                        .varint(entry.getValue().epoch()));
        return out.list(
                resharded.entrySet(),
                (entry, _) -> out.string(entry.getKey())
                        .varint(entry.getValue().shards() - 1L)
                        .varint(entry.getValue().generation()));
    }

    /** {@code otherwise} is for a shard that is not known to have moved. */
    public int groupOf(String shard, int otherwise) {
        Home home = moved.get(shard);
        return home == null ? otherwise : home.group();
    }

    public long epochOf(String shard) {
        Home home = moved.get(shard);
        return home == null ? 0 : home.epoch();
    }

    public Homes with(String shard, Home home) {
        SortedMap<String, Home> changed = new TreeMap<>(moved);
        changed.put(shard, home);
        return new Homes(changed, resharded);
    }

    public Homes with(String service, Count count) {
        SortedMap<String, Count> changed = new TreeMap<>(resharded);
        changed.put(service, count);
        return new Homes(moved, changed);
    }

    /** This word, with each later count of another's, and each later home that passes a test. */
    public Homes withLaterOf(Homes other, BiPredicate<String, Home> taken) {
        SortedMap<String, Home> homes = new TreeMap<>(moved);
        other.moved.forEach((shard, home) -> {
            if (home.epoch() > epochOf(shard) && taken.test(shard, home)) {
                homes.put(shard, home);
            }
        });
        SortedMap<String, Count> counts = new TreeMap<>(resharded);
        other.resharded.forEach((service, count) ->
                counts.merge(service, count, (old, _) -> old.generation() < count.generation() ? count : old));
        return new Homes(homes, counts);
    }

    public Count countOf(ServiceType service) {
        return resharded.getOrDefault(service.name(), new Count(service.shards(), 0));
    }

    public long generationOf(String service) {
        Count count = resharded.get(service);
        return count == null ? 0 : count.generation();
    }
}
