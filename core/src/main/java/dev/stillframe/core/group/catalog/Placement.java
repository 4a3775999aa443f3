package dev.stillframe.core.group.catalog;

import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.ServiceType;
import dev.stillframe.core.sandbox.ThreadCount;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A loaded release, and its shards. They lie round-robin over the founding groups, but for those that have moved. */
public final class Placement {
    private final Release release;
    private final Program program;
    private final int groups;
    private final Homes homes;

    /** By shard. The placements of one release share these. */
    private final Map<String, ThreadCount> calls;

    /** By service, for the count that it last had. They share these too, so that a move copies little. */
    private final Map<String, ServiceShards> unmoved;

    /** By {@link ServiceType#firstSlot}, since every call looks here. */
    private final Shard[][] shards;

    public Placement(Release release, Program program, int groups) {
        this(release, program, groups, Homes.NONE, new ConcurrentHashMap<>(), new ConcurrentHashMap<>());
    }

    private Placement(
            Release release,
            Program program,
            int groups,
            Homes homes,
            Map<String, ThreadCount> calls,
            Map<String, ServiceShards> unmoved) {
        this.release = release;
        this.program = program;
        this.groups = groups;
        this.homes = homes;
        this.calls = calls;
        this.unmoved = unmoved;
        this.shards = new Shard
                [program.services().stream().mapToInt(ServiceType::shards).sum()][];
        for (ServiceType service : program.services()) {
            Homes.Count count = homes.countOf(service);
            ServiceShards all = unmoved.compute(
                    service.name(),
                    (_, known) ->
                            known != null && known.count().equals(count) ? known : ServiceShards.of(service, count));
            shards[service.firstSlot()] = IntStream.range(0, count.shards())
                    .mapToObj(index -> new Shard(this, all, index, groups, homes))
                    .toArray(Shard[]::new);
        }
    }

    /** The same code, with its shards as one group believes them to be. */
    public Placement with(Homes believed) {
        return believed.equals(homes) ? this : new Placement(release, program, groups, believed, calls, unmoved);
    }

    public Release release() {
        return release;
    }

    public Homes homes() {
        return homes;
    }

    public Program program() {
        return program;
    }

    public List<Shard> shardsOf(ServiceType service) {
        return Collections.unmodifiableList(Arrays.asList(shards[service.firstSlot()]));
    }

    public int countOf(ServiceType service) {
        return shards[service.firstSlot()].length;
    }

    public Shard shard(ServiceType service, int index) {
        return shards[service.firstSlot()][index];
    }

    public Stream<Shard> shards() {
        return program.services().stream().flatMap(service -> shardsOf(service).stream());
    }

    /** Every name that picks one of its services or shards in a URL. */
    public Stream<String> names() {
        return shards().flatMap(shard -> Stream.of(shard.name(), shard.service().name()))
                .distinct();
    }

    ThreadCount callsOf(String shard) {
        return calls.computeIfAbsent(shard, _ -> new ThreadCount());
    }
}
