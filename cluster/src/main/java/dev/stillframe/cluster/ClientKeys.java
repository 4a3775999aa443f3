package dev.stillframe.cluster;

import dev.stillframe.core.base.keys.Revocations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Adds, rotates and revokes client keys. It changes only the cluster file, and {@link KeyCheck} then tells the nodes. */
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
        String secret = Keys.newBearerKey();
        var key = new ClientKey(name, ClientKey.hash(secret), admin, proofs, readsOnly, services, tables);
        add(folder, key, () -> show.accept(secret));
        return secret;
    }

    /** @param newUsers the operator's consent that those who had another key's name now count as other users */
    public static void addForUsers(
            ClusterFolder folder,
            String name,
            boolean readsOnly,
            List<String> services,
            UserTerms users,
            boolean newUsers) {
        ClientKey key = ClientKey.forUsers(name, readsOnly, services, users);
        add(folder, key, () -> {
            if (!newUsers) {
                requireFormerName(
                        name,
                        key.mark(),
                        ClusterFolder.open(folder.path()).config().revocations());
            }
        });
    }

    static void requireFormerName(String name, long mark, Revocations revocations) {
        List<String> former = revocations.formerNamesOf(mark);
        if (!former.isEmpty() && !former.equals(List.of(name))) {
            throw new ClusterException("the tokens of '" + name + "' were taken by the keys " + former
                    + ", and a key's name is part of who its users are. Use the name that they last had. Use `stillframe key add"
                    + " --new-users` if they had several, or if their retries may run again as those of new users");
        }
    }

    private static void add(ClusterFolder folder, ClientKey key, Runnable first) {
        requireName(key.name());
        key.services().forEach(ClientKeys::requireName);
        ClusterFileText.editKeys(folder, keys -> {
            if (keys.stream().anyMatch(other -> other.name().equals(key.name()))) {
                throw new ClusterException("there is already a key named '" + key.name() + "'");
            }
            UserTerms users = key.users();
            if (users != null) {
                ClusterFile.requireOwnTokens(key.name(), users, keys);
            }
            first.run();
            return Stream.concat(keys.stream(), Stream.of(key)).toList();
        });
    }

    public static void revoke(ClusterFolder folder, String name) {
        ClusterFileText.editKeys(folder, keys -> {
            var left = new ArrayList<>(keys);
            List<ClientKey> revoked = named(keys, name);
            left.removeAll(revoked);
            if (revoked.getFirst().admin() && left.stream().noneMatch(ClientKey::admin)) {
                throw new ClusterException("'" + name + "' is the only admin key. Add another first");
            }
            return left;
        });
    }

    /**
     * Gives a key a second secret. Its name stays, so a retry is recognised under either.
     *
     * @param show is given the secret first. If it throws, nothing changes
     */
    public static void rotate(ClusterFolder folder, String name, Consumer<String> show) {
        String secret = Keys.newBearerKey();
        ClusterFileText.editKeys(folder, all -> {
            List<ClientKey> keys = named(all, name);
            if (keys.size() > 1) {
                throw new ClusterException("'" + name + "' has two keys already. End the old one first: `stillframe"
                        + " rotate key " + name + " --finish`");
            }
            ClientKey old = keys.getFirst();
            if (old.users() != null) {
                throw new ClusterException(
                        "'" + name + "' is for end users, and has no secret. Rotate their issuer's keys");
            }
            var changed = new ArrayList<>(all);
            changed.add(
                    all.indexOf(old),
                    new ClientKey(
                            name,
                            ClientKey.hash(secret),
                            old.admin(),
                            old.proofs(),
                            old.readsOnly(),
                            old.services(),
                            old.tables()));
            show.accept(secret);
            ownFiles(folder)
                    .filter(file -> holds(file, old.sha256()))
                    .forEach(file -> PrivateFile.write(successorOf(file), secret, file));
            return changed;
        });
    }

    /** Ends the older of a key's two secrets. If the folder's own file held it, that gets the newer. */
    public static void finishRotation(ClusterFolder folder, String name) {
        ClusterFileText.editKeys(folder.requireUpgraded(), all -> {
            List<ClientKey> keys = named(all, name);
            if (keys.size() == 1) {
                throw new ClusterException(
                        "'" + name + "' has one key. Begin with `stillframe rotate key " + name + "`");
            }
            ownFiles(folder)
                    .filter(file -> holds(successorOf(file), keys.getFirst().sha256()))
                    .forEach(ClientKeys::takeSuccessor);
            return all.stream().filter(key -> !key.equals(keys.getLast())).toList();
        });
    }

    private static void takeSuccessor(Path file) {
        PrivateFile.write(file, PrivateFile.read(successorOf(file)), successorOf(file));
        try {
            Files.delete(successorOf(file));
        } catch (IOException e) {
            throw ClusterException.of("cannot delete " + successorOf(file), e);
        }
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
