package dev.stillframe.cli;

import dev.stillframe.cluster.ShardLoad;
import dev.stillframe.core.base.cluster.Topology;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Shards' loads, for a person. */
final class ShardTable {
    private static final String ROW = "%-24s %-6s %10s %10s %12s %10s";
    private static final int FOREMOST = 3;

    private ShardTable() {}

    static String of(List<ShardLoad> shards) {
        return Stream.concat(
                        Stream.of(ROW.formatted("SHARD", "GROUP", "UPDATES/S", "READS/S", "ROWS", "MIB")),
                        shards.stream().map(ShardTable::row))
                .collect(Collectors.joining("\n"));
    }

    /** The few with the most updates, reads or bytes. */
    static List<ShardLoad> foremost(List<ShardLoad> shards) {
        return Stream.<ToDoubleFunction<ShardLoad>>of(
                        ShardLoad::updatesPerSecond, ShardLoad::readsPerSecond, ShardLoad::bytes)
                .flatMap(measure -> shards.stream()
                        .filter(shard -> measure.applyAsDouble(shard) > 0)
                        .sorted(Comparator.comparingDouble(measure).reversed())
                        .limit(FOREMOST))
                .distinct()
                .toList();
    }

    private static String row(ShardLoad shard) {
        return ROW.formatted(
                shard.shard(),
                Topology.groupName(shard.group()),
                Math.round(shard.updatesPerSecond()),
                Math.round(shard.readsPerSecond()),
                shard.rows(),
                String.format(Locale.ROOT, "%.1f", shard.bytes() / (double) (1 << 20)));
    }
}
