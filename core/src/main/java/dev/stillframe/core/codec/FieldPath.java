package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Decoder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The way through nested records to one plain value that could be part of a key. Following it runs no service code. */
public final class FieldPath {
    /** What {@link #numberIn} gives if only {@link #follow} knows. */
    public static final long NO_NUMBER = Long.MIN_VALUE;

    private static final int MOST_DEPTH = 3;
    private static final int MOST_PATHS = 32;

    private final RecordCodec[] records;
    private final Component[] fields;
    private final KeyCodec leaf;
    private final boolean endsInNumber;

    private FieldPath(List<RecordCodec> records, List<Component> fields, KeyCodec leaf) {
        this.records = records.toArray(new RecordCodec[0]);
        this.fields = fields.toArray(new Component[0]);
        this.leaf = leaf;
        this.endsInNumber = leaf.value.type == Integer.class || leaf.value.type == Long.class;
    }

    /** The first few in a type, in the order of their declaration. A plain type has one, which is empty. */
    public static List<FieldPath> in(Codec type) {
        List<FieldPath> paths = new ArrayList<>();
        collect(type, new ArrayList<>(), new ArrayList<>(), paths);
        return paths;
    }

    /** The parts whose bytes, one after another, make a key. Empty if they are too many or too deep. */
    public static List<FieldPath> in(KeyCodec key) {
        List<FieldPath> paths = new ArrayList<>();
        return collect(key.value, new ArrayList<>(), new ArrayList<>(), paths) ? paths : List.of();
    }

    /** The way to a record's field of this name and type, or null if it has none. */
    public static @Nullable FieldPath to(Codec type, String name, Class<?> fieldType) throws UnsupportedTypeException {
        if (type instanceof RecordCodec record) {
            for (Component field : record.fields()) {
                if (field.name().equals(name) && field.codec().type == fieldType) {
                    return new FieldPath(List.of(record), List.of(field), KeyCodec.of(field.codec(), "", 0));
                }
            }
        }
        return null;
    }

    /** Returns whether it has left nothing out. */
    private static boolean collect(
            Codec type, List<RecordCodec> records, List<Component> fields, List<FieldPath> paths) {
        if (paths.size() == MOST_PATHS) {
            return false;
        }
        if (!(type instanceof RecordCodec record)) {
            try {
                return paths.add(new FieldPath(records, fields, KeyCodec.of(type, "", 0)));
            } catch (UnsupportedTypeException _) {
                return false;
            }
        }
        boolean whole = records.size() < MOST_DEPTH;
        for (Component field : whole ? record.fields() : List.<Component>of()) {
            records.add(record);
            fields.add(field);
            whole &= collect(field.codec(), records, fields, paths);
            records.removeLast();
            fields.removeLast();
        }
        return whole;
    }

    /** How the value at its end is written in a key. */
    public KeyCodec leaf() {
        return leaf;
    }

    /** Null if anything on the way is. */
    public @Nullable Object follow(@Nullable Object value) {
        return follow(value, fields.length);
    }

    private @Nullable Object follow(@Nullable Object value, int steps) {
        Object at = value;
        for (int i = 0; i < steps && at != null; i++) {
            at = records[i].access.get(at, fields[i].index());
        }
        return at;
    }

    /** The same in a value's bytes, of which it decodes nothing else. Null too if only another version can read them. */
    public @Nullable Object follow(byte[] bytes, int offset, int length) {
        Decoder in = new Decoder(bytes, offset, length);
        try {
            for (int i = 0; i < fields.length; i++) {
                if (!enter(in, fields[i].tag())) {
                    return i == fields.length - 1 ? fields[i].absent() : null;
                }
            }
            return leaf.value.read(in);
        } catch (RuntimeException _) {
            return null;
        }
    }

    /** A quicker {@link #follow(Object)} to a whole number. */
    public long numberIn(@Nullable Object value) {
        if (!endsInNumber) {
            return NO_NUMBER;
        }
        int last = fields.length - 1;
        if (last < 0 || !leaf.value.isPrimitive()) {
            return follow(value) instanceof Number number ? number.longValue() : NO_NUMBER;
        }
        Object holder = last == 0 ? value : follow(value, last);
        return holder == null ? NO_NUMBER : records[last].access.number(holder, fields[last].index());
    }

    /** The same in a value's bytes. */
    public long numberIn(byte[] bytes, int offset, int length) {
        int at = offset;
        int end = offset + length;
        if (!endsInNumber || end > bytes.length - FlatReader.PADDING) {
            return NO_NUMBER;
        }
        for (int i = 0; i < fields.length; i++) {
            int size = FlatReader.bodyLength(bytes, at);
            if (size < 0) {
                return NO_NUMBER;
            }
            at = FlatReader.bodyStart(bytes, at);
            end = Math.min(end, at + size);
            while (at < end && Fields.headAt(bytes, at) >>> Byte.SIZE != fields[i].tag()) {
                size = FlatReader.bodyLength(bytes, at + Component.TAG_BYTES);
                if (size < -1) {
                    return NO_NUMBER;
                }
                at = FlatReader.bodyStart(bytes, at + Component.TAG_BYTES) + Math.max(size, 0);
            }
            if (at >= end) {
                return i == fields.length - 1 && leaf.value.isPrimitive() ? 0 : NO_NUMBER;
            }
            at += Component.TAG_BYTES;
        }
        int size = bytes[at] - 1;
        return size >= 0 && size <= Long.BYTES ? FlatReader.numberAt(bytes, at + 1, size) : NO_NUMBER;
    }

    /** Moves from the start of a record to that of one of its fields, and returns false if it has none such. */
    private static boolean enter(Decoder in, int tag) {
        int length = Codec.decodeLength(in);
        return Fields.seek(in, in.position() + length, -1, tag);
    }
}
