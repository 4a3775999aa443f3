package dev.stillframe.server;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.stillframe.cluster.Linux;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;

/** A timer of Linux's that one thread sets and clears, and another waits for. Java's own would wake the waiter each time. */
final class Alarm {
    private static final int CLOCK_MONOTONIC = 1;
    private static final int TFD_CLOEXEC = 0x80000;

    /** Linux's {@code timerfd_create}. */
    public interface Create {
        int call(int clock, int flags);
    }

    /** Linux's {@code timerfd_settime}. */
    public interface SetTime {
        int call(int timer, int flags, long setting, long old);
    }

    /** POSIX's {@code read}. */
    public interface Read {
        long call(int timer, long into, long bytes);
    }

    private final SetTime setTime = Linux.link(
            "timerfd_settime",
            SetTime.class,
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));
    private final Read read =
            Linux.link("read", Read.class, FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG));
    private final int timer = Linux.link(
                    "timerfd_create", Create.class, FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT))
            .call(CLOCK_MONOTONIC, TFD_CLOEXEC);
    private final long armed;
    private final long disarmed = setting(0);
    private final long count = Arena.global().allocate(JAVA_LONG).address();

    /** The delay is under a second. The timer lasts as long as the process. */
    Alarm(long delayNanos) throws IOException {
        if (timer < 0) {
            throw new IOException("the kernel has no timer to give");
        }
        armed = setting(delayNanos);
    }

    void set() {
        setTime.call(timer, 0, armed, 0);
    }

    void clear() {
        setTime.call(timer, 0, disarmed, 0);
    }

    /** A signal may end the wait early. */
    void await() {
        read.call(timer, count, Long.BYTES);
    }

    /** The address of an {@code itimerspec} that does not repeat. */
    private static long setting(long nanos) {
        return Arena.global().allocateFrom(JAVA_LONG, 0, 0, 0, nanos).address();
    }
}
