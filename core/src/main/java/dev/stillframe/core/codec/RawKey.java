package dev.stillframe.core.codec;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.List;

/** Bytes that other keys have been encoded to, as they are. It is never a part of a key, so it needs no end. */
public final class RawKey extends KeyCodec {
    public RawKey() {
        super(new BytesCodec());
    }

    @Override
    void encode(Object key, Encoder out) {
        out.raw((byte[]) key);
    }

    @Override
    List<KeyPart> partsOf(Object key) {
        return List.of(new KeyPart.Text(bytesAsText(key)));
    }

    @Override
    public Object read(Decoder in) {
        return in.raw(in.remaining());
    }
}
