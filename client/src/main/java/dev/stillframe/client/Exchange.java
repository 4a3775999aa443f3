package dev.stillframe.client;

import dev.stillframe.client.throttle.Sharing;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.hc.core5.http.HttpException;
import org.jspecify.annotations.Nullable;

/** One request and its reply. Whatever waits runs on another thread, so that its caller can give it up at any step. */
final class Exchange {
    private interface Blocking {
        Reply run() throws IOException, HttpException;
    }

    private final CompletableFuture<Reply> reply = new CompletableFuture<>();
    private final BooleanSupplier overdue;

    /** When it began, or its ticket or the last part of its answer came. */
    private volatile long heardNanos = System.nanoTime();

    /** Ends what it is doing. */
    private @Nullable Runnable stop;

    private boolean sent;
    private boolean abandoned;

    Exchange() {
        this(() -> false);
    }

    /** @param overdue whether it is too late for the request to leave */
    Exchange(BooleanSupplier overdue) {
        this.overdue = overdue;
    }

    /** {@code headNow} gives the head with the time that the node may still have. It does not wait. */
    void start(Connections pool, @Nullable Authority tls, Supplier<HttpRequest> headNow, byte @Nullable [] body) {
        try {
            HttpRequest head = headNow.get();
            Sharing.Calls calls = body == null ? null : SharedConnections.callsLike(head, body);
            Runnable unshared = () -> inBackground(() -> {
                hold(() -> {}, false);
                return alone(pool, tls, headNow, body);
            });
            if (body == null || calls == null) {
                unshared.run();
                return;
            }
            SharedConnections shared = pool.sharedTo(head.uri(), calls);
            shared.began(head.uri(), tls);
            var _ = reply.whenComplete((_, _) -> shared.ended());
            SharedConnection.Stream stream = send(shared, head, body, !pool.isProxy(head.uri()));
            if (stream == null) {
                unshared.run();
                return;
            }
            var _ = stream.reply.thenAccept(answer -> {
                if (answer != null) {
                    if (stream.hasTicket() && !answer.direct() && answer.mayShowAProxy()) {
                        pool.noteProxy(head.uri());
                    }
                    reply.complete(answer);
                } else if (calls == Sharing.Calls.READS) {
                    unshared.run(); // A read changes nothing, so it can simply go again.
                } else {
                    reply.completeExceptionally(new IOException("the connection ended with no reply"));
                }
            });
        } catch (IOException | RuntimeException e) {
            reply.completeExceptionally(e);
            abandon();
        }
    }

    /** Null if no connection has room, and nothing has left. */
    private SharedConnection.@Nullable Stream send(
            SharedConnections shared, HttpRequest head, byte[] body, boolean wantsTicket) throws IOException {
        hold(() -> {}, true);
        SharedConnection.Stream stream = shared.send(head, body, wantsTicket, this::heard);
        hold(stream == null ? () -> {} : stream::cancel, stream != null);
        return stream;
    }

    private void inBackground(Blocking work) {
        Thread.startVirtualThread(() -> {
            try {
                reply.complete(work.run());
            } catch (IOException | HttpException | RuntimeException e) {
                reply.completeExceptionally(e);
            } finally {
                abandon();
            }
        });
    }

    private Reply alone(
            Connections pool, @Nullable Authority tls, Supplier<HttpRequest> headNow, byte @Nullable [] body)
            throws IOException, HttpException {
        HttpRequest head = headNow.get();
        URI url = head.uri();
        Connection connection = connected(pool.take(url), url, tls);
        boolean wantsTicket = url.getRawPath().contains("/v1/update/") && !pool.isProxy(url);
        if (wantsTicket && !connection.hasTicket()) {
            connection.askForTicket(url);
            pool.judge(url, connection);
            connection = connection.isOpen() ? connection : connected(new Connection(), url, tls);
            heard();
            head = headNow.get();
        }
        boolean withTicket = wantsTicket && connection.hasTicket();
        hold(connection::close, true);
        Reply answer = connection.exchange(head, body, withTicket, this::heard);
        if (withTicket && answer.mayShowAProxy()) {
            pool.judge(url, connection);
        }
        if (release()) {
            pool.giveBack(url, connection);
        }
        return answer;
    }

    private void heard() {
        heardNanos = System.nanoTime();
    }

    private Connection connected(Connection connection, URI url, @Nullable Authority tls) throws IOException {
        hold(connection::close, false);
        connection.connect(url, tls);
        return connection;
    }

    private synchronized void hold(Runnable stopping, boolean sending) throws IOException {
        stop = stopping;
        if (abandoned || overdue.getAsBoolean()) {
            throw new ClosedChannelException();
        }
        sent = sending;
    }

    private synchronized boolean release() {
        stop = null;
        return !abandoned;
    }

    /** Returns whether the request may have left. If not, it never will, and so is certain to have no effect. */
    synchronized boolean abandon() {
        abandoned = true;
        if (stop != null) {
            stop.run();
        }
        return sent;
    }

    CompletableFuture<Reply> reply() {
        return reply;
    }

    long heardNanos() {
        return heardNanos;
    }
}
