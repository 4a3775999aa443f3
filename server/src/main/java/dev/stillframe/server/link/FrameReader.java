package dev.stillframe.server.link;

import dev.stillframe.core.base.wire.MalformedException;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Cuts a link's bytes into frames: a four-byte length, and that many bytes.  */
final class FrameReader {
    static final int HEADER_BYTES = Integer.BYTES;

    /** Takes the frames. */
    interface Sink {
        /** Asked anew for each frame, before anything is allocated for it. */
        int maxFrameBytes();

        /** Whether the next frame has to share the room of {@link Arrivals}, and is dropped if there is none. */
        boolean mayLoseFrame();

        /** The array is only lent. */
        void frame(byte[] bytes, int length);
    }

    private final byte[] scratch;
    private final Arrivals arrivals;
    private int headerBytes;
    private int length;
    private int filled;

    /** Whether the frame's array has been chosen. If {@link #frame} is null even so, its bytes are passed over. */
    private boolean begun;

    private byte @Nullable [] frame;
    private int quietSweeps;

    /** All of a thread's readers share {@code scratch}, and {@code arrivals}. A frame gets an array of its own only if it is large, or another's comes between its parts. */
    FrameReader(byte[] scratch, Arrivals arrivals) {
        this.scratch = scratch;
        this.arrivals = arrivals;
    }

    void read(ByteBuf in, Sink sink) {
        quietSweeps = 0;
        while (readHeader(in, sink)) {
            if (!begun) {
                begun = true;
                frame = allocate(sink);
            }
            byte[] bytes = frame;
            int count = Math.min(length - filled, in.readableBytes());
            if (bytes == null) {
                in.skipBytes(count);
            } else {
                in.readBytes(bytes, filled, count);
            }
            filled += count;
            if (filled < length) {
                return;
            }
            abandon();
            begun = false;
            headerBytes = 0;
            filled = 0;
            if (bytes != null) {
                sink.frame(bytes, length);
            }
        }
    }

    /** Lets go of the frame that is arriving, and will pass over the rest of it. */
    void abandon() {
        frame = null;
        if (length > Arrivals.SMALL_BYTES) {
            arrivals.release(this);
        }
    }

    /** Whether it has read the start of a frame, and not its end. */
    boolean isPartWay() {
        return begun;
    }

    void sweep() {
        quietSweeps++;
    }

    /** Whether nothing came between the last two sweeps, or since. */
    boolean isStalled() {
        return quietSweeps > 1;
    }

    private byte @Nullable [] allocate(Sink sink) {
        if (length <= scratch.length) {
            FrameReader last = arrivals.passScratchTo(this);
            if (last != null) {
                last.leaveScratch();
            }
            return scratch;
        }
        boolean counted = length > Arrivals.SMALL_BYTES && sink.mayLoseFrame();
        return !counted || arrivals.admit(this, length) ? new byte[length] : null;
    }

    @SuppressWarnings("ReferenceEquality")
    private void leaveScratch() {
        if (frame == scratch) {
            frame = Arrays.copyOf(scratch, length);
        }
    }

    private boolean readHeader(ByteBuf in, Sink sink) {
        if (headerBytes == 0 && in.readableBytes() >= HEADER_BYTES) {
            length = in.readInt();
            headerBytes = HEADER_BYTES;
        }
        for (; headerBytes < HEADER_BYTES; headerBytes++) {
            if (!in.isReadable()) {
                return false;
            }
            length = length << Byte.SIZE | in.readUnsignedByte();
        }
        if (length < 0 || length > sink.maxFrameBytes()) {
            throw new MalformedException("it sent a frame of " + Integer.toUnsignedString(length)
                    + " bytes, and the limit is " + sink.maxFrameBytes());
        }
        return true;
    }
}
