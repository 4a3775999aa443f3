package dev.stillframe.server.lane;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;

/**
 * One of a rehearsal's connections of HTTP/1.1. As ordinary clients do, it sends a body apart from its head, probes the node's health,
 * and ends in either way.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class Http1Rehearser extends SimpleChannelInboundHandler<ByteBuf> {
    private static final int USUAL_READS = 100;
    private static final String LENGTH = "content-length: ";

    private final RehearsalScript script;
    private final Runnable finished;
    private long awaitedBytes;
    private boolean ending;

    /** {@code finished} is run after the last reply, unless the connection has failed. */
    Http1Rehearser(RehearsalScript script, Runnable finished) {
        this.script = script;
        this.finished = finished;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        sendRead(context);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf in) {
        if (ending) {
            return;
        }
        if (awaitedBytes == 0) {
            // A lane writes a head in one piece.
            String head = in.toString(
                    in.readerIndex(), Math.min(in.readableBytes(), RehearsalScript.SEARCHED_BYTES), US_ASCII);
            int digits = head.indexOf(LENGTH) + LENGTH.length();
            awaitedBytes = head.indexOf("\r\n\r\n") + 4 + Long.parseLong(head, digits, head.indexOf('\r', digits), 10);
        }
        awaitedBytes -= in.readableBytes();
        if (awaitedBytes == 0) {
            script.answered(in, in.writerIndex(), in.readableBytes());
            if (script.random.nextInt(USUAL_READS) == 0) {
                end(context);
            } else {
                sendRead(context);
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
        context.close();
    }

    private void sendRead(ChannelHandlerContext context) {
        RehearsalScript.Call call = script.next();
        var head = new StringBuilder("POST ").append(call.path()).append(" HTTP/1.1\r\nHost: localhost\r\n");
        call.headers()
                .forEach((name, value) ->
                        head.append(name).append(": ").append(value).append("\r\n"));
        ByteBuf out = ByteBufUtil.writeAscii(context.alloc(), head.append("\r\n"));
        if (script.random.nextInt(8) == 0) {
            context.writeAndFlush(out);
            out = context.alloc().directBuffer();
        }
        context.writeAndFlush(out.writeBytes(call.body()));
    }

    private void end(ChannelHandlerContext context) {
        ending = true;
        finished.run();
        if (script.random.nextBoolean()) {
            context.close();
        } else {
            context.writeAndFlush(
                    ByteBufUtil.writeAscii(context.alloc(), "GET /v1/health HTTP/1.1\r\nConnection: close\r\n\r\n"));
        }
    }
}
