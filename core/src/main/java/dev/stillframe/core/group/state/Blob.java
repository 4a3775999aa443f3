package dev.stillframe.core.group.state;

import dev.stillframe.core.base.wire.HeapBytes;
import dev.stillframe.core.base.wire.MalformedException;
import org.jspecify.annotations.Nullable;

/**
 * A value that is kept outside its leaf's page, so that writing a neighbour neither copies nor hashes it.
 *
 * @param contents null in a proof that gives only the hash
 */
record Blob(byte @Nullable [] contents, byte[] hash) {
    static final int OVERHEAD_BYTES = 88;

    byte[] value() {
        if (contents == null) {
            throw new MalformedException("the proof does not hold a value that was read");
        }
        return contents;
    }

    long bytes() {
        return OVERHEAD_BYTES + (contents == null ? 0L : HeapBytes.of(contents.length));
    }
}
