package dev.stillframe.server.users;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.core.runtime.call.Overload;
import dev.stillframe.server.http.Refusal;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What users may take of one node. A user's limits cover all of their tokens. Any thread may use it. */
final class UserLimits {
    /** Past this many users in one burst's time, those who call least are forgotten. */
    private static final int MOST_PACES = 100_000;

    /** A lane spends at most one part in this many on new tokens, since forged ones cost their sender nothing. */
    private static final int CHECKS_SHARE = 4;

    /** A longer check has met a pause, or cold code. */
    private static final long LONGEST_CHECK_NANOS = 5_000_000;

    private final LongSupplier nanos;
    private final Consumer<Failure> count;
    private final Cache<String, Pace> calls;
    private final Cache<Thread, Pace> checks =
            Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();
    private final Map<String, Integer> watches = new HashMap<>();

    UserLimits(LongSupplier nanos, Consumer<Failure> count) {
        this.count = count;
        this.nanos = nanos;
        this.calls = Caffeine.newBuilder()
                .maximumSize(MOST_PACES)
                .expireAfterAccess(Duration.ofNanos(2 * Pace.BURST_NANOS))
                .ticker(nanos::getAsLong)
                .executor(Runnable::run)
                .build();
    }

    /** Calls that come together may run into debt, or a list of watches that is longer than a burst could never open. */
    @Nullable
    Failure admit(String user, int number, int rate) {
        long now = nanos.getAsLong();
        return calls.get(user, _ -> new Pace(now)).trySpend(number * 1_000_000_000L / rate, now)
                ? null
                : counted(Overload.USER_RATE, "a user may make " + rate + " calls a second: pause, and try again");
    }

    synchronized @Nullable Failure openWatch(String user, int most) {
        if (watches.getOrDefault(user, 0) >= most) {
            return counted(Overload.USER_WATCHES, "a user may have " + most + " watches open: close one first");
        }
        watches.merge(user, 1, Integer::sum);
        return null;
    }

    synchronized void closeWatch(String user) {
        if (!watches.containsKey(user)) {
            throw new IllegalStateException("a watch is closed once for each time that it was opened");
        }
        watches.computeIfPresent(user, (_, open) -> open == 1 ? null : open - 1);
    }

    /** Runs the check of a new token, if this thread has time for it. */
    UserToken withinShare(Supplier<UserToken> check) {
        long began = nanos.getAsLong();
        Pace pace = checks.get(Thread.currentThread(), _ -> new Pace(began));
        if (!pace.hasCredit(began)) {
            throw new Refusal(
                    counted(Overload.TOKEN_CHECKS, "this node is checking too many new tokens: pause, and try again"));
        }
        try {
            return check.get();
        } finally {
            pace.trySpend(CHECKS_SHARE * Math.min(nanos.getAsLong() - began, LONGEST_CHECK_NANOS), began);
        }
    }

    private Failure counted(Overload reason, String message) {
        Failure failure = reason.failure(message);
        count.accept(failure);
        return failure;
    }
}
