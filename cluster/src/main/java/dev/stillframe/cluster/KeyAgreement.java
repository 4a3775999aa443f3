package dev.stillframe.cluster;

import dev.stillframe.core.base.cluster.Version;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Shows that every node which waits for an {@link Upgrade} takes an admin key, so that none knows it to be revoked. Such nodes have no
 * links, so the command carries their word: each gives its share with its status, and the agreement is all shares combined.
 */
public final class KeyAgreement {
    /** The field of a waiting node's status, and the parameter of that and of {@link Preparation#GO_ON}. */
    public static final String NAME = "key_agreement";

    private KeyAgreement() {}

    /** @param secret the founding one, which all nodes have at any step of a rotation */
    public static long shareOf(Member process, ClientKey key, byte[] secret) {
        Encoder text = new Encoder().bytes(secret).string(NAME).varint(Version.OLDEST);
        text.string(process.id()).bytes(key.sha256());
        return ByteBuffer.wrap(Sha256.of(text.toBytes())).getLong();
    }

    /** What a node expects. */
    public static long of(ClusterConfig config, ClientKey key, byte[] secret) {
        return config.processes().stream()
                .mapToLong(process -> shareOf(process, key, secret))
                .reduce(0, (all, share) -> all ^ share);
    }

    /** What a command has gathered, as a query. It is wrong unless every node has given its share. */
    static String queryOf(ClusterConfig config, List<NodeStatus> nodes) {
        long agreement = nodes.stream()
                .filter(node -> !config.topology().isHeld(node.member().node()))
                .mapToLong(node -> node.json().path(NAME).asLong())
                .reduce(0, (all, share) -> all ^ share);
        return "?" + NAME + "=" + agreement;
    }
}
