package dev.stillframe.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.stillframe.core.base.cluster.Secrets;
import dev.stillframe.core.base.wire.Sha256;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shows that a command holds {@code cluster.key} beside its admin key. A node that cannot yet tell which keys are revoked takes
 * no other request, so a leaked admin key is of no use there, and the operator can still ask for its status or force an election.
 */
public final class OperatorProof {
    public static final String HEADER = "Stillframe-Operator";

    /** Why such a node refuses. */
    public static final String NEEDED = "this node has reached too few others since its start to know which keys are"
            + " revoked, so it takes none. Start the other nodes, or force an election, or start this one with --trust-own-keys."
            + " Until then, commands work only in a folder that has some node's cluster.key";

    private static final int BYTES = 16;

    private OperatorProof() {}

    /** For each secret that a node may still have. It is empty if the folder has no node's keys that this user may read. */
    static String of(ClusterFolder folder, String key) {
        try {
            return folder.anyNode()
                    .secrets()
                    .vouchingFor(Long.MIN_VALUE)
                    .map(secret -> of(secret, key))
                    .collect(joining(","));
        } catch (ClusterException _) {
            return "";
        }
    }

    public static boolean holds(@Nullable String header, String key, Secrets secrets) {
        return header != null
                && secrets.accepted().stream()
                        .map(secret -> of(secret, key).getBytes(UTF_8))
                        .anyMatch(own -> Stream.of(header.split(",", -1))
                                .anyMatch(shown -> MessageDigest.isEqual(own, shown.getBytes(UTF_8))));
    }

    private static String of(byte[] secret, String key) {
        String text = HexFormat.of().formatHex(secret) + " operator " + key;
        return HexFormat.of().formatHex(Sha256.of(text.getBytes(UTF_8)), 0, BYTES);
    }
}
