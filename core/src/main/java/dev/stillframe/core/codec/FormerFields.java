package dev.stillframe.core.codec;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fields that one version's records lack, and other versions have had in the same places. Stored bytes have only tags, so
 * this gives them the names that an operator sees and types: {@code User.credit}, or {@code User.0x1a2b3c} where no version on
 * record has the tag.
 */
public final class FormerFields {
    private static final String TAG_PREFIX = "0x";
    private static final Pattern TAG = Pattern.compile(TAG_PREFIX + "[0-9a-f]{6}");
    private static final Pattern NAME = Pattern.compile("\\p{javaJavaIdentifierStart}\\p{javaJavaIdentifierPart}*\\.("
            + TAG + "|\\p{javaJavaIdentifierStart}\\p{javaJavaIdentifierPart}*)");

    /**
     * A field that holds data, and that a record lacks.
     *
     * @param whyKept why it cannot be erased, if it cannot
     */
    public record Lacked(String name, @Nullable String whyKept) {
        public boolean isNamed() {
            return !isTag(fieldOf(name));
        }
    }

    private record Former(String name, String kind) {}

    /** One version of a record. */
    private record Declaration(String className, List<String> fieldNames) {
        static Declaration of(TypeShape.Place record) {
            return new Declaration(record.recordName(), record.names());
        }
    }

    /** Whether another version's record is the one that an operator has named. */
    private enum Kinship {
        SAME,
        OTHER,
        UNKNOWN
    }

    /**
     * The classes that have been in one record's places, itself among them.
     *
     * @param runningHolders by a field's name, those that have it there in the running version
     */
    private record Lineage(
            Set<String> classes, Map<String, Set<String>> runningHolders, Set<Declaration> declarations) {
        static Lineage of(RecordCodec record) {
            return new Lineage(new HashSet<>(Set.of(record.type.getName())), new HashMap<>(), new HashSet<>());
        }
    }

    private final Map<RecordCodec, Map<Integer, Former>> byTag = new HashMap<>();

    /** Each of this version's records, with those that other versions have had in its places. */
    private final Map<RecordCodec, Lineage> lineages = new HashMap<>();

    /** Takes in the types that other versions have stored where this one has {@code reader}, newest first. */
    public void add(Codec reader, List<TypeShape> writers) {
        TypeShape.codecsIn(reader).stream()
                .filter(RecordCodec.class::isInstance)
                .forEach(record -> lineages.computeIfAbsent((RecordCodec) record, Lineage::of));
        for (TypeShape writer : writers) {
            writer.pairRecords(reader, (place, record) -> {
                Lineage lineage = lineages.computeIfAbsent(record, Lineage::of);
                lineage.classes().add(place.recordName());
                lineage.declarations().add(Declaration.of(place));
                for (String name : place.names()) {
                    String kind = Objects.requireNonNull(place.part(name)).kind();
                    int tag = Component.tagOf(name, kind);
                    if (record.fieldAt(tag) == null) {
                        byTag.computeIfAbsent(record, _ -> new HashMap<>()).putIfAbsent(tag, new Former(name, kind));
                    }
                }
            });
        }
    }

    /** Takes in the type that the running version stores where this one has {@code reader}. */
    public void addRunning(Codec reader, Codec running) {
        TypeShape.of(running).pairRecords(reader, (place, record) -> {
            Map<String, Set<String>> holders =
                    lineages.computeIfAbsent(record, Lineage::of).runningHolders();
            for (String name : place.names()) {
                holders.computeIfAbsent(name, _ -> new HashSet<>()).add(place.recordName());
            }
        });
    }

    public List<Lacked> lackedIn(Codec reader, byte[] bytes) {
        return StoredFields.unknownIn(reader, bytes).stream()
                .map(this::describe)
                .toList();
    }

    /** What erases a field from a type's values. Null if no record in the type has had it. */
    public @Nullable Erasure erasure(Codec reader, String name) {
        return Erasure.of(name, reader, record -> tagsOf(record, name));
    }

    /**
     * What erases a field from a table or a method that this version lacks. Null if none of its records is known to be the named one.
     *
     * @param shapes its types, newest first
     */
    public @Nullable Erasure erasureFromLeft(List<TypeShape> shapes, String name) {
        TypeShape last = lastWith(shapes, name);
        if (last == null) {
            return null;
        }
        List<TypeShape.Place> certain = last.records().stream()
                .filter(record -> shapes.stream()
                        .flatMap(shape -> last.counterpartsOf(record, shape))
                        .noneMatch(other -> mayBeAnother(other, record, name)))
                .toList();
        return erasureFrom(last, certain, name, Set.of(Kinship.SAME));
    }

    /** Whether another class, which has been in a record's place, may have stored a field of its own under that name. One with no name on record counts as another. */
    private boolean mayBeAnother(TypeShape.Place other, TypeShape.Place record, String name) {
        return !other.recordName().equals(record.recordName())
                && mayHold(other, fieldOf(name))
                && kinship(Declaration.of(other), name) != Kinship.SAME;
    }

    /**
     * What finds a field wherever this version has no code to look for it, in each record that may be the named one. They erase nothing.
     *
     * @param reader this version's type in the place of {@code shapes}, if it has the table or the method
     */
    public List<Erasure> searches(@Nullable Codec reader, List<TypeShape> shapes, String name) {
        TypeShape read = reader == null ? null : TypeShape.of(reader);
        return shapes.stream()
                .flatMap(shape -> Stream.ofNullable(erasureFrom(
                        shape,
                        read == null ? shape.records() : shape.recordsBeyond(read),
                        name,
                        Set.of(Kinship.SAME, Kinship.UNKNOWN))))
                .toList();
    }

    /**
     * Whether a key may hold a field. Its layout names no class and no tag, and the named record may since have changed in any way. So
     * every record in it counts that may have the field.
     */
    public static boolean mayBeInKey(String layout, String name) {
        String field = fieldOf(name);
        return RecordKey.namesIn(layout).anyMatch(names -> isTag(field) || names.contains(field));
    }

    private static @Nullable TypeShape lastWith(List<TypeShape> shapes, String name) {
        return shapes.stream()
                .filter(shape -> shape.records().stream().anyMatch(record -> mayHold(record, fieldOf(name))))
                .findFirst()
                .orElse(null);
    }

    /** A field that is known only by its tag may be older than every version on record. */
    private static boolean mayHold(TypeShape.Place record, String field) {
        return isTag(field) || record.part(field) != null;
    }

    private static int tagIn(TypeShape.Place record, String field) {
        return isTag(field)
                ? Integer.decode(field)
                : Component.tagOf(
                        field, Objects.requireNonNull(record.part(field)).kind());
    }

    private @Nullable Erasure erasureFrom(
            TypeShape shape, List<TypeShape.Place> records, String name, Set<Kinship> wanted) {
        String field = fieldOf(name);
        List<TypeShape.Place> picked = records.stream()
                .filter(record -> mayHold(record, field) && wanted.contains(kinship(Declaration.of(record), name)))
                .toList();
        return picked.isEmpty() ? null : Erasure.of(name, shape, picked, record -> tagIn(record, field));
    }

    /**
     * A class is the named record only if it is that record's own, or has the field in its place in the running version. It must have
     * been in that place with these very fields, and no record that keeps the field may stem from it. An earlier class in that place, or
     * any other with the same simple name, may be it or not.
     */
    private Kinship kinship(Declaration declared, String name) {
        String className = declared.className();
        String field = fieldOf(name);
        boolean same = false;
        boolean related = className.isEmpty();
        boolean namesake = false;
        boolean livesOn = false;
        for (Map.Entry<RecordCodec, Lineage> each : lineages.entrySet()) {
            RecordCodec record = each.getKey();
            Lineage lineage = each.getValue();
            if (has(record, field)) {
                livesOn |= lineage.classes().contains(className);
            } else if (isOf(record, name)) {
                same |= lineage.declarations().contains(declared)
                        && (record.type.getName().equals(className)
                                || lineage.runningHolders()
                                        .getOrDefault(field, Set.of())
                                        .contains(className));
                related |= lineage.classes().contains(className);
                namesake |= lineage.classes().stream()
                        .map(FormerFields::simpleNameOf)
                        .anyMatch(simpleNameOf(className)::equals);
            }
        }
        if (same && !livesOn && !className.isEmpty()) {
            return Kinship.SAME;
        }
        return related || (namesake && !livesOn) ? Kinship.UNKNOWN : Kinship.OTHER;
    }

    private static String simpleNameOf(String className) {
        return className.substring(Math.max(className.lastIndexOf('.'), className.lastIndexOf('$')) + 1);
    }

    /** Why a name cannot be that of a field to erase, whatever other versions have had. {@code stored} are all of a jar's stored types. */
    public static @Nullable String whyNotErasable(String name, List<Codec> stored) {
        if (!NAME.matcher(name).matches()) {
            return "name a record and one of its fields, such as User.credit";
        }
        List<RecordCodec> records = stored.stream()
                .flatMap(codec -> TypeShape.codecsIn(codec).stream())
                .filter(codec -> codec instanceof RecordCodec record && isOf(record, name))
                .map(RecordCodec.class::cast)
                .toList();
        if (records.isEmpty()) {
            return "no table or message of this jar has a record named " + name.substring(0, name.indexOf('.'));
        }
        return records.stream().allMatch(record -> has(record, fieldOf(name)))
                ? "this jar still has that field; remove it from the record first"
                : null;
    }

    private SortedSet<Integer> tagsOf(RecordCodec record, String name) {
        String field = fieldOf(name);
        SortedSet<Integer> tags = new TreeSet<>();
        if (!isOf(record, name) || has(record, field)) {
            return tags;
        }
        if (isTag(field)) {
            tags.add(Integer.decode(field));
        }
        byTag.getOrDefault(record, Map.of()).forEach((tag, former) -> {
            if (former.name().equals(field)) {
                tags.add(tag);
            }
        });
        return tags;
    }

    private Lacked describe(StoredFields.Unknown unknown) {
        RecordCodec record = unknown.record();
        Former former = byTag.getOrDefault(record, Map.of()).get(unknown.tag());
        String field = former == null ? "%s%06x".formatted(TAG_PREFIX, unknown.tag()) : former.name();
        String whyKept = unknown.inKey() ? "the fields of a key cannot change" : null;
        for (Component namesake : record.fields()) {
            if (former != null && namesake.name().equals(field)) {
                whyKept = Comparison.retyping(former.kind(), namesake.codec().kind);
            }
        }
        return new Lacked(record.type.getSimpleName() + "." + field, whyKept);
    }

    private static boolean has(RecordCodec record, String field) {
        return isTag(field)
                ? record.fieldAt(Integer.decode(field)) != null
                : record.fieldNames().contains(field);
    }

    private static boolean isTag(String field) {
        return TAG.matcher(field).matches();
    }

    private static boolean isOf(RecordCodec record, String name) {
        return name.startsWith(record.type.getSimpleName() + ".");
    }

    private static String fieldOf(String name) {
        return name.substring(name.indexOf('.') + 1);
    }
}
