package dev.stillframe.server.outside;

import dev.stillframe.core.base.cluster.Endpoint;
import dev.stillframe.core.runtime.host.OutsideReply;
import dev.stillframe.core.runtime.host.OutsideRequest;
import io.netty.channel.Channel;
import io.netty.handler.codec.PrematureChannelClosureException;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.nio.channels.ClosedChannelException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** One request and its reply, within an endpoint's limits of time and size. The thread of the connections owns it. */
final class Exchange {
    /** The status that Netty gives a reply whose first line it cannot read. */
    private static final int NOT_HTTP = 999;

    /** A reply whose head has come. */
    private record Arriving(HttpResponse head, ReplyText body) {
        boolean isSuccess() {
            return head.status().codeClass() == HttpStatusClass.SUCCESS;
        }

        /** {@code ended} says whether all of its body has come. */
        OutsideReply.Answered answer(boolean ended) {
            String text = ended ? body.exactly() : null;
            return new OutsideReply.Answered(
                    head.status().code(),
                    text == null ? body.roughly(ended) : text,
                    text != null,
                    RetryAfter.msOf(head.headers()));
        }
    }

    private final Connections connections;
    private final Endpoint endpoint;
    private final Consumer<OutsideReply> done;
    private final Future<?> timeout;
    private SecretMask mask = SecretMask.NONE;
    private Connections.@Nullable Route route;

    /** Null until the request may have left. */
    private @Nullable Channel channel;

    private @Nullable Arriving arriving;

    /** A success that came before the whole request had left. It counts only once that has. */
    private OutsideReply.@Nullable Answered early;

    private boolean written;
    private boolean over;

    Exchange(Connections connections, OutsideRequest request, long deadlineNanos, Consumer<OutsideReply> done) {
        this.connections = connections;
        this.endpoint = request.endpoint();
        this.done = done;
        this.timeout = connections
                .loop()
                .schedule(
                        () -> giveUp(awaited() + " within " + endpoint.timeoutMs() + " ms"),
                        deadlineNanos - System.nanoTime(),
                        TimeUnit.NANOSECONDS);
    }

    private String awaited() {
        return early != null
                ? "it answered, but did not take the whole request"
                : "no " + (channel == null ? "connection" : "whole reply") + " came";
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
        var _ = open.writeAndFlush(message).addListener(this::afterWrite);
    }

    /** A server may refuse a request and hang up without reading it, so a write that broke leaves the try to the reading side. */
    private void afterWrite(Future<?> sent) {
        written = sent.isSuccess();
        if (written && early != null) {
            end(early);
        } else if (!written && (early != null || !(sent.cause() instanceof IOException))) {
            fail(sent.cause());
        }
    }

    void receive(HttpObject part) {
        if (over || early != null) {
            return;
        }
        if (part instanceof HttpResponse head
                && head.status().code() >= 200
                && head.status().code() != NOT_HTTP) {
            arriving = new Arriving(head, new ReplyText(head.headers(), endpoint.replyBytes(), mask));
        }
        Arriving reply = arriving;
        if (part.decoderResult().isFailure()) {
            // Headers that cannot be read would be the same at the next try.
            if (reply != null
                    && part instanceof HttpResponse
                    && !(part.decoderResult().cause() instanceof PrematureChannelClosureException)) {
                end(reply.answer(false));
            }
            giveUp("its reply is cut off, or is not HTTP");
        } else if (reply != null && part instanceof HttpContent content) {
            if (!reply.body().add(content.content())) {
                end(reply.answer(false));
            } else if (content instanceof LastHttpContent) {
                finish(reply);
            }
        }
    }

    private void finish(Arriving reply) {
        if (reply.isSuccess() && !written) {
            early = reply.answer(true);
            return;
        }
        if (written && HttpUtil.isKeepAlive(reply.head())) {
            release();
        }
        end(reply.answer(true));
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

    /** Only a success needs its whole body, which another try can fetch. */
    private void giveUp(String reason) {
        if (!over && arriving != null && !arriving.isSuccess()) {
            end(arriving.answer(false));
        } else {
            end(channel == null ? new OutsideReply.Unsent(reason) : new OutsideReply.Unanswered(reason));
        }
    }

    void end(OutsideReply reply) {
        if (!over) {
            over = true;
            timeout.cancel(false);
            if (channel != null) {
                var _ = channel.close();
            }
            if (arriving != null) {
                arriving.body().close();
            }
            done.accept(reply);
        }
    }
}
