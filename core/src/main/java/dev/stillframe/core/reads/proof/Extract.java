package dev.stillframe.core.reads.proof;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.Sha256;

/**
 * The ranges that a read covered in one group, and the rows in them. Each signer takes those from its own state, so
 * nothing has to lead to a root. There is no header either: its hashes would let a small state or block be guessed.
 *
 * @param rows what an {@link ExtractWriter} wrote
 */
public record Extract(long height, byte[] rows) implements Shown {
    static Extract read(Decoder in) {
        return new Extract(in.varint(), in.bytes());
    }

    static byte[] digest(long frame, long height, byte[] rowsHash) {
        return Sha256.of(new Encoder().i64(frame).i64(height).raw(rowsHash).toBytes());
    }

    @Override
    public byte[] digest(long frame) {
        return digest(frame, height, Sha256.of(rows));
    }

    @Override
    public void write(Encoder out) {
        out.varint(height).bytes(rows);
    }
}
