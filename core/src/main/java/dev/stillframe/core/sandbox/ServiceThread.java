package dev.stillframe.core.sandbox;

import dev.stillframe.core.codec.AccountedThread;
import java.util.concurrent.ThreadFactory;

/** A daemon thread for service code. It carries its own {@link Meter}, and can be given up. */
public final class ServiceThread extends AccountedThread {
    /** Twenty nested runs of {@link Meter#MAX_FRAMES} fit, with 6 KB for each frame and the JDK's below it. */
    public static final long STACK_BYTES = 64L << 20;

    final Meter meter = new Meter();

    public ServiceThread(String name, Runnable work) {
        super(name, work, STACK_BYTES);
        setDaemon(true);
    }

    public static ThreadFactory named(String name) {
        return work -> new ServiceThread(name, work);
    }

    /**
     * From any thread, and for good. The run under way ends at its next method, loop or priced JDK call, as if it had
     * run out of steps, and so does each later run on this thread. Other threads do not notice.
     */
    public void abandon() {
        meter.abandon();
    }

    public boolean isAbandoned() {
        return meter.isAbandoned();
    }
}
