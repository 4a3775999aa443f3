package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.codec.TypeShape.Place;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a type would get wrong, without failing, in bytes that its earlier versions wrote: a number of another kind
 * reads as garbage, and a field that was retyped or renamed as zero. It runs no service code.
 *
 * <p>Each version was checked in this way when it was deployed, so the newest that had a part says what is stored there.
 */
public final class Misreading {
    private final Decoder in;
    private final FieldKinds kinds;
    private final boolean rollback;

    private Misreading(byte[] bytes, FieldKinds kinds, boolean rollback) {
        this.kinds = kinds;
        this.in = new Decoder(bytes);
        this.rollback = rollback;
    }

    /**
     * Null if there is nothing, or if the bytes make no sense to the reader, which then fails on them.
     *
     * @param writers the earlier versions that are on record, newest first
     * @param rollback whether the reader has run before
     */
    public static @Nullable String of(
            Codec reader, byte[] bytes, List<TypeShape> writers, FieldKinds kinds, boolean rollback) {
        List<Place> past = writers.stream().map(TypeShape::root).toList();
        String path = reader.type.getSimpleName();
        if (!past.isEmpty() && !past.getFirst().kind().equals(reader.kind)) {
            return changed(path, past.getFirst().kind(), reader);
        }
        try {
            String reason =
                    new Misreading(bytes, kinds, rollback).inValue(reader, alike(past.stream(), reader), false, 0);
            return reason == null ? null : path + reason;
        } catch (MalformedException | BadValueException unreadable) {
            return null;
        }
    }

    /** @param inKey whether it is a set's member or a map's key, which cannot do without any of its fields */
    private @Nullable String inValue(Codec codec, List<Place> past, boolean inKey, int depth) {
        int length = Codec.decodeLength(in);
        int end = in.position() + Math.max(0, length);
        String reason = length <= 0
                ? null
                : switch (codec) {
                    case RecordCodec record -> inRecord(record, past, end, inKey, depth);
                    case SealedCodec sealed -> {
                        RecordCodec variant = sealed.readVariant(in, length);
                        yield inRecord(
                                variant, partsOf(past, variant.type.getSimpleName(), variant), end, false, depth);
                    }
                    case OptionalCodec optional ->
                        inValue(optional.content, partsOf(past, TypeShape.CONTENT, optional.content), false, depth);
                    case ListCodec list -> inItems(list.item, past, TypeShape.CONTENT, false, depth);
                    case SetCodec set -> inItems(set.members.item, past, TypeShape.CONTENT, true, depth);
                    case MapCodec map -> inMap(map, past, depth);
                    default -> null;
                };
        in.skip(end - in.position());
        return reason;
    }

    private @Nullable String inMap(MapCodec map, List<Place> past, int depth) {
        Codec.decodeLength(in);
        String reason = inItems(map.key, past, TypeShape.KEYS, true, depth);
        if (reason != null) {
            return reason;
        }
        Codec.decodeLength(in);
        return inItems(map.value, past, TypeShape.CONTENT, false, depth);
    }

    private @Nullable String inItems(Codec item, List<Place> containers, String part, boolean inKey, int depth) {
        List<Place> past = partsOf(containers, part, item);
        for (int left = in.count(); left > 0; left--) {
            String reason = inValue(item, past, inKey, Walk.inside(depth));
            if (reason != null) {
                return "[]" + reason;
            }
        }
        return null;
    }

    private @Nullable String inRecord(RecordCodec record, List<Place> past, int end, boolean inKey, int depth) {
        while (in.position() < end) {
            int tag = StoredValue.readTag(in);
            Component field = record.fieldAt(tag);
            String reason;
            if (field == null) {
                reason = ofUnknown(record, past, tag, inKey);
                in.skip(Math.max(0, Codec.decodeLength(in)));
            } else {
                Codec codec = field.codec();
                List<Place> inside = codec instanceof ScalarCodec ? List.of() : partsOf(past, field.name(), codec);
                reason = inValue(codec, inside, inKey, Walk.inside(depth));
                reason = reason == null ? null : "." + field.name() + reason;
            }
            if (reason != null) {
                return reason;
            }
        }
        return null;
    }

    /** A stored field that the record lacks is fine if it was merely removed. */
    private @Nullable String ofUnknown(RecordCodec record, List<Place> past, int tag, boolean inKey) {
        for (Component field : record.fields()) {
            Place recorded = named(past, field.name()).findFirst().orElse(null);
            String kind = null;
            if (recorded != null) {
                kind = Component.tagOf(field.name(), recorded.kind()) == tag ? recorded.kind() : null;
            } else if (past.stream().allMatch(version -> nameOf(tag, version) == null)) {
                // It is older than the record of its types, or has come with its record from another table.
                kind = kinds.of(field.name(), tag, in);
            }
            if (kind != null) {
                return changed("." + field.name(), kind, field.codec());
            }
        }
        if (past.isEmpty()) {
            return rollback
                    ? null
                    : ": it has a field that this version lacks, and no record says which;"
                            + " first deploy the jar that wrote it";
        }
        Place newest = past.getFirst();
        String removed = nameOf(tag, newest);
        if (removed == null) {
            return null;
        }
        if (inKey) {
            return ": the fields of a key cannot change, and it lacks " + removed;
        }
        List<String> added = record.fieldNames().stream()
                .filter(name -> newest.part(name) == null)
                .toList();
        // Two fields that were each added to a version with neither are not one, unless renames may lead between them.
        boolean unrelated = rollback
                && past.stream()
                        .anyMatch(version -> version.part(removed) == null
                                && added.stream().allMatch(name -> version.part(name) == null))
                && Collections.disjoint(possibleNames(removed, record, past), added);
        return added.isEmpty() || unrelated ? null : ": " + Comparison.renaming(List.of(removed), added);
    }

    private static @Nullable String nameOf(int tag, Place record) {
        return record.names().stream()
                .filter(name -> Component.tagOf(
                                name, Objects.requireNonNull(record.part(name)).kind())
                        == tag)
                .findAny()
                .orElse(null);
    }

    /** A rename goes by way of a version with both names. A field that the reader and the newest writer share is no such name. */
    private static Set<String> possibleNames(String field, RecordCodec reader, List<Place> past) {
        Set<String> shared = new HashSet<>(reader.fieldNames());
        shared.retainAll(past.getFirst().names());
        Set<String> names = new HashSet<>(Set.of(field));
        for (int known = 0; known < names.size(); ) {
            known = names.size();
            for (Place version : past) {
                if (!Collections.disjoint(version.names(), names)) {
                    names.addAll(version.names());
                    names.removeAll(shared);
                }
            }
        }
        return names;
    }

    private static List<Place> partsOf(List<Place> wholes, String name, Codec reader) {
        return alike(named(wholes, name), reader);
    }

    private static Stream<Place> named(List<Place> wholes, String name) {
        return wholes.stream().flatMap(whole -> Stream.ofNullable(whole.part(name)));
    }

    private static List<Place> alike(Stream<Place> past, Codec reader) {
        return past.filter(place -> place.kind().equals(reader.kind)).toList();
    }

    private static String changed(String path, String kind, Codec reader) {
        return path + ": " + Comparison.retyping(kind, reader.kind);
    }
}
