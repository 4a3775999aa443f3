package dev.stillframe.cluster;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Plans moves that even out the groups. A group's burden is its share of the updates, of the bytes, and to a lesser degree
 * of the shards, and each move is the one that most lowers the sum of their squares. Reads count for nothing, since readers
 * serve them wherever a shard lies.
 */
public final class Balance {
    /** Less than this is no burden, however it is spread. */
    private static final double LEAST_UPDATES_PER_SECOND = 200;

    private static final double LEAST_BYTES = 16 << 20;
    private static final double WEIGHT_OF_COUNT = 0.5;

    /** A move must gain this much, in squares of one group's even share, or noise in the rates would keep shards moving. */
    private static final double LEAST_GAIN = 0.005;

    /** One step of a plan. */
    public record Step(String shard, int from, int to) {}

    private final List<ToDoubleFunction<ShardLoad>> shares;
    private final List<Integer> groups;
    private final Map<Integer, double[]> burdens = new HashMap<>();

    private Balance(List<ShardLoad> shards, List<Integer> groups) {
        double updates = Math.max(
                LEAST_UPDATES_PER_SECOND,
                shards.stream().mapToDouble(ShardLoad::updatesPerSecond).sum());
        double bytes = Math.max(
                LEAST_BYTES, shards.stream().mapToDouble(ShardLoad::bytes).sum());
        this.shares = List.of(
                shard -> shard.updatesPerSecond() / updates,
                shard -> shard.bytes() / bytes,
                _ -> WEIGHT_OF_COUNT / shards.size());
        this.groups = groups;
        shards.forEach(shard -> shift(shard, shard.group(), 1));
    }

    /** Each shard moves once at most. Those that lie outside {@code groups} all do. */
    public static List<Step> plan(List<ShardLoad> shards, List<Integer> groups) {
        var balance = new Balance(shards, groups);
        List<ShardLoad> unmoved = new ArrayList<>(shards);
        List<Step> steps = new ArrayList<>();
        for (ShardLoad next = balance.best(unmoved); next != null; next = balance.best(unmoved)) {
            int to = balance.bestGroupFor(next);
            balance.shift(next, next.group(), -1);
            balance.shift(next, to, 1);
            unmoved.remove(next);
            steps.add(new Step(next.shard(), next.group(), to));
        }
        return steps;
    }

    private @Nullable ShardLoad best(List<ShardLoad> shards) {
        List<ShardLoad> forced =
                shards.stream().filter(shard -> !groups.contains(shard.group())).toList();
        return (forced.isEmpty() ? shards : forced)
                .stream()
                        .map(shard -> Map.entry(shard, gain(shard, bestGroupFor(shard))))
                        .filter(move ->
                                !forced.isEmpty() || move.getValue() > LEAST_GAIN / groups.size() / groups.size())
                        .max(Map.Entry.comparingByValue())
                        .map(Map.Entry::getKey)
                        .orElse(null);
    }

    private int bestGroupFor(ShardLoad shard) {
        return groups.stream()
                .max(Comparator.comparingDouble(group -> gain(shard, group)))
                .orElseThrow();
    }

    private double gain(ShardLoad shard, int to) {
        double gain = 0;
        for (int kind = 0; kind < shares.size(); kind++) {
            double share = shares.get(kind).applyAsDouble(shard);
            gain += 2 * share * (burdenOf(shard.group())[kind] - burdenOf(to)[kind] - share);
        }
        return gain;
    }

    private void shift(ShardLoad shard, int group, int sign) {
        for (int kind = 0; kind < shares.size(); kind++) {
            burdenOf(group)[kind] += sign * shares.get(kind).applyAsDouble(shard);
        }
    }

    private double[] burdenOf(int group) {
        return burdens.computeIfAbsent(group, _ -> new double[shares.size()]);
    }
}
