package dev.stillframe.client;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandler;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Makes single attempts over HTTP. */
final class Transport implements AutoCloseable {
    private static final long MAX_ANSWER_BYTES = 256 << 20;
    private static final BodyHandler<String> TEXT =
            HttpResponse.BodyHandlers.limiting(HttpResponse.BodyHandlers.ofString(), MAX_ANSWER_BYTES);

    private final HttpClient http;

    Transport(@Nullable SSLContext tls) {
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        this.http = (tls == null ? builder : builder.sslContext(tls)).build();
    }

    /** Trusts only the certificates in a PEM file. */
    static SSLContext trusting(Path authority) throws IOException {
        try (InputStream pem = Files.newInputStream(authority)) {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
                store.setCertificateEntry("authority-" + store.size(), certificate);
            }
            if (store.size() == 0) {
                throw new IOException(authority + " holds no certificate");
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IOException(authority + " is not a certificate in PEM format", e);
        }
    }

    /** With no argument it is a GET. */
    Flight begin(HttpRequest.Builder request, byte @Nullable [] argument, long waitMs) {
        GatedBody body = new GatedBody(argument == null ? new byte[0] : argument);
        // A request's own timeout would stop counting once the answer's head has arrived.
        var heardNanos = new AtomicLong(System.nanoTime());
        var response = send(
                argument == null ? request.GET() : request.POST(body),
                head -> new Arrival(TEXT.apply(head), heardNanos));
        return new Flight(response, body, waitMs, heardNanos);
    }

    /** Gives up soon, since closing the client waits for it. */
    CompletableFuture<JsonNode> get(HttpRequest.Builder request) {
        CompletableFuture<HttpResponse<String>> response = send(request, TEXT);
        CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(() -> response.cancel(true));
        return response.thenApply(answer -> {
            try {
                return Json.MAPPER.readTree(answer.body());
            } catch (JsonProcessingException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private CompletableFuture<HttpResponse<String>> send(HttpRequest.Builder request, BodyHandler<String> answer) {
        return http.sendAsync(request.build(), answer);
    }

    @Override
    public void close() {
        http.close();
    }
}
