package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Secrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes folders for nodes that join a cluster which exists. Making one proves that the secrets, names and limits for it are those in use. */
final class Issuer {
    private final Path path;
    private final Secrets secrets;
    private final int oldestEdition;
    private final int edition;
    private final @Nullable Authority authority;

    Issuer(ClusterFolder cluster, List<NodeStatus> nodes, boolean latestKeys) {
        cluster.requireVouchedKeys(nodes, latestKeys);
        RunningLimits.requireInUse(cluster.config(), nodes);
        path = cluster.path();
        NodeFolder model = cluster.anyNode();
        secrets = model.secrets();
        oldestEdition = model.oldestEdition();
        try {
            KeysInUse inUse = KeysInUse.ask(cluster, nodes);
            inUse.requireAuthorities();
            inUse.requireNames();
            authority = cluster.config().tls() ? Authority.of(path) : null;
            edition = Files.exists(model.tlsCertificate())
                    ? Edition.of(PemFile.certificate(model.tlsCertificate()))
                    : oldestEdition;
        } catch (GeneralSecurityException e) {
            throw ClusterException.of("a new node needs a certificate", e);
        }
    }

    /** With keys and no data. Whatever had the folder's name is set aside. */
    void issue(NodeFolder folder, byte[] signingKey) {
        try {
            for (int number = Math.max(0, folder.member().generation() - 1); Files.exists(folder.path()); number++) {
                Path aside = path.resolve(folder.member().id() + ".retired-" + number);
                if (!Files.exists(aside)) {
                    Files.move(folder.path(), aside);
                }
            }
            folder.create(signingKey);
            Ownership.inherit(folder.path());
            if (authority != null) {
                authority.issue(folder, edition);
                PrivateFile.write(
                        folder.authorityCertificate(),
                        PrivateFile.read(path.resolve(ClusterFolder.AUTHORITY_CERTIFICATE)));
                PrivateFile.write(folder.path().resolve(NodeFolder.OLDEST_EDITION), Integer.toString(oldestEdition));
            }
            DataFolder.sync(folder.path());
            folder.write(secrets);
            DataFolder.sync(folder.path());
            DataFolder.sync(path);
        } catch (IOException | GeneralSecurityException e) {
            throw ClusterException.of("cannot write " + folder.path(), e);
        }
    }
}
