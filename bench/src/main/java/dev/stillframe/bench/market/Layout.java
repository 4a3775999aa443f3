package dev.stillframe.bench.market;

import dev.stillframe.bench.draw.Mixer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Which shard holds a key, and which group hosts a shard. */
public final class Layout {
    private final int groups;
    private final int spread;
    private final long[] salts = new long[Service.values().length];

    /** By service, the group of each of its shards. */
    private final int[][] homes = new int[Service.values().length][];

    /** As a new cluster of so many groups has it. */
    public Layout(int groups, int spread) {
        this(groups, spread, Map.of(), Map.of());
    }

    private Layout(int groups, int spread, Map<String, Integer> moved, Map<String, Integer> resharded) {
        this.groups = groups;
        this.spread = spread;
        int place = 0;
        for (Service service : Service.values()) {
            int first = place;
            salts[service.ordinal()] = service.label().hashCode() * Mixer.GOLDEN;
            homes[service.ordinal()] = IntStream.range(
                            0, resharded.getOrDefault(service.label(), service.shards(spread)))
                    .map(number -> moved.getOrDefault(new Shard(service, number).name(), (first + number) % groups))
                    .toArray();
            place += service.shards(spread);
        }
    }

    /** With these shards in other groups than at first, and these services with other numbers of shards. */
    public Layout changed(Map<String, Integer> moved, Map<String, Integer> resharded) {
        return new Layout(groups, spread, moved, resharded);
    }

    /** Those that the cluster began with. */
    public int groups() {
        return groups;
    }

    public int spread() {
        return spread;
    }

    public List<Shard> shards() {
        return Arrays.stream(Service.values())
                .flatMap(service ->
                        IntStream.range(0, homes[service.ordinal()].length).mapToObj(i -> new Shard(service, i)))
                .toList();
    }

    public Shard shardOf(Service service, int key) {
        return new Shard(
                service, Math.floorMod(Mixer.mix(key + salts[service.ordinal()]), homes[service.ordinal()].length));
    }

    public int groupOf(Shard shard) {
        return homes[shard.service().ordinal()][shard.number()];
    }

    /** The group of the first shard of the service with this name. */
    public int firstGroupOf(String service) {
        return groupOf(new Shard(Service.named(service).orElseThrow(), 0));
    }

    public int groupOf(Service service, int key) {
        return groupOf(shardOf(service, key));
    }
}
