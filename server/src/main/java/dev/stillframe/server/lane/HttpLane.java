package dev.stillframe.server.lane;

import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.updates.submit.Parsed;
import dev.stillframe.server.http.HttpBudget;
import dev.stillframe.server.http.HttpServer;
import dev.stillframe.server.net.PolledLoop;
import dev.stillframe.server.net.Transport;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Some of a node's clients, and the loop that polls them, runs their reads and writes the replies. */
public final class HttpLane implements Executor {
    static final long LONGEST_WAIT_NANOS = 60_000_000_000L;

    /** Reads run for this long between writes, and mostly between polls, so that a backlog is seen in the queue. */
    private static final long SLICE_NANOS = 500_000;

    /**
     * When polls take long, as under a flood of refusals, reads run for this many times as long, up to a limit. Clients
     * that try again at once then get their turn less often, and cannot take the lane from the reads that it has let in.
     */
    private static final int READING_PER_POLLING = 4;

    private static final long LONGEST_READING_NANOS = 30_000_000;

    private static final long SWEEP_NANOS = 1_000_000_000;
    private static final long RECHECK_NANOS = 20_000_000;

    /** An engine that is merely slow refuses a late read itself, in about this time. */
    static final long GRACE_NANOS = 100_000_000;

    public static final Failure TOO_BUSY =
            new Failure(Code.OVERLOADED, "this node is too busy: the read would have waited too long");

    /** A longer argument is left to the service worker, which accounts for its memory. */
    private static final int MOST_PARSED_BYTES = 4096;

    private record Unparsed(Request update, Consumer<@Nullable Parsed> done) {}

    private final Transport transport = new Transport();
    private final PolledLoop loop = transport.loop();
    private final String name;
    private final Function<Runnable, Engine> engines;
    private final Lanes.Setup setup;
    private final SlowReads slowReads;
    private final CallStats stats = new CallStats();
    private final ReadQueue queue = new ReadQueue();

    /** What one poll has brought. These go before any read. */
    private final ArrayDeque<Unparsed> unparsed = new ArrayDeque<>();

    private @Nullable Unparsed parsing;

    /** Reads that wait for a slow one of their kind. */
    private final List<OpenRead> heldBack = new ArrayList<>();

    private final HttpServer http;
    private long sweptNanos = System.nanoTime();
    private boolean stopping;
    private volatile boolean stopped;

    HttpLane(
            String name,
            Function<Runnable, Engine> engines,
            Lanes.Setup setup,
            HttpBudget budget,
            SlowReads slowReads) {
        this.name = name;
        this.engines = engines;
        this.setup = setup;
        this.slowReads = slowReads;
        this.http =
                new HttpServer(transport, setup.tls(), budget, setup.routes().apply(this));
    }

    /** Runs a task on the lane's thread. Any thread may call this. */
    @Override
    public void execute(Runnable task) {
        loop.execute(task);
    }

    /** Queues a read, or refuses it at once. */
    public void read(Request request, long nowNanos, Consumer<Response> done) {
        if (queue.isFull(nowNanos)) {
            stats.refused(TOO_BUSY.code());
            done.accept(TOO_BUSY);
        } else {
            queue.add(new OpenRead(request, nowNanos, request.allowedMicros(setup.limits()) * 1000, done));
        }
    }

    /** Parses an update here if it can, which saves that two changes of thread. Otherwise {@code done} gets null. */
    public void parse(Request update, Consumer<@Nullable Parsed> done) {
        unparsed.add(new Unparsed(update, done));
    }

    public CallStats stats() {
        return stats;
    }

    HttpServer http() {
        return http;
    }

    int queuedReads() {
        return queue.size();
    }

    /** Gives the lane to a new thread. The caller owns it, or has just relieved the thread that did. */
    Shift startShift(Runnable first) {
        var shift = new Shift(name, loop, engines, it -> {
            first.run();
            serve(it);
            if (!stopped) {
                it.finishAlone();
            }
        });
        loop.handTo(shift.thread);
        shift.thread.start();
        return shift;
    }

    /** Takes over from a thread that one read has kept. The others that it had begun start again here. */
    @SuppressWarnings("ReferenceEquality")
    void inherit(List<OpenRead> begun, Request slow) {
        if (parsing != null) {
            parsing.done().accept(null);
            parsing = null;
        }
        for (OpenRead read : begun.reversed()) {
            if (read.request == slow) {
                long leftNanos = read.leftNanos(System.nanoTime()) + GRACE_NANOS;
                var _ = loop.schedule(() -> refuseAsStalling(read), leftNanos, TimeUnit.NANOSECONDS);
            } else {
                queue.addFirst(read);
            }
        }
    }

    /** Has a draining lane close its connections as soon as they are quiet. */
    void stop() {
        loop.execute(() -> stopping = true);
    }

    boolean hasStopped() {
        return stopped;
    }

    /**
     * Returns when the lane has stopped or has gone to another thread. Service code runs only in the shift's steps, which
     * are outside Netty and leave nothing here half done, so that thread can take up this loop from its top.
     */
    private void serve(Shift shift) {
        long endedNanos = System.nanoTime();
        while (!stopped) {
            boolean behind = queue.size() > 0;
            boolean idle = !behind && !http.hasUnflushed() && unparsed.isEmpty();
            loop.run(idle ? Math.min(shift.waitNanos(), untilTidyNanos()) : 0);
            if (behind) {
                http.flush();
            }
            long nowNanos = System.nanoTime();
            long pollingNanos = behind ? nowNanos - endedNanos : 0;
            long untilNanos = nowNanos + Math.min(READING_PER_POLLING * pollingNanos, LONGEST_READING_NANOS);
            if (!parseAll(shift, nowNanos)) {
                return;
            }
            endedNanos = nowNanos;
            queue.spent(pollingNanos);
            do {
                if (!runSlice(shift, endedNanos)) {
                    return;
                }
                http.flush();
                nowNanos = System.nanoTime();
                queue.spent(nowNanos - endedNanos);
                endedNanos = nowNanos;
            } while (queue.size() > 0 && endedNanos - untilNanos < 0);
            tidy(endedNanos);
        }
    }

    /** Returns false if this thread has lost the lane. */
    private boolean runSlice(Shift shift, long beganNanos) {
        long nowNanos = beganNanos;
        do {
            beginNext(shift, nowNanos);
            if (!shift.turn()) {
                return false;
            }
        } while (queue.size() > 0 && (nowNanos = System.nanoTime()) - beganNanos < SLICE_NANOS);
        return true;
    }

    /** Returns false if this thread has lost the lane. */
    private boolean parseAll(Shift shift, long nowNanos) {
        while ((parsing = unparsed.poll()) != null) {
            Request update = parsing.update();
            if (update.argument().length > MOST_PARSED_BYTES
                    || slowReads.judge(update, 0, nowNanos) != SlowReads.Verdict.RUN) {
                parsing.done().accept(null);
            } else if (!shift.parse(update, parsing.done())) {
                return false;
            }
        }
        return true;
    }

    private void beginNext(Shift shift, long nowNanos) {
        OpenRead read = queue.poll();
        if (read == null || read.isAnswered()) {
            return;
        }
        switch (judge(read, nowNanos)) {
            case RUN -> shift.begin(read, nowNanos);
            case WAIT -> heldBack.add(read);
            case REFUSE -> refuseAsStalling(read);
        }
    }

    private SlowReads.Verdict judge(OpenRead read, long nowNanos) {
        SlowReads.Verdict verdict = slowReads.judge(read.request, read.allowedNanos, nowNanos);
        return verdict == SlowReads.Verdict.WAIT && read.leftNanos(nowNanos) <= 0 ? SlowReads.Verdict.REFUSE : verdict;
    }

    /** Not with {@code deadline}, which would tell a client to take the call to the next node, and stall that one too. */
    private void refuseAsStalling(OpenRead read) {
        if (!read.isAnswered()) {
            Request request = read.request;
            stats.refused(Code.OVER_BUDGET);
            read.answer(new Failure(
                    Code.OVER_BUDGET,
                    "a call of " + request.service() + "." + request.method()
                            + " has kept a thread past this one's deadline (" + request.describeDeadline(setup.limits())
                            + "): give it less to do at a time"));
        }
    }

    private long untilTidyNanos() {
        if (stopping || !heldBack.isEmpty()) {
            return RECHECK_NANOS;
        }
        return http.connectionCount() > 0 ? SWEEP_NANOS : LONGEST_WAIT_NANOS;
    }

    private void tidy(long nowNanos) {
        heldBack.removeIf(read -> {
            boolean due = judge(read, nowNanos) != SlowReads.Verdict.WAIT;
            if (due) {
                queue.addFirst(read);
            }
            return due;
        });
        if (nowNanos - sweptNanos >= SWEEP_NANOS) {
            sweptNanos = nowNanos;
            http.sweep();
        }
        if (stopping && http.finishDraining(nowNanos)) {
            stopped = true;
        }
    }
}
