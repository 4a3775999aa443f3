package dev.stillframe.core.base.cluster;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * A place that service code may call, as an operator has described it.
 *
 * @param url the base of every call's URL, or empty if customers supply the URLs
 * @param secret the name of the credential that calls carry, or empty
 * @param secretHeader the header that has the credential as it is, or empty for a bearer token
 * @param signingSecret the name of the secret that signs calls by Standard Webhooks, or empty
 * @param concurrency how many tries each group may have under way
 */
public record Endpoint(
        String name,
        String url,
        String secret,
        String secretHeader,
        String signingSecret,
        int timeoutMs,
        int replyBytes,
        int concurrency,
        long giveUpMs) {
    public static final int DEFAULT_TIMEOUT_MS = 15_000;
    public static final int DEFAULT_REPLY_BYTES = 64 << 10;
    public static final int DEFAULT_CONCURRENCY = 512;
    /** Providers forget an idempotency key after 24 hours. */
    public static final long DEFAULT_GIVE_UP_MS = 23 * 3_600_000L;

    private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9_]{0,62}");
    private static final Pattern HEADER = Pattern.compile("[A-Za-z][A-Za-z0-9-]{0,63}");
    private static final Pattern URL = Pattern.compile(
            "https?://([A-Za-z0-9][A-Za-z0-9.-]{0,252}|\\[[0-9A-Fa-f:.]{2,45}])(:[1-9]\\d{0,4})?(/[\\w.~:@/-]{0,1000})?");

    /** They frame a request, route it, or are the platform's to set. */
    private static final Set<String> RESERVED_HEADERS = Set.of(
            "accept-encoding",
            "connection",
            "content-length",
            "expect",
            "forwarded",
            "host",
            "idempotency-key",
            "keep-alive",
            "te",
            "trailer",
            "transfer-encoding",
            "upgrade",
            "x-host",
            "x-original-url",
            "x-rewrite-url");

    /** One with no secrets, and the default limits. */
    public static Endpoint at(String name, String url) {
        return new Endpoint(
                name,
                url,
                "",
                "",
                "",
                DEFAULT_TIMEOUT_MS,
                DEFAULT_REPLY_BYTES,
                DEFAULT_CONCURRENCY,
                DEFAULT_GIVE_UP_MS);
    }

    public static Endpoint read(Decoder in) {
        return new Endpoint(
                in.string(),
                in.string(),
                in.string(),
                in.string(),
                in.string(),
                (int) in.varint(),
                (int) in.varint(),
                (int) in.varint(),
                in.varint());
    }

    public Encoder write(Encoder out) {
        return out.string(name)
                .string(url)
                .string(secret)
                .string(secretHeader)
                .string(signingSecret)
                .varint(timeoutMs)
                .varint(replyBytes)
                .varint(concurrency)
                .varint(giveUpMs);
    }

    public boolean isForCustomers() {
        return url.isEmpty();
    }

    public static boolean isName(String text) {
        return NAME.matcher(text).matches();
    }

    /** Whether a header of this name can neither lead a request elsewhere, nor replace its key or signature. */
    public static boolean isFreeHeader(String header) {
        if (!HEADER.matcher(header).matches()) {
            return false;
        }
        String lower = header.toLowerCase(Locale.ROOT);
        return !RESERVED_HEADERS.contains(lower)
                && !lower.startsWith("proxy-")
                && !lower.startsWith("webhook-")
                && !lower.startsWith("x-forwarded-");
    }

    /** No message repeats what it refuses, since that may be a secret which was typed in the place of its name. */
    public void requireValid() {
        require(
                isName(name),
                "an endpoint's name is a small letter and up to 62 small letters, digits and underscores");
        require(
                (secret.isEmpty() || isName(secret)) && (signingSecret.isEmpty() || isName(signingSecret)),
                "give a secret's name, not its value: a small letter and up to 62 small letters, digits and underscores");
        require(
                isForCustomers() || URL.matcher(url).matches(),
                "the URL must be like https://api.example.com/v1, with no user, query or fragment");
        require(
                !isForCustomers() || (secret.isEmpty() && !signingSecret.isEmpty()),
                "an endpoint for customers' URLs sends no credential, and needs a signing secret");
        require(
                secretHeader.isEmpty() || (!secret.isEmpty() && isFreeHeader(secretHeader)),
                "the secret's header needs a secret, and a name such as X-Api-Key");
        require(timeoutMs >= 10 && timeoutMs <= 300_000, "the timeout must be from 10 ms to 5 minutes");
        require(replyBytes >= 1 && replyBytes <= 1 << 20, "the limit on replies must be from 1 byte to 1 MiB");
        require(concurrency >= 1 && concurrency <= 4096, "the concurrency must be from 1 to 4096");
        require(
                (long) concurrency * replyBytes <= 64 << 20,
                "the replies under way could take over 64 MiB: lower the concurrency, or the limit on replies");
        require(giveUpMs >= 1_000 && giveUpMs <= 30 * 86_400_000L, "calls must be given up after 1 second to 30 days");
    }

    private static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
