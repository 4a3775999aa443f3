package dev.stillframe.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import org.jspecify.annotations.Nullable;

/** Writes folders for nodes that join a cluster which exists. Making one proves that the secrets for it are at hand. */
final class Issuer {
    private final Path path;
    private final byte[] secret;
    private final @Nullable Authority authority;

    Issuer(ClusterFolder cluster) {
        path = cluster.path();
        secret = cluster.config().everyMember().stream()
                .map(member -> cluster.node(member.node()))
                .filter(node -> Files.exists(node.path().resolve(NodeFolder.CLUSTER_SECRET)))
                .findFirst()
                .orElseThrow(() -> new ClusterException("a new node needs the cluster's secret: copy any node's "
                        + NodeFolder.CLUSTER_SECRET + " into " + cluster.node(0).path()))
                .clusterSecret();
        try {
            authority = cluster.config().tls() ? new Authority(path) : null;
        } catch (IOException | GeneralSecurityException e) {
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
            folder.create(secret, signingKey, authority);
            DataFolder.sync(folder.path());
            DataFolder.sync(path);
        } catch (IOException | GeneralSecurityException e) {
            throw ClusterException.of("cannot write " + folder.path(), e);
        }
    }
}
