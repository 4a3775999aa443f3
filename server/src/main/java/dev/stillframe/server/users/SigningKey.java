package dev.stillframe.server.users;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.KeyOperation;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jwt.SignedJWT;
import java.util.List;
import java.util.Optional;

/** One of an issuer's public keys. */
record SigningKey(JWK jwk, JWSVerifier verifier) {
    /** None has a shared secret, so nothing that a node holds can make a token. */
    static final List<JWSAlgorithm> ALGORITHMS = List.of(
            JWSAlgorithm.RS256,
            JWSAlgorithm.RS384,
            JWSAlgorithm.RS512,
            JWSAlgorithm.PS256,
            JWSAlgorithm.PS384,
            JWSAlgorithm.PS512,
            JWSAlgorithm.ES256,
            JWSAlgorithm.ES384,
            JWSAlgorithm.ES512);

    static final String KINDS = "RSA of 2,048 bits or more, or EC on P-256, P-384 or P-521";

    /** The library would verify with a shorter key. */
    private static final int LEAST_RSA_BITS = 2048;

    private static final List<Curve> CURVES = List.of(Curve.P_256, Curve.P_384, Curve.P_521);

    /** Empty for a key of another kind or use, which an issuer may list beside these. */
    static Optional<SigningKey> of(JWK jwk) {
        if ((jwk.getKeyUse() != null && !jwk.getKeyUse().equals(KeyUse.SIGNATURE))
                || (jwk.getKeyOperations() != null && !jwk.getKeyOperations().contains(KeyOperation.VERIFY))) {
            return Optional.empty();
        }
        try {
            return switch (jwk) {
                case RSAKey rsa
                when rsa.getModulus().decodeToBigInteger().bitLength() >= LEAST_RSA_BITS ->
                    Optional.of(new SigningKey(jwk, new RSASSAVerifier(rsa)));
                case ECKey ec
                when CURVES.contains(ec.getCurve()) -> Optional.of(new SigningKey(jwk, new ECDSAVerifier(ec)));
                default -> Optional.empty();
            };
        } catch (JOSEException _) {
            return Optional.empty();
        }
    }

    /** A header's thumbprints do not count, since an issuer need not list them with its keys. */
    boolean fits(JWSHeader header) {
        JWSHeader bare = new JWSHeader.Builder(header.getAlgorithm())
                .keyID(header.getKeyID())
                .build();
        return JWKMatcher.forJWSHeader(bare).matches(jwk);
    }

    boolean hasSigned(SignedJWT token) {
        try {
            return token.verify(verifier);
        } catch (JOSEException _) {
            return false;
        }
    }
}
