package dev.stillframe.core.codec;

import static dev.stillframe.core.codec.FlatReader.bodyLength;
import static dev.stillframe.core.codec.FlatReader.bodyStart;
import static dev.stillframe.core.codec.FlatReader.numberAt;
import static dev.stillframe.core.codec.FlatReader.wordAt;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.FlatReader.Body;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Makes the parts of one {@link FlatReader}. Each takes only the usual form of its type, and leaves any other to the general codec. */
final class FlatBodies {
    private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

    /** They are tried one by one. */
    private static final int MOST_CONSTANTS = 32;

    /** The words at the ends of a name, which are all of a short one. */
    private record Name(long first, long last, int length) {
        static Name of(String name) {
            var bytes = new Encoder();
            Cesu8.write(name, bytes);
            int length = bytes.size();
            return at(bytes.i64(0).toBytes(), 0, length);
        }

        static Name at(byte[] bytes, int start, int length) {
            boolean isShort = length < Long.BYTES;
            return new Name(
                    wordAt(bytes, start) & (isShort ? ~(-1L >>> (Byte.SIZE * length)) : -1),
                    isShort ? 0 : wordAt(bytes, start + length - Long.BYTES),
                    length);
        }
    }

    private final Map<Codec, Body> made = new HashMap<>();

    Body of(Codec codec) {
        // Where a record contains itself, the inner ones get the general reader.
        Body known = made.putIfAbsent(codec, generalOf(codec));
        if (known == null) {
            known = make(codec);
            made.put(codec, known);
        }
        return known;
    }

    static Body generalOf(Codec codec) {
        return (bytes, start, length, depth) -> general(codec, bytes, start, length, depth);
    }

    private Body make(Codec codec) {
        long heap = codec.shallowBytes;
        return switch (codec) {
            case RecordCodec record when FlatShapeGenerator.suits(record) -> FlatShapeGenerator.generate(record, this);
            case IntegerCodec _
            when codec.type == Integer.class ->
                (bytes, start, length, depth) -> length <= Integer.BYTES
                        ? counted(heap, (int) numberAt(bytes, start, length))
                        : general(codec, bytes, start, length, depth);
            case IntegerCodec _
            when codec.type == Long.class ->
                (bytes, start, length, depth) -> length <= Long.BYTES
                        ? counted(heap, numberAt(bytes, start, length))
                        : general(codec, bytes, start, length, depth);
            case BooleanCodec _ ->
                (bytes, start, length, depth) ->
                        length == 1 && bytes[start] == 1 ? true : general(codec, bytes, start, length, depth);
            case EnumCodec constants
            when constants.names.all().size() <= MOST_CONSTANTS -> {
                Name[] names = constants.names.all().stream().map(Name::of).toArray(Name[]::new);
                yield (bytes, start, length, depth) -> constant(constants, names, bytes, start, length, depth);
            }
            case TupleCodec _
            when codec.type == Instant.class ->
                (bytes, start, length, depth) -> instant(codec, bytes, start, length, depth);
            case OptionalCodec optional -> {
                Body content = of(optional.content);
                yield (bytes, start, length, depth) -> {
                    int size = bodyLength(bytes, start);
                    return size >= 0 && bodyStart(bytes, start) + size == start + length
                            ? counted(heap, Optional.of(content.read(bytes, start + length - size, size, depth)))
                            : general(codec, bytes, start, length, depth);
                };
            }
            case StringCodec _ -> (bytes, start, length, _) -> counted(heap + length, text(bytes, start, length));
            case ListCodec list
            when list.item.type == Integer.class ->
                (bytes, start, length, depth) -> integers(list, bytes, start, length, depth);
            case ListCodec list
            when !(list.item instanceof IntegerCodec) -> {
                Body item = of(list.item);
                yield (bytes, start, length, depth) -> items(list, item, bytes, start, length, depth);
            }
            default -> generalOf(codec);
        };
    }

    /** A string, whose heap the caller counts. The JDK's decoder is slow to start, so short ASCII is copied as it is. */
    @SuppressWarnings("deprecation")
    static String text(byte[] bytes, int start, int length) {
        if (length <= 3 * Long.BYTES) {
            int last = start + length - Long.BYTES;
            long all = length >= Long.BYTES
                    ? wordAt(bytes, start) | wordAt(bytes, Math.min(start + Long.BYTES, last)) | wordAt(bytes, last)
                    : wordAt(bytes, start) & ~(-1L >>> (Byte.SIZE * length));
            if ((all & HIGH_BITS) == 0) {
                return new String(bytes, 0, start, length);
            }
        }
        return Cesu8.read(new Decoder(bytes, start, length), length);
    }

    private static Object constant(EnumCodec codec, Name[] names, byte[] bytes, int start, int length, int depth) {
        if (length <= 2 * Long.BYTES) {
            Name stored = Name.at(bytes, start, length);
            for (int ordinal = 0; ordinal < names.length; ordinal++) {
                Name name = names[ordinal];
                if (name.first == stored.first && name.last == stored.last && name.length == length) {
                    return codec.constant(ordinal);
                }
            }
        }
        return general(codec, bytes, start, length, depth);
    }

    private static Object instant(Codec codec, byte[] bytes, int start, int length, int depth) {
        int secondsSize = bytes[start];
        // Seconds of so few bytes are always in range.
        if (secondsSize >= 0 && secondsSize < Long.BYTES - 1 && secondsSize + 2 <= length) {
            int nanosSize = length - secondsSize - 2;
            long nanos = nanosSize <= Integer.BYTES && bytes[start + 1 + secondsSize] == nanosSize
                    ? numberAt(bytes, start + 2 + secondsSize, nanosSize)
                    : -1;
            if (nanos >= 0 && nanos < 1_000_000_000) {
                return counted(
                        codec.shallowBytes, Instant.ofEpochSecond(numberAt(bytes, start + 1, secondsSize), nanos));
            }
        }
        return general(codec, bytes, start, length, depth);
    }

    private static Object integers(ListCodec list, byte[] bytes, int start, int length, int depth) {
        int count = bytes[start];
        if (count <= 0 || count >= length || depth >= Walk.MAX_DEPTH) {
            return general(list, bytes, start, length, depth);
        }
        int[] items = new int[count];
        int at = start + 1;
        int end = start + length;
        int boxes = 0;
        for (int i = 0; i < items.length; i++) {
            long word = wordAt(bytes, at);
            int size = (int) (word >>> (Long.SIZE - Byte.SIZE)) - 1;
            at += 1 + size;
            if ((size | (Integer.BYTES - size) | (end - at)) < 0) {
                return general(list, bytes, start, length, depth);
            }
            items[i] = (int) IntegerCodec.signedIn(word << Byte.SIZE, size);
            // The JVM shares the boxes of numbers that fit in a byte.
            boxes += (1 - size) >>> (Integer.SIZE - 1);
        }
        return at == end
                ? counted(heapOf(list, count) + (long) boxes * HeapAccount.BOX_BYTES, new FrozenList(list, items))
                : general(list, bytes, start, length, depth);
    }

    /** Items may run constructors, so none is read before all have been found. */
    private static Object items(ListCodec list, Body item, byte[] bytes, int start, int length, int depth) {
        int count = bytes[start];
        int end = start + length;
        int at = start + 1;
        int found = 0;
        for (int size; at < end && (size = bodyLength(bytes, at)) >= 0; found++) {
            at = bodyStart(bytes, at) + size;
        }
        if (count <= 0 || found != count || at != end || depth >= Walk.MAX_DEPTH) {
            return general(list, bytes, start, length, depth);
        }
        HeapAccount.add(heapOf(list, count));
        @Nullable Object[] items = new Object[count];
        at = start + 1;
        for (int i = 0; i < items.length; i++) {
            int size = bodyLength(bytes, at);
            at = bodyStart(bytes, at) + size;
            items[i] = item.read(bytes, at - size, size, depth + 1);
        }
        return new FrozenList(list, items);
    }

    private static long heapOf(ListCodec list, int count) {
        return list.shallowBytes + (long) count * HeapAccount.REFERENCE_BYTES;
    }

    private static Object counted(long heapBytes, Object value) {
        HeapAccount.add(heapBytes);
        return value;
    }

    private static Object general(Codec codec, byte[] bytes, int start, int length, int depth) {
        return codec.decodePresent(new Decoder(bytes, start, length), length, depth);
    }
}
