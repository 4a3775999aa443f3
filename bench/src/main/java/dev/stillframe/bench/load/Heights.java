package dev.stillframe.bench.load;

import dev.stillframe.core.base.wire.Decoder;
import dev.stillframe.core.base.wire.Encoder;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/** The heights that an answer names, as group, height, group, height and so on. */
public record Heights(long... pairs) {
    public static final Heights NONE = new Heights();

    public int size() {
        return pairs.length / 2;
    }

    public int group(int index) {
        return (int) pairs[2 * index];
    }

    public long height(int index) {
        return pairs[2 * index + 1];
    }

    /** Whether both name the same heights, in whatever order. */
    public boolean sameAs(Heights other) {
        return byGroup().equals(other.byGroup());
    }

    private Map<String, Long> byGroup() {
        Map<String, Long> heights = new LinkedHashMap<>();
        for (int i = 0; i < size(); i++) {
            heights.put("g" + group(i), height(i));
        }
        return heights;
    }

    /** Picks the numbers out of text such as <code>{"g0":812,"g3":790}</code>. */
    public static Heights parse(byte[] json, int from, int to) {
        long[] numbers = new long[(to - from) / 3];
        int count = 0;
        long number = -1;
        for (int i = from; i < to && count < numbers.length; i++) {
            int digit = json[i] - '0';
            if (digit >= 0 && digit <= 9) {
                number = Math.max(number, 0) * 10 + digit;
            } else if (number >= 0) {
                numbers[count++] = number;
                number = -1;
            }
        }
        return new Heights(Arrays.copyOf(numbers, count - count % 2));
    }

    static Heights read(Decoder in) {
        long[] pairs = new long[in.count()];
        for (int i = 0; i < pairs.length; i++) {
            pairs[i] = in.varint();
        }
        return new Heights(pairs);
    }

    void write(Encoder out) {
        out.varint(pairs.length);
        for (long number : pairs) {
            out.varint(number);
        }
    }

    @Override
    public String toString() {
        return byGroup().toString();
    }
}
