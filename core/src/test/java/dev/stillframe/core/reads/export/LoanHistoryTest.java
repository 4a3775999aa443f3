package dev.stillframe.core.reads.export;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.group.catalog.LostTime;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LoanHistoryTest {
    private final LoanHistory history = new LoanHistory(() -> 1 << 20);

    @Test
    void aShardThatMovedBeforeAndAfterALostTimeDidNotMoveInIt() {
        history.moved("till", 1, 100);
        history.moved("till", 1, 400);

        assertThat(movedIn(200, 300)).isEmpty();
    }

    @Test
    void noneOfManyMovesIsForgotten() {
        LongStream.rangeClosed(1, 100).forEach(n -> history.moved("till", 1, 10 * n));

        LongStream.rangeClosed(1, 100)
                .forEach(n -> assertThat(movedIn(10 * n - 1, 10 * n)).containsExactly("till"));
    }

    private List<String> movedIn(long after, long until) {
        return history.movedIn(group -> group == 1, new LostTime(after, until));
    }
}
