package dev.stillframe.core.updates.loan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.group.ledger.Range;
import dev.stillframe.core.group.ledger.StateKeys;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SpansTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void itFindsExactlyTheRangesThatOverlap() {
        var spans = new Spans<Integer>();
        Map<Integer, Range> all = new HashMap<>();
        for (int step = 0; step < 5_000; step++) {
            int thing = random.nextInt(40);
            Range old = all.remove(thing);
            if (old != null) {
                spans.remove(old, thing);
            } else {
                all.put(thing, anyRange());
                spans.add(all.get(thing), thing);
            }
            Range asked = anyRange();

            assertThat(spans.overlapping(asked).stream().sorted())
                    .isEqualTo(all.keySet().stream()
                            .filter(each -> overlap(all.get(each), asked))
                            .sorted()
                            .toList());
        }
    }

    private static boolean overlap(Range one, Range other) {
        return Arrays.compareUnsigned(one.from(), other.to()) < 0 && Arrays.compareUnsigned(other.from(), one.to()) < 0;
    }

    private Range anyRange() {
        byte[] from = anyKey();
        byte[] to = random.nextBoolean() ? anyKey() : StateKeys.after(from);
        return Arrays.compareUnsigned(from, to) < 0 ? new Range(from, to, 1, false) : Range.of(from);
    }

    private byte[] anyKey() {
        byte[] key = new byte[1 + random.nextInt(4)];
        for (int i = 0; i < key.length; i++) {
            key[i] = (byte) (100 * random.nextInt(3));
        }
        return key;
    }
}
