package dev.stillframe.server.users;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.BadJWTException;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import dev.stillframe.api.Caller;
import dev.stillframe.api.Caller.User;
import dev.stillframe.cluster.ClientKey;
import dev.stillframe.cluster.UserTerms;
import dev.stillframe.core.runtime.call.Code;
import dev.stillframe.server.http.Refusal;
import java.nio.ByteBuffer;
import java.time.InstantSource;
import java.util.Date;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;

/** The users of one client key, and the checks of their tokens. Any thread may use it. */
final class Audience {
    private static final int MOST_UNKNOWN_KEYS = 1024;

    private final ClientKey key;
    private final UserTerms terms;
    private final InstantSource clock;
    private final UserLimits limits;
    private final SigningKeys signingKeys;
    private final DefaultJWTClaimsVerifier<SecurityContext> claimsVerifier;

    /** For each signing key that tokens have named in vain, the read that will tell whether the issuer has it. */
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
        JWTClaimsSet exact = new JWTClaimsSet.Builder().issuer(terms.issuer()).build();
        this.claimsVerifier = new DefaultJWTClaimsVerifier<>(terms.audience(), exact, new HashSet<>()) {
            @Override
            protected Date currentTime() {
                return Date.from(clock.instant());
            }
        };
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
        return terms.issuer().equals(claims.getIssuer()) && claims.getAudience().contains(terms.audience());
    }

    /** The library allows clocks to differ by a minute. That stands for a token's start, but {@link UserToken#ended} is exact. */
    UserToken check(SignedJWT token, JWTClaimsSet claims) {
        SigningKey signer = signerOf(token);
        try {
            claimsVerifier.verify(claims, null);
        } catch (BadJWTException e) {
            throw UserToken.refused("does not hold now: " + e.getMessage());
        }
        // The library counts a claim that is null as present.
        if (claims.getExpirationTime() == null) {
            throw UserToken.refused("needs an exp");
        }
        User user = Claims.userOf(key.name(), token);
        return new UserToken(
                this,
                signer,
                claims.getExpirationTime().toInstant().toEpochMilli(),
                Caller.of(user).key());
    }

    private SigningKey signerOf(SignedJWT token) {
        JWSHeader header = token.getHeader();
        SigningKeys.Found found = signingKeys.found();
        List<SigningKey> fitting =
                found.keys().stream().filter(each -> each.fits(header)).toList();
        for (SigningKey candidate : fitting) {
            if (candidate.hasSigned(token)) {
                return candidate;
            }
        }
        signingKeys.readSoon();
        if (fitting.isEmpty() || header.getKeyID() == null) {
            // To refuse a token of the issuer's newest key would sign its user out. So only a read that began later may
            // say no. Each token that names no key may be of another.
            Object signer = header.getKeyID() == null ? token.getSignature() : header.getKeyID();
            ByteBuffer name = ByteBuffer.wrap(ClientKey.hash(header.getAlgorithm() + " " + signer));
            if (found.read() < unknownKeys.get(name, _ -> signingKeys.nextRead())) {
                throw new Refusal(
                        Code.UNAVAILABLE,
                        "this node has yet to get the key that signed the user's token from its issuer: try again");
            }
        }
        throw UserToken.refused("was not signed by any of its issuer's keys");
    }
}
