package dev.stillframe.core.codec;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The account of the values that one run finds in unknown fields, and of those that it leaves. Nothing in a new record
 * says which old one it stands for. So a value is in doubt if it is gone, and the run has made any record of its type. A copy
 * elsewhere may be only a history. So it is in doubt too if it has left its field, and such a record has taken no other's place.
 */
public final class HiddenValues {
    private record Value(Class<?> record, int tag, ByteBuffer bytes) {}

    /** @param route the tags of the fields that lead from the row to the value's record */
    private record Located(Value value, String route) {}

    /** How many more copies the run has taken out of rows than it has stored or sent. */
    private final Map<Value, Integer> taken = new HashMap<>();

    private final Set<Value> received = new HashSet<>();
    private final Set<Value> left = new HashSet<>();

    /** Those that are no longer in the field of a row, or in the message, where they were. */
    private final Set<Value> displaced = new HashSet<>();

    private final Set<Class<?>> made = new HashSet<>();
    private final Set<Class<?>> madeWithoutPlace = new HashSet<>();

    /** Notes a row that is deleted or overwritten. */
    public void take(Codec codec, byte @Nullable [] row) {
        forEach(codec, row, value -> taken.merge(value, 1, Integer::sum));
    }

    /** Notes the message that the run uses up. A row may have the same value already. */
    public void receive(Codec codec, byte[] bytes) {
        forEach(codec, bytes, received::add);
        displaced.addAll(received);
    }

    /** Notes what has become of a row, which is null if it stays deleted. */
    public void replace(Codec codec, byte @Nullable [] before, byte @Nullable [] after) {
        Map<Located, Integer> stayed = new HashMap<>();
        locate(codec, after, found -> stayed.merge(found, 1, Integer::sum));
        locate(codec, before, found -> {
            if (stayed.merge(found, -1, Integer::sum) < 0) {
                displaced.add(found.value());
            }
        });
    }

    /** @param placed whether it has taken the unknown fields of the record whose place it has */
    void noteMade(Class<?> record, boolean placed) {
        made.add(record);
        if (!placed) {
            madeWithoutPlace.add(record);
        }
    }

    /** Notes what is stored or sent. */
    public void leave(Codec codec, byte[] bytes) {
        forEach(codec, bytes, value -> {
            taken.merge(value, -1, Integer::sum);
            left.add(value);
        });
    }

    public Set<Integer> doubtfulTags() {
        Set<Value> gone = new HashSet<>(received);
        gone.removeAll(left);
        taken.forEach((value, copies) -> {
            if (copies > 0) {
                gone.add(value);
            }
        });
        return Stream.concat(
                        gone.stream().filter(value -> made.contains(value.record())),
                        displaced.stream().filter(value -> madeWithoutPlace.contains(value.record())))
                .map(Value::tag)
                .collect(Collectors.toSet());
    }

    private static void forEach(Codec codec, byte @Nullable [] bytes, Consumer<Value> action) {
        locate(codec, bytes, found -> action.accept(found.value()));
    }

    private static void locate(Codec codec, byte @Nullable [] bytes, Consumer<Located> action) {
        StoredValue whole = bytes == null ? null : UnknownFields.withUnknown(codec, bytes);
        if (whole != null) {
            locate(whole, "", action);
        }
    }

    private static void locate(StoredValue stored, String route, Consumer<Located> action) {
        RecordCodec record = stored.record;
        if (record != null) {
            stored.unknown.forEach((tag, field) -> action.accept(
                    new Located(new Value(record.type, tag, ByteBuffer.wrap(field.toBytes(true))), route)));
        }
        stored.parts.forEach((label, part) -> locate(part, record == null ? route : route + "." + label, action));
    }
}
