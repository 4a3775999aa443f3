package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.core.base.wire.Sha256;
import java.util.List;

/**
 * What the holder of a key may do. Nodes know a key only by its hash; keys are 256 random bits, so a plain hash is
 * enough.
 *
 * @param name what services see as the caller
 * @param admin whether it may deploy and administer, which includes every other right
 * @param proofs whether it may ask for proofs, which reveal all that a read touched, and so for traces too
 * @param services the services that it may call, or none for all of them
 * @param tables whether it may read those services' tables whole, and follow their changes
 */
public record ClientKey(
        String name,
        byte[] sha256,
        boolean admin,
        boolean proofs,
        boolean readsOnly,
        List<String> services,
        boolean tables) {
    /** A key that may not read tables. */
    public ClientKey(
            String name, byte[] sha256, boolean admin, boolean proofs, boolean readsOnly, List<String> services) {
        this(name, sha256, admin, proofs, readsOnly, services, false);
    }

    public static byte[] hash(String key) {
        return Sha256.of(key.getBytes(UTF_8));
    }

    public boolean mayAskForProofs() {
        return admin || proofs;
    }

    public boolean mayReadTables() {
        return admin || tables;
    }

    public boolean mayUpdate() {
        return admin || !readsOnly;
    }

    /** Whether it may call the service or the shard of this very name. A listed service also covers its shards. */
    public boolean mayCall(String name) {
        return admin || services.isEmpty() || services.contains(name);
    }
}
