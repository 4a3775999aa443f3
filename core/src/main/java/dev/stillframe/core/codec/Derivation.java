package dev.stillframe.core.codec;

import dev.stillframe.api.Added;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Builds the codecs that one type needs. They are kept apart until all are whole, so that a refusal leaves no trace. */
final class Derivation {
    /** Bounds the recursion over a chain of distinct types. */
    private static final int MAX_OPEN_TYPES = 200;

    /** The most that a method handle can give a constructor. */
    private static final int MOST_FIELD_SLOTS = 253;

    private final Map<ClosedType, Codec> known;
    private final Map<ClosedType, Codec> made = new HashMap<>();
    private final @Nullable ServiceCode code;
    private int open;

    Derivation(Map<ClosedType, Codec> known, @Nullable ServiceCode code) {
        this.code = code;
        this.known = known;
    }

    /** @param path the fields that lead to the type, for messages */
    Codec of(ClosedType type, String path) throws UnsupportedTypeException {
        Codec codec = known.getOrDefault(type, made.get(type));
        if (codec != null) {
            return codec;
        }
        if (++open > MAX_OPEN_TYPES) {
            throw unsupported(type, "", "it lies more than " + MAX_OPEN_TYPES + " types deep");
        }
        codec = derive(type, path);
        open--;
        // A recursive type comes round to its containers while they are being built, and the first one made must stay.
        return Objects.requireNonNullElse(made.putIfAbsent(type, codec), codec);
    }

    /** Spreads {@link Codec#isShareable} from the parts to all that hold them, and returns the new codecs. */
    Map<ClosedType, Codec> finish() {
        for (boolean changed = true; changed; ) {
            changed = false;
            for (Codec codec : made.values()) {
                for (Codec part : codec.parts()) {
                    changed |= codec.needs(part.copying());
                }
            }
        }
        return made;
    }

    private Codec derive(ClosedType type, String path) throws UnsupportedTypeException {
        Class<?> raw = type.raw();
        if (type.wasInt()) {
            if (raw != long.class && raw != Long.class) {
                throw new UnsupportedTypeException(
                        "@WasInt " + type, path, "put the mark on a long or a Long, as in List<@WasInt Long>");
            }
            return IntegerCodec.widened(raw);
        }
        if (raw.isRecord()) {
            return record(type, path);
        }
        if (raw.isEnum()) {
            return new EnumCodec(raw);
        }
        if (raw.isInterface() && raw.isSealed()) {
            return sealed(type, path);
        }
        return switch (raw.getTypeName()) {
            case "void", "java.lang.Void" -> new VoidCodec();
            case "boolean", "java.lang.Boolean" -> new BooleanCodec(raw);
            case "byte", "java.lang.Byte" -> new IntegerCodec(raw, Byte.BYTES);
            case "short", "java.lang.Short" -> new IntegerCodec(raw, Short.BYTES);
            case "int", "java.lang.Integer" -> new IntegerCodec(raw, Integer.BYTES);
            case "long", "java.lang.Long" -> new IntegerCodec(raw, Long.BYTES);
            case "float", "java.lang.Float", "double", "java.lang.Double" -> new FloatCodec(raw);
            case "java.math.BigInteger", "java.math.BigDecimal" -> new BigNumberCodec(raw);
            case "java.lang.String" -> new StringCodec();
            case "byte[]" -> new BytesCodec();
            case "java.util.Optional" -> optional(type, path);
            case "java.util.List" -> new ListCodec(of(type.arguments().getFirst(), path));
            case "java.util.Set" -> {
                ListCodec members = listOf(type.arguments().getFirst(), path);
                yield new SetCodec(members, KeyCodec.of(members.item, path, 0), code);
            }
            case "java.util.Map" ->
                new MapCodec(
                        (SetCodec) of(ClosedType.of(Set.class, type.arguments().getFirst()), path),
                        listOf(type.arguments().getLast(), path));
            default -> {
                Tuple tuple = Tuple.of(raw);
                if (tuple == null) {
                    throw unsupported(type, path, substituteFor(raw));
                }
                yield new TupleCodec(raw, tuple);
            }
        };
    }

    private ListCodec listOf(ClosedType item, String path) throws UnsupportedTypeException {
        return (ListCodec) of(ClosedType.of(List.class, item), path);
    }

    private Codec optional(ClosedType type, String path) throws UnsupportedTypeException {
        ClosedType content = type.arguments().getFirst();
        if (content.raw() == Optional.class) {
            throw unsupported(type, path, "JSON has one kind of null, so put the inner Optional in a record");
        }
        return new OptionalCodec(of(content, path));
    }

    private Codec record(ClosedType type, String path) throws UnsupportedTypeException {
        if (type.raw().getModule().isNamed()) {
            throw unsupported(type, path, "use a record of the application's own");
        }
        int slots = Arrays.stream(type.raw().getRecordComponents())
                .mapToInt(field -> field.getType() == long.class || field.getType() == double.class ? 2 : 1)
                .sum();
        if (slots > MOST_FIELD_SLOTS) {
            throw unsupported(
                    type,
                    path,
                    "a record may have at most " + MOST_FIELD_SLOTS
                            + " fields, where a long or a double counts twice, so put some in a record of their own");
        }
        RecordCodec codec = new RecordCodec(
                type.raw(),
                type.toString(),
                code != null && code.hasOwnConstructor(type.raw()),
                code != null && code.hasOwnEquals(type.raw()));
        made.put(type, codec);
        List<Component> fields = new ArrayList<>();
        Map<Integer, String> tags = new HashMap<>();
        for (RecordComponent component : type.raw().getRecordComponents()) {
            String name = component.getName();
            String fieldPath = (path.isEmpty() ? type.toString() : path) + "." + name;
            ClosedType fieldType = ClosedType.of(component.getGenericType(), type.variables(), fieldPath)
                    .markedAs(component.getAnnotatedType());
            Component field = Component.of(
                    fields.size(), name, of(fieldType, fieldPath), component.isAnnotationPresent(Added.class));
            String rival = tags.put(field.tag(), name);
            if (rival != null) {
                throw unsupported(
                        type, path, "the names " + rival + " and " + name + " have the same hash, so rename the newer");
            }
            fields.add(field);
        }
        codec.define(fields, !type.arguments().isEmpty());
        if (code != null && code.mayKeepComparator(type.raw()) && codec.plainDepth() >= Codec.NOT_PLAIN) {
            codec.needs(Codec.Copying.SINCE_VERSION_5);
        }
        return codec;
    }

    private Codec sealed(ClosedType type, String path) throws UnsupportedTypeException {
        Map<String, ClosedType> variants = new LinkedHashMap<>();
        findVariants(type, path, variants);
        SealedCodec codec = new SealedCodec(type.raw(), List.copyOf(variants.keySet()));
        made.put(type, codec);
        for (ClosedType variant : variants.values()) {
            codec.define((RecordCodec) of(variant, path));
        }
        return codec;
    }

    private static void findVariants(ClosedType type, String path, Map<String, ClosedType> found)
            throws UnsupportedTypeException {
        Class<?> raw = type.raw();
        if (raw.isInterface() && raw.isSealed()) {
            for (Class<?> subtype : raw.getPermittedSubclasses()) {
                findVariants(type.narrowTo(subtype, path), path, found);
            }
            return;
        }
        if (!raw.isRecord()) {
            throw unsupported(type, path, "a sealed interface may permit only records and other sealed interfaces");
        }
        if (Arrays.stream(raw.getRecordComponents()).anyMatch(c -> c.getName().equals(SealedCodec.DISCRIMINATOR))) {
            throw unsupported(type, path, "rename its field \"type\", which in JSON names the subtype");
        }
        ClosedType rival = found.put(raw.getSimpleName(), type);
        if (rival != null && rival.raw() != raw) {
            throw unsupported(type, path, "rename it, since " + rival.raw().getName() + " has the same simple name");
        }
    }

    private static String substituteFor(Class<?> raw) {
        if (Map.class.isAssignableFrom(raw)) {
            return "declare it as a Map";
        }
        if (Set.class.isAssignableFrom(raw)) {
            return "declare it as a Set";
        }
        if (raw.isArray() || Iterable.class.isAssignableFrom(raw)) {
            return "declare it as a List";
        }
        if (raw.getName().matches("java\\.time\\..*|java\\.util\\.(Date|Calendar)")) {
            return "use Instant, LocalDate, OffsetDateTime or Duration, and a String for the name of a time zone";
        }
        return "use a record, an enum, or a sealed interface of records";
    }

    private static UnsupportedTypeException unsupported(ClosedType type, String path, String advice) {
        return new UnsupportedTypeException(type.raw().getTypeName(), path, advice);
    }
}
