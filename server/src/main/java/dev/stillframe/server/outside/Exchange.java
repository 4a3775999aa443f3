package dev.stillframe.server.outside;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.core.base.cluster.Endpoint;
import dev.stillframe.core.runtime.host.OutsideReply;
import dev.stillframe.core.runtime.host.OutsideRequest;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.concurrent.Future;
import java.io.ByteArrayOutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** One request and its reply, within an endpoint's limits of time and size. The thread of the connections owns it. */
final class Exchange {
    private static final long LONGEST_RETRY_AFTER_MS = Duration.ofDays(30).toMillis();

    private final Connections connections;
    private final Endpoint endpoint;
    private final Consumer<OutsideReply> done;
    private final Future<?> timeout;
    private final ByteArrayOutputStream body = new ByteArrayOutputStream();
    private SecretMask mask = SecretMask.NONE;
    private Connections.@Nullable Route route;

    /** Null until the request may have left. */
    private @Nullable Channel channel;

    private @Nullable HttpResponse head;
    private boolean written;
    private boolean over;

    Exchange(Connections connections, OutsideRequest request, long deadlineNanos, Consumer<OutsideReply> done) {
        this.connections = connections;
        this.endpoint = request.endpoint();
        this.done = done;
        this.timeout = connections
                .loop()
                .schedule(
                        () -> giveUp("no " + (channel == null ? "connection" : "whole reply") + " came within "
                                + endpoint.timeoutMs() + " ms"),
                        deadlineNanos - System.nanoTime(),
                        TimeUnit.NANOSECONDS);
    }

    void start(Destination to, List<InetAddress> addresses, FullHttpRequest message, String credential) {
        mask = new SecretMask(credential);
        List<Connections.Route> routes = addresses.stream()
                .map(address -> new Connections.Route(
                        endpoint.name(), to.secure(), to.host(), new InetSocketAddress(address, to.port())))
                .toList();
        for (Connections.Route each : routes) {
            Channel kept = connections.takeIdle(each);
            if (kept != null) {
                write(each, kept, message);
                return;
            }
        }
        connect(routes, message);
    }

    /** An address that is silent leaves time for the next. */
    private void connect(List<Connections.Route> routes, FullHttpRequest message) {
        if (over) {
            return;
        }
        Future<Channel> opening =
                connections.open(routes.getFirst(), endpoint.timeoutMs() / Math.min(routes.size(), 3));
        var _ = opening.addListener(_ -> {
            if (opening.isSuccess()) {
                write(routes.getFirst(), opening.getNow(), message);
            } else if (routes.size() > 1) {
                connect(routes.subList(1, routes.size()), message);
            } else {
                fail(opening.cause());
            }
        });
    }

    private void write(Connections.Route taken, Channel open, FullHttpRequest message) {
        if (over) {
            connections.keep(taken, open);
            return;
        }
        route = taken;
        channel = open;
        open.pipeline().get(ReplyHandler.class).serve(this);
        var _ = open.writeAndFlush(message)
                .addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE)
                .addListener(sent -> written = sent.isSuccess());
    }

    void receive(HttpObject part) {
        if (part.decoderResult().isFailure()) {
            giveUp("its reply is cut off, or is not HTTP");
            return;
        }
        if (part instanceof HttpResponse response) {
            head = response.status().code() < 200 ? null : response;
        }
        HttpResponse response = head;
        if (response == null || !(part instanceof HttpContent content)) {
            return;
        }
        body.writeBytes(ByteBufUtil.getBytes(content.content()));
        // A credential that straddles the limit must be whole to be found.
        if (content instanceof LastHttpContent || body.size() > endpoint.replyBytes() + mask.mostBytes()) {
            if (content instanceof LastHttpContent && written && HttpUtil.isKeepAlive(response)) {
                release();
            }
            end(new OutsideReply.Answered(
                    response.status().code(), text(), body.size() <= endpoint.replyBytes(), retryAfterMs(response)));
        }
    }

    private String text() {
        String hidden = mask.hideIn(body.toString(UTF_8));
        if (body.size() <= endpoint.replyBytes()) {
            return hidden;
        }
        byte[] bytes = hidden.getBytes(UTF_8);
        return new String(bytes, 0, Math.min(bytes.length, endpoint.replyBytes()), UTF_8);
    }

    private static long retryAfterMs(HttpResponse response) {
        String value = response.headers().get("retry-after");
        if (value == null) {
            return 0;
        }
        long ms = value.matches("\\d{1,15}")
                ? Long.parseLong(value) * 1000
                : Optional.ofNullable(DateFormatter.parseHttpDate(value))
                        .map(date -> Duration.between(Instant.now(), date.toInstant())
                                .toMillis())
                        .orElse(0L);
        return Math.clamp(ms, 0, LONGEST_RETRY_AFTER_MS);
    }

    private void release() {
        if (channel != null && route != null) {
            channel.pipeline().get(ReplyHandler.class).serve(null);
            connections.keep(route, channel);
            channel = null;
        }
    }

    /** An exception's own message could quote a header, or what the other side has sent. */
    void fail(Throwable cause) {
        giveUp(
                switch (cause) {
                    case ClosedChannelException _ -> "the connection was closed";
                    case SSLException _ -> "TLS failed, perhaps for the certificate";
                    case SocketException _ -> channel == null ? "no connection could be made" : "the connection broke";
                    default -> "the request met " + cause.getClass().getSimpleName();
                });
    }

    private void giveUp(String reason) {
        end(channel == null ? new OutsideReply.Unsent(reason) : new OutsideReply.Unanswered(reason));
    }

    void end(OutsideReply reply) {
        if (!over) {
            over = true;
            timeout.cancel(false);
            if (channel != null) {
                var _ = channel.close();
            }
            done.accept(reply);
        }
    }
}
