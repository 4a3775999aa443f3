package dev.stillframe.server.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that its owner polls between other work, and that can be given to another thread. Netty's own
 * {@code ManualIoEventLoop} keeps its first owner for good, so its sockets would be lost with a thread that is stuck.
 */
public final class PolledLoop extends AbstractScheduledEventExecutor implements IoEventLoop {
    /** Tasks can come faster than they are run, and its owner has other work, such as consensus. */
    private static final long LONGEST_RUN_NANOS = 10_000_000;

    private static final int TASKS_PER_LOOK = 16;

    private record Quiet(Runnable task) implements Runnable {
        @Override
        public void run() {
            task.run();
        }
    }

    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Wait wait = new Wait();
    private final Promise<@Nullable Void> closed = newPromise();
    private final IoHandler sockets;
    private final LoopOwner owner = new LoopOwner();

    /** The thread that is inside {@link #release}. No other can find itself here. */
    private @Nullable Thread releasing;

    private volatile boolean awaitsTasks;

    /** How many more tasks {@link #executeSoon} may leave for the end of the wait that is under way. */
    private final AtomicInteger mayBeLeft = new AtomicInteger();

    PolledLoop(IoHandlerFactory factory) {
        if (!factory.isChangingThreadSupported()) {
            throw new IllegalArgumentException(factory + " is tied to one thread");
        }
        sockets = factory.newHandler(this);
        sockets.initialize();
    }

    /** The last owner must be outside this loop's methods, and never come back to them or to its channels. */
    public void handTo(Thread thread) {
        owner.handTo(thread);
    }

    public LoopOwner owner() {
        return owner;
    }

    /**
     * Takes a channel off this loop before it returns, from one of the loop's tasks. Netty would leave that to a later task, and the
     * socket could be read between the two.
     */
    public void release(Channel channel) {
        owner.check();
        releasing = Thread.currentThread();
        try {
            var _ = channel.deregister();
        } finally {
            releasing = null;
        }
        if (channel.isRegistered()) {
            throw LoopOwner.trespass("a connection that its loop has not let go");
        }
    }

    /** Waits this long at most for an event, and then handles those that have come. Returns whether any was a task, other than a {@linkplain #executeQuietly quiet} one. */
    public boolean run(long waitNanos) {
        return run(waitNanos, 0);
    }

    /** The same, but so many tasks that are {@linkplain #executeSoon in no hurry} do not end the wait. */
    public boolean run(long waitNanos, int unhurried) {
        if (!inEventLoop()) {
            throw new IllegalStateException("only " + owner.thread().getName() + " may poll this loop");
        }
        wait.nanos = waitNanos;
        wait.beganNanos = waitNanos > 0 ? System.nanoTime() : 0;
        mayBeLeft.set(unhurried);
        sockets.run(wait);
        // Whoever found room has added its task by now.
        mayBeLeft.set(0);
        return runTasks();
    }

    private boolean runTasks() {
        fetchFromScheduledTaskQueue(tasks);
        long endNanos = System.nanoTime() + LONGEST_RUN_NANOS;
        int count = 0;
        boolean tasked = false;
        for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
            safeExecute(task);
            tasked |= !(task instanceof Quiet);
            if (++count % TASKS_PER_LOOK == 0 && System.nanoTime() - endNanos > 0) {
                break;
            }
        }
        return tasked;
    }

    /** Sleeps through any events. */
    public void pause(long nanos) {
        long beganNanos = System.nanoTime();
        LockSupport.parkNanos(nanos);
        wait.totalNanos += System.nanoTime() - beganNanos;
    }

    /** Sleeps through the sockets' events, but only until a task comes. Runs any tasks, and returns whether there were some. */
    public boolean awaitTasks(long nanos) {
        awaitsTasks = true;
        if (tasks.isEmpty()) {
            pause(nanos);
        }
        awaitsTasks = false;
        return runTasks();
    }

    /** How long it has waited or paused, in all. */
    public long waitedNanos() {
        return wait.totalNanos;
    }

    public void runNow() {
        run(0);
    }

    /** Ends the owner's wait, or else its next one. Any thread may call this. */
    public void wake() {
        execute(() -> {});
    }

    /** For a task that itself tells whomever it concerns. */
    public void executeQuietly(Runnable task) {
        execute(new Quiet(task));
    }

    /** The same for one that can wait until the owner wakes for another reason, such as {@link #rouse}. */
    public void leave(Runnable task) {
        tasks.add(new Quiet(task));
    }

    @Override
    public void execute(Runnable task) {
        if (Thread.currentThread().equals(releasing)) {
            task.run();
        } else {
            tasks.add(task);
            rouse();
        }
    }

    /** For a task that may stay until the end of a wait which {@linkplain #run(long, int) allows that}. Any thread may call this. */
    public void executeSoon(Runnable task) {
        tasks.add(task);
        if (mayBeLeft.getAndUpdate(left -> Math.max(0, left - 1)) == 0) {
            rouse();
        }
    }

    /** Wakes the owner once for all of these. One that fails costs no other its run. */
    public void executeAll(List<Runnable> more) {
        tasks.addAll(more);
        rouse();
    }

    /** Has the owner run the tasks that it has been left. Any thread may call this. */
    public void rouse() {
        if (awaitsTasks) {
            LockSupport.unpark(owner.thread());
        } else {
            sockets.wakeup();
        }
    }

    @Override
    public boolean inEventLoop(Thread thread) {
        return thread.equals(owner.thread());
    }

    @Override
    public Future<IoRegistration> register(IoHandle handle) {
        Promise<IoRegistration> registered = newPromise();
        if (inEventLoop()) {
            register(handle, registered);
        } else {
            execute(() -> register(handle, registered));
        }
        return registered;
    }

    private void register(IoHandle handle, Promise<IoRegistration> registered) {
        try {
            registered.setSuccess(sockets.register(handle));
        } catch (Exception e) {
            registered.setFailure(e);
        }
    }

    @Override
    @SuppressWarnings("deprecation") // Netty's own bootstraps still come this way.
    public ChannelFuture register(Channel channel) {
        return register(channel, new DefaultChannelPromise(channel, this));
    }

    @Override
    @SuppressWarnings("deprecation")
    public ChannelFuture register(ChannelPromise promise) {
        return register(promise.channel(), promise);
    }

    @Override
    @SuppressWarnings("deprecation")
    public ChannelFuture register(Channel channel, ChannelPromise promise) {
        channel.unsafe().register(this, promise);
        return promise;
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
        return sockets.isCompatible(type);
    }

    @Override
    public boolean isIoType(Class<? extends IoHandler> type) {
        return type.isInstance(sockets);
    }

    @Override
    public PolledLoop next() {
        return this;
    }

    @Override
    public @Nullable IoEventLoopGroup parent() {
        return null;
    }

    /** Closes every socket at once. Only the owner may call this. */
    @Override
    @SuppressWarnings("deprecation") // Elsewhere it would cut off tasks that are under way.
    public void shutdown() {
        if (!closed.isDone()) {
            sockets.prepareToDestroy();
            do {
                runNow();
            } while (!tasks.isEmpty());
            cancelScheduledTasks();
            sockets.destroy();
            closed.setSuccess(null);
        }
    }

    @Override
    public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
        shutdown();
        return closed;
    }

    @Override
    public Future<?> terminationFuture() {
        return closed;
    }

    @Override
    public boolean isShuttingDown() {
        return closed.isDone();
    }

    @Override
    public boolean isShutdown() {
        return closed.isDone();
    }

    @Override
    public boolean isTerminated() {
        return closed.isDone();
    }

    @Override
    public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
        return closed.await(timeout, unit);
    }

    /** How long one poll may block. */
    private final class Wait implements IoHandlerContext {
        long nanos;
        long beganNanos;
        long totalNanos;

        @Override
        public boolean shouldReportActiveIoTime() {
            return nanos > 0;
        }

        @Override
        public void reportActiveIoTime(long activeNanos) {
            totalNanos += System.nanoTime() - beganNanos - activeNanos;
        }

        @Override
        public boolean canBlock() {
            return nanos > 0 && tasks.isEmpty() && !hasScheduledTasks();
        }

        @Override
        public long delayNanos(long nowNanos) {
            long scheduled = nextScheduledTaskNano();
            return scheduled < 0 ? nanos : Math.min(nanos, scheduled);
        }

        @Override
        public long deadlineNanos() {
            return ticker().nanoTime() + delayNanos(0);
        }
    }
}
