package dev.stillframe.core.group.catalog;

import dev.stillframe.api.Caller;
import dev.stillframe.core.app.ServiceType;
import java.util.List;
import java.util.stream.IntStream;

/** What no move changes about the shards of a service, by their numbers. The placements of one release share it. */
record ServiceShards(
        ServiceType service, Homes.Count count, Caller asCaller, List<String> names, List<long[]> prefixes) {
    static ServiceShards of(ServiceType service, Homes.Count count) {
        List<String> names = IntStream.range(0, count.shards())
                .mapToObj(index -> service.isSharded() ? Shard.nameOf(service.name(), index) : service.name())
                .toList();
        List<long[]> prefixes = names.stream()
                .map(name -> service.tables().stream()
                        .mapToLong(table -> Shard.prefixOf(name, count.generation(), table.identity()))
                        .toArray())
                .toList();
        return new ServiceShards(service, count, new Caller.Inside(service.name()), names, prefixes);
    }
}
