package dev.stillframe.server.net;

import dev.stillframe.cluster.PemFile;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.internal.tcnative.Buffer;
import io.netty.internal.tcnative.SSL;
import io.netty.internal.tcnative.SSLContext;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.charset.StandardCharsets;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Moves a client's bytes through BoringSSL. Netty's {@code SslHandler} would answer a client's {@code close_notify} by
 * closing both ways, as TLS 1.2 did, and so lose the replies that a client which has finished sending is still owed.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class ClientTls extends ChannelDuplexHandler {
    private static final int HANDSHAKE_TIMEOUT_S = 10;
    private static final int RECORD_BYTES = 16 << 10;

    /** A record's header, type and tag take 22. */
    private static final int RECORD_OVERHEAD_BYTES = 32;

    /** Where BoringSSL puts what it has to say for itself, such as its half of the handshake. */
    private static final int OWN_BYTES = 2 << 10;

    /** For session tickets and key updates, which BoringSSL sends with the next data. */
    private static final int TICKET_BYTES = 1 << 10;

    /** The native objects that all connections share. They last as long as the process, rotated or not. */
    record Identity(long context, long chain, long key) {}

    private final Identity identity;

    /** Native addresses, and 0 while the handler is on no channel. */
    private long ssl;

    private long bio;
    private boolean inputEnded;
    private boolean outputEnded;
    private @Nullable Future<?> handshakeTimeout;

    ClientTls(Identity identity) {
        this.identity = identity;
    }

    static Identity identity(PrivateKey key, X509Certificate certificate) throws IOException {
        long chain = 0;
        long parsedKey = 0;
        try {
            chain = parse(PemFile.text(certificate), SSL::parseX509Chain);
            parsedKey = parse(PemFile.text(key), bio -> SSL.parsePrivateKey(bio, null));
            long context = SSLContext.make(SSL.SSL_PROTOCOL_TLSV1_3, SSL.SSL_MODE_SERVER);
            SSLContext.setOptions(
                    context,
                    SSL.SSL_OP_NO_SSLv2
                            | SSL.SSL_OP_NO_SSLv3
                            | SSL.SSL_OP_NO_TLSv1
                            | SSL.SSL_OP_NO_TLSv1_1
                            | SSL.SSL_OP_NO_TLSv1_2);
            SSLContext.setAlpnProtos(context, new String[] {"h2", "http/1.1"}, SSL.SSL_SELECTOR_FAILURE_NO_ADVERTISE);
            return new Identity(context, chain, parsedKey);
        } catch (Exception e) {
            SSL.freeX509Chain(chain);
            SSL.freePrivateKey(parsedKey);
            throw new IOException(e.getMessage(), e);
        }
    }

    private interface Parser {
        long parse(long bio) throws Exception;
    }

    private static long parse(String pem, Parser parser) throws Exception {
        long bio = load(pem);
        try {
            return parser.parse(bio);
        } finally {
            SSL.freeBIO(bio);
        }
    }

    private static long load(String pem) throws Exception {
        byte[] text = pem.getBytes(StandardCharsets.US_ASCII);
        ByteBuffer direct = ByteBuffer.allocateDirect(text.length).put(text);
        try {
            long bio = SSL.newMemBIO();
            SSL.bioWrite(bio, Buffer.address(direct), text.length);
            return bio;
        } finally {
            Reference.reachabilityFence(direct);
        }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext channel) throws Exception {
        ssl = SSL.newSSL(identity.context(), true);
        SSL.setKeyMaterial(ssl, identity.chain(), identity.key());
        bio = SSL.bioNewByteBuffer(ssl, OWN_BYTES);
        handshakeTimeout = channel.executor()
                .schedule(
                        () -> {
                            if (ssl != 0 && SSL.isInInit(ssl) != 0) {
                                channel.close();
                            }
                        },
                        HANDSHAKE_TIMEOUT_S,
                        TimeUnit.SECONDS);
    }

    /** The connection has closed, or has been answered and goes to another thread. */
    @Override
    public void channelUnregistered(ChannelHandlerContext channel) {
        if (handshakeTimeout != null) {
            handshakeTimeout.cancel(false);
            handshakeTimeout = null;
        }
        channel.fireChannelUnregistered();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext channel) {
        if (ssl != 0) {
            SSL.freeSSL(ssl); // And the BIO with it.
            ssl = 0;
            bio = 0;
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext channel, Object message) throws SSLException {
        ByteBuf in = (ByteBuf) message;
        try {
            boolean more = !inputEnded;
            while (more && ssl != 0) {
                more = decrypt(channel, in);
            }
        } finally {
            in.release();
        }
    }

    /** Passes on at most one record, and returns whether there may be another. */
    private boolean decrypt(ChannelHandlerContext channel, ByteBuf in) throws SSLException {
        ByteBuf plain = channel.alloc().directBuffer(RECORD_BYTES);
        SSL.bioSetByteBuffer(bio, addressOf(in) + in.readerIndex(), in.readableBytes(), false);
        int count = SSL.readFromSSL(ssl, addressOf(plain), RECORD_BYTES);
        in.readerIndex(in.writerIndex() - SSL.bioLengthByteBuffer(bio));
        SSL.bioClearByteBuffer(bio);
        int error = count > 0 ? SSL.SSL_ERROR_NONE : SSL.getError(ssl, count);
        if (count <= 0) {
            SSL.clearError(); // The queue of errors is the thread's, and would be taken for the next connection's.
        }
        sendOwn(channel);
        if (count > 0) {
            channel.fireChannelRead(plain.writerIndex(count));
            return in.isReadable(); // BoringSSL reads no further than the record that it needs.
        }
        plain.release();
        if (error == SSL.SSL_ERROR_ZERO_RETURN) {
            inputEnded = true;
            channel.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
        } else if (error != SSL.SSL_ERROR_WANT_READ && error != SSL.SSL_ERROR_WANT_WRITE) {
            throw new SSLException("the client does not speak TLS 1.3, or a record is damaged");
        }
        return error == SSL.SSL_ERROR_WANT_WRITE;
    }

    @Override
    public void write(ChannelHandlerContext channel, Object message, ChannelPromise promise) throws IOException {
        ByteBuf plain = (ByteBuf) message;
        try {
            channel.write(encrypt(channel, plain), promise);
        } finally {
            plain.release();
        }
    }

    private ByteBuf encrypt(ChannelHandlerContext channel, ByteBuf plain) throws IOException {
        if (ssl == 0) {
            throw new ClosedChannelException();
        }
        int length = plain.readableBytes();
        int room = length + Math.ceilDiv(length, RECORD_BYTES) * RECORD_OVERHEAD_BYTES + TICKET_BYTES;
        long from = addressOf(plain) + plain.readerIndex();
        ByteBuf out = channel.alloc().directBuffer(room);
        SSL.bioSetByteBuffer(bio, addressOf(out), room, true);
        int taken = SSL.writeToSSL(ssl, from, length);
        out.writerIndex(room - SSL.bioLengthByteBuffer(bio));
        SSL.bioClearByteBuffer(bio);
        if (taken != length) {
            SSL.clearError();
            out.release();
            channel.close();
            throw new SSLException("cannot encrypt a reply");
        }
        return out;
    }

    /**
     * The last reply's listener calls this inside a flush, where Netty starts no other, so the channel closes once that has
     * ended. It waits no longer for the {@code close_notify}, since a stalled client must not hold on to its buffers.
     */
    @Override
    public void close(ChannelHandlerContext channel, ChannelPromise promise) {
        channel.executor().execute(() -> channel.flush().close(promise));
        sendCloseNotify(channel); // Second, since it may find no buffer.
    }

    /** The future ends once the socket has taken it. */
    ChannelFuture sendCloseNotify(ChannelHandlerContext channel) {
        if (ssl != 0 && SSL.isInInit(ssl) == 0 && !outputEnded) {
            outputEnded = true;
            SSL.shutdownSSL(ssl);
            SSL.clearError();
            sendOwn(channel);
        }
        return channel.writeAndFlush(Unpooled.EMPTY_BUFFER);
    }

    private void sendOwn(ChannelHandlerContext channel) {
        int length = SSL.bioLengthNonApplication(bio);
        if (length > 0) {
            ByteBuf out = channel.alloc().directBuffer(length);
            SSL.bioSetByteBuffer(bio, addressOf(out), length, true);
            SSL.bioFlushByteBuffer(bio);
            out.writerIndex(length - SSL.bioLengthByteBuffer(bio));
            SSL.bioClearByteBuffer(bio);
            channel.writeAndFlush(out);
        }
    }

    /** Of index 0. */
    private static long addressOf(ByteBuf buffer) {
        if (!buffer.isDirect()) {
            throw new IllegalArgumentException("BoringSSL can only read and write direct buffers");
        }
        if (buffer.hasMemoryAddress()) {
            return buffer.memoryAddress();
        }
        var view = buffer.internalNioBuffer(0, buffer.capacity());
        return Buffer.address(view) + view.position();
    }
}
