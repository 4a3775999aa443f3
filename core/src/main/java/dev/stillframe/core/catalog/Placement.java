package dev.stillframe.core.catalog;

import dev.stillframe.core.app.Program;
import dev.stillframe.core.app.ServiceType;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A loaded release, and its shards. They lie round-robin over the founding groups, but for those that have moved. */
public final class Placement {
    private final Release release;
    private final Program program;
    private final IdentityHashMap<ServiceType, List<Shard>> shards = new IdentityHashMap<>();

    public Placement(Release release, Program program, int groups) {
        this.release = release;
        this.program = program;
        for (ServiceType service : program.services()) {
            shards.put(
                    service,
                    IntStream.range(0, service.shards())
                            .mapToObj(index -> new Shard(this, service, index, groups))
                            .toList());
        }
    }

    private Placement(Placement same, Homes homes) {
        this.release = same.release;
        this.program = same.program;
        for (ServiceType service : program.services()) {
            shards.put(
                    service,
                    same.shardsOf(service).stream()
                            .map(shard -> new Shard(this, shard, homes))
                            .toList());
        }
    }

    /** The same code, with its shards where one group believes them to be. */
    public Placement with(Homes homes) {
        return shards().allMatch(shard -> shard.group() == homes.groupOf(shard.name(), shard.firstGroup()))
                ? this
                : new Placement(this, homes);
    }

    public Release release() {
        return release;
    }

    public Program program() {
        return program;
    }

    public List<Shard> shardsOf(ServiceType service) {
        return Objects.requireNonNull(shards.get(service));
    }

    public Stream<Shard> shards() {
        return program.services().stream().flatMap(service -> shardsOf(service).stream());
    }

    /** Every name that picks one of its services or shards in a URL. */
    public Stream<String> names() {
        return shards().flatMap(shard -> Stream.of(shard.name(), shard.service().name()))
                .distinct();
    }
}
