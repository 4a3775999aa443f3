package dev.stillframe.cluster;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Adds, rotates and revokes client keys. It edits the cluster file's text, so that the operator's comments stay. */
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
        return add(folder, name, admin, proofs, readsOnly, services, false, _ -> {});
    }

    /** @param show is given the new key first. If it throws, nothing changes */
    public static String add(
            ClusterFolder folder,
            String name,
            boolean admin,
            boolean proofs,
            boolean readsOnly,
            List<String> services,
            boolean tables,
            Consumer<String> show) {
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
        ClusterFileText.edit(folder, text -> {
            show.accept(secret);
            return text + ClusterFileText.of(key);
        });
        return secret;
    }

    public static void revoke(ClusterFolder folder, String name) {
        List<ClientKey> keys = folder.config().clientKeys();
        ClientKey revoked = named(keys, name).getFirst();
        if (revoked.admin()
                && keys.stream()
                        .filter(ClientKey::admin)
                        .allMatch(key -> key.name().equals(name))) {
            throw new ClusterException("'" + name + "' is the only admin key. Add another first");
        }
        ClusterFileText.replaceTable(folder, revoked.sha256(), "");
    }

    /**
     * Gives a key a second secret. Its name stays, so a retry is recognised under either.
     *
     * @param show is given the secret first. If it throws, nothing changes
     */
    public static void rotate(ClusterFolder folder, String name, Consumer<String> show) {
        Rotation.requireVersion(folder);
        String secret = Keys.newBearerKey();
        ClusterFileText.edit(folder, text -> {
            List<ClientKey> keys = named(ClusterFileText.parse(text).clientKeys(), name);
            if (keys.size() > 1) {
                throw new ClusterException("'" + name + "' has two keys already. End the old one first: `stillframe"
                        + " rotate key " + name + " --finish`");
            }
            byte[] old = keys.getFirst().sha256();
            String lines = ClusterFileText.quoted("sha256", HexFormat.of().formatHex(ClientKey.hash(secret)))
                    + ClusterFileText.quoted(
                            ClusterFile.OLD_HASH, HexFormat.of().formatHex(old));
            String changed = replaceLine(text, old, lines);
            show.accept(secret);
            ownFiles(folder)
                    .filter(file -> holds(file, old))
                    .forEach(file -> PrivateFile.write(successorOf(file), secret));
            return changed;
        });
    }

    /** Ends the older of a key's two secrets. If the folder's own file held it, that gets the newer. */
    public static void finishRotation(ClusterFolder folder, String name) {
        ClusterFileText.edit(folder, text -> {
            List<ClientKey> keys = named(ClusterFileText.parse(text).clientKeys(), name);
            if (keys.size() == 1) {
                throw new ClusterException(
                        "'" + name + "' has one key. Begin with `stillframe rotate key " + name + "`");
            }
            ownFiles(folder)
                    .filter(file -> holds(successorOf(file), keys.getFirst().sha256()))
                    .forEach(file -> PrivateFile.move(successorOf(file), file));
            return replaceLine(text, keys.getLast().sha256(), "");
        });
    }

    private static String replaceLine(String text, byte[] hash, String lines) {
        String changed = text.replaceFirst(
                "(?im)^[ \\t]*(old_)?sha256\\s*=\\s*[\"']" + HexFormat.of().formatHex(hash) + ".*\\R?", lines);
        if (changed.equals(text)) {
            throw new ClusterException("put the key's sha256 on a line of its own, as `stillframe key add` does");
        }
        return changed;
    }

    private static Stream<Path> ownFiles(ClusterFolder folder) {
        return Stream.of(ClusterFolder.ADMIN_KEY, ClusterFolder.CLIENT_KEY).map(folder.path()::resolve);
    }

    private static Path successorOf(Path file) {
        return file.resolveSibling(file.getFileName() + ".next");
    }

    private static boolean holds(Path file, byte[] hash) {
        return Files.exists(file) && Arrays.equals(ClientKey.hash(PrivateFile.read(file)), hash);
    }

    private static List<ClientKey> named(List<ClientKey> keys, String name) {
        List<ClientKey> found =
                keys.stream().filter(key -> key.name().equals(name)).toList();
        if (found.isEmpty()) {
            throw new ClusterException("there is no key named '" + name + "'");
        }
        return found;
    }

    private static void requireName(String name) {
        if (!name.matches(ClusterFile.NAME_PATTERN)) {
            throw new ClusterException("'" + name + "' is not a name: use " + ClusterFile.NAME_RULE);
        }
    }
}
