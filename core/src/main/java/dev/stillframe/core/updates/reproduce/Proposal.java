package dev.stillframe.core.updates.reproduce;

import dev.stillframe.core.base.cluster.Software;
import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.group.ledger.AppliedBlock;
import dev.stillframe.core.group.ledger.Header;
import dev.stillframe.core.runtime.link.LinkMessage;
import dev.stillframe.core.runtime.link.Tag;
import dev.stillframe.core.updates.block.Commands;

/**
 * A leader asks a follower to reproduce a block.
 *
 * @param previous the digest of the block before
 * @param digest the leader's outcome
 * @param checks each update's {@link Execution#check}, or 0 if the leader failed it without a run
 * @param commands encoded {@link Commands}
 * @param release the {@link Software#mark} of the leader
 */
public record Proposal(
        long height, long term, byte[] previous, byte[] digest, int[] checks, byte[] commands, int release)
        implements LinkMessage {
    /** The commands are expected to take about {@code likelyBytes}. */
    public static Proposal of(AppliedBlock block, Commands commands, int[] checks, Software leaders, long likelyBytes) {
        Header header = block.header();
        return new Proposal(
                header.height(),
                header.term(),
                header.previous(),
                block.digest(),
                checks,
                commands.write(new Encoder(Math.clamp(likelyBytes + 64, 64, 1 << 20)))
                        .toBytes(),
                leaders.mark());
    }

    public static Proposal read(Decoder in) {
        return new Proposal(
                in.varint(), in.varint(), in.raw(Sha256.BYTES), in.raw(Sha256.BYTES), in.ints(), in.bytes(), in.i32());
    }

    /** The index of the first update that the leader ran, or -1. */
    public int firstThatRan() {
        for (int update = 0; update < checks.length; update++) {
            if (checks[update] != 0) {
                return update;
            }
        }
        return -1;
    }

    @Override
    public Tag tag() {
        return Tag.PROPOSAL;
    }

    @Override
    public void write(Encoder out) {
        out.varint(height)
                .varint(term)
                .raw(previous)
                .raw(digest)
                .ints(checks)
                .bytes(commands)
                .i32(release);
    }
}
