package dev.stillframe.server.link;

import dev.stillframe.cluster.Holder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.runtime.host.Directory;
import dev.stillframe.server.net.Tls;
import dev.stillframe.server.net.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One connection: a handshake, then batches both ways. An empty frame says that the next is a notice. That is the
 * sender's {@link Notice}, which goes again before the batch that follows any change, or else it is empty, and announces a close
 * that is no failure. The first notice is only a fingerprint, since the two ends nearly always agree.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, and that is reported.
final class Link extends ChannelInboundHandlerAdapter implements FrameReader.Sink {
    /** A block may hold one update's 64 MiB of writes, beside its argument, its reply and its messages. */
    static final int MAX_BATCH_BYTES = 128 << 20;

    private static final int MAX_BACKLOG_BYTES = 16 << 20;
    private static final int HANDSHAKE_TIMEOUT_S = 10;
    static final long SLOW_FRAME_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** No roster starts with this byte. */
    private static final byte FINGERPRINT = 0;

    /** Hears what becomes of a link. */
    interface Listener {
        /** This node's notice: the same array for as long as it stays the same. */
        byte[] notice();

        /** Throws to close the link unless the holder of the peer's certificate may be this node. */
        default void certified(int node, Holder holder) {}

        /** Takes the peer's notice, or throws to close the link. */
        void noticed(int node, byte[] notice);

        /** Hears of a node that gets no link yet. */
        default void knocked(int node, boolean ready) {}

        void established(Link link);

        void received(int node, byte[] batch, int length);

        /** More has come of a batch that is taking long. */
        default void arriving(int node) {}

        /** Called once, established or not. The failure is null if either end chose to close. */
        void closed(Link link, @Nullable Throwable failure);
    }

    private final Channel channel;
    private final Handshake handshake;
    private final FrameReader reader;
    private final Listener listener;
    private final Consumer<ByteBuf> taker = this::take;
    private @Nullable Records records;
    private byte @Nullable [] told;

    /** Whose certificate the peer has shown, under TLS. */
    private @Nullable Holder holder;

    /** False while all goes straight to the socket. Asking Netty's queue costs several misses of the cache. */
    private boolean mayHaveBacklog = true;

    /** Whether the frame that is arriving is being timed, and from when. */
    private boolean timed;

    private long timedSinceNanos;
    private boolean noticeFollows;
    private boolean established;
    private boolean closed;

    Link(Channel channel, Handshake handshake, FrameReader reader, Listener listener) {
        this.channel = channel;
        this.handshake = handshake;
        this.reader = reader;
        this.listener = listener;
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_BACKLOG_BYTES, MAX_BACKLOG_BYTES));
    }

    int peer() {
        return handshake.peer();
    }

    boolean isEstablished() {
        return established;
    }

    String remoteAddress() {
        return String.valueOf(channel.remoteAddress());
    }

    /** What the socket has not taken yet. */
    long backlogBytes() {
        if (!mayHaveBacklog) {
            return 0;
        }
        long bytes = isFull() ? MAX_BACKLOG_BYTES : Math.max(0, MAX_BACKLOG_BYTES - channel.bytesBeforeUnwritable());
        mayHaveBacklog = bytes > 0 || records == null;
        return bytes;
    }

    boolean isFull() {
        return mayHaveBacklog && !channel.isWritable();
    }

    /** One buffer and one system call. */
    void send(byte[] batch, int length) {
        tellRoster();
        write(batch, length);
    }

    @SuppressWarnings("ReferenceEquality")
    private void tellRoster() {
        if (told != listener.notice()) {
            told = listener.notice();
            tell(told);
        }
    }

    private static byte[] fingerprintOf(byte[] roster) {
        byte[] fingerprint = Sha256.of(roster);
        fingerprint[0] = FINGERPRINT;
        return fingerprint;
    }

    private void tell(byte[] notice) {
        send(new byte[0]);
        send(notice);
    }

    private void write(byte[] frame, int length) {
        if (records == null) {
            ByteBuf out = channel.alloc().directBuffer(FrameReader.HEADER_BYTES + length);
            channel.writeAndFlush(out.writeInt(length).writeBytes(frame, 0, length), channel.voidPromise());
            return;
        }
        try {
            records.send(frame, length);
        } catch (SSLException e) {
            failLater(e);
        }
    }

    /** What a socket takes at once need not pass through Netty's queue. */
    private void toSocket(ByteBuffer bytes) {
        try {
            if (channel instanceof UnixChannel unix && channel.isActive() && backlogBytes() == 0) {
                bytes.position(bytes.position() + unix.fd().write(bytes, bytes.position(), bytes.limit()));
            }
        } catch (IOException e) {
            failLater(e);
            return;
        }
        if (bytes.hasRemaining()) {
            mayHaveBacklog = true;
            channel.writeAndFlush(
                    channel.alloc().directBuffer(bytes.remaining()).writeBytes(bytes), channel.voidPromise());
        }
    }

    /** Nothing may follow the bytes that were lost, and a sender must not hear of it inside its own call. */
    private void failLater(IOException failure) {
        channel.eventLoop().execute(() -> close(failure));
        channel.close();
    }

    boolean hasTakenOverTls() {
        return records != null;
    }

    /** Takes over the session of an established link. It must not be called from inside the pipeline. */
    void takeOverTls(Buffers buffers) {
        SslHandler handler = channel.pipeline().get(SslHandler.class);
        if (handler != null && !closed && channel.isActive()) {
            records = new Records(handler.engine(), buffers, this::toSocket);

            channel.pipeline().remove(handler);
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        if (records != null) {
            records.release();
        }
    }

    private void send(byte[] frame) {
        write(frame, frame.length);
    }

    void retire() {
        tell(new byte[0]);
        close(null);
    }

    void close(@Nullable Throwable failure) {
        if (!closed) {
            closed = true;
            reader.abandon();
            channel.close();
            listener.closed(this, failure);
        }
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        handshake.begin(this::send);
        channel.eventLoop().schedule(this::closeUnlessEstablished, HANDSHAKE_TIMEOUT_S, TimeUnit.SECONDS);
    }

    private void closeUnlessEstablished() {
        if (!isEstablished()) {
            close(new MalformedException("it did not finish the handshake in " + HANDSHAKE_TIMEOUT_S + " s"));
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws SSLException {
        ByteBuf in = (ByteBuf) message;
        try {
            if (records == null) {
                take(in);
            } else if (!closed && !records.receive(in, taker)) {
                channel.close();
            }
        } finally {
            in.release();
        }
    }

    private void take(ByteBuf plain) {
        if (!closed) {
            reader.read(plain, this);
        }
        if (!closed && established && reader.isPartWay()) {
            reportIfSlow();
        }
    }

    private void reportIfSlow() {
        long now = System.nanoTime();
        if (!timed) {
            timed = true;
            timedSinceNanos = now;
        } else if (now - timedSinceNanos >= SLOW_FRAME_NANOS) {
            timedSinceNanos = now;
            listener.arriving(peer());
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        // Nothing further down the pipeline needs to hear of it.
    }

    @Override
    public int maxFrameBytes() {
        return handshake.isDone() ? MAX_BATCH_BYTES : Handshake.MAX_FRAME_BYTES;
    }

    /** A group has few links of its own, and what other groups send must not cost it its appends. */
    @Override
    public boolean mayLoseFrame() {
        return !closed && !noticeFollows && !handshake.isWithSibling();
    }

    @Override
    public void frame(byte[] bytes, int length) {
        timed = false;
        if (closed) {
            return;
        }
        if (!handshake.isDone()) {
            handshake.receive(Arrays.copyOf(bytes, length), this::send);
            if (handshake.isDone() && handshake.knock() != Directory.Knock.UNHEARD) {
                listener.knocked(peer(), handshake.knock() == Directory.Knock.READY);
                close(null);
            } else if (handshake.isDone()) {
                holder = Tls.peerOf(channel);
                told = listener.notice();
                tell(fingerprintOf(told));
            }
        } else if (noticeFollows) {
            noticeFollows = false;
            takeNotice(Arrays.copyOf(bytes, length));
        } else if (length == 0) {
            noticeFollows = true;
        } else if (established) {
            listener.received(peer(), bytes, length);
        } else {
            throw new MalformedException("it sent a batch before its roster");
        }
    }

    private void takeNotice(byte[] notice) {
        if (notice.length == 0) {
            close(null);
            return;
        }
        if (notice[0] == FINGERPRINT && !Arrays.equals(notice, fingerprintOf(listener.notice()))) {
            told = null;
            tellRoster();
            return;
        }
        // No sooner, since a machine that has been ousted learns of it from the roster.
        if (holder != null) {
            listener.certified(peer(), holder);
        }
        if (notice[0] != FINGERPRINT) {
            listener.noticed(peer(), notice);
        }
        if (!established && !closed) {
            tellRoster();
            established = true;
            Transport.stopProbing(channel);
            listener.established(this);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        close(new EOFException(isEstablished() ? "it closed the link" : "it hung up during the handshake"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        close(failure);
    }
}
