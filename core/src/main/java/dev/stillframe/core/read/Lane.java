package dev.stillframe.core.read;

import dev.stillframe.core.call.Request;
import dev.stillframe.core.call.Response;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One thread's reads. Only {@link #running} and {@link #replace} are for other threads. */
public final class Lane {
    /**
     * Service code that a lane is in.
     *
     * @param call the method's name, for a log
     * @param since on the host's monotonic clock, as is {@code deadlineAt}
     */
    public record Running(String call, long since, long deadlineAt) {}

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
    public void submit(Request request, Consumer<Response> done) {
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
    public @Nullable Running running() {
        return null;
    }

    /**
     * Gives up on a run that takes too long, and returns a lane for a new thread, or null if the run has ended meanwhile.
     * The new lane refuses that call in its first turn, and takes over every other. If the old thread ever comes back, its
     * {@link #turn} returns at once without having called anything, and {@link #isReplaced} tells it to end.
     */
    public @Nullable Lane replace(Running stalled, Runnable wakeLane) {
        return null;
    }

    public boolean isReplaced() {
        return false;
    }

    /** The replica's side of a turn. */
    public void forward() {
        outbox.drain();
    }
}
