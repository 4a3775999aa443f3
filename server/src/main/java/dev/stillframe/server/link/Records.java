package dev.stillframe.server.link;

import io.netty.buffer.ByteBuf;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLEngineResult.Status;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One link's TLS records, once Netty's {@code SslHandler} has made the session. That handler's queues, promises and pooled
 * buffers cost a batch more than its encryption does.
 */
final class Records {
    /** More than any engine adds to a record, with what it has to say for itself. */
    private static final int OVERHEAD_BYTES = 2 << 10;

    private final SSLEngine engine;
    private final Buffers buffers;
    private final Consumer<ByteBuffer> socket;

    /** The start of a record whose rest has yet to come. */
    private byte @Nullable [] partial;

    /** {@code socket} must take all that it is given before it returns. */
    Records(SSLEngine engine, Buffers buffers, Consumer<ByteBuffer> socket) {
        this.engine = ReferenceCountUtil.retain(engine);
        this.buffers = buffers;
        this.socket = socket;
    }

    /** Sends a frame, and its length before it. */
    void send(byte[] frame, int length) throws SSLException {
        ByteBuffer plain = buffers.plainOut.clear().putInt(length);
        ByteBuffer out = buffers.socketOut.clear();
        int at = 0;
        do {
            int count = Math.min(plain.remaining(), length - at);
            seal(plain.put(frame, at, count).flip(), out);
            plain.clear();
            at += count;
        } while (at < length);
        socket.accept(out.flip());
    }

    private void seal(ByteBuffer plain, ByteBuffer out) throws SSLException {
        do {
            if (out.remaining() < Buffers.RECORD_BYTES + OVERHEAD_BYTES) {
                socket.accept(out.flip());
                out.clear();
            }
            SSLEngineResult result = engine.wrap(plain, out);
            if (result.getStatus() != Status.OK || (plain.hasRemaining() && result.bytesProduced() == 0)) {
                throw new SSLException("cannot encrypt a batch: " + result.getStatus());
            }
        } while (plain.hasRemaining());
    }

    /** Passes on the plain bytes in what has come, which are only lent. Returns false once the session has ended. */
    boolean receive(ByteBuf bytes, Consumer<ByteBuf> taker) throws SSLException {
        ByteBuffer in = bytes.internalNioBuffer(bytes.readerIndex(), bytes.readableBytes());
        if (partial != null) {
            in = ByteBuffer.allocate(partial.length + in.remaining())
                    .put(partial)
                    .put(in)
                    .flip();
            partial = null;
        }
        while (in.hasRemaining()) {
            SSLEngineResult result = engine.unwrap(in, buffers.plainIn.clear());
            if (result.bytesProduced() > 0) {
                taker.accept(buffers.plainInView.setIndex(0, result.bytesProduced()));
            }
            if (result.getStatus() == Status.CLOSED) {
                return false;
            }
            if (result.getHandshakeStatus() == HandshakeStatus.NEED_WRAP) {

                sendOwn();
            }
            if (result.bytesConsumed() == 0 && result.bytesProduced() == 0) {
                keep(in);
            }
        }
        return true;
    }

    /** Sends the engine's answer to a change of keys, or its alert about a damaged record, after which it throws. */
    private void sendOwn() throws SSLException {
        while (engine.wrap(buffers.plainOut.clear().flip(), buffers.socketOut.clear())
                        .bytesProduced()
                > 0) {
            socket.accept(buffers.socketOut.flip());
        }
    }

    private void keep(ByteBuffer rest) throws SSLException {
        if (rest.remaining() > Buffers.RECORD_BYTES + OVERHEAD_BYTES) {
            throw new SSLException("cannot decrypt a batch");
        }
        partial = new byte[rest.remaining()];
        rest.get(partial);
    }

    void release() {
        ReferenceCountUtil.release(engine);
    }
}
