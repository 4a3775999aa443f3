package dev.stillframe.core.sandbox.guest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SortsTest {
    @Test
    void numbersEndUpAsTheJdkSortsThem() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 300; round++) {
            List<Object> items = new MeteredList<>();
            int shift = random.nextInt(Long.SIZE);
            for (int left = random.nextInt(200); left > 0; left--) {
                long number = random.nextLong() >> shift;
                items.add(List.of(number, (int) number, number / 3.0).get(round % 3));
            }
            List<Object> expected = new ArrayList<>(items);
            expected.sort(null);

            Sorts.sort(items);

            assertThat(items).isEqualTo(expected);
        }
    }

    @Test
    void itFailsWhereTheJdkWould() {
        List<Object> items = new MeteredList<>(Collections.nCopies(40, 1));
        Iterator<Object> earlier = items.iterator();
        Sorts.sort(items);
        assertThatThrownBy(earlier::next).isInstanceOf(ConcurrentModificationException.class);

        items.set(7, 1L);
        assertThatThrownBy(() -> Sorts.sort(items)).isInstanceOf(ClassCastException.class);
        items.set(7, null);
        assertThatThrownBy(() -> Sorts.sort(items)).isInstanceOf(NullPointerException.class);
    }
}
