package dev.stillframe.core.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.stillframe.core.codec.Samples.Colour;
import dev.stillframe.core.codec.Samples.Compound;
import dev.stillframe.core.codec.Samples.Pair;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** {@link Codec#passesAsItIs} skips a walk over a value, so it must never pass one that the walk would copy or refuse. */
class ShortcutsTest {
    record Line(Compound key, Long count, Colour colour, List<Integer> sizes) {}

    record Page(String title, Line first, List<Line> lines, List<List<String>> tags, BigDecimal total) {}

    record Picture(List<byte[]> tiles) {}

    record Boxed(Pair<String, String> pair) {}

    private static final Codec PAGE = Samples.codec(Page.class);

    @Property(seed = "1", tries = 1_000)
    void whatPassesIsImmutableAndWithinTheLimit(@ForAll long seed) {
        Page made = page(new Samples(seed));
        byte[] bytes = PAGE.toBytes(made);

        for (Object page : List.of(made, PAGE.fromBytes(bytes), PAGE.isolate(made))) {
            for (long limit : new long[] {bytes.length - 1, bytes.length, 2L * bytes.length, Long.MAX_VALUE}) {
                if (PAGE.passesAsItIs(page, limit)) {
                    assertThat(PAGE.visit(page, 0, Walk.isolating())).isSameAs(page);
                    assertThat(limit).isGreaterThanOrEqualTo(bytes.length);
                }
            }
            assertThat(PAGE.toBytes(PAGE.admit(page, bytes.length))).isEqualTo(bytes);
            assertThatThrownBy(() -> PAGE.admit(page, bytes.length - 1)).isInstanceOf(BadValueException.class);
        }
    }

    @Property(seed = "2", tries = 200)
    void whatWasIsolatedPassesFromThenOn(@ForAll long seed) {
        Page made = page(new Samples(seed));
        Page plain = new Page(made.title(), made.first(), new ArrayList<>(), made.tags(), null);
        Codec line = Samples.codec(Line.class);

        assertThat(PAGE.passesAsItIs(plain, Long.MAX_VALUE)).isFalse();
        assertThat(line.passesAsItIs(line.isolate(line(new Samples(seed))), Long.MAX_VALUE))
                .isTrue();
    }

    @Example
    void aViewOfAListThatCanChangeDoesNotPass() {
        Line line = new Line(null, null, null, Collections.unmodifiableList(new ArrayList<>()));

        assertThat(Samples.codec(Line.class).passesAsItIs(line, Long.MAX_VALUE)).isFalse();
    }

    @Example
    void norDoBytesEvenInAListThatWasRead() {
        Codec codec = Samples.codec(Picture.class);
        Object read = codec.fromBytes(codec.toBytes(new Picture(List.of(new byte[1]))));

        assertThat(codec.passesAsItIs(read, Long.MAX_VALUE)).isFalse();
    }

    @Example
    @SuppressWarnings("unchecked")
    void norDoesWhatAnUncheckedCastCouldHide() {
        Pair<?, ?> smuggler = new Pair<>(new StringBuilder(), "");

        assertThat(Samples.codec(Boxed.class).passesAsItIs(new Boxed((Pair<String, String>) smuggler), Long.MAX_VALUE))
                .isFalse();
    }

    private static Page page(Samples samples) {
        return new Page(
                maybe(samples, samples::text),
                maybe(samples, () -> line(samples)),
                list(samples, () -> line(samples)),
                list(samples, () -> list(samples, samples::text)),
                samples.colour() == Colour.RED ? BigDecimal.valueOf(samples.number()) : null);
    }

    private static Line line(Samples samples) {
        return new Line(
                maybe(samples, samples::key),
                maybe(samples, samples::number),
                maybe(samples, samples::colour),
                list(samples, () -> (int) samples.number()));
    }

    private static <T> List<T> list(Samples samples, Supplier<T> item) {
        return maybe(
                samples,
                () -> new ArrayList<>(Stream.generate(() -> maybe(samples, item))
                        .limit(2L * samples.colour().ordinal())
                        .toList()));
    }

    private static <T> T maybe(Samples samples, Supplier<T> value) {
        return samples.colour() == Colour.RED ? null : value.get();
    }

    @Property(seed = "3", tries = 300)
    void aListOfWhatPassesIsBoundedWithoutAWalk(@ForAll long seed) {
        Samples samples = new Samples(seed);
        Codec line = Samples.codec(Line.class);
        List<Line> lines =
                new ArrayList<>(List.of((Line) line.isolate(line(samples)), (Line) line.isolate(line(samples))));
        Page page = new Page(samples.text(), null, lines, null, null);
        int length = PAGE.toBytes(page).length;

        Object admitted = PAGE.admit(page, length);
        lines.clear();

        assertThat(PAGE.toBytes(admitted)).hasSize(length);
        assertThat(PAGE.passesAsItIs(admitted, length - 1)).isFalse();
        assertThatThrownBy(() -> PAGE.admit(admitted, length - 1)).isInstanceOf(BadValueException.class);
    }
}
