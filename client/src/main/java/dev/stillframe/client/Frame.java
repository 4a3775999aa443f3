package dev.stillframe.client;

import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.hc.core5.http2.frame.FrameConsts;
import org.apache.hc.core5.http2.frame.FrameFlag;
import org.apache.hc.core5.http2.frame.FrameType;
import org.apache.hc.core5.util.ByteArrayBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A frame of HTTP/2.
 *
 * @param type null for one that this client does not know
 */
record Frame(@Nullable FrameType type, int flags, int stream, ByteBuffer payload) {
    private static final int PRIORITY_BYTES = 5;

    /** Its payload is in {@code room}, and so lasts only until that is used again. */
    static Frame read(DataInputStream in, byte[] room) throws IOException {
        int lengthAndType = in.readInt();
        int length = lengthAndType >>> Byte.SIZE;
        if (length > room.length) {
            throw new IOException("the other end does not speak HTTP/2");
        }
        int flags = in.readUnsignedByte();
        int stream = in.readInt() & Integer.MAX_VALUE;
        in.readFully(room, 0, length);
        int type = lengthAndType & 0xff;
        FrameType known = type <= FrameType.CONTINUATION.getValue() ? FrameType.valueOf(type) : null;
        return new Frame(known, flags, stream, ByteBuffer.wrap(room, 0, length));
    }

    static void write(ByteArrayBuffer out, FrameType type, int flags, int stream, byte[] payload) {
        ByteBuffer head = ByteBuffer.allocate(FrameConsts.HEAD_LEN)
                .putInt(payload.length << Byte.SIZE | type.getValue())
                .put((byte) flags)
                .putInt(stream);
        out.append(head.array(), 0, FrameConsts.HEAD_LEN);
        out.append(payload, 0, payload.length);
    }

    boolean has(FrameFlag flag) {
        return (flags & flag.getValue()) != 0;
    }

    /** What it has of a head or a body, without any padding or priority. */
    ByteBuffer content() {
        ByteBuffer content = payload.duplicate();
        if (type != FrameType.CONTINUATION && has(FrameFlag.PADDED)) {
            int padding = Byte.toUnsignedInt(content.get());
            content.limit(content.limit() - padding);
        }
        boolean ranked = type == FrameType.HEADERS && has(FrameFlag.PRIORITY);
        return content.position(content.position() + (ranked ? PRIORITY_BYTES : 0));
    }
}
