package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Encoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of a value that only the same code in the same process will read. They need no tags, and nothing in them needs a check, so
 * they are read in a third of the time of a row's. A value that is not simple enough keeps the form of a row.
 *
 * <pre>
 * 0 | the value as a row
 * 1 | the heap that it takes (4) | each field in turn, depth first
 * </pre>
 *
 * A number has four bytes or eight. A text is its length and a byte for each character, and a list is its length and its numbers.
 *
 * @param body null if no value of the type can be packed
 */
public record Packing(Codec codec, FlatReader rows, FlatReader.@Nullable Body body) {
    private static final int AS_ROW = 0;
    private static final int PACKED = 1;

    /** Appends a value that has been admitted. */
    public void write(@Nullable Object value, Encoder out) {
        int start = out.size();
        if (body != null) {
            long heapBytes = pack(codec, value, out.u8(PACKED).i32(0));
            if (heapBytes == (int) heapBytes && heapBytes >= 0) {
                int end = out.size();
                out.truncate(start + 1).i32((int) heapBytes).truncate(end);
                return;
            }
        }
        codec.writeAdmitted(value, out.truncate(start).u8(AS_ROW));
    }

    /** Gives what the type's codec would, runs the same constructors, and counts no less heap. */
    public @Nullable Object read(byte[] bytes, int offset, int length) {
        return body != null && bytes[offset] == PACKED
                ? body.read(bytes, offset + 1, length - 1, 0)
                : rows.fromBytes(bytes, offset + 1, length - 1);
    }

    /** Returns the heap that the value takes. That is far below 0 if it holds a null, or a character beyond Latin-1. */
    private static long pack(Codec codec, @Nullable Object value, Encoder out) {
        long heapBytes = codec.shallowBytes;
        switch (value) {
            case null -> heapBytes = Long.MIN_VALUE >> Short.SIZE;
            case Integer number -> out.i32(number);
            case Long number -> out.i64(number);
            case Boolean flag -> out.i32(flag ? 1 : 0);
            case String text -> {
                byte[] bytes = text.getBytes(StandardCharsets.ISO_8859_1);
                out.i32(bytes.length).raw(bytes);
                boolean exact = text.equals(new String(bytes, StandardCharsets.ISO_8859_1));
                heapBytes += exact ? 2L * bytes.length : pack(codec, null, out);
            }
            case List<?> items -> {
                out.i32(items.size());
                for (Object item : items) {
                    heapBytes += HeapAccount.REFERENCE_BYTES + pack(((ListCodec) codec).item, item, out);
                    if (heapBytes < 0) {
                        break;
                    }
                }
            }
            default -> {
                RecordCodec record = (RecordCodec) codec;
                for (Component field : record.fields()) {
                    heapBytes += pack(field.codec(), record.access.get(value, field.index()), out);
                }
            }
        }
        return heapBytes;
    }
}
