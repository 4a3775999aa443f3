package dev.stillframe.client;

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
            if (body == null || !SharedConnections.suit(head, body)) {
                inBackground(() -> alone(pool, tls, headNow, body));
                return;
            }
            SharedConnections shared = pool.sharedTo(head.uri());
            shared.began(head.uri(), tls);
            var _ = reply.whenComplete((_, _) -> shared.ended());
            Runnable unshared = () -> inBackground(() -> {
                hold(() -> {}, false);
                return alone(pool, tls, headNow, body);
            });
            SharedConnection.Stream stream = shared.send(head, body, this::heard);
            if (stream == null) {
                unshared.run();
                return;
            }
            hold(stream::cancel, true);
            // A read changes nothing, so one whose shared connection ends can simply go again by one of its own.
            var _ = stream.reply.thenAccept(answer -> {
                if (answer == null) {
                    unshared.run();
                } else {
                    reply.complete(answer);
                }
            });
        } catch (IOException | RuntimeException e) {
            reply.completeExceptionally(e);
            abandon();
        }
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
