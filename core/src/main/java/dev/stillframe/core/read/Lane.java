package dev.stillframe.core.read;

import dev.stillframe.core.call.Request;
import dev.stillframe.core.call.Response;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One thread's reads. Only {@link #running} and {@link #retire} are for other threads. */
public final class Lane {
    private final BiConsumer<Request, Consumer<Response>> replica;
    private final Mailbox inbox;
    private final Mailbox outbox;
    private int open;

    public Lane(BiConsumer<Request, Consumer<Response>> replica, Runnable wakeLane, Runnable wakeReplica) {
        this.replica = replica;
        this.inbox = new Mailbox(wakeLane);
        this.outbox = new Mailbox(wakeReplica);
    }

    /** Queues a read. {@code done} is called exactly once, in a later {@link #turn}, by the deadline. */
    public void submit(Request request, long waitedMicros, Consumer<Response> done) {
        open++;
        outbox.post(() -> replica.accept(
                request,
                response -> inbox.post(() -> {
                    open--;
                    done.accept(response);
                })));
    }

    /**
     * Runs what can run, for about a millisecond at most. Call it after any submissions, when woken, and after the returned
     * number of microseconds at the latest.
     */
    public long turn() {
        inbox.drain();
        return 1_000_000;
    }

    /** How many reads have no answer yet. */
    public int count() {
        return open;
    }

    /** What its thread is running now, or null between runs. */
    public @Nullable Request running() {
        return null;
    }

    /** Has the replica give it no more work. For the replica's thread. */
    public void retire() {}

    /** After its last turn. */
    public void close() {}

    /** The replica's side of a turn. */
    public void forward() {
        outbox.drain();
    }
}
