package dev.stillframe.server.users;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.stillframe.cluster.ClientKey;
import dev.stillframe.core.runtime.call.Failure;
import dev.stillframe.server.http.Refusal;
import java.nio.ByteBuffer;
import java.text.ParseException;
import java.time.InstantSource;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Turns a token into a user of one of the client keys. It remembers those that passed, since a signature costs more than a read. */
public final class Users {
    private static final int HEAP_PARTS = 64;
    private static final int ENTRY_BYTES = 320;
    private static final int MOST_REFUSED = 4096;

    /** A token may become good, so its refusal stands only within that second, and until signing keys are next read. */
    private record Refused(Refusal refusal, long second, long keyReads) {}

    private final InstantSource clock;
    private final LongSupplier nanos;
    private final UserLimits limits;
    private final Consumer<SigningKeys> keepFresh;

    /** By the token's hash. */
    private final Cache<ByteBuffer, UserToken> checked = Caffeine.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / HEAP_PARTS)
            .<ByteBuffer, UserToken>weigher(
                    (_, token) -> ENTRY_BYTES + token.caller().length())
            .executor(Runnable::run)
            .build();

    /** A client that repeats a bad token must not use up the time for new ones. */
    private final Cache<ByteBuffer, Refused> refused = Caffeine.newBuilder()
            .maximumSize(MOST_REFUSED)
            .executor(Runnable::run)
            .build();

    private volatile List<Audience> audiences = List.of();

    /** {@code count} hears of each call that a limit refuses. */
    public Users(Consumer<Failure> count) {
        this(
                InstantSource.system(),
                System::nanoTime,
                count,
                keys -> Thread.ofPlatform().daemon().name("jwks").start(keys::keepReading));
    }

    Users(InstantSource clock, LongSupplier nanos, Consumer<Failure> count, Consumer<SigningKeys> keepFresh) {
        this.clock = clock;
        this.nanos = nanos;
        this.limits = new UserLimits(nanos, count);
        this.keepFresh = keepFresh;
    }

    /** Ends the tokens of each key that is gone or has changed, and of no other. */
    public synchronized void replaceKeys(List<ClientKey> keys) {
        List<Audience> old = audiences;
        List<Audience> next = keys.stream()
                .filter(key -> key.users() != null)
                .map(key -> old.stream()
                        .filter(audience -> audience.key().isSameAs(key))
                        .findFirst()
                        .orElseGet(() -> open(key)))
                .toList();
        audiences = next;
        refused.invalidateAll();
        old.stream().filter(audience -> !next.contains(audience)).forEach(Audience::close);
    }

    private Audience open(ClientKey key) {
        var audience = new Audience(key, clock, nanos, limits);
        audiences.forEach(earlier -> audience.signingKeys().inherit(earlier.signingKeys()));
        keepFresh.accept(audience.signingKeys());
        return audience;
    }

    /** Why signing keys could not be read. */
    public List<String> problems() {
        return audiences.stream()
                .map(audience -> audience.signingKeys().problem())
                .filter(problem -> !problem.isEmpty())
                .toList();
    }

    /** Whether any key lists it. */
    public boolean knowsOrigin(String origin) {
        return audiences.stream()
                .anyMatch(audience -> audience.terms().origins().contains(origin));
    }

    /** Throws a {@link Refusal} unless the token holds now. It never waits. {@code hash} is its {@link ClientKey#hash}. */
    public UserToken identify(String text, byte[] hash) {
        ByteBuffer name = ByteBuffer.wrap(hash);
        UserToken known = checked.getIfPresent(name);
        if (known != null && known.ended() == null) {
            return known;
        }
        checked.invalidate(name);
        long second = clock.millis() / 1000;
        long keyReads = audiences.stream()
                .mapToLong(audience -> audience.signingKeys().found().read())
                .sum();
        Refused last = refused.getIfPresent(name);
        if (last != null && last.second == second && last.keyReads == keyReads) {
            throw last.refusal;
        }
        return limits.withinShare(() -> checkAndRemember(text, name, second, keyReads));
    }

    private UserToken checkAndRemember(String text, ByteBuffer name, long second, long keyReads) {
        try {
            UserToken token = check(text);
            Failure ended = token.ended();
            if (ended != null) {
                throw new Refusal(401, ended.code(), ended.message());
            }
            checked.put(name, token);
            return token;
        } catch (Refusal e) {
            refused.put(name, new Refused(e, second, keyReads));
            throw e;
        }
    }

    private UserToken check(String text) {
        SignedJWT token;
        JWTClaimsSet claims;
        try {
            token = SignedJWT.parse(text);
            claims = token.getJWTClaimsSet();
        } catch (ParseException | RuntimeException _) { // The library throws the latter at a misplaced null.
            throw UserToken.refused("is no signed JWT");
        }
        if (!SigningKey.ALGORITHMS.contains(token.getHeader().getAlgorithm())) {
            throw UserToken.refused("must be signed with one of " + SigningKey.ALGORITHMS);
        }
        List<Audience> named = audiences.stream()
                .filter(audience -> audience.isNamedBy(claims))
                .toList();
        return switch (named.size()) {
            case 0 -> throw UserToken.refused("has an iss and an aud that no client key names");
            case 1 -> named.getFirst().check(token);
            default ->
                throw UserToken.refused("has the audiences of several client keys, "
                        + named.stream()
                                .map(audience -> audience.key().name())
                                .sorted()
                                .toList() + ": get a token for only one");
        };
    }
}
