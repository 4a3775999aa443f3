package dev.stillframe.server.site;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.server.http.Reply;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Serves the {@code site/} folder of an application's jar on loopback, and passes its pages' calls to a keyless cluster.
 * It has a port of its own, so that to a browser these pages and the console are strangers.
 */
public final class SiteServer implements AutoCloseable {
    private static final String HOST = "127.0.0.1";
    private static final Pattern CALL = Pattern.compile("/v1/(read|update|watch)/[\\w-]+/\\w+");

    /** Each watch holds one. */
    private static final int THREADS = 1024;

    private final OriginGuard origins = new OriginGuard();
    private final HttpServer server;
    private final URLClassLoader files;
    private final Forwarder forwarder;

    private SiteServer(HttpServer server, Path jar, ClusterConfig config) throws IOException {
        this.server = server;
        this.files = new URLClassLoader(new URL[] {jar.toUri().toURL()}, null);
        this.forwarder = new Forwarder(config);
    }

    public static SiteServer start(Path jar, ClusterConfig config, int port) {
        // The JDK's server writes head and body apart, and would wait 40 ms for an ack between them.
        System.setProperty("sun.net.httpserver.nodelay", "true");
        try {
            HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral(HOST), port), 0);
            var site = new SiteServer(server, jar, config);
            server.createContext("/", site::handle);
            server.setExecutor(
                    Executors.newFixedThreadPool(THREADS, Thread.ofVirtual().factory()));
            server.start();
            return site;
        } catch (IOException e) {
            throw ClusterException.of("cannot serve pages on port " + port, e);
        }
    }

    public URI url() {
        return URI.create("http://" + HOST + ":" + server.getAddress().getPort() + "/");
    }

    private void handle(HttpExchange exchange) throws IOException {
        try (exchange) {
            Reply reply = reply(exchange);
            if (reply == null) {
                return;
            }
            boolean withBody =
                    reply.body().length > 0 && !exchange.getRequestMethod().equals("HEAD");
            exchange.getResponseHeaders().set("content-type", reply.contentType());
            reply.headers().forEach(exchange.getResponseHeaders()::set);
            exchange.sendResponseHeaders(reply.status(), withBody ? reply.body().length : -1);
            if (withBody) {
                exchange.getResponseBody().write(reply.body());
            }
        }
    }

    /** Null once a watch has been its own reply. */
    private @Nullable Reply reply(HttpExchange exchange) throws IOException {
        Headers headers = exchange.getRequestHeaders();
        String objection = origins.objection(headers.getFirst("Host"), headers.getFirst("Origin"));
        if (objection != null) {
            return Reply.failure(Code.UNAUTHORIZED, objection);
        }
        String path = exchange.getRequestURI().getRawPath();
        if (exchange.getRequestMethod().equals("POST") && CALL.matcher(path).matches()) {
            String query = exchange.getRequestURI().getRawQuery();
            return forwarder.forward(
                    query == null ? path : path + "?" + query, headers, exchange.getRequestBody(), () -> {
                        exchange.getResponseHeaders().set("content-type", "text/event-stream");
                        exchange.sendResponseHeaders(200, 0);
                        return exchange.getResponseBody();
                    });
        }
        return path.equals("/console")
                ? Reply.redirect(forwarder.node().resolve("/console/").toString())
                : new Site(files, "site").file(path.substring(1));
    }

    @Override
    public void close() throws IOException {
        server.stop(0);
        forwarder.close();
        files.close();
    }
}
