package dev.stillframe.server.outside;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.cluster.EndpointSecrets.Secret;
import dev.stillframe.cluster.WebhookKey;
import dev.stillframe.core.base.cluster.Endpoint;
import dev.stillframe.core.runtime.host.OutsideReply;
import dev.stillframe.core.runtime.host.OutsideRequest;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetAddress;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Turns a try into an HTTP request with its secrets, and sends it to an address that it has checked. It follows no redirect. */
final class OutsideClient {
    private final Lookups lookups;
    private final Predicate<InetAddress> isPublic;

    /** Loading Netty's classes and the trusted certificates would stall the caller's thread. */
    private final CompletableFuture<Connections> connections;

    OutsideClient(Lookups lookups, Predicate<InetAddress> isPublic) {
        this.lookups = lookups;
        this.isPublic = isPublic;
        var threads = Thread.ofPlatform().name("outside").daemon().factory();
        Executor once = task -> threads.newThread(task).start();
        this.connections = CompletableFuture.supplyAsync(
                () -> new Connections(new MultiThreadIoEventLoopGroup(1, threads, NioIoHandler.newFactory()).next()),
                once);
    }

    /** Calls back once, on another thread. */
    void send(OutsideRequest request, Consumer<OutsideReply> done) {
        long deadlineNanos = System.nanoTime() + request.endpoint().timeoutMs() * 1_000_000L;
        var _ = connections.whenComplete((ready, failure) -> {
            if (ready == null) {
                done.accept(new OutsideReply.Unsent("the HTTP client did not start: " + failure));
            } else {
                ready.loop().execute(() -> look(ready, request, new Exchange(ready, request, deadlineNanos, done)));
            }
        });
    }

    private void look(Connections ready, OutsideRequest request, Exchange exchange) {
        Destination to = Destination.of(request);
        if (to == null) {
            exchange.end(
                    new OutsideReply.Forbidden(
                            "its URL is not like https://example.com/path, or names a user, or has a host that must be spelled with xn-- or without _"));
            return;
        }
        Endpoint endpoint = request.endpoint();
        var credential = lookups.secret(endpoint.secret());
        var signing = lookups.secret(endpoint.signingSecret());
        var addresses = lookups.addresses(to.host());
        EventLoop loop = ready.loop();
        var _ = CompletableFuture.allOf(credential, signing, addresses)
                .thenRunAsync(
                        () -> start(exchange, request, to, addresses.join(), credential.join(), signing.join()), loop)
                .exceptionallyAsync(
                        failure -> {
                            exchange.fail(failure);
                            return null;
                        },
                        loop);
    }

    private void start(
            Exchange exchange,
            OutsideRequest request,
            Destination to,
            List<InetAddress> addresses,
            Secret credential,
            Secret signing) {
        Endpoint endpoint = request.endpoint();
        String trouble = credential.trouble(false) != null ? credential.trouble(false) : signing.trouble(true);
        if (trouble != null) {
            exchange.end(new OutsideReply.Unsent("the leader " + trouble));
        } else if (addresses.isEmpty()) {
            exchange.end(new OutsideReply.Unsent("its host's name has no address"));
        } else if (endpoint.isForCustomers() && !addresses.stream().allMatch(isPublic)) {
            exchange.end(new OutsideReply.Forbidden("its URL leads to an address that is not public"));
        } else {
            exchange.start(
                    to,
                    addresses,
                    messageOf(request, to, credential.value(), WebhookKey.allIn(signing.value())),
                    credential.value());
        }
    }

    private static FullHttpRequest messageOf(
            OutsideRequest request, Destination to, String credential, List<WebhookKey> keys) {
        Endpoint endpoint = request.endpoint();
        byte[] body = request.body().getBytes(UTF_8);
        var message = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1,
                HttpMethod.valueOf(request.method()),
                to.pathAndQuery(),
                Unpooled.wrappedBuffer(body));
        HttpHeaders headers = message.headers()
                .set("host", to.authority())
                .set("user-agent", "Stillframe")
                .set("accept-encoding", "identity");
        if (body.length > 0) {
            headers.set("content-type", "application/json");
        }
        if (body.length > 0 || !request.method().equals("GET")) {
            headers.setInt("content-length", body.length);
        }
        request.headers().forEach(headers::set);
        headers.set("idempotency-key", request.idempotencyKey());
        if (!credential.isEmpty()) {
            boolean bearer = endpoint.secretHeader().isEmpty();
            headers.set(
                    bearer ? "authorization" : endpoint.secretHeader(), bearer ? "Bearer " + credential : credential);
        }
        if (!keys.isEmpty()) {
            long seconds = Instant.now().getEpochSecond();
            headers.set("webhook-id", request.idempotencyKey())
                    .set("webhook-timestamp", Long.toString(seconds))
                    .set(
                            "webhook-signature",
                            keys.stream()
                                    .map(key -> endpoint.isForCustomers()
                                            ? key.ofCustomer(endpoint.name(), request.customer())
                                            : key)
                                    .map(key -> key.sign(request.idempotencyKey(), seconds, request.body()))
                                    .collect(Collectors.joining(" ")));
        }
        return message;
    }
}
