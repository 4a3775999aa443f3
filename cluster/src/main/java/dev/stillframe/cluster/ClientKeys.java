package dev.stillframe.cluster;

import java.util.List;

/** Adds and revokes client keys. It edits the cluster file's text, so that the operator's comments stay. */
public final class ClientKeys {

    private ClientKeys() {}

    /** Returns the new key, which is stored nowhere. */
    public static String add(
            ClusterFolder folder,
            String name,
            boolean admin,
            boolean proofs,
            boolean readsOnly,
            List<String> services) {
        return add(folder, name, admin, proofs, readsOnly, services, false);
    }

    public static String add(
            ClusterFolder folder,
            String name,
            boolean admin,
            boolean proofs,
            boolean readsOnly,
            List<String> services,
            boolean tables) {
        requireName(name);
        services.forEach(ClientKeys::requireName);
        if (admin && (readsOnly || !services.isEmpty())) {
            throw new ClusterException(
                    "an admin key may do everything, so it cannot be limited to reads or to services");
        }
        if (folder.config().clientKeys().stream().anyMatch(key -> key.name().equals(name))) {
            throw new ClusterException("there is already a key named '" + name + "'");
        }
        String secret = Keys.newBearerKey();
        var key = new ClientKey(name, ClientKey.hash(secret), admin, proofs, readsOnly, services, tables);
        ClusterFileText.edit(folder, text -> text + ClusterFileText.of(key));
        return secret;
    }

    public static void revoke(ClusterFolder folder, String name) {
        List<ClientKey> keys = folder.config().clientKeys();
        ClientKey revoked = keys.stream()
                .filter(key -> key.name().equals(name))
                .findAny()
                .orElseThrow(() -> new ClusterException("there is no key named '" + name + "'"));
        if (revoked.admin() && keys.stream().filter(ClientKey::admin).count() == 1) {
            throw new ClusterException("'" + name + "' is the only admin key. Add another first");
        }
        ClusterFileText.replaceTable(folder, revoked.sha256(), "");
    }

    private static void requireName(String name) {
        if (!name.matches(ClusterFile.NAME_PATTERN)) {
            throw new ClusterException("'" + name + "' is not a name: use " + ClusterFile.NAME_RULE);
        }
    }
}
