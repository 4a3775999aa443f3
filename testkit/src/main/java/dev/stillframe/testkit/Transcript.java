package dev.stillframe.testkit;

import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.host.ServiceLog;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prints and keeps what services log, and remembers a bug that no caller was there to see. */
final class Transcript implements ServiceLog {
    private static final int KEPT_LINES = 10_000;

    private final ArrayDeque<String> lines = new ArrayDeque<>();
    private @Nullable Failure firstBug;

    @Override
    public void line(String method, String text) {
        String line = method + ": " + text;
        System.out.println(line);
        if (lines.size() == KEPT_LINES) {
            lines.removeFirst();
        }
        lines.addLast(line);
    }

    @Override
    public void unheard(String method, Failure failure) {
        line(method, "a message ended in " + failure.label() + ": " + failure.message());
        if (firstBug == null && failure.code() != Code.REJECTED) {
            firstBug = new Failure(failure.code(), "a message to " + method + " failed: " + failure.message());
        }
    }

    List<String> lines() {
        return List.copyOf(lines);
    }

    /** Throws once for the bugs so far, so that a test can expect one. */
    void requireNoBug() {
        Failure bug = firstBug;
        firstBug = null;
        if (bug != null) {
            throw new CallFailed(bug);
        }
    }
}
