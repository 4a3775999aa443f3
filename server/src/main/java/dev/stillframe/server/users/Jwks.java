package dev.stillframe.server.users;

import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.util.JSONObjectUtils;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.TextFile;
import dev.stillframe.cluster.UserTerms;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads an issuer's public keys from their file or address. It blocks, so no lane may call it. */
public final class Jwks {
    private static final int MOST_BYTES = 1 << 20;
    private static final int TIMEOUT_SECONDS = 5;

    /**
     * @param listed also counts the keys that cannot be used
     * @param leaks whether it holds a secret. Such a list withdraws the keys that it lacks, and brings no new one
     */
    record Contents(List<SigningKey> keys, int listed, boolean leaks) {
        void requirePublic(UserTerms terms) {
            if (leaks) {
                throw new ClusterException("cannot take the signing keys from " + terms.jwks()
                        + ": it holds a private or shared key. List only public keys there");
            }
        }

        String describe(UserTerms terms) {
            return keys.size() + " of the " + listed + " keys in " + terms.jwks() + " can check tokens"
                    + (keys.size() == listed
                            ? ""
                            : ". A key must be " + SigningKey.KINDS
                                    + ". Any use must be \"sig\", and any key_ops must have \"verify\"");
        }
    }

    private Jwks() {}

    /** Says how many of the keys can check tokens, and throws if none can. */
    public static String requireUsable(UserTerms terms) {
        Contents contents = read(terms);
        contents.requirePublic(terms);
        if (contents.keys().isEmpty()) {
            throw new ClusterException(terms.jwks() + " has no key for signatures that is " + SigningKey.KINDS);
        }
        return contents.describe(terms);
    }

    static Contents read(UserTerms terms) {
        URI address = terms.jwksAddress();
        try {
            return parse(address == null ? read(Path.of(terms.jwks())) : fetch(address));
        } catch (IOException | ClusterException e) {
            throw ClusterException.of("cannot take the signing keys from " + terms.jwks(), e);
        }
    }

    private static Contents parse(String text) {
        List<Object> entries;
        try {
            entries = Objects.requireNonNull(JSONObjectUtils.getJSONArray(JSONObjectUtils.parse(text), "keys"));
            if (!entries.isEmpty() && entries.stream().noneMatch(Map.class::isInstance)) {
                throw new ParseException("none of its keys is an object", 0);
            }
        } catch (ParseException | RuntimeException e) { // The library throws the latter at a misplaced null.
            throw new ClusterException("it is no JWKS, like {\"keys\": [{\"kty\": \"RSA\", ...}]}"
                    + (e instanceof ParseException ? ": " + e.getMessage() : ""));
        }
        List<JWK> keys =
                entries.stream().flatMap(entry -> keyOf(entry).stream()).toList();
        return new Contents(
                keys.stream()
                        .flatMap(key -> Stream.ofNullable(key.toPublicJWK()))
                        .flatMap(key -> SigningKey.of(key).stream())
                        .toList(),
                entries.size(),
                keys.stream().anyMatch(JWK::isPrivate));
    }

    /** Empty for an entry that cannot be understood, which must not hide the others (RFC 7517, 5). */
    @SuppressWarnings("unchecked") // The names in a JSON object are texts.
    private static Optional<JWK> keyOf(@Nullable Object entry) {
        try {
            return entry instanceof Map ? Optional.of(JWK.parse((Map<String, Object>) entry)) : Optional.empty();
        } catch (ParseException | RuntimeException _) {
            return Optional.empty();
        }
    }

    private static String read(Path file) throws IOException {
        if (Files.size(file) > MOST_BYTES || !Files.isRegularFile(file)) {
            throw new IOException("it must be a plain file of at most 1 MiB");
        }
        return TextFile.read(file);
    }

    /** It follows no redirect, so that a node asks only the address that its operator wrote. */
    private static String fetch(URI address) throws IOException {
        HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        try {
            HttpResponse<String> response = client.sendAsync(
                            HttpRequest.newBuilder(address).build(),
                            BodyHandlers.limiting(BodyHandlers.ofString(), MOST_BYTES))
                    .get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
            if (response.statusCode() != 200) {
                throw new IOException("it answered with status " + response.statusCode()
                        + (response.statusCode() / 100 == 3 ? ". Name the address to which it redirects" : ""));
            }
            return response.body();
        } catch (ExecutionException e) {
            throw new IOException(
                    e.getCause() instanceof ConnectException ? "no connection could be made" : e.getMessage());
        } catch (TimeoutException _) {
            throw new IOException("it did not answer within " + TIMEOUT_SECONDS + " s");
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IOException("interrupted", e);
        } finally {
            client.shutdownNow();
        }
    }
}
