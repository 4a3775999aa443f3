package dev.stillframe.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.wire.Encoder;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.Example;

/** The general codec is the oracle. */
class PackingTest {
    record Leaf(int small, String name, long large, boolean flag) {}

    record Empty() {}

    record Top(String title, Leaf first, List<Integer> numbers, Empty empty, Leaf second, int last) {}

    @Example
    void aValueComesBackAsItsCodecWouldGiveItWhetherOrNotItIsPacked() {
        Packing packing = Samples.codec(Top.class).packing();
        int packed = 0;
        for (int seed = 0; seed < 1000; seed++) {
            var random = new Random(seed);
            Top top = new Top(text(random), leaf(random), numbers(random), new Empty(), leaf(random), random.nextInt());
            packed += compare(packing, top);
        }
        assertThat(packed).isBetween(300, 900);
        assertThat(compare(packing, null)).isZero();
    }

    @Example
    void otherTypesKeepTheFormOfARow() {
        assertThat(compare(Samples.codec(Samples.Everything.class).packing(), new Samples(1).everything()))
                .isZero();
    }

    /** Returns 1 if the value was packed. */
    private static int compare(Packing packing, Object value) {
        Codec codec = packing.codec();
        Object admitted = codec.admit(value, Long.MAX_VALUE);
        var out = new Encoder().u8(7);
        packing.write(admitted, out);
        byte[] row = codec.toBytes(value);

        long before = HeapAccount.builtOnThisThread();
        Object expected = codec.fromBytes(row);
        long between = HeapAccount.builtOnThisThread();
        Object read = packing.read(Arrays.copyOf(out.buffer(), out.size() + FlatReader.PADDING), 1, out.size() - 1);

        assertThat(HeapAccount.builtOnThisThread() - between).isGreaterThanOrEqualTo(between - before);
        assertThat(codec.toBytes(read)).isEqualTo(row);
        assertThat(codec.toJson(read)).isEqualTo(codec.toJson(expected));
        return out.buffer()[1];
    }

    private static Leaf leaf(Random random) {
        return random.nextInt(12) == 0
                ? null
                : new Leaf(
                        random.nextInt() >> random.nextInt(32),
                        text(random),
                        random.nextLong() >> random.nextInt(64),
                        random.nextBoolean());
    }

    private static String text(Random random) {
        return switch (random.nextInt(24)) {
            case 0 -> null;
            case 1 -> "wide \u0122?";
            case 2, 3 -> "caf\u00e9?";
            default -> "x".repeat(random.nextInt(40));
        };
    }

    private static List<Integer> numbers(Random random) {
        return random.nextInt(12) == 0
                ? null
                : Stream.generate(() ->
                                random.nextInt(40) == 0 ? null : (Integer) (random.nextInt() >> random.nextInt(32)))
                        .limit(random.nextInt(8))
                        .toList();
    }
}
