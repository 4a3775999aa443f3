package dev.stillframe.core.updates.block;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.runtime.call.Result;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Packs the replies of one block. Most differ from each other only in their numbers, so each is stored as a shape, which is
 * its text with the numbers taken out, and those numbers. A shape is spelt out where it first occurs.
 */
final class ReplyShapes {
    private static final int LONGEST_SHAPED_BYTES = 512;
    private static final int MOST_DIGITS = 18;

    /** Stands for a number. JSON has no such byte. */
    private static final byte GAP = 0;

    private static final int UNSHAPED = 0;
    private static final int NEW_SHAPE = 1;
    private static final int FIRST_KNOWN = 2;

    private ReplyShapes() {}

    static final class Writer {
        private final Map<ByteBuffer, Integer> known = new HashMap<>();
        private final Encoder shape = new Encoder();
        private final Encoder numbers = new Encoder();
        private byte @Nullable [] lastShape;
        private int lastIndex;

        void write(Result result, Encoder out) {
            if (!(result instanceof Result.Value value)
                    || value.bytes().length > LONGEST_SHAPED_BYTES
                    || !split(value.bytes())) {
                Result.write(result, out.varint(UNSHAPED));
                return;
            }
            int count = known.size();
            if (lastShape == null || !Arrays.equals(lastShape, 0, lastShape.length, shape.buffer(), 0, shape.size())) {
                lastShape = shape.toBytes();
                lastIndex = known.computeIfAbsent(ByteBuffer.wrap(lastShape), _ -> count);
            }
            if (lastIndex == count) {
                out.varint(NEW_SHAPE).bytes(lastShape);
            } else {
                out.varint((long) FIRST_KNOWN + lastIndex);
            }
            out.raw(numbers.buffer(), 0, numbers.size());
        }

        private boolean split(byte[] text) {
            shape.truncate(0);
            numbers.truncate(0);
            for (int at = 0; at < text.length; ) {
                if (text[at] == GAP) {
                    return false;
                }
                // A leading zero stays in the shape, since a number could not bring it back.
                if (text[at] < '1' || text[at] > '9') {
                    shape.u8(text[at++]);
                    continue;
                }
                long number = 0;
                int end = Math.min(text.length, at + MOST_DIGITS);
                while (at < end && text[at] >= '0' && text[at] <= '9') {
                    number = 10 * number + (text[at++] - '0');
                }
                shape.u8(GAP);
                numbers.varint(number);
            }
            return true;
        }
    }

    /** Reads replies in the order in which they were written. */
    static final class Reader {
        private record Shape(byte[] text, int gaps) {}

        private final List<Shape> known = new ArrayList<>();

        void skip(Decoder in) {
            Shape shape = readShape(in);
            if (shape == null) {
                var _ = Result.read(in);
                return;
            }
            for (int gap = 0; gap < shape.gaps(); gap++) {
                var _ = in.varint();
            }
        }

        private @Nullable Shape readShape(Decoder in) {
            int kind = in.below(FIRST_KNOWN + known.size());
            if (kind != NEW_SHAPE) {
                return kind == UNSHAPED ? null : known.get(kind - FIRST_KNOWN);
            }
            byte[] text = in.bytes();
            int gaps = 0;
            for (byte next : text) {
                gaps += next == GAP ? 1 : 0;
            }
            known.add(new Shape(text, gaps));
            return known.getLast();
        }

        Result read(Decoder in) {
            Shape shape = readShape(in);
            if (shape == null) {
                return Result.read(in);
            }
            Encoder text = new Encoder();
            for (byte next : shape.text()) {
                if (next == GAP) {
                    text.raw(Long.toString(in.varint()).getBytes(StandardCharsets.US_ASCII));
                } else {
                    text.u8(next);
                }
            }
            return new Result.Value(text.toBytes());
        }
    }
}
