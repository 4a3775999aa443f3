package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a type's bytes mean, in a form that can be stored and outlives its classes: the names and kinds of all its parts. */
public final class TypeShape {
    /** What a list's or a set's members, a map's values and an {@code Optional}'s content are called. */
    static final String CONTENT = "[]";

    static final String KEYS = "keys";

    /** @param parts the places of their nodes */
    private record Node(String kind, SortedMap<String, Integer> parts) {}

    /** One of the types in a shape. */
    record Place(TypeShape shape, int index) {
        String kind() {
            return shape.nodes.get(index).kind();
        }

        /** The binary name of a record's class. Empty for any other type, and in a shape from before cluster version 5. */
        String recordName() {
            return shape.recordNames.get(index);
        }

        /** Of a record's fields, or a sealed interface's subtypes. */
        List<String> names() {
            return List.copyOf(shape.nodes.get(index).parts().keySet());
        }

        @Nullable
        Place part(String name) {
            Integer part = shape.nodes.get(index).parts().get(name);
            return part == null ? null : new Place(shape, part);
        }

        /** Of a record. */
        Map<Integer, Place> fieldsByTag() {
            Map<Integer, Place> fields = new HashMap<>();
            shape.nodes.get(index).parts().forEach((name, part) -> {
                var field = new Place(shape, part);
                fields.put(Component.tagOf(name, field.kind()), field);
            });
            return fields;
        }
    }

    private record Counterparts(Place own, @Nullable Place other) {}

    /** The first is the type itself. */
    private final List<Node> nodes;

    /** One for each node. They say nothing of the bytes, so equal shapes may differ in them. */
    private final List<String> recordNames;

    private TypeShape(List<Node> nodes, List<String> recordNames) {
        this.nodes = nodes;
        this.recordNames = recordNames;
    }

    public static TypeShape of(Codec root) {
        List<Codec> codecs = codecsIn(root);
        Map<Codec, Integer> places = new HashMap<>();
        codecs.forEach(codec -> places.put(codec, places.size()));
        List<Node> nodes = new ArrayList<>();
        for (Codec codec : codecs) {
            SortedMap<String, Integer> parts = new TreeMap<>();
            partsOf(codec).forEach((name, part) -> parts.put(name, places.get(part)));
            nodes.add(new Node(codec.kind, parts));
        }
        return new TypeShape(
                nodes,
                codecs.stream()
                        .map(codec -> codec instanceof RecordCodec ? codec.type.getName() : "")
                        .toList());
    }

    /** The classes of some types and of all their parts, in an order that follows from their shapes. */
    public static List<Class<?>> classesIn(Codec... roots) {
        return Arrays.stream(roots)
                .flatMap(root -> codecsIn(root).stream())
                .<Class<?>>map(codec -> codec.type)
                .toList();
    }

    /** A type and all its parts, in the order of its shape's nodes. */
    static List<Codec> codecsIn(Codec root) {
        List<Codec> found = new ArrayList<>(List.of(root));
        Set<Codec> seen = new HashSet<>(found);
        for (int next = 0; next < found.size(); next++) {
            partsOf(found.get(next)).values().stream().filter(seen::add).forEach(found::add);
        }
        return found;
    }

    public static TypeShape read(Decoder in) {
        List<Node> unnamed = readNodes(in);
        return unnamed.isEmpty()
                ? new TypeShape(readNodes(in), in.list(Decoder::string))
                : new TypeShape(unnamed, Collections.nCopies(unnamed.size(), ""));
    }

    private static List<Node> readNodes(Decoder in) {
        return in.list(_ -> {
            var node = new Node(in.string(), new TreeMap<>());
            for (int left = in.count(); left > 0; left--) {
                node.parts().put(in.string(), in.below(Integer.MAX_VALUE));
            }
            return node;
        });
    }

    /** It begins with an empty list, where a shape with no names has its nodes. */
    public void write(Encoder out) {
        out.varint(0)
                .list(
                        nodes,
                        (node, _) -> out.string(node.kind())
                                .list(
                                        node.parts().entrySet(),
                                        (part, _) -> out.string(part.getKey()).varint(part.getValue())));
        out.list(recordNames, (name, _) -> out.string(name));
    }

    /**
     * Why another version would take these values for something else, as it would a number for a string. Null if it would not. The
     * kinds of a record's fields are in their tags, so only the outermost can be mistaken.
     */
    public @Nullable String misreadBy(Codec reader) {
        return root().kind().equals(reader.kind)
                ? null
                : reader.type.getSimpleName() + ": " + Comparison.retyping(root().kind(), reader.kind);
    }

    /** One reason for each field of another version that has the tag of a different field in the same place, and so would take its data. */
    public List<String> tagsReusedBy(Codec reader) {
        List<String> reasons = new ArrayList<>();
        pairRecords(reader, (place, record) -> {
            for (String name : place.names()) {
                String kind = Objects.requireNonNull(place.part(name)).kind();
                Component field = record.fieldAt(Component.tagOf(name, kind));
                if (field != null
                        && !(field.name().equals(name) && field.codec().kind.equals(kind))) {
                    reasons.add(record.type.getSimpleName() + "." + field.name()
                            + ": has the same hash as the former field " + name
                            + ", and would be given its data; choose another name");
                }
            }
        });
        return reasons;
    }

    Place root() {
        return new Place(this, 0);
    }

    List<Place> records() {
        return IntStream.range(0, nodes.size())
                .mapToObj(index -> new Place(this, index))
                .filter(place -> place.kind().equals("record"))
                .toList();
    }

    /** Those of its records that can lie where another version of the type has nothing, as in a subtype which that lacks. */
    List<Place> recordsBeyond(TypeShape other) {
        Set<Counterparts> all = new HashSet<>();
        match(root(), other.root(), all);
        return records().stream()
                .filter(record -> all.contains(new Counterparts(record, null)))
                .toList();
    }

    /** The records that another version of the type has where this has one of its own. */
    Stream<Place> counterpartsOf(Place record, TypeShape other) {
        Set<Counterparts> all = new HashSet<>();
        match(root(), other.root(), all);
        return other.records().stream().filter(each -> all.contains(new Counterparts(record, each)));
    }

    private static void match(Place own, @Nullable Place other, Set<Counterparts> all) {
        Place alike = other != null && other.kind().equals(own.kind()) ? other : null;
        if (all.add(new Counterparts(own, alike))) {
            for (String name : own.names()) {
                match(Objects.requireNonNull(own.part(name)), alike == null ? null : alike.part(name), all);
            }
        }
    }

    /** Whether it is equal to another, and its records have the same names too. */
    public boolean isSameAs(TypeShape other) {
        return equals(other) && recordNames.equals(other.recordNames);
    }

    /** Visits each of its records with the record that another version of the type has in its place. */
    void pairRecords(Codec other, BiConsumer<Place, RecordCodec> visitor) {
        pair(root(), other, new HashSet<>(), visitor);
    }

    private static void pair(Place place, Codec other, Set<List<Object>> seen, BiConsumer<Place, RecordCodec> visitor) {
        if (!place.kind().equals(other.kind) || !seen.add(List.of(place.index(), other))) {
            return;
        }
        if (other instanceof RecordCodec record) {
            visitor.accept(place, record);
        }
        partsOf(other).forEach((name, part) -> {
            Place inside = place.part(name);
            if (inside != null) {
                pair(inside, part, seen, visitor);
            }
        });
    }

    private static SortedMap<String, Codec> partsOf(Codec codec) {
        SortedMap<String, Codec> parts = new TreeMap<>();
        switch (codec) {
            case RecordCodec record -> record.fields().forEach(field -> parts.put(field.name(), field.codec()));
            case SealedCodec sealed ->
                sealed.parts().forEach(variant -> parts.put(variant.type.getSimpleName(), variant));
            case MapCodec map -> parts.putAll(Map.of(KEYS, map.key, CONTENT, map.value));
            case SetCodec set -> parts.put(CONTENT, set.members.item);
            case ListCodec list -> parts.put(CONTENT, list.item);
            case OptionalCodec optional -> parts.put(CONTENT, optional.content);
            default -> {}
        }
        return parts;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof TypeShape shape && nodes.equals(shape.nodes);
    }

    @Override
    public int hashCode() {
        return nodes.hashCode();
    }
}
