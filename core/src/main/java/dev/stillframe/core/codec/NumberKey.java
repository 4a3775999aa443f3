package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keys that are one number. From 0 to 239 it takes one byte. Otherwise the first byte gives the sign and the length of
 * the rest, in such a way that longer negative numbers come first and longer positive ones last.
 */
abstract class NumberKey extends KeyCodec {
    private static final int ZERO = 8;
    private static final int SMALL_LIMIT = 240;
    private static final int LAST_SMALL = ZERO + SMALL_LIMIT - 1;

    NumberKey(Codec value) {
        super(value);
    }

    static void writeOrdered(long number, Encoder out) {
        int first = firstByte(number);
        int length = lengthAfter(first);
        if (length < Long.BYTES) {
            IntegerCodec.writeHighBytes(highBytes(number, first, length), 1 + length, out);
        } else {
            out.u8(first).i64(number);
        }
    }

    static long wordOf(long number) {
        if (number >>> (Byte.SIZE * (KeyWord.MOST_BYTES - 1)) == 0) {
            int bits = (Long.SIZE + 7 - Long.numberOfLeadingZeros(number)) & -Byte.SIZE;
            return number < SMALL_LIMIT ? 0x100 + ZERO + number : (0x100L + LAST_SMALL + (bits >> 3)) << bits | number;
        }
        int first = firstByte(number);
        int length = lengthAfter(first);
        return KeyWord.ofHighBytes(highBytes(number, first, length), 1 + length);
    }

    private static long highBytes(long number, int first, int length) {
        return (long) first << 56 | number << (Long.SIZE - 8 * length) >>> 8;
    }

    static long readOrdered(Decoder in) {
        int first = in.u8();
        int length = lengthAfter(first);
        long rest = IntegerCodec.readSigned(in, length);
        long above = length == Long.BYTES ? 0 : -1L << (8 * length);
        long number = length == 0 ? first - ZERO : first < ZERO ? rest | above : rest & ~above;
        if (firstByte(number) != first) {
            throw new MalformedException("a key's number is not in its shortest form");
        }
        return number;
    }

    private static int firstByte(long number) {
        if (number >= 0 && number < SMALL_LIMIT) {
            return ZERO + (int) number;
        }
        int length = Math.max(1, Long.BYTES - Long.numberOfLeadingZeros(number < 0 ? ~number : number) / 8);
        return number < 0 ? ZERO - length : LAST_SMALL + length;
    }

    private static int lengthAfter(int first) {
        return first < ZERO ? ZERO - first : Math.max(0, first - LAST_SMALL);
    }

    static int readIndex(Decoder in, int bound) {
        long index = readOrdered(in);
        if (index < 0 || index >= bound) {
            throw new MalformedException("expected a key below " + bound + ", found " + index);
        }
        return (int) index;
    }

    static final class OfInteger extends NumberKey {
        private final IntegerCodec integer;

        OfInteger(IntegerCodec integer) {
            super(integer);
            this.integer = integer;
        }

        @Override
        void encode(Object key, Encoder out) {
            writeOrdered(((Number) key).longValue(), out);
        }

        @Override
        public long word(@Nullable Object key) {
            return key != null && key.getClass() == value.type ? wordOf(longOf(key)) : KeyWord.NONE;
        }

        private static long longOf(Object key) {
            return key instanceof Integer small ? small.longValue() : ((Number) key).longValue();
        }

        @Override
        public Object read(Decoder in) {
            return integer.box(readOrdered(in));
        }

        @Override
        public long shardHash(@Nullable Object key) {
            return longOf(checked(key));
        }

        @Override
        public String layout() {
            return integer.widened ? Integer.class.getSimpleName() : super.layout();
        }

        @Override
        void compare(KeyCodec writer, String path, Comparison comparison) {
            if (layout().equals(writer.layout())) {
                integer.compare(writer.value, path, comparison);
            } else {
                comparison.sameKind(value, writer.value, path);
            }
        }

        @Override
        List<KeyPart> partsOf(Object key) {
            long greatest = switch (key) {
                case Byte _ -> Byte.MAX_VALUE;
                case Short _ -> Short.MAX_VALUE;
                case Integer _ -> Integer.MAX_VALUE;
                default -> Long.MAX_VALUE;
            };
            return List.of(new KeyPart.Whole(longOf(key), ~greatest, greatest));
        }
    }

    static final class OfBoolean extends NumberKey {
        OfBoolean(BooleanCodec bool) {
            super(bool);
        }

        @Override
        void encode(Object key, Encoder out) {
            writeOrdered((Boolean) key ? 1 : 0, out);
        }

        @Override
        public Object read(Decoder in) {
            return readIndex(in, 2) == 1;
        }

        @Override
        List<KeyPart> partsOf(Object key) {
            return List.of(new KeyPart.Whole((Boolean) key ? 1 : 0, 0, 1));
        }
    }

    /** By ordinal, since a range scan must see the declared order. So new constants can only go at the end. */
    static final class OfEnum extends NumberKey {
        private final EnumCodec constants;

        OfEnum(EnumCodec constants) {
            super(constants);
            this.constants = constants;
        }

        @Override
        void encode(Object key, Encoder out) {
            writeOrdered(((Enum<?>) key).ordinal(), out);
        }

        @Override
        public long word(@Nullable Object key) {
            return key instanceof Enum<?> constant && value.type.isInstance(key)
                    ? wordOf(constant.ordinal())
                    : KeyWord.NONE;
        }

        @Override
        public Object read(Decoder in) {
            return constants.constant(readIndex(in, constants.names.all().size()));
        }

        @Override
        List<KeyPart> partsOf(Object key) {
            return List.of(new KeyPart.Whole(
                    ((Enum<?>) key).ordinal(), 0, constants.names.all().size() - 1));
        }

        @Override
        public List<List<String>> constants() {
            return List.of(constants.names.all());
        }

        @Override
        public String layout() {
            return "enum " + constants.names.all().stream().findFirst().orElse("");
        }

        @Override
        void compare(KeyCodec writer, String path, Comparison comparison) {
            if (comparison.sameKind(value, writer.value, path)) {
                List<String> written = ((OfEnum) writer).constants.names.all();
                List<String> own = constants.names.all();
                if (!own.isEmpty() && own.size() < written.size() && Collections.indexOfSubList(written, own) == 0) {
                    comparison.lacks(path, "the constant " + written.get(own.size()) + " was removed");
                } else if (Collections.indexOfSubList(own, written) != 0) {
                    comparison.report(
                            path,
                            "an enum in a key must keep its constants " + written
                                    + " in that order, and new ones must follow them");
                }
            }
        }
    }
}
