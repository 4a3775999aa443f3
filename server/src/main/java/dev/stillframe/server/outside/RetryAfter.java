package dev.stillframe.server.outside;

import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpHeaders;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** How long a reply asks its caller to wait. */
final class RetryAfter {
    private static final long LONGEST_MS = Duration.ofDays(30).toMillis();

    private RetryAfter() {}

    /** 0 if it does not say. A date is by the server's own clock, which the reply's {@code Date} gives. */
    static long msOf(HttpHeaders head) {
        String value = head.get("retry-after", "");
        long ms = value.matches("\\d+(\\.\\d*)?")
                ? (long) Math.ceil(Double.parseDouble(value) * 1000)
                : instantOf(value)
                        .map(until -> Duration.between(
                                        instantOf(head.get("date", "")).orElseGet(Instant::now), until)
                                .toMillis())
                        .orElse(0L);
        return Math.clamp(ms, 0, LONGEST_MS);
    }

    private static Optional<Instant> instantOf(String text) {
        return Optional.ofNullable(DateFormatter.parseHttpDate(text)).map(date -> date.toInstant());
    }
}
