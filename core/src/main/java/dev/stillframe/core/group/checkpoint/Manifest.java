package dev.stillframe.core.group.checkpoint;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.base.wire.Sha256;
import dev.stillframe.core.group.state.ChunkReader;
import dev.stillframe.core.group.state.Chunks;

/** What comes before a checkpoint's chunks, in a file or in a transfer. */
record Manifest(long height, byte[] header, byte[] rootHash, int chunks) {
    static Manifest of(Checkpoint checkpoint) {
        return new Manifest(
                checkpoint.height(),
                checkpoint.header(),
                checkpoint.state().rootHash(),
                Chunks.count(checkpoint.state()));
    }

    static Manifest read(Decoder in) {
        Manifest manifest = new Manifest(in.varint(), in.bytes(), in.raw(Sha256.BYTES), in.below(Integer.MAX_VALUE));
        if (manifest.chunks == 0) {
            throw new MalformedException("a checkpoint has no chunks");
        }
        return manifest;
    }

    Encoder write(Encoder out) {
        return out.varint(height).bytes(header).raw(rootHash).varint(chunks);
    }

    /** The checkpoint, if the reader has read the tree that this manifest names. */
    Checkpoint verify(ChunkReader reader) {
        return new Checkpoint(height, header, reader.finish(rootHash));
    }
}
