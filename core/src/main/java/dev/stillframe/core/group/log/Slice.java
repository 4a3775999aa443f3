package dev.stillframe.core.group.log;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;

/** Consecutive entries and the position that they follow: what a leader sends, and what one write stores. */
public record Slice(long previousIndex, long previousTerm, long[] terms, byte[][] payloads) {
    /** Far beyond any real index or term, and far enough from overflow that no sum needs a check. */
    private static final long MAX_NUMBER = 1L << 60;

    public int size() {
        return terms.length;
    }

    public long lastIndex() {
        return previousIndex + size();
    }

    public long lastTerm() {
        return size() == 0 ? previousTerm : terms[size() - 1];
    }

    public void write(Encoder out) {
        out.varint(previousIndex).varint(previousTerm).varint(size());
        for (int i = 0; i < size(); i++) {
            out.varint(terms[i]).bytes(payloads[i]);
        }
    }

    public static Slice read(Decoder in) {
        long previousIndex = readNumber(in);
        long previousTerm = readNumber(in);
        long[] terms = new long[in.count()];
        byte[][] payloads = new byte[terms.length][];
        for (int i = 0; i < terms.length; i++) {
            terms[i] = readNumber(in);
            payloads[i] = in.bytes();
            if (terms[i] < (i == 0 ? previousTerm : terms[i - 1])) {
                throw new MalformedException("the terms of entries go back");
            }
        }
        return new Slice(previousIndex, previousTerm, terms, payloads);
    }

    /** Reads an index or a term. */
    public static long readNumber(Decoder in) {
        long value = in.varint();
        if (value < 0 || value > MAX_NUMBER) {
            throw new MalformedException("an index or term is out of range: " + value);
        }
        return value;
    }
}
