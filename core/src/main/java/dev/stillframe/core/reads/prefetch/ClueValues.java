package dev.stillframe.core.reads.prefetch;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.KeyCodec;
import dev.stillframe.core.codec.KeyWord;
import org.jspecify.annotations.Nullable;

/** What some calls' clues have come to, each as what it adds to a key. It is used over and over, and holds no objects. */
final class ClueValues {
    /** The word of a clue that is not known. */
    static final long UNKNOWN = -1;

    private static final int WORD = 0;
    private static final int SHARD_HASH = 1;

    /** For a clue that has no word, where its bytes start, and below that their length. */
    private static final int PLACE = 2;

    private static final int WIDTH = 4;

    private final Encoder bytes = new Encoder();
    private long[] clues = {};

    /** Each must then be set before it is read. */
    void clear(int count) {
        if (WIDTH * count > clues.length) {
            clues = new long[WIDTH * count];
        }
        bytes.truncate(0);
    }

    void set(int at, KeyCodec codec, @Nullable Object value) {
        if (value instanceof Integer number) {
            setNumber(at, number);
        } else if (value instanceof Long number && KeyWord.of(number) != KeyWord.NONE) {
            setNumber(at, number);
        } else if (value == null || !Plan.fitsInKey(value)) {
            clues[WIDTH * at + WORD] = UNKNOWN;
        } else {
            int start = bytes.size();
            codec.write(value, bytes);
            int length = bytes.size() - start;
            clues[WIDTH * at + WORD] = KeyWord.ofHighBytes(bytes.wordAt(start), length);
            clues[WIDTH * at + SHARD_HASH] = codec.shardHash(value);
            clues[WIDTH * at + PLACE] = (long) start << Integer.SIZE | length;
        }
    }

    void copy(int from, int to) {
        for (int part = WORD; part <= PLACE; part++) {
            clues[WIDTH * to + part] = clues[WIDTH * from + part];
        }
    }

    /** Its {@link KeyWord}, or {@link #UNKNOWN}. */
    long word(int at) {
        return clues[WIDTH * at + WORD];
    }

    /** Equal hashes are proof enough for a guess that two clues are equal. */
    long shardHash(int at) {
        return clues[WIDTH * at + SHARD_HASH];
    }

    void appendTo(Encoder key, int at) {
        long place = clues[WIDTH * at + PLACE];
        if (word(at) == KeyWord.NONE) {
            key.raw(bytes.buffer(), (int) (place >> Integer.SIZE), (int) place);
        } else {
            KeyWord.append(word(at), key);
        }
    }

    private void setNumber(int at, long number) {
        clues[WIDTH * at + WORD] = KeyWord.of(number);
        clues[WIDTH * at + SHARD_HASH] = number;
    }
}
