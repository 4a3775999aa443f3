package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.core.base.wire.Sha256;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the holder of a key may do. Nodes know a key only by its hash; keys are 256 random bits, so a plain hash is
 * enough.
 *
 * @param name what services see as the caller
 * @param admin whether it may deploy and administer, which includes every other right
 * @param proofs whether it may ask for proofs, which reveal all that a read touched, and so for traces too
 * @param services the services that it may call, or none for all of them
 * @param tables whether it may read those services' tables whole, and follow their changes
 * @param users null for a program's key. A key for end users has no hash, and no right beyond calls
 */
public record ClientKey(
        String name,
        byte[] sha256,
        boolean admin,
        boolean proofs,
        boolean readsOnly,
        List<String> services,
        boolean tables,
        @Nullable UserTerms users) {
    public ClientKey {
        if (admin && (readsOnly || !services.isEmpty())) {
            throw new ClusterException(
                    "the key '" + name + "' is an admin key, which may do everything, so it cannot be"
                            + " limited to reads or to services");
        }
    }

    /** A program's key. */
    public ClientKey(
            String name,
            byte[] sha256,
            boolean admin,
            boolean proofs,
            boolean readsOnly,
            List<String> services,
            boolean tables) {
        this(name, sha256, admin, proofs, readsOnly, services, tables, null);
    }

    /** A key that may not read tables. */
    public ClientKey(
            String name, byte[] sha256, boolean admin, boolean proofs, boolean readsOnly, List<String> services) {
        this(name, sha256, admin, proofs, readsOnly, services, false);
    }

    public static ClientKey forUsers(String name, boolean readsOnly, List<String> services, UserTerms users) {
        return new ClientKey(name, new byte[0], false, false, readsOnly, services, false, users);
    }

    /** Whether it has the same name, secret and rights. */
    public boolean isSameAs(ClientKey other) {
        return Arrays.equals(sha256, other.sha256)
                && other.equals(new ClientKey(name, other.sha256, admin, proofs, readsOnly, services, tables, users));
    }

    public static byte[] hash(String key) {
        return Sha256.of(key.getBytes(UTF_8));
    }

    /** Names its secret, or its users' issuer and audience, to other nodes and in revocations. */
    public long mark() {
        return ByteBuffer.wrap(users == null ? sha256 : hash(users.issuer() + "\n" + users.audience()))
                .getLong();
    }

    public boolean mayAskForProofs() {
        return admin || proofs;
    }

    public boolean mayReadTables() {
        return admin || tables;
    }

    public boolean mayUpdate() {
        return !readsOnly;
    }

    /** Whether it may call the service or the shard of this very name. A listed service also covers its shards. */
    public boolean mayCall(String name) {
        return services.isEmpty() || services.contains(name);
    }
}
