package dev.stillframe.core.reads.reuse;

import dev.stillframe.core.codec.KeyWord;
import dev.stillframe.core.reads.store.ResultReader;

/**
 * The results that one thread's plans have sought ahead by their {@link KeyWord}s. The calls of a list often end their keys alike, as
 * with a user's tier. So if the first turns out to end otherwise than was guessed, the rest are sought again with that ending.
 */
public final class ExpectedResults {
    /** The word of a last byte that is not known. No small number is written so. */
    private static final long OPEN_END = 0x100;

    private static final int MOST = 64;

    private final ResultReader results;
    private final long[] prefixes = new long[MOST];
    private final long[] words = new long[MOST];
    /** The first that has not been looked for. */
    private int next;

    private int count;

    public ExpectedResults(ResultReader results) {
        this.results = results;
    }

    public void clear() {
        next = 0;
        count = 0;
    }

    /** If its end is open, the word lacks the key's last part, and the result is not sought before the first has been seen. */
    public void expect(long prefix, long word, boolean endsOpen) {
        if (count == MOST) {
            clear();
        }
        prefixes[count] = prefix;
        words[count++] = endsOpen ? KeyWord.concat(word, OPEN_END) : word;
        if (!endsOpen) {
            results.expect(ResultReader.hashOf(prefix, word));
        }
    }

    /** Hears of a result that is about to be looked for. */
    public void seen(long prefix, long word) {
        for (int at = next; at < count; at++) {
            long error = words[at] ^ word;
            if (prefixes[at] == prefix && error >>> Byte.SIZE == 0) {
                next = at + 1;
                if (error != 0) {
                    correctFrom(at, error);
                }
                return;
            }
        }
    }

    private void correctFrom(int first, long error) {
        for (int at = first; at < count; at++) {
            if (CallKey.areOfOneMethod(prefixes[at], prefixes[first])) {
                words[at] ^= error;
                results.expect(ResultReader.hashOf(prefixes[at], words[at]));
            }
        }
        results.prefetch();
    }
}
