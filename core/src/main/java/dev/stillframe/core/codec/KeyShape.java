package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import org.jspecify.annotations.Nullable;

/** One record type's passes as a key, unrolled by {@link KeyGenerator}. */
abstract class KeyShape {
    abstract void encode(Object key, Encoder out);

    abstract long word(Object key);

    abstract Object read(Decoder in);

    static void writeComponent(KeyCodec codec, String name, @Nullable Object component, Encoder out) {
        try {
            codec.write(component, out);
        } catch (BadValueException e) {
            throw e.inField(name);
        }
    }
}
