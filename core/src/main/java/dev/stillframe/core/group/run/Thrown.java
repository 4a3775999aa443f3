package dev.stillframe.core.group.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.api.Rejected;
import dev.stillframe.core.app.ServiceMethod;
import dev.stillframe.core.base.thread.PlatformError;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.sandbox.Faults;
import dev.stillframe.core.sandbox.Sandbox;

/** Turns what a service's method threw into a failure of bounded size. */
final class Thrown {
    private static final int MOST_TEXT_CHARS = 4096;
    private static final int MOST_STACK_LINES = 20;

    private Thrown() {}

    static Failure failureOf(Throwable thrown, Run run) {
        if (PlatformError.ruledOut(thrown) instanceof Rejected rejected) {
            return Failure.rejected(rejected.code(), clip(String.valueOf(thrown.getMessage())));
        }
        StringBuilder text = new StringBuilder(
                run.shard.name() + "." + run.method.name() + " threw " + clip(ServiceMethod.describe(thrown)));
        text.append("\ncall path: ").append(run.path());
        Faults.stackOf(thrown)
                .takeWhile(frame -> !Sandbox.isAboveServiceCode(frame))
                .limit(MOST_STACK_LINES)
                .forEach(frame -> text.append("\n\tat ").append(withoutLoader(frame)));
        return new Failure(Code.SERVICE_ERROR, text.toString());
    }

    static Rejected rejectedOf(Failure failure) {
        return failure.rejectionCode().isEmpty()
                ? new Rejected(failure.message())
                : new Rejected(failure.rejectionCode(), failure.message());
    }

    private static StackTraceElement withoutLoader(StackTraceElement frame) {
        return new StackTraceElement(
                frame.getClassName(), frame.getMethodName(), frame.getFileName(), frame.getLineNumber());
    }

    /** Half a surrogate pair would not survive a link or the log, so no node may see one. */
    static String clip(String text) {
        String clipped = text.length() <= MOST_TEXT_CHARS ? text : text.substring(0, MOST_TEXT_CHARS) + "...";
        return new String(clipped.getBytes(UTF_8), UTF_8);
    }
}
