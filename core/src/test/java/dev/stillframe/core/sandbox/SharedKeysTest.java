package dev.stillframe.core.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Service code has the JDK's own {@code TreeMap}, which ends a range at the first key that is the very object beyond it. A reader may give
 * two equal calls one result. That must not show, even under a comparator that keeps equal keys.
 */
class SharedKeysTest {
    private record Key(int rank, int other) {}

    private static final List<Comparator<Key>> ORDERS = List.of(
            Comparator.comparingInt(Key::rank),
            Comparator.comparingInt(Key::rank).thenComparingInt(Key::other),
            (a, b) -> a.rank() < b.rank() ? -1 : 1,
            (a, b) -> a.rank() <= b.rank() ? -1 : 1);

    @Test
    void aRangeIsTheSameWithSharedKeysAsWithCopies() {
        List<Key> shared = IntStream.range(0, 12).mapToObj(SharedKeysTest::copy).toList();
        for (int seed = 0; seed < 500; seed++) {
            Comparator<Key> order = ORDERS.get(seed % ORDERS.size());
            assertThat(ranges(seed, order, shared::get)).isEqualTo(ranges(seed, order, SharedKeysTest::copy));
        }
    }

    private static Key copy(int number) {
        return new Key(number / 2, number % 2);
    }

    private static List<List<Key>> ranges(int seed, Comparator<Key> order, IntFunction<Key> keys) {
        var random = new SplittableRandom(seed);
        var set = new TreeSet<>(order);
        List<List<Key>> ranges = new ArrayList<>();
        for (int step = 0; step < 30; step++) {
            set.add(keys.apply(random.nextInt(12)));
            NavigableSet<Key> view = random.nextBoolean() ? set : set.descendingSet();
            ranges.add(List.copyOf(view.headSet(keys.apply(random.nextInt(12)), random.nextBoolean())));
        }
        return ranges;
    }
}
