package dev.stillframe.core.group.checkpoint;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.group.state.ChunkReader;
import dev.stillframe.core.group.state.Chunks;
import dev.stillframe.core.group.state.ResidentKeys;
import dev.stillframe.core.runtime.host.DiskFile;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A checkpoint with its whole state in one file, as a backup has it. Every call blocks. */
public final class CheckpointFile {
    private static final int CHUNKS_PER_PART = 2;

    /** Chooses where the state of a height goes as it is read. */
    interface Destination {
        ChunkReader open(long height) throws IOException;
    }

    private CheckpointFile() {}

    /**
     * Reads a checkpoint into memory, and verifies its root hash.
     *
     * @throws MalformedException if the file is damaged
     * @throws IOException if it cannot be read, or is intact but of a version that this release does not know
     */
    public static Checkpoint read(DiskFile file) throws IOException {
        return read(file, _ -> new ChunkReader());
    }

    /** The same for a file of any size, of whose state only some rows can then be read. {@code keys} hears of every row. */
    public static Checkpoint read(DiskFile file, ResidentKeys kept, @Nullable Consumer<byte[]> keys)
            throws IOException {
        return read(file, _ -> new ChunkReader(kept, keys));
    }

    static Checkpoint read(DiskFile file, Destination destination) throws IOException {
        Sections sections = new Sections(file);
        Manifest manifest = sections.readStart(Sections.WHOLE, Sections.WHOLE);
        ChunkReader reader = destination.open(manifest.height());
        for (int i = 0; i < manifest.chunks(); i++) {
            reader.read(sections.next());
        }
        sections.requireEnd();
        return manifest.verify(reader);
    }

    /** Into how many parts {@link #writePart} cuts the file. */
    public static int parts(Checkpoint checkpoint) {
        return Math.ceilDiv(Chunks.count(checkpoint.state()), CHUNKS_PER_PART);
    }

    /** Appends about half a megabyte of the file, which is all its parts in order. */
    public static Encoder writePart(Checkpoint checkpoint, int index, Encoder out) {
        if (index == 0) {
            Sections.writeStart(Sections.WHOLE, checkpoint, out);
        }
        int end = Math.min((index + 1) * CHUNKS_PER_PART, Chunks.count(checkpoint.state()));
        for (int i = index * CHUNKS_PER_PART; i < end; i++) {
            int chunk = i;
            Sections.write(out, () -> Chunks.write(checkpoint.state(), chunk, out));
        }
        return out;
    }
}
