package dev.stillframe.server.link;

import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.base.wire.Sha256;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import java.io.EOFException;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One connection: a handshake, then batches both ways. An empty frame says that the next is a notice. That is the
 * sender's roster, which goes again before the batch that follows any change, or else it is empty, and announces a close
 * that is no failure. The first notice is only the roster's fingerprint, since the two ends nearly always agree.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, and that is reported.
final class Link extends ChannelInboundHandlerAdapter implements FrameReader.Sink {
    /** A block may hold one update's 64 MiB of writes, beside its argument, its reply and its messages. */
    static final int MAX_BATCH_BYTES = 128 << 20;

    private static final int MAX_BACKLOG_BYTES = 16 << 20;
    private static final int HANDSHAKE_TIMEOUT_S = 10;

    /** No roster starts with this byte. */
    private static final byte FINGERPRINT = 0;

    /** Hears what becomes of a link. */
    interface Listener {
        /** This node's roster: the same array for as long as it stays the same. */
        byte[] notice();

        /** Takes the peer's roster, or throws to close the link. */
        void noticed(int node, byte[] notice);

        void established(Link link);

        void received(int node, byte[] batch, int length);

        /** Called once, established or not. The failure is null if either end chose to close. */
        void closed(Link link, @Nullable Throwable failure);
    }

    private final Channel channel;
    private final Handshake handshake;
    private final FrameReader reader;
    private final Listener listener;
    private byte @Nullable [] told;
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
        return isFull() ? MAX_BACKLOG_BYTES : Math.max(0, MAX_BACKLOG_BYTES - channel.bytesBeforeUnwritable());
    }

    boolean isFull() {
        return !channel.isWritable();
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
        ByteBuf out = channel.alloc().directBuffer(FrameReader.HEADER_BYTES + length);
        channel.writeAndFlush(out.writeInt(length).writeBytes(frame, 0, length), channel.voidPromise());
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
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf in = (ByteBuf) message;
        try {
            if (!closed) {
                reader.read(in, this);
            }
        } finally {
            in.release();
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
        if (closed) {
            return;
        }
        if (!handshake.isDone()) {
            handshake.receive(Arrays.copyOf(bytes, length), this::send);
            if (handshake.isDone()) {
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
        if (notice[0] != FINGERPRINT) {
            listener.noticed(peer(), notice);
        } else if (!Arrays.equals(notice, fingerprintOf(listener.notice()))) {
            told = null;
            tellRoster();
            return;
        }
        if (!established && !closed) {
            tellRoster();
            established = true;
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
