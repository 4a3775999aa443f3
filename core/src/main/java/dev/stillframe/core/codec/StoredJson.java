package dev.stillframe.core.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Supplier;

/** Prints a value as it was stored. A read may find another, since it runs the records' constructors, and this runs none. */
public final class StoredJson {
    private final Decoder in;

    private StoredJson(byte[] bytes) {
        this.in = new Decoder(bytes);
    }

    /** It has the codec's fields, and no others. */
    public static byte[] of(Codec codec, byte[] bytes) {
        return new StoredJson(bytes).value(codec, 0);
    }

    private byte[] value(Codec codec, int depth) {
        if (!StoredFields.mayHoldRecords(codec)) {
            return codec.toJson(codec.decode(in, depth));
        }
        int length = Codec.decodeLength(in);
        int end = in.position() + length;
        if (length < 0) {
            return codec.toJson(null);
        }
        return switch (codec) {
            case RecordCodec record -> fields(record, end, new LinkedHashMap<>(), depth);
            case SealedCodec sealed -> variant(sealed.readVariant(in, length), end, depth);
            case OptionalCodec optional -> length == 0 ? codec.toJson(null) : value(optional.content, depth);
            case ListCodec list -> JsonParts.arrayOf(items(length, () -> value(list.item, Walk.inside(depth))));
            case SetCodec set -> JsonParts.arrayOf(items(length, () -> value(set.members.item, Walk.inside(depth))));
            case MapCodec map -> length == 0 ? map.toJson(Map.of()) : entries(map, Walk.inside(depth));
            default -> throw new IllegalStateException("a " + codec.kind + " holds no record");
        };
    }

    private byte[] variant(RecordCodec record, int end, int depth) {
        Map<String, byte[]> members = new LinkedHashMap<>();
        members.put(SealedCodec.DISCRIMINATOR, JsonParts.quoted(record.type.getSimpleName()));
        return fields(record, end, members, depth);
    }

    private byte[] fields(RecordCodec record, int end, Map<String, byte[]> members, int depth) {
        record.fields().forEach(field -> members.put(field.name(), field.codec().toJson(field.absent())));
        while (in.position() < end) {
            Component field = record.fieldAt(StoredFields.readTag(in));
            if (field == null) {
                in.skip(Math.max(0, Codec.decodeLength(in)));
            } else {
                members.put(field.name(), value(field.codec(), Walk.inside(depth)));
            }
        }
        return JsonParts.objectOf(members);
    }

    private List<byte[]> items(int length, Supplier<byte[]> item) {
        List<byte[]> items = new ArrayList<>();
        for (int left = length == 0 ? 0 : in.below(length); left > 0; left--) {
            items.add(item.get());
        }
        return items;
    }

    private byte[] entries(MapCodec map, int inside) {
        List<byte[]> keys = items(
                Codec.decodeLength(in),
                () -> map.key instanceof Textual names
                        ? JsonParts.quoted(names.toText(requireNonNull(map.key.decode(in, inside))))
                        : value(map.key, inside));
        List<byte[]> values = items(Codec.decodeLength(in), () -> value(map.value, inside));
        if (keys.size() != values.size()) {
            throw new MalformedException("a map's keys and values do not pair up");
        }
        String form = map.key instanceof Textual ? "%s:%s" : "{\"key\":%s,\"value\":%s}";
        var entries = map.key instanceof Textual ? new StringJoiner(",", "{", "}") : new StringJoiner(",", "[", "]");
        for (int place = 0; place < keys.size(); place++) {
            entries.add(form.formatted(new String(keys.get(place), UTF_8), new String(values.get(place), UTF_8)));
        }
        return entries.toString().getBytes(UTF_8);
    }
}
