package dev.stillframe.server.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.stillframe.cluster.ClusterConfig;
import dev.stillframe.cluster.Roster;
import dev.stillframe.core.base.keys.Keyring;
import dev.stillframe.core.base.wire.MalformedException;
import java.util.Base64;

/**
 * What a node tells a peer before any batch. So nobody can catch up, or hear of a later block, and still take a revoked key.
 *
 * @param vouched as {@link Membership#isVouchedFor}
 */
record Notice(Roster roster, Keyring keys, boolean vouched) {
    /** No TOML has it. */
    private static final String SEPARATOR = "\0";

    static Notice parse(byte[] bytes, ClusterConfig config) {
        String[] parts = new String(bytes, UTF_8).split(SEPARATOR, -1);
        // First, since it says whether the rest is of a version that this release knows.
        Roster roster = Roster.parse(parts[0].getBytes(UTF_8), config);
        if (parts.length != 3) {
            throw new MalformedException("its notice has " + parts.length + " parts");
        }
        return new Notice(roster, Keyring.parse(Base64.getDecoder().decode(parts[1])), Boolean.parseBoolean(parts[2]));
    }

    byte[] toBytes() {
        return String.join(
                        SEPARATOR,
                        new String(roster.toBytes(), UTF_8),
                        Base64.getEncoder().encodeToString(keys.toBytes()),
                        String.valueOf(vouched))
                .getBytes(UTF_8);
    }
}
