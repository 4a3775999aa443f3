package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A value's bytes, taken apart down to its records' fields, with those that its codec does not know. It runs no service code. */
final class StoredValue {
    /** The record that it is, if it is one. */
    @Nullable
    RecordCodec record;

    boolean isMap;

    /** Null unless it may hold records. */
    @Nullable
    Codec codec;

    /** A record's fields by their tags, or else a container's contents by their places. */
    final SortedMap<Integer, StoredValue> parts = new TreeMap<>();

    /** The bodies of the fields that its record does not know, by their tags. */
    final Map<Integer, StoredValue> unknown = new TreeMap<>();

    /** What its body has before the parts, which is all of a value that holds no record. Null for a null. */
    private byte @Nullable [] head;

    private StoredValue() {}

    static StoredValue of(Codec codec, byte[] bytes) {
        return read(codec, new Decoder(bytes), 0);
    }

    /** Whether any record in a value has a field that the codec does not know. It allocates nothing for that. */
    static boolean holdsUnknown(Codec codec, Decoder in, int depth) {
        int length = Math.max(0, Codec.decodeLength(in));
        int end = in.position() + length;
        if (length == 0 || !mayHoldRecords(codec)) {
            in.skip(length);
            return false;
        }
        RecordCodec record = enter(codec, in, length);
        while (in.position() < end) {
            Codec part = record == null ? contentOf(codec) : record.codecAt(readTag(in));
            if (part == null || holdsUnknown(part, in, deeper(codec, depth))) {
                return true;
            }
        }
        return false;
    }

    /** The tags of the unknown fields, at any depth. */
    IntStream unknownTags() {
        return IntStream.concat(
                unknown.keySet().stream().mapToInt(tag -> tag),
                parts.values().stream().flatMapToInt(StoredValue::unknownTags));
    }

    /** As {@link #parts}, but a map's values by their places. */
    Map<Integer, StoredValue> contents() {
        StoredValue holder = isMap ? parts.get(0) : this;
        return holder == null ? Map.of() : holder.parts;
    }

    /** A map's keys, each as its bytes. */
    List<ByteBuffer> keys() {
        List<ByteBuffer> keys = new ArrayList<>();
        if (head != null && head.length > 0) {
            Decoder in = new Decoder(head);
            Codec.decodeLength(in);
            Stream.generate(() -> ByteBuffer.wrap(in.raw(Codec.decodeLength(in))))
                    .limit(in.count())
                    .forEachOrdered(keys::add);
        }
        return keys;
    }

    /** A map's values, by their keys' bytes. */
    Map<ByteBuffer, StoredValue> entries() {
        Map<ByteBuffer, StoredValue> entries = new HashMap<>();
        List<ByteBuffer> keys = keys();
        parts.values().forEach(values -> values.parts.forEach((place, value) -> entries.put(keys.get(place), value)));
        return entries;
    }

    byte[] toBytes(boolean withUnknown) {
        if (head == null) {
            return new byte[1];
        }
        SortedMap<Integer, StoredValue> all = new TreeMap<>(parts);
        if (withUnknown) {
            all.putAll(unknown);
        }
        Encoder body = new Encoder().raw(head);
        all.forEach((tag, part) -> {
            IntegerCodec.writeLowBytes(tag, record == null ? 0 : Component.TAG_BYTES, body);
            body.raw(part.toBytes(withUnknown));
        });
        return new Encoder().optionalBytes(body.toBytes()).toBytes();
    }

    private static StoredValue read(@Nullable Codec codec, Decoder in, int depth) {
        var value = new StoredValue();
        int length = Codec.decodeLength(in);
        if (length < 0) {
            return value;
        }
        if (codec == null || !mayHoldRecords(codec)) {
            value.head = in.raw(length);
            return value;
        }
        int start = in.position();
        RecordCodec record = length == 0 && !(codec instanceof RecordCodec) ? null : enter(codec, in, length);
        value.codec = codec;
        value.record = record;
        value.isMap = codec instanceof MapCodec;
        value.head = new Decoder(in.buffer(), start, length).raw(in.position() - start);
        while (in.position() < start + length) {
            int label = record == null ? value.parts.size() : readTag(in);
            Codec part = record == null ? contentOf(codec) : record.codecAt(label);
            (part == null ? value.unknown : value.parts).put(label, read(part, in, deeper(codec, depth)));
        }
        return value;
    }

    /** Steps over a body's head, and returns the record whose fields follow, if any do. */
    private static @Nullable RecordCodec enter(Codec codec, Decoder in, int length) {
        return switch (codec) {
            case RecordCodec record -> record;
            case SealedCodec sealed -> sealed.readVariant(in, length);
            default -> {
                if (codec instanceof ListCodec) {
                    in.count();
                } else if (codec instanceof MapCodec) {
                    in.skip(Codec.decodeLength(in));
                }
                yield null;
            }
        };
    }

    /** A map holds one thing after its keys: the list of its values. */
    static Codec contentOf(Codec container) {
        return switch (container) {
            case ListCodec list -> list.item;
            case MapCodec map -> map.values;
            default -> ((OptionalCodec) container).content;
        };
    }

    /** A set's members and a map's keys do not count, since their fields never change. */
    static boolean mayHoldRecords(Codec codec) {
        return (codec instanceof ListCodec || codec instanceof MapCodec || codec instanceof OptionalCodec)
                ? mayHoldRecords(contentOf(codec))
                : codec instanceof RecordCodec || codec instanceof SealedCodec;
    }

    private static int deeper(Codec codec, int depth) {
        return (codec instanceof MapCodec || codec instanceof OptionalCodec) ? depth : Walk.inside(depth);
    }

    static int readTag(Decoder in) {
        return in.u8() << 16 | in.u8() << 8 | in.u8();
    }
}
