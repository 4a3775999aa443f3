package dev.stillframe.core.app;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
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
        return inEachPart(other, (own, others) -> digestsOf(own).containsAll(digestsOf(others)));
    }

    /** Whether each argument that both versions take gives the same key. Each may have enum constants that the other lacks. */
    boolean agreesWith(KeyRecipe other) {
        return includes(other) || other.includes(this) || inEachPart(other, KeyRecipe::differOnlyInConstants);
    }

    /** With the constants of another, with which it agrees. */
    KeyRecipe with(KeyRecipe other) {
        if (includes(other)) {
            return this;
        }
        if (other.includes(this)) {
            return other;
        }
        Map<String, Set<String>> all = new TreeMap<>(parts);
        other.parts.forEach((path, part) -> all.merge(path, part, KeyRecipe::union));
        return new KeyRecipe(all);
    }

    private boolean inEachPart(KeyRecipe other, BiPredicate<Set<String>, Set<String>> test) {
        return parts.keySet().equals(other.parts.keySet())
                && other.parts.entrySet().stream()
                        .allMatch(part -> test.test(parts.getOrDefault(part.getKey(), Set.of()), part.getValue()));
    }

    /** The code's digest has the empty name, so it must be the same too. A renamed enum's constants cannot be compared. */
    private static boolean differOnlyInConstants(Set<String> own, Set<String> others) {
        Set<String> all = union(own, others);
        return enumsOf(own).equals(enumsOf(others))
                && all.stream().map(KeyRecipe::nameOf).distinct().count() == all.size();
    }

    private static Set<String> enumsOf(Set<String> part) {
        return part.stream()
                .map(KeyRecipe::nameOf)
                .map(name -> name.substring(0, name.lastIndexOf('.') + 1))
                .collect(Collectors.toSet());
    }

    private static Set<String> union(Set<String> own, Set<String> others) {
        return Stream.concat(own.stream(), others.stream()).collect(Collectors.toSet());
    }

    /** A stored recipe may lack the names of its constants. */
    private static Set<String> digestsOf(Set<String> part) {
        return part.stream()
                .map(entry -> entry.substring(nameOf(entry).length()))
                .collect(Collectors.toSet());
    }

    private static String nameOf(String entry) {
        return entry.substring(0, entry.lastIndexOf('=') + 1);
    }
}
