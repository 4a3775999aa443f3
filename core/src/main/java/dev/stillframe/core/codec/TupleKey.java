package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import org.jspecify.annotations.Nullable;

/** A {@link Tuple}'s numbers, one after another. */
final class TupleKey extends KeyCodec {
    private final Tuple tuple;

    TupleKey(TupleCodec value) {
        super(value);
        this.tuple = value.tuple;
    }

    @Override
    void encode(Object key, Encoder out) {
        for (long number : tuple.split(key)) {
            NumberKey.writeOrdered(number, out);
        }
    }

    @Override
    boolean areApart(Object low, Object high) {
        return tuple.size == 1 && tuple.split(high)[0] != tuple.split(low)[0] + 1;
    }

    @Override
    Object identity(@Nullable Object key) {
        return bytesAsText(key);
    }

    @Override
    public Object read(Decoder in) {
        long[] numbers = new long[tuple.size];
        for (int i = 0; i < numbers.length; i++) {
            numbers[i] = NumberKey.readOrdered(in);
        }
        return tuple.join(numbers);
    }
}
