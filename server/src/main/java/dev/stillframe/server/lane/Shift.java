package dev.stillframe.server.lane;

import dev.stillframe.core.reads.read.Lane;
import dev.stillframe.core.reads.read.LaneThread;
import dev.stillframe.core.sandbox.ServiceThread;
import dev.stillframe.server.net.PolledLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** A lane's real thread. It has the loop and its sockets until it is relieved, and then only finishes the read that kept it. */
final class Shift implements LaneThread {
    private final ServiceThread thread;
    private final Lane lane;
    private final PolledLoop loop;
    private final Consumer<Thread> stuck;

    /** {@code stuck} is given the thread if the node gives up on it. */
    Shift(String name, Lane lane, PolledLoop loop, Runnable serve, Consumer<Thread> stuck) {
        this.lane = lane;
        this.loop = loop;
        this.stuck = stuck;
        this.thread = new ServiceThread(
                name,
                () -> FastThreadLocalThread.runWithFastThreadLocal(() -> {
                    serve.run();
                    while (lane.isRelieved() && !lane.isClosed()) {
                        LockSupport.parkNanos(lane.turn() * 1000);
                    }
                }));
    }

    @Override
    public void start() {
        loop.handTo(thread);
        thread.start();
    }

    @Override
    public void wake() {
        if (lane.isRelieved()) {
            LockSupport.unpark(thread);
        } else {
            loop.wake();
        }
    }

    @Override
    public long cpuMicros() {
        return ThreadClock.cpuNanos(thread) / 1000;
    }

    @Override
    public void abandon() {
        thread.abandon();
        stuck.accept(thread);
    }
}
