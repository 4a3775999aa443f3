package dev.stillframe.core.codec;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the rows that a run seems to have moved by deleting them and making like records elsewhere. Those would lose their
 * unknown fields, and nothing shows for sure that they should have them.
 */
public final class DeletedRecords {
    /** A value as it is stored or sent. */
    public record Encoded(Codec codec, byte[] bytes) {}

    private record Field(int tag, ByteBuffer value) {}

    private DeletedRecords() {}

    /** The tags of the unknown fields that are in doubt. */
    public static Set<Integer> doubtful(List<Encoded> deleted, List<Encoded> placed) {
        Map<RecordCodec, List<StoredValue>> gone = new HashMap<>();
        for (Encoded row : deleted) {
            StoredValue value = UnknownFields.withUnknown(row.codec(), row.bytes());
            if (value != null && value.record != null) {
                gone.computeIfAbsent(value.record, _ -> new ArrayList<>()).add(value);
            }
        }
        Set<Integer> tags = new HashSet<>();
        gone.forEach((record, rows) -> {
            List<StoredValue> heirs = likeThose(record, rows, placed);
            if (!heirs.isEmpty()) {
                Set<Integer> kept = unknownTags(heirs);
                unknownTags(rows).stream().filter(tag -> !kept.contains(tag)).forEach(tags::add);
            }
        });
        return tags;
    }

    /** The records, at any depth, of which at least half of the values are those of the rows. */
    private static List<StoredValue> likeThose(RecordCodec record, List<StoredValue> rows, List<Encoded> placed) {
        Set<Field> old = rows.stream().flatMap(row -> fieldsOf(record, row)).collect(Collectors.toSet());
        return placed.stream()
                .flatMap(value -> withParts(StoredValue.of(value.codec(), value.bytes())))
                .filter(value -> value.record == record
                        && 2 * fieldsOf(record, value).filter(old::contains).count()
                                >= record.byTag().size())
                .toList();
    }

    private static Set<Integer> unknownTags(List<StoredValue> values) {
        return values.stream().flatMapToInt(StoredValue::unknownTags).boxed().collect(Collectors.toSet());
    }

    private static Stream<Field> fieldsOf(RecordCodec record, StoredValue value) {
        return record.byTag().stream().map(field -> new Field(field.tag(), value.fieldBytes(field.tag())));
    }

    private static Stream<StoredValue> withParts(StoredValue value) {
        return Stream.concat(Stream.of(value), value.parts.values().stream().flatMap(DeletedRecords::withParts));
    }
}
