package dev.stillframe.server.users;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.stillframe.api.Caller;
import dev.stillframe.api.Caller.User;
import dev.stillframe.cluster.ClientKey;
import dev.stillframe.cluster.UserTerms;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.server.http.Refusal;
import java.nio.ByteBuffer;
import java.time.InstantSource;
import java.util.Objects;
import java.util.function.LongSupplier;

/** The users of one client key, and the checks of their tokens. Any thread may use it. */
final class Audience {
    private static final int MOST_UNKNOWN_KEYS = 1024;

    /** By how much a token may begin after this node's clock. Its end is exact. */
    private static final long EARLY_MS = 60_000;

    private final ClientKey key;
    private final UserTerms terms;
    private final InstantSource clock;
    private final UserLimits limits;
    private final SigningKeys signingKeys;

    /** For each signature that no key has made, the read that will tell whether the issuer has such a key. */
    private final Cache<ByteBuffer, Long> unknownKeys = Caffeine.newBuilder()
            .maximumSize(MOST_UNKNOWN_KEYS)
            .executor(Runnable::run)
            .build();

    private volatile boolean closed;

    Audience(ClientKey key, InstantSource clock, LongSupplier nanos, UserLimits limits) {
        this.key = key;
        this.terms = Objects.requireNonNull(key.users());
        this.clock = clock;
        this.limits = limits;
        this.signingKeys = new SigningKeys(terms, nanos);
    }

    ClientKey key() {
        return key;
    }

    UserTerms terms() {
        return terms;
    }

    UserLimits limits() {
        return limits;
    }

    SigningKeys signingKeys() {
        return signingKeys;
    }

    long nowMs() {
        return clock.millis();
    }

    boolean isClosed() {
        return closed;
    }

    void close() {
        closed = true;
        signingKeys.close();
    }

    boolean isNamedBy(JWTClaimsSet claims) {
        return terms.issuer().equals(claims.getIssuer())
                && (claims.getAudience().isEmpty()
                        ? terms.audience().equals(claims.getClaim(terms.audienceClaim()))
                        : claims.getAudience().contains(terms.audience()));
    }

    /** Its end is left to {@link UserToken#ended}. */
    UserToken check(SignedJWT token) {
        SigningKey signer = signerOf(token);
        JsonNode payload = Claims.payloadOf(token);
        if (!payload.path("exp").isNumber()) {
            throw UserToken.refused("needs an exp");
        }
        if (millisOf(payload.path("nbf")) >= nowMs() + EARLY_MS) {
            throw UserToken.refused("does not hold yet, by its nbf");
        }
        if (payload.hasNonNull("cnf") && !terms.cnfChecked()) {
            throw UserToken.refused(
                    "is bound to a key by its cnf, which a node cannot check. Send a bearer token, or have a"
                            + " proxy check the binding, and set cnf_checked for the client key '" + key.name() + "'");
        }
        User user = Claims.userOf(key.name(), token.getHeader().getType(), payload);
        return new UserToken(
                this, signer, millisOf(payload.path("exp")), Caller.of(user).key());
    }

    /** It stops at the ends of a long, where the library's dates overflow. */
    private static long millisOf(JsonNode seconds) {
        return (long) (seconds.doubleValue() * 1000);
    }

    private SigningKey signerOf(SignedJWT token) {
        JWSHeader header = token.getHeader();
        SigningKeys.Found found = signingKeys.found();
        for (SigningKey candidate : found.keys()) {
            if (candidate.fits(header) && candidate.hasSigned(token)) {
                return candidate;
            }
        }
        signingKeys.readSoon();
        // To refuse a token of the issuer's newest key would sign its user out, and that key may have any name, even an
        // old one.
        // So only a read that began after the token came may say no.
        ByteBuffer name = ByteBuffer.wrap(ClientKey.hash(token.getSignature().toString()));
        if (found.read() < unknownKeys.get(name, _ -> signingKeys.nextRead())) {
            throw new Refusal(
                    Code.UNAVAILABLE,
                    "this node has yet to get the key that signed the user's token from its issuer: try again");
        }
        throw UserToken.refused("was not signed by any of its issuer's keys");
    }
}
