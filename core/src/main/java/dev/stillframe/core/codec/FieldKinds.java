package dev.stillframe.core.codec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells from a stored tag which kind a field had, where no record says so. It tries every kind, up to a collection of plain
 * values or records. One thread at a time uses this.
 */
public final class FieldKinds {
    private static final List<String> PRIMITIVES =
            List.of("boolean", "byte", "short", "int", "long", "float", "double", "char");

    private static final List<String> REFERENCES = Stream.concat(
                    Stream.of(
                            "Boolean",
                            "Byte",
                            "Short",
                            "Integer",
                            "Long",
                            "Float",
                            "Double",
                            "BigInteger",
                            "BigDecimal",
                            "String",
                            "byte[]",
                            "enum",
                            "record",
                            "sealed"),
                    Arrays.stream(Tuple.values()).map(tuple -> tuple.type.getSimpleName()))
            .toList();

    private final Map<String, Map<Integer, String>> byName = new HashMap<>();

    /** The kind that gives a field of this name this tag, if one does. */
    @Nullable
    String of(String name, int tag) {
        return byName.computeIfAbsent(name, FieldKinds::byTag).get(tag);
    }

    private static Map<Integer, String> byTag(String name) {
        List<String> kinds = new ArrayList<>(PRIMITIVES);
        for (String kind : REFERENCES) {
            kinds.addAll(List.of(kind, "Optional<" + kind + ">", "List<" + kind + ">", "Set<" + kind + ">"));
            REFERENCES.forEach(value -> kinds.add("Map<" + kind + ", " + value + ">"));
        }
        Map<Integer, String> byTag = new HashMap<>();
        kinds.forEach(kind -> byTag.put(Component.tagOf(name, kind), kind));
        return byTag;
    }
}
