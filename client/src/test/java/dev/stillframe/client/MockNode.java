package dev.stillframe.client;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsServer;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;

/** A node on loopback that follows a script, and repeats its last step. */
final class MockNode implements AutoCloseable {
    private static final int FIRST_PORT = 21_000;
    private static final int PORTS = 250;

    interface Step {
        void run(HttpExchange exchange) throws IOException, InterruptedException;
    }

    record Seen(String path, Headers headers, String body) {
        String header(String name) {
            return headers.getFirst(name);
        }
    }

    /** Takes the request, and closes the connection. */
    static final Step HANG_UP = HttpExchange::close;

    static final Step FREEZE = exchange -> new CountDownLatch(1).await();

    final List<Seen> seen = new CopyOnWriteArrayList<>();

    /** What it says of the cluster's nodes. */
    volatile String nodes = "[]";

    /** Whether it gives tickets, as a node does and a proxy does not. */
    volatile boolean direct = true;

    /** How long it takes to give a connection's first ticket. */
    volatile long ticketMs;

    /** What it says when a client checks its key. */
    volatile Step check = reply(200, "{\"ok\":true}");

    final AtomicInteger checks = new AtomicInteger();

    private final AtomicInteger tickets = new AtomicInteger();
    private final HttpServer server;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

    MockNode(HttpServer unbound, Step... script) throws IOException {
        server = unbound;
        bind();
        server.setExecutor(threads);
        server.createContext("/", exchange -> {
            String body = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            try {
                if (direct && exchange.getRequestHeaders().containsKey("Stillframe-Ticket")) {
                    exchange.getResponseHeaders().add("Keep-Alive", "ticket=" + tickets.getAndIncrement());
                }
                if (exchange.getRequestURI().getPath().endsWith("/v1/health")) {
                    Thread.sleep(ticketMs);
                    reply(200, "{\"ok\":true}").run(exchange);
                    return;
                }
                if (exchange.getRequestURI().getPath().endsWith("/v1/nodes")) {
                    reply(200, "{\"nodes\":" + nodes + "}").run(exchange);
                    return;
                }
                if (exchange.getRequestMethod().equals("GET")
                        && exchange.getRequestURI().getPath().contains("/v1/settle/")) {
                    checks.incrementAndGet();
                    check.run(exchange);
                    return;
                }
                if (exchange.getRequestMethod().equals("POST")) {
                    exchange.getResponseHeaders()
                            .set("Stillframe-Obeyed", obeyed(exchange.getRequestHeaders()::getFirst));
                }
                seen.add(new Seen(exchange.getRequestURI().toString(), exchange.getRequestHeaders(), body));
                script[Math.min(seen.size(), script.length) - 1].run(exchange);
            } catch (InterruptedException closing) {
                exchange.close();
            }
        });
        server.start();
    }

    /** What a node repeats of a call that has these headers. */
    static String obeyed(UnaryOperator<String> header) {
        String key = Objects.requireNonNullElse(header.apply("idempotency-key"), "");
        String token = Objects.requireNonNullElse(header.apply("stillframe-token"), "");
        String consistency =
                Objects.requireNonNullElse(header.apply("stillframe-consistency"), key.isEmpty() ? "frame" : "fresh");
        return consistency + "," + token.substring(Math.max(0, token.length() - 8)) + "," + key;
    }

    private void bind() throws IOException {
        for (int tries = 1; ; tries++) {
            try {
                server.bind(anyPort(), 0);
                return;
            } catch (BindException taken) {
                if (tries == PORTS) {
                    throw taken;
                }
            }
        }
    }

    private static InetSocketAddress anyPort() {
        return new InetSocketAddress(
                InetAddress.ofLiteral("127.0.0.1"),
                FIRST_PORT + ThreadLocalRandom.current().nextInt(PORTS));
    }

    /** Holds a port without listening on it, so that connections to it are refused. */
    static Socket deadNode() throws IOException {
        for (int tries = 1; ; tries++) {
            Socket socket = new Socket();
            try {
                socket.bind(anyPort());
                return socket;
            } catch (BindException taken) {
                socket.close();
                if (tries == PORTS) {
                    throw taken;
                }
            }
        }
    }

    static Step reply(int status, String body) {
        return exchange -> {
            byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(status, bytes.length);
            exchange.getResponseBody().write(bytes);
            exchange.close();
        };
    }

    static Step answer(long frame, String result) {
        return reply(
                200,
                "{\"result\":%s,\"heights\":{\"g0\":812},\"frame\":\"%d\",\"token\":\"t%d\"}"
                        .formatted(result, frame, frame));
    }

    static Step refuse(String code) {
        return refuse(code, "because");
    }

    static Step refuse(String code, String message) {
        return refuse(503, code, message);
    }

    static Step refuse(int status, String code, String message) {
        return verdict(status, "{\"error\":{\"code\":\"" + code + "\",\"message\":\"" + message + "\"}}");
    }

    static Step reject(long frame) {
        return verdict(
                422,
                "{\"error\":{\"code\":\"rejected\",\"message\":\"taken\"},\"frame\":\"%d\",\"token\":\"t%d\"}"
                        .formatted(frame, frame));
    }

    private static Step verdict(int status, String body) {
        return exchange -> {
            exchange.getResponseHeaders().add("Stillframe-Verdict", "true");
            reply(status, body).run(exchange);
        };
    }

    String url() {
        return (server instanceof HttpsServer ? "https" : "http") + "://127.0.0.1:"
                + server.getAddress().getPort();
    }

    @Override
    public void close() {
        threads.shutdownNow();
        server.stop(0);
    }
}
