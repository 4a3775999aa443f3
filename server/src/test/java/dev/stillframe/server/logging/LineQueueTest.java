package dev.stillframe.server.logging;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LineQueueTest {
    private final Semaphore reader = new Semaphore(0);
    private final List<String> written = new CopyOnWriteArrayList<>();
    private final LineQueue queue = new LineQueue(
            line -> {
                reader.acquireUninterruptibly();
                written.add(line);
            },
            6,
            count -> count + " dropped");

    @Test
    void nobodyWaitsForABlockedOutputAndWhatFindsNoRoomIsCounted() {
        queue.start();
        List.of("one", "two", "three", "four").forEach(queue::add);
        queue.flush(Duration.ofMillis(1));
        assertThat(written).isEmpty();

        reader.release(10);
        queue.flush(Duration.ofMinutes(1));
        queue.add("five");
        queue.flush(Duration.ofMinutes(1));

        assertThat(written).containsExactly("one", "two", "2 dropped", "five");
    }
}
