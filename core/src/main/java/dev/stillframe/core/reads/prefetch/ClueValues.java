package dev.stillframe.core.reads.prefetch;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.codec.FieldPath;
import dev.stillframe.core.codec.KeyCodec;
import dev.stillframe.core.codec.KeyWord;
import dev.stillframe.core.group.catalog.Invocation;
import org.jspecify.annotations.Nullable;

/** What some calls' clues have come to, each as what it adds to a key. It is used over and over, and holds no objects. */
final class ClueValues {
    /** The word of a clue that is not known. */
    static final long UNKNOWN = -1;

    /** Each clue's {@link KeyWord}, or {@link #UNKNOWN}. One clue's values for all the calls lie together. */
    long[] words = {};

    /** Equal hashes are proof enough for a guess that two clues are equal. */
    long[] shardHashes = {};

    /** For a clue that has no word, where its bytes start, and below that their length. */
    private long[] places = {};

    private final Encoder bytes = new Encoder();

    /** Each must then be set before it is read. */
    void clear(int count) {
        if (count > words.length) {
            words = new long[count];
            shardHashes = new long[count];
            places = new long[count];
        }
        bytes.truncate(0);
    }

    /** Sets one clue for all the calls. A text that the call before has too, such as their tenant, is not written again. */
    void setFromArguments(int first, FieldPath path, Invocation[] calls) {
        Object last = null;
        for (int call = 0; call < calls.length; call++) {
            if (setNumber(first + call, path.numberIn(calls[call].argument()))) {
                continue;
            }
            Object value = path.follow(calls[call].argument());
            if (value instanceof String text && Plan.fitsInKey(text) && text.equals(last)) {
                repeat(first + call);
            } else {
                set(first + call, path.leaf(), value);
            }
            last = value;
        }
    }

    /** {@code row} is empty if there is none such, and null if it is not at hand. */
    void setFromRow(int at, FieldPath path, @Nullable Decoder row) {
        if (row == null || row.remaining() == 0) {
            words[at] = UNKNOWN;
        } else if (!setNumber(at, path.numberIn(row.buffer(), row.position(), row.remaining()))) {
            set(at, path.leaf(), path.follow(row.buffer(), row.position(), row.remaining()));
        }
    }

    /** Gives a call's clue the value that it has for the call before. */
    void repeat(int at) {
        words[at] = words[at - 1];
        shardHashes[at] = shardHashes[at - 1];
        places[at] = places[at - 1];
    }

    void appendTo(Encoder key, int at) {
        if (words[at] == KeyWord.NONE) {
            key.raw(bytes.buffer(), (int) (places[at] >> Integer.SIZE), (int) places[at]);
        } else {
            KeyWord.append(words[at], key);
        }
    }

    /** Returns false if it has no word, as {@link FieldPath#NO_NUMBER} has not. */
    private boolean setNumber(int at, long number) {
        long word = KeyWord.of(number);
        words[at] = word;
        shardHashes[at] = number;
        return word != KeyWord.NONE;
    }

    private void set(int at, KeyCodec codec, @Nullable Object value) {
        if (value == null || !Plan.fitsInKey(value)) {
            words[at] = UNKNOWN;
            return;
        }
        int start = bytes.size();
        codec.write(value, bytes);
        int length = bytes.size() - start;
        words[at] = KeyWord.ofHighBytes(bytes.wordAt(start), length);
        shardHashes[at] = codec.shardHash(value);
        places[at] = (long) start << Integer.SIZE | length;
    }
}
