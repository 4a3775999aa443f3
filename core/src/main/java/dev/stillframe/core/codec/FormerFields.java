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
            return !TAG.matcher(fieldOf(name)).matches();
        }
    }

    private record Former(String name, String kind) {}

    /** Whether another version's record is the one that an operator has named. */
    private enum Kinship {
        SAME,
        OTHER,
        UNKNOWN
    }

    private final Map<RecordCodec, Map<Integer, Former>> byTag = new HashMap<>();

    /** By this version's name of a record, what other versions have called the records in its places. */
    private final Map<String, Set<String>> formerNames = new HashMap<>();

    private final Set<RecordCodec> records = new HashSet<>();

    /** Takes in the types that other versions have stored where this one has {@code reader}. */
    public void add(Codec reader, List<TypeShape> writers) {
        TypeShape.codecsIn(reader).stream()
                .filter(RecordCodec.class::isInstance)
                .forEach(record -> records.add((RecordCodec) record));
        for (TypeShape writer : writers) {
            writer.pairRecords(reader, (place, record) -> {
                formerNames
                        .computeIfAbsent(record.type.getSimpleName(), _ -> new HashSet<>())
                        .add(place.recordName());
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
        return erasureFrom(shapes, name, Kinship.SAME);
    }

    /** The same for its records that may or may not be the named one. It only serves to find their data. */
    public @Nullable Erasure doubtfulErasureFromLeft(List<TypeShape> shapes, String name) {
        return erasureFrom(shapes, name, Kinship.UNKNOWN);
    }

    private @Nullable Erasure erasureFrom(List<TypeShape> shapes, String name, Kinship wanted) {
        String field = fieldOf(name);
        for (TypeShape shape : shapes) {
            List<TypeShape.Place> holders = shape.records().stream()
                    .filter(record -> record.part(field) != null)
                    .toList();
            if (!holders.isEmpty()) {
                List<TypeShape.Place> picked = holders.stream()
                        .filter(record -> kinship(record.recordName(), name) == wanted)
                        .toList();
                return picked.isEmpty() ? null : Erasure.of(name, shape, picked, field);
            }
        }
        return null;
    }

    private Kinship kinship(String recordName, String name) {
        if (recordName.isEmpty()) {
            return Kinship.UNKNOWN;
        }
        String named = name.substring(0, name.indexOf('.'));
        if (!recordName.equals(named)
                && !formerNames.getOrDefault(named, Set.of()).contains(recordName)) {
            return Kinship.OTHER;
        }
        boolean mayLiveOn = records.stream()
                .filter(record -> has(record, fieldOf(name)))
                .map(record -> record.type.getSimpleName())
                .anyMatch(keeper -> keeper.equals(recordName)
                        || formerNames.getOrDefault(keeper, Set.of()).contains(recordName));
        return mayLiveOn ? Kinship.UNKNOWN : Kinship.SAME;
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
        if (TAG.matcher(field).matches()) {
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
        return TAG.matcher(field).matches()
                ? record.fieldAt(Integer.decode(field)) != null
                : record.fieldNames().contains(field);
    }

    private static boolean isOf(RecordCodec record, String name) {
        return name.startsWith(record.type.getSimpleName() + ".");
    }

    private static String fieldOf(String name) {
        return name.substring(name.indexOf('.') + 1);
    }
}
