package dev.stillframe.server.lane;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** Service code cannot block, so its thread's processor time tells a stall from a machine that is paused or busy. */
public final class ThreadClock {
    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    private ThreadClock() {}

    /** Zero for a thread that has not begun or has ended. */
    public static long cpuNanos(Thread thread) {
        return Math.max(0, THREADS.getThreadCpuTime(thread.threadId()));
    }

    public static long allocatedBytes(Thread thread) {
        return Math.max(0, THREADS.getThreadAllocatedBytes(thread.threadId()));
    }
}
