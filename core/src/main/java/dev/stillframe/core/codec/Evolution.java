package dev.stillframe.core.codec;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a {@link Comparison} of two versions of a type cannot see: constructors, and the data of earlier versions. */
public final class Evolution {
    private final Predicate<Class<?>> hasOwnConstructor;
    private final Map<Codec, Boolean> constructing = new ConcurrentHashMap<>();
    private final Map<Codec, Boolean> comparing = new ConcurrentHashMap<>();

    /** @param hasOwnConstructor whether a record's constructor does more than keep its arguments */
    public Evolution(Predicate<Class<?>> hasOwnConstructor) {
        this.hasOwnConstructor = hasOwnConstructor;
    }

    /**
     * Whether a reader could fail on bytes that another version reads, or misread them, although their comparison found
     * nothing. It may run a constructor or an {@code equals}, or read a part that the other skips, and that a still older version wrote.
     */
    public boolean mayRefuse(Codec reader, Codec other) {
        return runsConstructors(reader)
                || comparesMembers(reader)
                || !TypeShape.of(reader).equals(TypeShape.of(other));
    }

    /** The keys of a map are a set too. */
    public static boolean holdsSetOfRecords(Codec codec) {
        return holds(codec, part -> part instanceof SetCodec set && set.members.item instanceof RecordCodec);
    }

    public boolean comparesMembers(Codec codec) {
        return comparing.computeIfAbsent(
                codec, _ -> holds(codec, part -> part instanceof SetCodec set && set.hasOwnEquals()));
    }

    /** Whether reading a value can run service code. Any thread may ask. */
    public boolean runsConstructors(Codec codec) {
        Boolean known = constructing.get(codec);
        return known != null ? known : constructing.computeIfAbsent(codec, _ -> holds(codec, this::runsConstructor));
    }

    /** Whether one type reads all of another's values as they are. A box reads its primitive. */
    public static boolean readsAll(Codec reader, Codec writer) {
        return writer.isPrimitive()
                ? reader.type == writer.type
                : reader.cannotRead(writer).isEmpty();
    }

    /** {@link Codec#conflictsWith}, less the fields that were removed while others were added. */
    public static List<String> retypings(Codec reader, Codec writer) {
        return Comparison.of(reader, writer).retypings();
    }

    public boolean mayRefuse(KeyCodec reader) {
        return runsConstructors(reader.value);
    }

    /**
     * Tries each record that has new fields on what the writer would make of it. This runs constructors, and what the
     * writer has really stored is no guide: it goes on writing until it is replaced.
     */
    public List<String> missingFields(Codec reader, Codec writer) {
        return Comparison.of(reader, writer).changes().stream()
                .filter(change -> runsConstructor(change.reader()))
                .flatMap(change -> Stream.ofNullable(whyRequired(change)))
                .toList();
    }

    /** A constructor may refuse an example for other reasons, so only a refusal that the new fields cure counts. */
    private static @Nullable String whyRequired(Comparison.Change change) {
        for (int flavour = 0; flavour < Examples.FLAVOURS; flavour++) {
            @Nullable Object[] components = Examples.components(change.reader(), flavour);
            if (refusal(change.reader(), components) != null) {
                continue;
            }
            change.added().forEach(field -> components[field.index()] = field.absent());
            Throwable refusal = refusal(change.reader(), components);
            if (refusal != null && Examples.of(change.writer(), flavour) != null) {
                return change.path() + ": its constructor refuses a value without "
                        + change.added().stream().map(Component::name).toList() + " ("
                        + refusal.getClass().getSimpleName()
                        + "), but the other version's values have zero, null or empty there; accept that";
            }
        }
        return null;
    }

    private static @Nullable Throwable refusal(RecordCodec record, @Nullable Object[] components) {
        try {
            record.access.make(components);
            return null;
        } catch (Throwable e) {
            return Examples.asRefusal(e);
        }
    }

    private boolean runsConstructor(Codec codec) {
        return codec instanceof RecordCodec && hasOwnConstructor.test(codec.type);
    }

    /** Whether a constructor can get at a {@code byte[]}, which it could change in place. */
    public boolean givesBytesToAConstructor(Codec root) {
        return holds(root, codec -> runsConstructor(codec) && holds(codec, BytesCodec.class::isInstance));
    }

    /** Whether a value can have, at any depth, a record of a class that passes a test. */
    public static boolean holdsRecord(Codec root, Predicate<Class<?>> test) {
        return holds(root, codec -> codec instanceof RecordCodec && test.test(codec.type));
    }

    /** The simple names of all such records, in order. */
    public static List<String> recordsIn(Codec root, Predicate<Class<?>> test) {
        return within(root).stream()
                .filter(codec -> codec instanceof RecordCodec && test.test(codec.type))
                .map(codec -> codec.type.getSimpleName())
                .distinct()
                .sorted()
                .toList();
    }

    private static boolean holds(Codec root, Predicate<Codec> test) {
        return within(root).stream().anyMatch(test);
    }

    /** A codec, and its parts at every depth. */
    private static Set<Codec> within(Codec root) {
        Set<Codec> seen = new HashSet<>(List.of(root));
        for (var next = new ArrayDeque<>(seen); !next.isEmpty(); ) {
            next.removeFirst().parts().stream().filter(seen::add).forEach(next::add);
        }
        return seen;
    }
}
