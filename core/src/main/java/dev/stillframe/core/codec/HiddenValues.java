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
 * elsewhere may be only a history. So it is in doubt too if it has left its place, and such a record has taken no other's place.
 */
public final class HiddenValues {
    private record Value(Class<?> record, int tag, ByteBuffer bytes) {}

    /** @param place where in its row the value's record is. A list's items share one */
    private record Located(Value value, int place) {}

    /** From a place to one inside it, by a field's tag or a map's key. */
    private record Step(int from, Object by) {}

    /** Numbers the places from 1. The whole row is 0. */
    private final Map<Step, Integer> places = new HashMap<>();

    /** How many more copies the run has taken out of rows than it has stored or sent. */
    private final Map<Value, Integer> taken = new HashMap<>();

    private final Set<Value> received = new HashSet<>();
    private final Set<Value> left = new HashSet<>();

    /** Those that are no longer at the place in a row, or in the message, where they were. */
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

    private void forEach(Codec codec, byte @Nullable [] bytes, Consumer<Value> action) {
        locate(codec, bytes, found -> action.accept(found.value()));
    }

    private void locate(Codec codec, byte @Nullable [] bytes, Consumer<Located> action) {
        StoredValue whole = bytes == null ? null : UnknownFields.withUnknown(codec, bytes);
        if (whole != null) {
            locate(whole, 0, action);
        }
    }

    private void locate(StoredValue stored, int place, Consumer<Located> action) {
        RecordCodec record = stored.record;
        if (record != null) {
            stored.unknown.forEach((tag, field) -> action.accept(
                    new Located(new Value(record.type, tag, ByteBuffer.wrap(field.toBytes(true))), place)));
            stored.parts.forEach((tag, part) -> locate(part, inside(place, tag), action));
        } else if (stored.isMap) {
            stored.entries().forEach((key, part) -> locate(part, inside(place, key), action));
        } else {
            stored.parts.values().forEach(part -> locate(part, place, action));
        }
    }

    private int inside(int place, Object by) {
        return places.computeIfAbsent(new Step(place, by), _ -> places.size() + 1);
    }
}
