package dev.stillframe.server.routes;

import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.spi.LoggingEventBuilder;

/** Logs the failed calls that someone will look for: services' bugs, and those that belong to a trace. */
final class FailureLog {
    /** Calls fail in floods, and writing a line blocks a lane. */
    static final int LINES_PER_SECOND = 10;

    private static final int MAX_TEXT_LENGTH = 4_000;

    private final Logger log;
    private final LongSupplier nanoClock;
    private long second;
    private int lines;
    private long skipped;

    FailureLog(Logger log, LongSupplier nanoClock) {
        this.log = log;
        this.nanoClock = nanoClock;
    }

    void note(Request request, @Nullable TraceContext context, Failure failure) {
        // An application that says no is working, and its reason may quote a user's data.
        boolean wanted = failure.code() == Code.SERVICE_ERROR || (context != null && failure.code() != Code.REJECTED);
        if (wanted) {
            write(request, context, failure);
        }
    }

    private synchronized void write(Request request, @Nullable TraceContext context, Failure failure) {
        if (!admit()) {
            return;
        }
        LoggingEventBuilder line = log.atWarn()
                .addKeyValue("call", shorten(request.service() + "." + request.method()))
                .addKeyValue("code", failure.code().label())
                .addKeyValue("caller", request.owner());
        if (context != null) {
            line = line.addKeyValue("trace_id", context.traceId()).addKeyValue("span_id", context.spanId());
        }
        if (skipped > 0) {
            line = line.addKeyValue("skipped", skipped);
            skipped = 0;
        }
        line.log("{}", shorten(failure.message()));
    }

    private boolean admit() {
        long now = nanoClock.getAsLong() / 1_000_000_000;
        if (now != second) {
            second = now;
            lines = 0;
        }
        if (lines == LINES_PER_SECOND) {
            skipped++;
            return false;
        }
        lines++;
        return true;
    }

    private static String shorten(String text) {
        return text.length() <= MAX_TEXT_LENGTH ? text : text.substring(0, MAX_TEXT_LENGTH) + "...";
    }
}
