package dev.stillframe.server.lane;

import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.sandbox.ServiceThread;
import dev.stillframe.core.updates.submit.Parsed;
import dev.stillframe.server.net.PolledLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One thread's time on a lane, with an engine of its own. During a turn of that engine the thread touches nothing of the
 * lane's, so it can be relieved then: the lane passes to another thread, and this one only finishes what it had begun.
 */
final class Shift {
    private static final long RELIEVED = -1;

    private record Answered(OpenRead read, Response response) {}

    final ServiceThread thread;
    final Engine engine;
    private final PolledLoop loop;

    /** Odd during a turn. Of the thread that ends a turn and the one that relieves it, one wins. */
    private final AtomicLong steps = new AtomicLong();

    /** What the engine has been given. Like the rest of the lane, it passes to the next thread. */
    private final Set<OpenRead> begun = new LinkedHashSet<>();

    private final List<Answered> answered = new ArrayList<>();
    private volatile @Nullable Request parsing;
    private long waitNanos;

    /** {@code engines} is given the way to wake this shift. */
    Shift(String name, PolledLoop loop, Function<Runnable, Engine> engines, Consumer<Shift> work) {
        this.thread =
                new ServiceThread(name, () -> FastThreadLocalThread.runWithFastThreadLocal(() -> work.accept(this)));
        this.loop = loop;
        this.engine = engines.apply(this::wake);
    }

    void begin(OpenRead read, long nowNanos) {
        begun.add(read);
        engine.submit(
                read.request,
                (nowNanos - read.arrivedNanos) / 1000,
                response -> answered.add(new Answered(read, response)));
    }

    /** Runs the engine and passes its answers on. Returns false if the lane has gone to another thread meanwhile. */
    boolean turn() {
        long step = enter();
        waitNanos = nanos(engine.turn());
        if (!leave(step)) {
            return false;
        }
        for (int i = 0; i < answered.size(); i++) {
            Answered it = answered.get(i);
            begun.remove(it.read());
            it.read().answer(it.response());
        }
        answered.clear();
        return true;
    }

    /** Runs the constructors of an update's argument, which are service code too. Returns as {@link #turn} does. */
    boolean parse(Request update, Consumer<@Nullable Parsed> done) {
        parsing = update;
        long step = enter();
        Parsed parsed = engine.parse(update);
        parsing = null;
        boolean kept = leave(step);
        if (kept) {
            done.accept(parsed);
        }
        return kept;
    }

    /** The call whose code the thread is in. Any thread may ask. */
    @Nullable
    Request running() {
        Request update = parsing;
        return update != null ? update : engine.running();
    }

    /** How long after the last turn the next is due. */
    long waitNanos() {
        return waitNanos;
    }

    /** What a thread does once it has been relieved. A read that was only slow may still be in time. */
    void finishAlone() {
        while (!thread.isAbandoned()) {
            answered.forEach(it -> loop.execute(() -> it.read().answer(it.response())));
            answered.clear();
            if (engine.count() == 0) {
                break;
            }
            LockSupport.parkNanos(waitNanos);
            waitNanos = nanos(engine.turn());
        }
        engine.close();
    }

    /** Makes a relieved thread end as soon as it can, with no more answers. */
    void abandon() {
        thread.abandon();
        LockSupport.unpark(thread);
    }

    /** A number that names the turn under way, or 0 between turns. Any thread may ask. */
    long currentTurn() {
        long step = steps.get();
        return step % 2 == 1 ? step : 0;
    }

    /** Takes the lane from this thread if it is still in that turn, and returns the reads that it had begun. */
    @Nullable
    List<OpenRead> relieve(long turn) {
        if (!steps.compareAndSet(turn, RELIEVED)) {
            return null;
        }
        LockSupport.unpark(thread); // In case its last wake-up went to the lane.
        return List.copyOf(begun);
    }

    private long enter() {
        long step = steps.getPlain() + 1;
        steps.setRelease(step);
        return step;
    }

    private boolean leave(long step) {
        return steps.compareAndSet(step, step + 1);
    }

    private void wake() {
        if (steps.get() == RELIEVED) {
            LockSupport.unpark(thread);
        } else {
            loop.wake();
        }
    }

    private static long nanos(long micros) {
        return Math.min(micros, HttpLane.LONGEST_WAIT_NANOS / 1000) * 1000;
    }
}
