package dev.stillframe.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Chooses the part of each table's rows that is their shard key, from what the groups' samples allow. */
public final class ShardKeys {
    /** A part is believed once chance would have put its values in their shards less than once in this many times. */
    private static final double ODDS = 10_000;

    private ShardKeys() {}

    /**
     * @param surveys one from each group that has a shard of the service
     * @param given the operator's choices, by table
     */
    public static SortedMap<String, String> choose(
            String service, List<JsonNode> surveys, Map<String, String> given, boolean merging) {
        int shards = surveys.getFirst().path("holders").size();
        Map<String, Map<String, Integer>> tables = new TreeMap<>();
        surveys.forEach(survey -> survey.path("tables")
                .forEachEntry((table, parts) -> parts.forEachEntry((part, values) -> tables.computeIfAbsent(
                                table, _ -> new LinkedHashMap<>())
                        .merge(part, values.asInt(), (some, more) -> some == 0 || more == 0 ? 0 : some + more))));
        SortedMap<String, String> chosen = new TreeMap<>(given);
        List<String> problems = new ArrayList<>();
        tables.forEach((table, parts) -> {
            List<String> fitting = parts.keySet().stream()
                    .filter(part -> parts.getOrDefault(part, 0) > 0)
                    .toList();
            List<String> usable = fitting.stream()
                    .filter(part -> !merging || part.startsWith("key"))
                    .toList();
            String name = service + "." + table;
            if (fitting.isEmpty()) {
                problems.add(
                        name
                                + ": no part of its rows picks the shard that they are in, so it may be an index or a total that each shard keeps for itself."
                                + " Deploy a version that keeps each row's shard key in the row. Or leave the number of shards, and spread them with `stillframe balance`");
            } else if (usable.isEmpty()) {
                problems.add(
                        name
                                + ": its shard key is in its values, so rows of two shards may have the same key, and cannot be merged");
            } else if (given.containsKey(table) && !usable.contains(given.get(table))) {
                problems.add(name + ": its shard key cannot be " + given.get(table) + ", only "
                        + String.join(" or ", usable));
            } else if (!given.containsKey(table)) {
                usable.stream()
                        .filter(part -> Math.pow(shards, parts.getOrDefault(part, 0)) >= ODDS)
                        .findFirst()
                        .ifPresentOrElse(
                                part -> chosen.put(table, part),
                                () -> problems.add(
                                        name + ": has too few rows to show its shard key. If you know it, add "
                                                + usable.stream()
                                                        .map(part -> "--key " + table + "=" + part)
                                                        .collect(Collectors.joining(" or "))));
            }
        });
        if (!problems.isEmpty()) {
            throw new ClusterException(service + " cannot be resharded safely:\n" + String.join("\n", problems));
        }
        return chosen;
    }
}
