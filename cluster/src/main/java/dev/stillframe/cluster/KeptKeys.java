package dev.stillframe.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gives a restored cluster the client keys that another has now, so that none which was revoked comes back. */
public final class KeptKeys {
    private KeptKeys() {}

    /** The key {@code admin} stays the new one, so that no command for the old cluster can change the new. */
    public static void copy(ClusterFolder old, ClusterFolder restored) {
        List<ClientKey> kept = old.config().clientKeys().stream()
                .filter(key -> !key.name().equals("admin"))
                .toList();
        Set<String> names = kept.stream().map(ClientKey::name).collect(Collectors.toSet());
        ClusterFileText.editKeys(
                restored,
                keys -> Stream.concat(keys.stream().filter(key -> !names.contains(key.name())), kept.stream())
                        .toList());
        if (names.contains("client")) {
            Path file = restored.path().resolve(ClusterFolder.CLIENT_KEY);
            try {
                Files.delete(file);
            } catch (IOException e) {
                throw ClusterException.of("cannot delete " + file, e);
            }
            if (Files.exists(old.path().resolve(ClusterFolder.CLIENT_KEY))) {
                PrivateFile.write(file, old.clientKey());
            }
        }
    }
}
