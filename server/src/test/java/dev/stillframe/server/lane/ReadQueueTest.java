package dev.stillframe.server.lane;

import static org.assertj.core.api.Assertions.assertThat;

import dev.stillframe.core.runtime.call.Request;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lane on a made-up clock, on which a read takes 100 µs. */
class ReadQueueTest {
    private static final long READ_NANOS = 100_000;
    private static final int READS_PER_S = 10_000;
    private static final Request REQUEST = Request.read("service", "method", new byte[0], null);

    private final ReadQueue queue = new ReadQueue();
    private long nowNanos;
    private int refused;
    private long longestWaitNanos;

    @ParameterizedTest
    @ValueSource(ints = {2, 3, 5})
    void underOverloadTheLaneStaysFullAndPrompt(int times) {
        offer(times, 2 * READS_PER_S);

        assertThat(longestWaitNanos).isLessThan(ReadQueue.LONGEST_WAIT_NANOS + 10 * READ_NANOS);
        assertThat(refused + queue.size()).isEqualTo((times - 1) * 2 * READS_PER_S);

        offer(times, READS_PER_S / 2);
        longestWaitNanos = 0;
        offer(times, 3 * READS_PER_S);
        assertThat(longestWaitNanos).isLessThan(ReadQueue.OVERLOADED_WAIT_NANOS + 10 * READ_NANOS);

        offer(0, READS_PER_S / 10);
        assertThat(queue.size()).isZero();
    }

    @Test
    void aBurstThatTheLaneCanWorkOffInTimeIsTaken() {
        offer(1, READS_PER_S);
        offer(1_900, 1);
        offer(1, READS_PER_S);

        assertThat(refused).isZero();
    }

    @Test
    void aLargerOneIsCutAtOnce() {
        offer(1, READS_PER_S);
        offer(5_000, 1);

        assertThat(refused).isBetween(2_900, 3_100);
    }

    @Test
    void oneDearReadRefusesNobody() {
        queue.add(new OpenRead(REQUEST, 0, 0, _ -> {}));
        queue.poll();
        queue.spent(90_000_000);
        offer(500, 1);
        offer(1, READS_PER_S);

        assertThat(refused).isZero();
    }

    /** That many arrivals in the time of each read. */
    private void offer(int arrivals, int steps) {
        for (int step = 0; step < steps; step++, nowNanos += READ_NANOS) {
            for (int i = 0; i < arrivals; i++) {
                if (queue.isFull(nowNanos)) {
                    refused++;
                } else {
                    queue.add(new OpenRead(REQUEST, nowNanos, 0, _ -> {}));
                }
            }
            OpenRead read = queue.poll();
            if (read != null) {
                longestWaitNanos = Math.max(longestWaitNanos, nowNanos - read.arrivedNanos);
                queue.spent(READ_NANOS);
            }
        }
    }
}
