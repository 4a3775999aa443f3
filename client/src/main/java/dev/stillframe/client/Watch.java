package dev.stillframe.client;

import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives what some reads answer, and again whenever that changes or goes stale. It holds only the latest state, so a slow loop
 * skips the states between. It has a connection until it is closed, which any thread may do, and which ends the loop over it.
 *
 * <p>Taking a state throws {@link CallException} if there was no first answer in 10 s, or if the watch itself is refused. It has
 * then ended. After its first answer it never gives up on the cluster. An interrupt throws too, stays set, and ends nothing.
 */
public final class Watch<T> implements Iterable<T>, AutoCloseable {
    /** A wait does not count the machine's sleep, so it looks at the clock this often. */
    private static final long LOOK_MS = 250;

    private final Stopwatch clock = new Stopwatch();
    private final List<Query<?>> queries;
    private final Function<Snapshot, T> view;

    /** Holds the failure that ended it, if one did. */
    private final CompletableFuture<Optional<Attempt.Refused>> end = new CompletableFuture<>();

    private List<Pushed> answers = List.of();
    private @Nullable Token token;
    private long freshUntilMs;
    private boolean changedSinceGiven;
    private boolean givenAsStale;

    Watch(List<Query<?>> queries, Function<Snapshot, T> view) {
        this.queries = queries;
        this.view = view;
    }

    /** The state, once it is not the one last given. Empty if that takes longer than this, or the watch is closed. */
    public Optional<T> poll(Duration wait) {
        return await(TimeUnit.NANOSECONDS.convert(wait)).map(view);
    }

    /** Each step waits for as long as nothing changes. */
    @Override
    public Iterator<T> iterator() {
        return Stream.generate(() -> await(Long.MAX_VALUE))
                .takeWhile(Optional::isPresent)
                .map(state -> view.apply(state.orElseThrow()))
                .iterator();
    }

    @Override
    public void close() {
        end(null);
    }

    void end(Attempt.@Nullable Refused failure) {
        end.complete(Optional.ofNullable(failure));
        synchronized (this) {
            notifyAll();
        }
    }

    boolean hasEnded() {
        return end.isDone();
    }

    void whenEnded(Runnable action) {
        var _ = end.thenRun(action);
    }

    List<Query<?>> queries() {
        return queries;
    }

    synchronized boolean isAnswered() {
        return token != null;
    }

    /** @param pushed by their place among the queries. One that is left out is unchanged */
    synchronized void hear(Map<Integer, Pushed> pushed, Token at, long untilMs) {
        changedSinceGiven |= token == null
                || pushed.entrySet().stream().anyMatch(each -> !each.getValue().repeats(answers.get(each.getKey())));
        answers = IntStream.range(0, queries.size())
                .mapToObj(place -> Objects.requireNonNullElseGet(pushed.get(place), () -> answers.get(place)))
                .toList();
        token = at;
        stayFreshUntil(untilMs);
    }

    /** The time by which its answers age. */
    long nowMs() {
        return clock.elapsedMs();
    }

    synchronized void stayFreshUntil(long untilMs) {
        freshUntilMs = untilMs;
        notifyAll();
    }

    private synchronized Optional<Snapshot> await(long mostNanos) {
        long beganNanos = System.nanoTime();
        while (!end.isDone()) {
            long freshMs = token == null ? Long.MAX_VALUE : Math.min(freshUntilMs - nowMs(), LOOK_MS);
            long freshNanos = TimeUnit.MILLISECONDS.toNanos(freshMs);
            boolean stale = freshNanos <= 0;
            if (token != null && (changedSinceGiven || stale != givenAsStale)) {
                changedSinceGiven = false;
                givenAsStale = stale;
                return Optional.of(new Snapshot(queries, answers, token, stale));
            }
            long leftNanos = mostNanos - (System.nanoTime() - beganNanos);
            if (leftNanos <= 0) {
                return Optional.empty();
            }
            try {
                TimeUnit.NANOSECONDS.timedWait(this, stale ? leftNanos : Math.min(leftNanos, freshNanos));
            } catch (InterruptedException e) {
                throw CallException.interrupted(e);
            }
        }
        if (end.join().isPresent()) {
            throw end.join().orElseThrow().exception(null);
        }
        return Optional.empty();
    }
}
