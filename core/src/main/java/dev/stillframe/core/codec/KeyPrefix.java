package dev.stillframe.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A key, or the first fields of one, as an operator writes it.
 *
 * @param bytes what the bytes of every such key start with
 * @param whole the key, unless fields were left out
 * @param leading the fields, if they were given as an array
 */
@SuppressWarnings("ArrayRecordComponent")
public record KeyPrefix(byte[] bytes, @Nullable Object whole, Object[] leading) {
    /**
     * This runs records' constructors.
     *
     * @param json a whole key, or for a record an array of its first fields
     * @throws BadValueException if it is neither
     */
    public static KeyPrefix of(KeyCodec key, byte[] json) {
        if (!(key.value instanceof RecordCodec record)
                || !new String(json, UTF_8).stripLeading().startsWith("[")) {
            Object whole = key.value.fromJson(json);
            return new KeyPrefix(key.toBytes(whole), whole, new Object[0]);
        }
        List<byte[]> given = JsonParts.elementsOf(json);
        List<Component> fields = record.fields();
        if (given.size() > fields.size()) {
            throw new BadValueException("the key has only the fields " + record.fieldNames());
        }
        Object[] leading = IntStream.range(0, given.size())
                .mapToObj(index -> valueOf(fields.get(index), given.get(index)))
                .toArray();
        var out = new Encoder();
        key.writePrefix(leading, out);
        byte[] bytes = out.toBytes();
        Object whole = given.size() == fields.size() ? key.read(new Decoder(bytes)) : null;
        return new KeyPrefix(whole == null ? bytes : key.toBytes(whole), whole, leading);
    }

    /** The same, of a key with all its fields. */
    public static Object wholeOf(KeyCodec key, byte[] json) {
        Object whole = of(key, json).whole;
        if (whole == null) {
            throw new BadValueException("give all of the fields " + key.value.fieldNames());
        }
        return whole;
    }

    private static @Nullable Object valueOf(Component field, byte[] json) {
        try {
            return field.codec().fromJson(json);
        } catch (BadValueException e) {
            throw e.inField(field.name());
        }
    }
}
