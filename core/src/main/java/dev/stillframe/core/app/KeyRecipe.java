package dev.stillframe.core.app;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** How constructors alter a shard key: digests of their code, by the path to each part that they do. */
record KeyRecipe(Map<String, Set<String>> parts) {
    static KeyRecipe of(List<List<String>> lists) {
        Map<String, Set<String>> parts = new TreeMap<>();
        lists.forEach(part -> parts.put(part.getFirst(), Set.copyOf(part.subList(1, part.size()))));
        return new KeyRecipe(parts);
    }

    /** Each path with its digests, in the same order everywhere. */
    List<List<String>> toLists() {
        return new TreeMap<>(parts)
                .entrySet().stream()
                        .map(part -> Stream.concat(
                                        Stream.of(part.getKey()),
                                        part.getValue().stream().sorted())
                                .toList())
                        .toList();
    }

    /** Whether each argument of another version gives the key that it gives there. */
    boolean includes(KeyRecipe other) {
        return parts.keySet().equals(other.parts.keySet())
                && other.parts.entrySet().stream()
                        .allMatch(part ->
                                parts.getOrDefault(part.getKey(), Set.of()).containsAll(part.getValue()));
    }
}
