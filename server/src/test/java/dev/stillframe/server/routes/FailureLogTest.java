package dev.stillframe.server.routes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.slf4j.event.EventRecordingLogger;
import org.slf4j.event.SubstituteLoggingEvent;
import org.slf4j.helpers.SubstituteLogger;

class FailureLogTest {
    private static final Request CALL = Request.read("cart", "show", new byte[0], null);
    private static final Failure BUG = new Failure(Code.SERVICE_ERROR, "broken");

    private final Queue<SubstituteLoggingEvent> lines = new ArrayDeque<>();
    private long nanos;
    private final FailureLog log =
            new FailureLog(new EventRecordingLogger(new SubstituteLogger("call", lines, false), lines), () -> nanos);

    @Test
    void onlyBugsAndTracedFailuresAreLogged() {
        TraceContext context = TraceContext.start();

        log.note(CALL, null, new Failure(Code.OVERLOADED, "full"));
        log.note(CALL, context, new Failure(Code.REJECTED, "no"));
        log.note(CALL, null, BUG);
        log.note(CALL, context, new Failure(Code.DEADLINE, "late"));

        assertThat(lines)
                .satisfiesExactly(
                        line -> assertThat(line.getMessage())
                                .contains("code=service_error")
                                .doesNotContain("trace_id"),
                        line -> assertThat(line.getMessage())
                                .contains("code=deadline", "trace_id=" + context.traceId()));
    }

    @Test
    void aFloodIsCutShortAndCounted() {
        for (int i = 0; i < FailureLog.LINES_PER_SECOND + 5; i++) {
            log.note(CALL, null, BUG);
        }
        assertThat(lines).hasSize(FailureLog.LINES_PER_SECOND);

        lines.clear();
        nanos += 1_000_000_000;
        log.note(CALL, null, BUG);

        assertThat(lines.remove().getMessage()).contains("skipped=5");
    }
}
