package dev.stillframe.server.routes;

import java.util.HexFormat;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A call's place in a W3C trace. The call is one span, and its ids are safe to put in a header. */
record TraceContext(String traceId, String spanId, int flags) {
    private static final int SAMPLED = 1;

    /** The standard has a span pass on these two, "sampled" and "random trace id", and clear the rest. */
    private static final int KNOWN_FLAGS = 3;

    /** No id is all zeros, and there is no version ff. Versions after 00 may add fields. */
    private static final Pattern TRACEPARENT = Pattern.compile("(?!ff)(?<version>[0-9a-f]{2})"
            + "-(?!0{32})(?<trace>[0-9a-f]{32})-(?!0{16})[0-9a-f]{16}-(?<flags>[0-9a-f]{2})(?<more>-.*)?");

    static TraceContext start() {
        return new TraceContext(newId() + newId(), newId(), SAMPLED);
    }

    /** Null if the header is not a valid {@code traceparent}. */
    static @Nullable TraceContext childOf(String header) {
        Matcher parent = TRACEPARENT.matcher(header);
        if (!parent.matches() || (parent.group("version").equals("00") && parent.group("more") != null)) {
            return null;
        }
        return new TraceContext(
                parent.group("trace"), newId(), HexFormat.fromHexDigits(parent.group("flags")) & KNOWN_FLAGS);
    }

    String header() {
        return "00-" + traceId + "-" + spanId + "-0" + flags;
    }

    private static String newId() {
        return HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong() | 1);
    }
}
