package dev.stillframe.core.codec;

import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fields that make up a shard key, which constructors must keep as a client gave them. A call's shard then follows from its
 * JSON alone, and is the same in every version of the code.
 */
public final class KeptKey {
    /** For an argument with no shard key. */
    public static final KeptKey NONE = new KeptKey();

    private final IdentityHashMap<RecordCodec, List<Component>> fields = new IdentityHashMap<>();

    private KeptKey() {}

    /** One field of a record, or the whole value if the field's name is empty. */
    public static KeptKey of(Codec holder, String field) {
        var key = new KeptKey();
        key.add(holder, field);
        return key;
    }

    private void add(Codec holder, String name) {
        if (holder instanceof RecordCodec record && !fields.containsKey(record)) {
            List<Component> parts = record.fields().stream()
                    .filter(field -> name.isEmpty() || field.name().equals(name))
                    .toList();
            fields.put(record, parts);
            parts.forEach(part -> add(part.codec(), ""));
        }
    }

    /** @throws BadValueException if a record's constructor has altered what it was given of the key */
    void check(RecordCodec record, @Nullable Object[] given, Object made) {
        for (Component field : fields.getOrDefault(record, List.of())) {
            Object kept = record.access.get(made, field.index());
            if (!areEqual(field.codec(), given[field.index()], kept)) {
                throw new BadValueException("the constructor of " + record.title + " changes this shard key, which it"
                                + " must keep as it is given. Send the key in its final form, and deploy a constructor"
                                + " that only checks it")
                        .inField(field.name());
            }
        }
    }

    /** A record's {@code equals} is service code. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean areEqual(Codec codec, @Nullable Object given, @Nullable Object kept) {
        if (given == kept || given == null || kept == null) {
            return given == kept;
        }
        return codec instanceof RecordCodec
                ? Arrays.equals(codec.toBytes(given), codec.toBytes(kept))
                : given.equals(kept);
    }
}
