package dev.stillframe.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.base.wire.Encoder;
import dev.stillframe.core.base.wire.MalformedException;
import dev.stillframe.core.codec.Samples.Colour;
import dev.stillframe.core.codec.Samples.Everything;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** The general codec is the oracle: for values, for what is thrown, for the constructors that run, and for the heap that is counted. */
class FlatReaderTest {
    private static final ThreadLocal<List<String>> BUILT = ThreadLocal.withInitial(ArrayList::new);

    record Leaf(int small, long large, boolean flag, String name) {
        Leaf {
            BUILT.get().add("leaf " + small);
        }
    }

    record Middle(Leaf first, List<Integer> numbers, Leaf second, Long boxed, double real) {
        Middle {
            BUILT.get().add("middle " + boxed);
        }
    }

    record Top(
            int id,
            Middle middle,
            List<Leaf> leaves,
            List<List<Integer>> lists,
            List<String> tags,
            Colour colour,
            Boolean set,
            Optional<Leaf> spare,
            Instant at,
            Thread.State state) {}

    /** Another version of {@link Top}. */
    record Other(int id, int added, Middle middle, List<String> tags) {}

    record Fewer(int id, List<String> tags, Colour colour, Instant at) {}

    record Link(int number, List<Link> next) {}

    private static final Codec TOP = Samples.codec(Top.class);
    private static final Codec OTHER = Samples.codec(Other.class);
    private static final Codec FEWER = Samples.codec(Fewer.class);
    private static final Codec EVERYTHING = Samples.codec(Everything.class);
    private static final Codec LINK = Samples.codec(Link.class);

    private record Seen(Object value, boolean thrown, List<String> built, long heapBytes) {}

    @Example
    void aValueIsReadAlikeByEitherVersionOfItsType() {
        LongStream.range(0, 500).forEach(FlatReaderTest::compareVersions);
    }

    private static void compareVersions(long seed) {
        byte[] bytes = TOP.toBytes(top(new Random(seed), new Samples(seed)));
        assertThat(compare(TOP, bytes, seed).thrown()).isFalse();
        assertThat(compare(OTHER, bytes, seed).thrown()).isFalse();
        assertThat(compare(FEWER, bytes, seed).thrown()).isFalse();
        assertThat(compare(TOP, OTHER.toBytes(OTHER.fromBytes(bytes)), seed).thrown())
                .isFalse();
    }

    @Property(seed = "2", tries = 300)
    void soIsOneOfEveryType(@ForAll long seed) {
        assertThat(compare(EVERYTHING, EVERYTHING.toBytes(new Samples(seed).everything()), seed)
                        .thrown())
                .isFalse();
    }

    @Property(seed = "3", tries = 300)
    void damagedBytesGiveTheSameValueOrAreRefusedByBoth(@ForAll long seed) {
        var samples = new Samples(seed);
        byte[] bytes = TOP.toBytes(top(new Random(seed), samples));
        for (int i = 0; i < 50; i++) {
            compare(TOP, samples.damage(bytes), seed + i);
        }
    }

    @Property(seed = "4", tries = 200)
    void aNumberIsFoundInBytesAsItIsInTheValue(@ForAll long seed) {
        Top top = top(new Random(seed), new Samples(seed));
        byte[] bytes = TOP.toBytes(top);
        byte[] padded = Arrays.copyOf(bytes, bytes.length + FlatReader.PADDING);
        for (FieldPath path : FieldPath.in(TOP)) {
            long expected = path.follow(top) instanceof Number number ? number.longValue() : FieldPath.NO_NUMBER;
            assertThat(path.numberIn(top)).isEqualTo(expected);
            assertThat(path.numberIn(padded, 0, bytes.length))
                    .isEqualTo(bytes.length <= FlatReader.MOST_BYTES ? expected : FieldPath.NO_NUMBER);
        }
    }

    @Example
    void bothStopAtTheSameDepth() {
        Link link = new Link(0, List.of());
        int refused = 0;
        for (int levels = 1; levels < Walk.MAX_DEPTH; levels++) {
            link = new Link(levels, List.of(link));
            var bytes = new Encoder();
            LINK.writeAdmitted(link, bytes);
            refused += compare(LINK, bytes.toBytes(), levels).thrown() ? 1 : 0;
        }
        assertThat(refused).isBetween(1, Walk.MAX_DEPTH / 2 + 1);
    }

    /** What follows the value is another like it, or noise. */
    private static Seen compare(Codec codec, byte[] bytes, long seed) {
        byte[] padded = new byte[3 + bytes.length + FlatReader.PADDING];
        new Random(seed).nextBytes(padded);
        System.arraycopy(bytes, 0, padded, 3, bytes.length);
        if (seed % 2 == 0 && bytes.length > FlatReader.PADDING) {
            System.arraycopy(bytes, 1, padded, 3 + bytes.length, FlatReader.PADDING);
        }
        Seen general = see(() -> codec.fromBytes(bytes));
        assertThat(see(() -> codec.flatReader().fromBytes(padded, 3, bytes.length)))
                .isEqualTo(general);
        return general;
    }

    private static Seen see(Supplier<Object> read) {
        BUILT.get().clear();
        long before = HeapAccount.builtOnThisThread();
        try {
            Object value = read.get();
            return new Seen(value, false, List.copyOf(BUILT.get()), HeapAccount.builtOnThisThread() - before);
        } catch (MalformedException | BadValueException _) {
            return new Seen(null, true, List.of(), 0);
        }
    }

    private static Top top(Random random, Samples samples) {
        Supplier<Integer> number = () -> (int) samples.number() >> random.nextInt(Integer.SIZE);
        Supplier<String> text = () -> random.nextBoolean()
                ? samples.text()
                : "x".repeat(random.nextInt(30)) + (random.nextInt(9) == 0 ? "é" : "") + "y".repeat(random.nextInt(9));
        Supplier<Leaf> leaf = () -> new Leaf(number.get(), samples.number(), random.nextBoolean(), maybe(random, text));
        return new Top(
                number.get(),
                maybe(
                        random,
                        () -> new Middle(
                                maybe(random, leaf),
                                list(random, number),
                                maybe(random, leaf),
                                maybe(random, samples::number),
                                random.nextInt(3))),
                list(random, leaf),
                list(random, () -> list(random, number)),
                list(random, text),
                maybe(random, samples::colour),
                maybe(random, random::nextBoolean),
                Optional.ofNullable(maybe(random, leaf)),
                maybe(random, samples::instant),
                Thread.State.values()[random.nextInt(6)]);
    }

    private static <T> List<T> list(Random random, Supplier<T> item) {
        int size = random.nextInt(60) == 0 ? 130 : random.nextInt(4);
        return maybe(
                random,
                () -> Stream.generate(() -> maybe(random, item)).limit(size).toList());
    }

    private static <T> T maybe(Random random, Supplier<T> value) {
        return random.nextInt(12) == 0 ? null : value.get();
    }
}
