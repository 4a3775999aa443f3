package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the fields in a value's bytes that its codec does not know, and would skip. A field at its default is not stored, so
 * each of them holds data. This runs no service code.
 */
public final class StoredFields {
    /** @param inKey whether it lies in a set's member or a map's key */
    record Unknown(RecordCodec record, int tag, boolean inKey) {}

    private final Decoder in;
    private @Nullable List<Unknown> found;

    private StoredFields(byte[] bytes) {
        this.in = new Decoder(bytes);
    }

    public static boolean holdsUnknown(Codec codec, byte[] bytes) {
        return !unknownIn(codec, bytes).isEmpty();
    }

    /** For a value that another release has passed to this one. Throws {@link UnknownNameException} if it holds any. */
    public static void requireKnown(Codec codec, byte[] bytes) {
        List<Unknown> unknown = unknownIn(codec, bytes);
        if (!unknown.isEmpty()) {
            throw new UnknownNameException(unknown.getFirst().record().title + " lacks one of its fields");
        }
    }

    /** Whether a type has anywhere for them to be. */
    public static boolean mayHoldRecords(Codec codec) {
        return switch (codec) {
            case RecordCodec _, SealedCodec _ -> true;
            case OptionalCodec optional -> mayHoldRecords(optional.content);
            case ListCodec list -> mayHoldRecords(list.item);
            case SetCodec set -> mayHoldRecords(set.members);
            case MapCodec map -> mayHoldRecords(map.key) || mayHoldRecords(map.value);
            default -> false;
        };
    }

    /** None if the bytes make no sense to the codec, which then fails on them itself. */
    static List<Unknown> unknownIn(Codec codec, byte[] bytes) {
        var search = new StoredFields(bytes);
        try {
            search.inValue(codec, false, 0);
        } catch (MalformedException | BadValueException _) {
            return List.of();
        }
        return search.found == null ? List.of() : search.found;
    }

    static int readTag(Decoder in) {
        return in.u8() << 16 | in.u8() << 8 | in.u8();
    }

    private void inValue(Codec codec, boolean inKey, int depth) {
        int length = Math.max(0, Codec.decodeLength(in));
        int end = in.position() + length;
        if (length > 0 && mayHoldRecords(codec)) {
            switch (codec) {
                case RecordCodec record -> inRecord(record, end, inKey, depth);
                case SealedCodec sealed -> inRecord(sealed.readVariant(in, length), end, inKey, depth);
                case OptionalCodec optional -> inValue(optional.content, inKey, depth);
                case ListCodec list -> inItems(list.item, inKey, depth);
                case SetCodec set -> inItems(set.members.item, true, depth);
                case MapCodec map -> {
                    Codec.decodeLength(in);
                    inItems(map.key, true, depth);
                    inValue(map.values, inKey, depth);
                }
                default -> throw new IllegalStateException("a " + codec.kind + " holds no record");
            }
        }
        in.skip(end - in.position());
    }

    private void inItems(Codec item, boolean inKey, int depth) {
        for (int left = in.count(); left > 0; left--) {
            inValue(item, inKey, Walk.inside(depth));
        }
    }

    private void inRecord(RecordCodec record, int end, boolean inKey, int depth) {
        while (in.position() < end) {
            int tag = readTag(in);
            Component field = record.fieldAt(tag);
            if (field != null) {
                inValue(field.codec(), inKey, Walk.inside(depth));
            } else {
                note(new Unknown(record, tag, inKey));
                in.skip(Math.max(0, Codec.decodeLength(in)));
            }
        }
    }

    private void note(Unknown field) {
        found = found == null ? new ArrayList<>() : found;
        if (!found.contains(field)) {
            found.add(field);
        }
    }
}
