package dev.stillframe.core.reads.proof;

import dev.stillframe.core.base.wire.Encoder;

/** One replica's Ed25519 signature of a {@link Shown#digest}. */
public record Signature(int node, byte[] bytes) {
    /**
     * What a replica signs. Two groups with equal histories have equal digests, so it names the group. It names the epoch
     * in which the signer votes, so that it counts toward no other epoch's majority.
     */
    public static byte[] statement(int format, byte[] cluster, int group, long epoch, byte[] digest) {
        Encoder out = new Encoder(96)
                .string("stillframe height")
                .varint(format)
                .bytes(cluster)
                .varint(group);
        return (epoch == Evidence.NO_EPOCH ? out : out.varint(epoch))
                .raw(digest)
                .toBytes();
    }
}
