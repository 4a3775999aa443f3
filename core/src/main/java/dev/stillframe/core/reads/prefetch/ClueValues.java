package dev.stillframe.core.reads.prefetch;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.KeyCodec;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What some calls' clues have come to, each as the bytes that it adds to a key. It is used over and over, and holds no objects. */
final class ClueValues {
    private final Encoder bytes = new Encoder();
    private long[] shardHashes = {};
    private int[] starts = {};

    /** The bytes of each clue that has no more than eight. */
    private long[] words = {};

    /** Zero for a clue that is not known. */
    private int[] lengths = {};

    void clear(int count) {
        if (count > lengths.length) {
            shardHashes = new long[count];
            starts = new int[count];
            words = new long[count];
            lengths = new int[count];
        }
        Arrays.fill(lengths, 0, count, 0);
        bytes.truncate(0);
    }

    void set(int at, KeyCodec codec, @Nullable Object value) {
        if (value != null && Plan.fitsInKey(value)) {
            starts[at] = bytes.size();
            codec.write(value, bytes);
            lengths[at] = bytes.size() - starts[at];
            words[at] = lengths[at] > Long.BYTES ? 0 : bytes.wordAt(starts[at]);
            shardHashes[at] = codec.shardHash(value);
        }
    }

    void copy(int from, int to) {
        shardHashes[to] = shardHashes[from];
        starts[to] = starts[from];
        words[to] = words[from];
        lengths[to] = lengths[from];
    }

    boolean isKnown(int at) {
        return lengths[at] != 0;
    }

    /** Equal hashes are proof enough for a guess. */
    boolean areAlike(int one, int other) {
        return shardHashes[one] == shardHashes[other] && lengths[one] == lengths[other];
    }

    long shardHash(int at) {
        return shardHashes[at];
    }

    void appendTo(Encoder key, int at) {
        int end = key.size() + lengths[at];
        if (lengths[at] > Long.BYTES) {
            key.raw(bytes.buffer(), starts[at], lengths[at]);
        } else {
            key.i64(words[at]).truncate(end);
        }
    }
}
