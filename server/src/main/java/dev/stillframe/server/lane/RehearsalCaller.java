package dev.stillframe.server.lane;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.server.http.Particulars;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.net.URLEncoder;
import java.util.List;
import java.util.SplittableRandom;

/**
 * One connection of a rehearsal. The JVM compiles only the branches that it has seen taken, and starts again at any
 * other. So this does all that ordinary clients do: it sends tokens and deadlines or none, sends a body apart from
 * its head, probes the node's health, and ends in either way.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class RehearsalCaller extends SimpleChannelInboundHandler<ByteBuf> {
    private static final int USUAL_READS = 100;

    /** Of a reply's two ends. It does without Netty's parser, which would have to be compiled too. */
    private static final int SEARCHED_BYTES = 400;

    private static final String LENGTH = "content-length: ";
    private static final String TOKEN = "\"token\":\"";

    private final SplittableRandom random = new SplittableRandom();
    private final List<Request> reads;
    private final String key;
    private final Runnable answered;
    private final Runnable finished;
    private String tokenLine = "";
    private long awaitedBytes;
    private boolean ending;

    /** {@code answered} is run for each read's reply, and {@code finished} after the last unless the connection has failed. */
    RehearsalCaller(List<Request> reads, String key, Runnable answered, Runnable finished) {
        this.reads = reads;
        this.key = key;
        this.answered = answered;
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
        int searched = Math.min(in.readableBytes(), SEARCHED_BYTES);
        if (awaitedBytes == 0) {
            // A lane writes a head in one piece.
            String head = in.toString(in.readerIndex(), searched, US_ASCII);
            int digits = head.indexOf(LENGTH) + LENGTH.length();
            awaitedBytes = head.indexOf("\r\n\r\n") + 4 + Long.parseLong(head, digits, head.indexOf('\r', digits), 10);
        }
        awaitedBytes -= in.readableBytes();
        if (awaitedBytes == 0) {
            answered.run();
            if (tokenLine.isEmpty()) {
                keepToken(in.toString(in.writerIndex() - searched, searched, US_ASCII));
            }
            if (random.nextInt(USUAL_READS) == 0) {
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

    private void keepToken(String tail) {
        int from = tail.lastIndexOf(TOKEN) + TOKEN.length();
        if (from >= TOKEN.length()) {
            tokenLine = Particulars.TOKEN + ": " + tail.substring(from, tail.indexOf('"', from)) + "\r\n";
        }
    }

    private void sendRead(ChannelHandlerContext context) {
        Request read = reads.get(random.nextInt(reads.size()));
        ByteBuf out = ByteBufUtil.writeAscii(
                context.alloc(),
                "POST /v1/read/" + URLEncoder.encode(read.service(), UTF_8) + "/"
                        + URLEncoder.encode(read.method(), UTF_8) + " HTTP/1.1\r\n"
                        + ("Host: localhost\r\nAuthorization: Bearer " + key + "\r\n")
                        + (random.nextBoolean() ? tokenLine : "")
                        + (read.deadlineMs() == 0 ? "" : Particulars.DEADLINE + ": " + read.deadlineMs() + "\r\n")
                        + "Accept-Encoding: identity\r\n"
                        + ("Content-Length: " + read.argument().length + "\r\n\r\n"));
        if (random.nextInt(8) == 0) {
            context.writeAndFlush(out);
            out = context.alloc().directBuffer();
        }
        context.writeAndFlush(out.writeBytes(read.argument()));
    }

    private void end(ChannelHandlerContext context) {
        ending = true;
        finished.run();
        if (random.nextBoolean()) {
            context.close();
        } else {
            context.writeAndFlush(
                    ByteBufUtil.writeAscii(context.alloc(), "GET /v1/health HTTP/1.1\r\nConnection: close\r\n\r\n"));
        }
    }
}
