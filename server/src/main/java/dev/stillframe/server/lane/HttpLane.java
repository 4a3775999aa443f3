package dev.stillframe.server.lane;

import dev.stillframe.core.reads.read.Intake;
import dev.stillframe.core.reads.read.Lane;
import dev.stillframe.core.reads.read.LaneThread;
import dev.stillframe.core.reads.watch.WatchRequest;
import dev.stillframe.core.reads.watch.WatchStream;
import dev.stillframe.core.reads.watch.Watcher;
import dev.stillframe.core.runtime.call.Request;
import dev.stillframe.core.runtime.call.Response;
import dev.stillframe.core.updates.submit.Parsed;
import dev.stillframe.server.http.HttpBudget;
import dev.stillframe.server.http.HttpServer;
import dev.stillframe.server.net.PolledLoop;
import dev.stillframe.server.net.Transport;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Some of a node's clients, and the loop that polls them, runs their reads and writes the replies. */
public final class HttpLane implements Executor {
    private static final long LONGEST_WAIT_NANOS = 60_000_000_000L;

    /**
     * When polls take long, as under a flood of refusals, reads run for this many times as long, up to a limit. Clients
     * that try again at once then get their turn less often, and cannot take the lane from the reads that it has let in.
     */
    private static final int READING_PER_POLLING = 4;

    private static final long LONGEST_READING_NANOS = 30_000_000;

    private static final long SWEEP_NANOS = 1_000_000_000;
    private static final long RECHECK_NANOS = 20_000_000;

    /** A longer argument is left to the service worker, which accounts for its memory. */
    private static final int MOST_PARSED_BYTES = 4096;

    private record Unparsed(Request update, Consumer<@Nullable Parsed> done) {}

    private final Transport transport = new Transport();
    private final PolledLoop loop = transport.loop();
    private final String name;
    private final Lanes.Setup setup;
    private final LanesInUse inUse;
    private final CallStats stats;

    /** What one poll has brought. These go before any read. */
    private final ArrayDeque<Unparsed> unparsed = new ArrayDeque<>();

    private @Nullable Unparsed parsing;

    private final HttpServer http;
    private final CompletableFuture<Intake> intake = new CompletableFuture<>();
    private final Trials trials = new Trials();
    private final Parcels parcels = new Parcels(loop.owner());
    private final Backlog backlog = new Backlog();
    private List<HttpLane> neighbours = List.of();
    private List<Backlog> backlogs = List.of();
    private long sweptNanos = System.nanoTime();
    private long reportedNanos = sweptNanos;
    private long reportedWaitNanos;
    private long socketsReadNanos = sweptNanos;
    private long periodNanos;
    private boolean stopping;

    HttpLane(String name, Lanes.Setup setup, HttpBudget budget, LanesInUse inUse, CallStats stats) {
        this.name = name;
        this.setup = setup;
        this.inUse = inUse;
        this.stats = stats;
        this.http =
                new HttpServer(transport, setup.tls(), budget, setup.routes().apply(this));
    }

    /** Runs a task on the lane's thread. Any thread may call this. */
    @Override
    public void execute(Runnable task) {
        loop.execute(task);
    }

    /** {@code done} is called on this lane, though another may run the read. */
    public void read(Request request, Consumer<Response> done) {
        Intake reads = ownIntake();
        int other = -1;
        if (http.hasSharedConnections() && !http.isDraining()) {
            long periodNanos = http.gathering().periodNanos();
            other = Backlog.shortest(backlogs, inUse.count(), noteQueue(reads), periodNanos, reads.nanosPerRead());
        }
        if (other < 0) {
            reads.submit(request, done);
        } else {
            HttpLane host = neighbours.get(other);
            host.backlog.expectGuest();
            parcels.add(host.loop, () -> host.take(request, this, done));
        }
    }

    /** Runs a read that came to another lane. */
    private void take(Request request, HttpLane home, Consumer<Response> done) {
        Intake reads = ownIntake();
        reads.submit(request, response -> parcels.add(home.loop, () -> done.accept(response)));
        noteQueue(reads);
        backlog.guestArrived();
    }

    private Intake ownIntake() {
        loop.owner().check();
        return intake.join();
    }

    private long noteQueue(Intake reads) {
        long nanos = reads.queuedCount() * reads.nanosPerRead();
        backlog.setQueued(nanos);
        return nanos;
    }

    /** Tells it of all the lanes that take clients, itself among them, before it starts. */
    void workWith(List<HttpLane> lanes) {
        neighbours = lanes;
        backlogs = lanes.stream().map(lane -> lane.backlog).toList();
    }

    /** Returns null if the watcher has heard a refusal already. */
    public @Nullable WatchStream watch(WatchRequest request, Watcher watcher) {
        return ownIntake().watch(request, watcher);
    }

    /** Parses an update here if it can, which saves that two changes of thread. Otherwise {@code done} gets null. */
    public void parse(Request update, Consumer<@Nullable Parsed> done) {
        loop.owner().check();
        unparsed.add(new Unparsed(update, done));
    }

    public CallStats stats() {
        return stats;
    }

    HttpServer http() {
        return http;
    }

    /** Starts its first thread. The replica starts another whenever a read has stalled the last. */
    void start(boolean slow) {
        intake.complete(setup.replica().openIntake(slow, this::threadFor, setup.wakeReplica()));
    }

    /** The same, for a lane that only rehearses, and so has its intake from elsewhere. */
    void startRehearsing(Function<Function<Lane, LaneThread>, Intake> opener) {
        intake.complete(opener.apply(this::threadFor));
    }

    private Shift threadFor(Lane lane) {
        return new Shift(name, lane, loop, () -> serve(lane), setup.stuck());
    }

    /** Has a draining lane close its connections as soon as they are quiet. */
    void stop() {
        loop.execute(() -> stopping = true);
    }

    /**
     * Returns only when it has gone to another thread. The lane of a stopping node goes on, since other lanes and nodes
     * may still give it work. Service code runs only in the lane's steps, which are outside Netty and leave nothing here
     * half done, so the next thread can take up this loop from its top.
     */
    private void serve(Lane lane) {
        Intake reads = intake.join();
        if (parsing != null) {
            parsing.done().accept(null);
        }
        long endedNanos = System.nanoTime();
        long waitMicros = 0;
        while (true) {
            boolean behind = reads.hasQueue();
            boolean idle = !behind && !http.hasUnflushed() && unparsed.isEmpty();
            long gatheringNanos = http.gathering().endIfDue(endedNanos);
            poll(idle ? Math.min(waitMicros * 1000, Math.min(gatheringNanos, untilTidyNanos())) : 0, endedNanos);
            parcels.send();
            if (behind) {
                http.flush();
            }
            long polledNanos = System.nanoTime();
            long pollingNanos = behind ? polledNanos - endedNanos : 0;
            long untilNanos = polledNanos + Math.min(READING_PER_POLLING * pollingNanos, LONGEST_READING_NANOS);
            if (!parseAll(lane)) {
                return;
            }
            do {
                waitMicros = lane.turn();
                if (lane.isRelieved()) {
                    return;
                }
                noteQueue(reads);
                parcels.send();
                http.flush();
                endedNanos = System.nanoTime();
            } while (reads.hasQueue() && endedNanos - untilNanos < 0);
            tidy(endedNanos);
        }
    }

    /** Reads by HTTP/1.1 gather while no socket is read. The replies to updates come as tasks, and leave meanwhile. */
    private void poll(long waitNanos, long nowNanos) {
        long pauseNanos = Math.clamp(socketsReadNanos + periodNanos - nowNanos, 0, waitNanos);
        if (pauseNanos == 0 || !loop.awaitTasks(pauseNanos)) {
            loop.run(waitNanos - pauseNanos);
            socketsReadNanos = System.nanoTime();
        }
    }

    /** Returns false if this thread has been relieved. */
    private boolean parseAll(Lane lane) {
        for (Unparsed next; (next = parsing = unparsed.poll()) != null; ) {
            Request update = next.update();
            Parsed parsed = update.argument().length > MOST_PARSED_BYTES ? null : lane.parse(update, setup.parser());
            if (lane.isRelieved()) {
                return false;
            }
            next.done().accept(parsed);
        }
        return true;
    }

    private long untilTidyNanos() {
        if (http.connectionCount() == 0) {
            return LONGEST_WAIT_NANOS;
        }
        return stopping ? RECHECK_NANOS : SWEEP_NANOS;
    }

    private void tidy(long nowNanos) {
        long spanNanos = nowNanos - reportedNanos;
        if (spanNanos >= LanesInUse.REPORT_NANOS) {
            inUse.report(spanNanos - (loop.waitedNanos() - reportedWaitNanos), spanNanos, nowNanos);
            HttpServer.Demand demand = http.takeDemand();
            periodNanos = Batching.periodNanos(demand.loneReads(), spanNanos, demand.connections(), inUse.count() > 1);
            long sharedNanos = Batching.sharedPeriodNanos(demand.sharedReads(), spanNanos, demand.sharers());
            http.gathering().setPeriod(trials.mayGather(demand.sharedReads(), spanNanos) ? sharedNanos : 0);
            reportedNanos = nowNanos;
            reportedWaitNanos = loop.waitedNanos();
        }
        if (nowNanos - sweptNanos >= SWEEP_NANOS) {
            sweptNanos = nowNanos;
            http.sweep();
        }
        if (stopping) {
            http.finishDraining(nowNanos);
        }
    }
}
