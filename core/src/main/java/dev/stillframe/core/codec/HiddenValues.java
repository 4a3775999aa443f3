package dev.stillframe.core.codec;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The account of the values that one run finds in unknown fields, and of those that it leaves. Nothing in a new record
 * says which old one it stands for. So a value is in doubt if it is gone, and the run has made any record of its type.
 */
public final class HiddenValues {
    private record Value(Class<?> record, int tag, ByteBuffer bytes) {}

    /** How many more copies the run has taken out of rows than it has stored or sent. */
    private final Map<Value, Integer> taken = new HashMap<>();

    private final Set<Value> received = new HashSet<>();
    private final Set<Value> left = new HashSet<>();

    /** Notes a row that is deleted or overwritten. */
    public void take(Codec codec, byte @Nullable [] row) {
        forEach(codec, row, value -> taken.merge(value, 1, Integer::sum));
    }

    /** Notes the message that the run uses up. A row may have the same value already. */
    public void receive(Codec codec, byte[] bytes) {
        forEach(codec, bytes, received::add);
    }

    /** Notes what is stored or sent. */
    public void leave(Codec codec, byte[] bytes) {
        forEach(codec, bytes, value -> {
            taken.merge(value, -1, Integer::sum);
            left.add(value);
        });
    }

    /** The tags of the values that are gone from records of some classes. */
    public Set<Integer> goneFrom(Set<Class<?>> records) {
        Set<Value> gone = new HashSet<>(received);
        gone.removeAll(left);
        taken.forEach((value, copies) -> {
            if (copies > 0) {
                gone.add(value);
            }
        });
        return gone.stream()
                .filter(value -> records.contains(value.record()))
                .map(Value::tag)
                .collect(Collectors.toSet());
    }

    private static void forEach(Codec codec, byte @Nullable [] bytes, Consumer<Value> action) {
        StoredValue whole = bytes == null ? null : UnknownFields.withUnknown(codec, bytes);
        if (whole != null) {
            forEach(whole, action);
        }
    }

    private static void forEach(StoredValue stored, Consumer<Value> action) {
        RecordCodec record = stored.record;
        if (record != null) {
            stored.unknown.forEach(
                    (tag, field) -> action.accept(new Value(record.type, tag, ByteBuffer.wrap(field.toBytes(true)))));
        }
        stored.parts.values().forEach(part -> forEach(part, action));
    }
}
