package dev.stillframe.core.reads.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DependentsTest {
    private static final int OWNERS = 300;
    private static final int MARKS = 500;

    @Test
    void findsJustTheOwnersOfAMarkWhileTheyComeAndGo() {
        var random = new SplittableRandom(1);
        var dependents = new Dependents<Integer>();
        long[][] marks = new long[OWNERS][0];
        int[][] links = new int[OWNERS][0];
        for (int step = 0; step < 5_000; step++) {
            int owner = random.nextInt(OWNERS);
            dependents.remove(links[owner]);
            marks[owner] = random.longs(random.nextInt(20), 0, 1 + random.nextInt(MARKS))
                    .distinct()
                    .sorted()
                    .toArray();
            links[owner] = dependents.add(owner, marks[owner]);

            long mark = random.nextInt(1 + random.nextInt(MARKS));
            List<Integer> found = new ArrayList<>();
            dependents.forEach(mark, found::add);
            assertThat(found.stream().sorted().toList())
                    .isEqualTo(IntStream.range(0, OWNERS)
                            .filter(each -> Arrays.binarySearch(marks[each], mark) >= 0)
                            .boxed()
                            .toList());
            int other = random.nextInt(OWNERS);
            assertThat(dependents.areFor(links[owner], marks[other]))
                    .isEqualTo(Arrays.equals(marks[owner], marks[other]));
        }
    }
}
