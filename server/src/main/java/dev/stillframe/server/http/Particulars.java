package dev.stillframe.server.http;

import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/** The headers whose values differ from one call of a method to the next. Each is null if it is absent. */
public record Particulars(
        @Nullable String token,
        @Nullable String deadline,
        @Nullable String idempotencyKey,
        @Nullable String callId) {
    public static final AsciiString TOKEN = AsciiString.cached("Stillframe-Token");
    public static final AsciiString DEADLINE = AsciiString.cached("Stillframe-Deadline-Ms");
    public static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("Idempotency-Key");
    public static final AsciiString CALL = AsciiString.cached("Stillframe-Call");
}
