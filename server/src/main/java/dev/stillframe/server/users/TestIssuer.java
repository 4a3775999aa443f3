package dev.stillframe.server.users;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.stillframe.cluster.ClusterException;
import dev.stillframe.cluster.ClusterFolder;
import dev.stillframe.cluster.PrivateFile;
import dev.stillframe.cluster.UserTerms;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Stands in for a service that signs users in, so that a page can be tried without one. It keeps one signing key in the cluster's folder,
 * and a client key's name is its tokens' audience. To a node it is an issuer like any other.
 */
public final class TestIssuer {
    private static final String ISSUER = "stillframe-test-issuer";
    private static final String PRIVATE_KEY = "test-issuer.key";
    private static final String JWKS = "test-issuer.jwks.json";
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Path jwks;
    private final String audience;
    private final RSAKey key;

    private TestIssuer(ClusterFolder folder, String audience) {
        this.jwks = folder.path().resolve(JWKS).toAbsolutePath().normalize();
        this.audience = audience;
        try {
            this.key = RSAKey.parse(PrivateFile.read(folder.path().resolve(PRIVATE_KEY)));
        } catch (ParseException e) {
            throw ClusterException.of(PRIVATE_KEY + " is damaged", e);
        }
    }

    /** For a client key that is about to be added under this name. */
    public static TestIssuer create(ClusterFolder folder, String name) {
        Path file = folder.path().resolve(PRIVATE_KEY);
        if (!Files.exists(file)) {
            try {
                PrivateFile.write(
                        file,
                        new RSAKeyGenerator(RSAKeyGenerator.MIN_KEY_SIZE_BITS)
                                .keyIDFromThumbprint(true)
                                .generate()
                                .toJSONString());
            } catch (JOSEException e) {
                throw ClusterException.of("cannot make a signing key", e);
            }
        }
        var issuer = new TestIssuer(folder, name);
        PrivateFile.write(issuer.jwks, new JWKSet(issuer.key.toPublicJWK()).toString());
        return issuer;
    }

    /** That of the client key with this name. */
    public static TestIssuer open(ClusterFolder folder, String name) {
        return folder.config().clientKeys().stream()
                .filter(key -> key.name().equals(name))
                .flatMap(key -> Stream.ofNullable(key.users()))
                .filter(terms -> terms.issuer().equals(ISSUER))
                .map(terms -> new TestIssuer(folder, terms.audience()))
                .findFirst()
                .orElseThrow(() -> new ClusterException("no key named '" + name + "' was made with --test-issuer"));
    }

    public UserTerms terms(List<String> origins, int rate, int watches) {
        return new UserTerms(ISSUER, audience, jwks.toString(), origins, rate, watches);
    }

    /** The claims are named as a service would ask for them. */
    public String token(String subject, Map<String, ?> claims, Duration life) {
        var all = new JWTClaimsSet.Builder();
        var nested = JSON.createObjectNode();
        claims.forEach((name, value) -> put(nested, ClaimName.pathOf(name), value));
        nested.forEachEntry((name, value) -> all.claim(name, JSON.convertValue(value, Object.class)));
        all.issuer(ISSUER)
                .audience(audience)
                .subject(subject)
                .expirationTime(Date.from(Instant.now().plus(life)));
        var token = new SignedJWT(
                new JWSHeader.Builder(JWSAlgorithm.RS256).keyID(key.getKeyID()).build(), all.build());
        try {
            token.sign(new RSASSASigner(key));
        } catch (JOSEException e) {
            throw ClusterException.of("cannot sign with " + PRIVATE_KEY, e);
        }
        return token.serialize();
    }

    private static void put(ObjectNode claims, List<String> path, Object value) {
        String name = path.getFirst();
        if (claims.has(name) && (path.size() == 1 || !claims.get(name).isObject())) {
            throw new ClusterException("the claim '" + name + "' cannot have both a value and members");
        }
        if (path.size() == 1) {
            claims.putPOJO(name, value);
        } else {
            put(claims.withObjectProperty(name), path.subList(1, path.size()), value);
        }
    }
}
