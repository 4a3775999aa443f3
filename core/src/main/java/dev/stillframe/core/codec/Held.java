package dev.stillframe.core.codec;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A part of a value, and its bytes. */
record Held(Codec codec, Object value, StoredValue stored) {
    void forEachRecord(Consumer<Held> action) {
        if (stored.record != null) {
            action.accept(this);
        }
        nextRecords().forEach(part -> part.forEachRecord(action));
    }

    /** The records in it that no other record in it holds, in order. */
    Stream<Held> nextRecords() {
        return parts().values().stream().flatMap(Held::outermost);
    }

    /** Itself if it is a record, or else those. */
    Stream<Held> outermost() {
        return stored.record != null ? Stream.of(this) : nextRecords();
    }

    /** Those that are not null, by tag or by place. */
    Map<Integer, Held> parts() {
        Map<Integer, Held> parts = new TreeMap<>();
        RecordCodec record = stored.record;
        if (record != null) {
            for (Component field : record.byTag()) {
                add(parts, field.tag(), field.codec(), record.access.get(value, field.index()), stored.parts);
            }
        } else if (!stored.parts.isEmpty()) {
            Codec content = codec instanceof MapCodec map ? map.value : StoredValue.contentOf(codec);
            Map<Integer, StoredValue> places = stored.contents();
            Object[] items = switch (codec) {
                case MapCodec map -> map.valuesOf((Map<?, ?>) value).toArray();
                case ListCodec _ -> ((List<?>) value).toArray();
                default -> ((Optional<?>) value).stream().toArray();
            };
            for (int place = 0; place < items.length; place++) {
                add(parts, place, content, items[place], places);
            }
        }
        return parts;
    }

    private static void add(
            Map<Integer, Held> parts,
            int label,
            Codec codec,
            @Nullable Object value,
            Map<Integer, StoredValue> stored) {
        StoredValue part = stored.get(label);
        if (value != null && part != null) {
            parts.put(label, new Held(codec, value, part));
        }
    }
}
