package dev.stillframe.server.users;

import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.UserTerms;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An issuer's public keys as they were last read. A thread of its own reads them again, and they outlast failed reads for a limited time. */
final class SigningKeys {
    private static final Logger LOG = LoggerFactory.getLogger(SigningKeys.class);

    /** However many tokens name unknown keys, the issuer is asked no more often. */
    private static final Duration LEAST_PAUSE = Duration.ofSeconds(1);

    private static final Duration FETCH_INTERVAL = Duration.ofSeconds(30);

    /** Longer than most outages of an issuer. A key that it has withdrawn meanwhile ends no later than this. */
    private static final Duration GREATEST_AGE = Duration.ofHours(1);

    /** {@code read} is the number of the read that found these, or 0 if none vouches for them. */
    record Found(List<SigningKey> keys, long read) {}

    private final UserTerms terms;
    private final LongSupplier nanos;
    private final Semaphore wanted = new Semaphore(0);
    private final AtomicLong readsBegun = new AtomicLong();
    private volatile Found found = new Found(List.of(), 0);
    private volatile long foundNanos;
    private volatile String problem = "";
    private volatile boolean closed;

    SigningKeys(UserTerms terms, LongSupplier nanos) {
        this.nanos = nanos;
        this.terms = terms;
    }

    /** Before its first read, so that an edit of a client key does not need the issuer to be up. */
    void inherit(SigningKeys earlier) {
        if (earlier.terms.jwks().equals(terms.jwks())) {
            found = new Found(earlier.found.keys(), 0);
            foundNanos = earlier.foundNanos;
        }
    }

    Found found() {
        return found;
    }

    @SuppressWarnings("ReferenceEquality") // A key that is read again stays the same object, and each call asks this.
    boolean has(SigningKey key) {
        for (SigningKey each : found.keys()) {
            if (each == key) {
                return true;
            }
        }
        return false;
    }

    /** The number of the first read that begins after this moment. */
    long nextRead() {
        return readsBegun.get() + 1;
    }

    void readSoon() {
        if (wanted.availablePermits() == 0) {
            wanted.release();
        }
    }

    /** Why the last read failed, or nothing. */
    String problem() {
        return problem;
    }

    void close() {
        closed = true;
        wanted.release();
    }

    /** Returns once it is closed. */
    void keepReading() {
        Duration rest = terms.jwksAddress() == null ? Duration.ZERO : FETCH_INTERVAL.minus(LEAST_PAUSE);
        try {
            while (!closed) {
                read();
                Thread.sleep(LEAST_PAUSE);
                if (wanted.tryAcquire(rest.toMillis(), TimeUnit.MILLISECONDS)) {
                    wanted.drainPermits();
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    void read() {
        long number = readsBegun.incrementAndGet();
        try {
            Jwks.Contents contents = Jwks.read(terms);
            List<SigningKey> keys = contents.keys().stream().map(this::known).toList();
            if (contents.leaks()) {
                found = new Found(keys.stream().filter(this::has).toList(), found.read());
            }
            contents.requirePublic(terms);
            if (found.read() == 0 || !keys.equals(found.keys())) {
                LOG.info("{}", contents.describe(terms));
            }
            found = new Found(keys, number);
            foundNanos = nanos.getAsLong();
            problem = "";
        } catch (RuntimeException e) {
            if (!found.keys().isEmpty() && nanos.getAsLong() - foundNanos >= GREATEST_AGE.toNanos()) {
                LOG.warn("the signing keys from {} are an hour old, so they count no longer", terms.jwks());
                found = new Found(List.of(), 0);
            }
            String now = ClusterException.reason(e);
            if (!now.equals(problem)) {
                LOG.warn(
                        "{}; keeping the {} that this node has until they are an hour old",
                        now,
                        found.keys().size());
            }
            problem = now;
        }
    }

    private SigningKey known(SigningKey key) {
        return found.keys().stream()
                .filter(old -> old.jwk().equals(key.jwk()))
                .findFirst()
                .orElse(key);
    }
}
